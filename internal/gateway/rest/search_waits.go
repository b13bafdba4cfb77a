package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

type (
	jobSearch          searchRequest[jobFilter]
	subscriptionSearch searchRequest[subscriptionFilter]
	correlationSearch  searchRequest[correlationFilter]
)

// The pages of the searches for what instances wait for.
type (
	JobPage          Page[FoundJob]
	SubscriptionPage Page[Subscription]
	CorrelationPage  Page[Correlation]
)

func searchJobs(c *call, b *jobSearch) *api.Request {
	return (*searchRequest[jobFilter])(b).parse(c, api.Search_JOBS)
}

func searchSubscriptions(c *call, b *subscriptionSearch) *api.Request {
	return (*searchRequest[subscriptionFilter])(b).parse(c, api.Search_MESSAGE_SUBSCRIPTIONS)
}

func searchCorrelations(c *call, b *correlationSearch) *api.Request {
	return (*searchRequest[correlationFilter])(b).parse(c, api.Search_CORRELATIONS)
}

// A FoundJob is a job in any state, without its variables.
type FoundJob struct {
	JobKey             Key             `json:"jobKey"`
	State              string          `json:"state" doc:"CREATED while a worker has it or can take it, FAILED, ERROR_THROWN, COMPLETED or CANCELED."`
	Type               string          `json:"type"`
	Retries            int32           `json:"retries"`
	CustomHeaders      json.RawMessage `json:"customHeaders"`
	ElementID          string          `json:"elementId"`
	ElementInstanceKey Key             `json:"elementInstanceKey"`
	Kind               string          `json:"kind"`
	ListenerEventType  string          `json:"listenerEventType"`
	CreationTime       NullableTime    `json:"creationTime"`
	LastUpdateTime     Time            `json:"lastUpdateTime"`
	EndTime            NullableTime    `json:"endTime"`
	StorageOrdinal     Null            `json:"storageOrdinal"`
	Owner

	ErrorCode                NullableText `json:"errorCode"`
	ErrorMessage             NullableText `json:"errorMessage"`
	HasFailedWithRetriesLeft bool         `json:"hasFailedWithRetriesLeft"`
	IsDenied                 bool         `json:"isDenied"`
	DeniedReason             NullableText `json:"deniedReason"`

	Worker   string       `json:"worker" doc:"The worker that holds it now. Leases are not stored, so this is empty afterwards."`
	Deadline NullableTime `json:"deadline" doc:"The end of the lease, while a worker holds it."`
	Priority int32        `json:"priority"`
}

func jobPageOf(resp *api.Response) JobPage { return JobPage(pageOf(api.Search_JOBS, resp, foundJobOf)) }

func foundJobOf(item *api.Item) FoundJob {
	w := item.Wait
	progress := item.JobProgress
	return FoundJob{
		JobKey: Key(w.Key), State: item.State, Type: w.Name, Retries: w.Retries, Worker: w.Worker, Deadline: nullableTime(w.LeasedUntil),
		CustomHeaders: object(item.Job.GetCustomHeaders()), ElementID: w.ElementId, ElementInstanceKey: Key(w.ElementInstanceKey),
		Kind: item.Job.GetKind().String(), ListenerEventType: item.Job.GetListenerEvent().String(), Owner: ownerOf(item.Instance),
		CreationTime: nullableTime(progress.GetCreatedAt()), LastUpdateTime: timeOf(w.Since), EndTime: nullableTime(item.EndedAt),
		Priority: item.Job.GetPriority(), ErrorCode: NullableText(progress.GetErrorCode()), ErrorMessage: NullableText(progress.GetErrorMessage()),
		HasFailedWithRetriesLeft: progress.GetFailedWithRetriesLeft(), IsDenied: progress.GetDenied(), DeniedReason: NullableText(progress.GetDeniedReason()),
	}
}

// A Subscription is an instance's wait for a message.
type Subscription struct {
	MessageSubscriptionKey   Key             `json:"messageSubscriptionKey"`
	MessageSubscriptionState string          `json:"messageSubscriptionState" doc:"CREATED, CORRELATED or DELETED."`
	MessageSubscriptionType  string          `json:"messageSubscriptionType" doc:"Always PROCESS_EVENT."`
	MessageName              string          `json:"messageName"`
	CorrelationKey           string          `json:"correlationKey"`
	ElementID                string          `json:"elementId"`
	ElementInstanceKey       NullableKey     `json:"elementInstanceKey"`
	LastUpdatedDate          Time            `json:"lastUpdatedDate"`
	ProcessDefinitionName    string          `json:"processDefinitionName" doc:"The process's id, if it has no name."`
	ToolProperties           json.RawMessage `json:"toolProperties" doc:"Its element's extension properties that begin with io.camunda.tool:."`
	ToolName                 NullableText    `json:"toolName"`
	InboundConnectorType     NullableText    `json:"inboundConnectorType"`
	Owner
}

func subscriptionPageOf(resp *api.Response) SubscriptionPage {
	return SubscriptionPage(pageOf(api.Search_MESSAGE_SUBSCRIPTIONS, resp, subscriptionOf))
}

func subscriptionOf(item *api.Item) Subscription {
	w := item.Wait
	properties := map[string]NullableText{}
	_ = json.Unmarshal(object(item.Properties), &properties) // It is an object of strings.
	connector := properties[api.InboundTypeProperty]
	delete(properties, api.InboundTypeProperty)
	tool, _ := json.Marshal(properties)
	return Subscription{
		MessageSubscriptionKey: Key(search.SubscriptionKey(item)), MessageSubscriptionState: item.State, MessageSubscriptionType: "PROCESS_EVENT",
		MessageName: w.Name, CorrelationKey: w.CorrelationKey, ElementID: w.ElementId, ElementInstanceKey: NullableKey(w.ElementInstanceKey),
		LastUpdatedDate: timeOf(w.Since), ProcessDefinitionName: item.Instance.ProcessName,
		ToolProperties: tool, ToolName: properties[api.ToolPropertyPrefix+"name"], InboundConnectorType: connector, Owner: ownerOf(item.Instance),
	}
}

// A Correlation is a published message that an instance has taken, or that has started it.
type Correlation struct {
	MessageKey         Key          `json:"messageKey"`
	MessageName        string       `json:"messageName"`
	CorrelationKey     NullableText `json:"correlationKey"`
	CorrelationTime    Time         `json:"correlationTime"`
	ElementID          string       `json:"elementId"`
	ElementInstanceKey NullableKey  `json:"elementInstanceKey"`
	SubscriptionKey    Key          `json:"subscriptionKey" doc:"As in a message subscription."`
	PartitionID        int32        `json:"partitionId" doc:"Always 1: an instance's shard can change."`
	Owner
}

func correlationPageOf(resp *api.Response) CorrelationPage {
	return CorrelationPage(pageOf(api.Search_CORRELATIONS, resp, correlationOf))
}

func correlationOf(item *api.Item) Correlation {
	w := item.Wait
	return Correlation{
		MessageKey: Key(w.Key), MessageName: w.Name, CorrelationKey: NullableText(w.CorrelationKey), CorrelationTime: timeOf(w.Since),
		ElementID: w.ElementId, ElementInstanceKey: NullableKey(w.ElementInstanceKey), SubscriptionKey: Key(search.SubscriptionKey(item)),
		PartitionID: 1, Owner: ownerOf(item.Instance),
	}
}
