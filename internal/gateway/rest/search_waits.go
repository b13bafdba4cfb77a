package rest

import (
	"cmp"
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type (
	jobSearch          searchRequest[jobFilter]
	subscriptionSearch searchRequest[subscriptionFilter]
)

// The pages of the searches for what instances wait for.
type (
	JobPage          Page[OpenJob]
	SubscriptionPage Page[Subscription]
)

func searchJobs(c *call, b *jobSearch) *api.Request {
	return (*searchRequest[jobFilter])(b).parse(c, api.Search_JOBS)
}

func searchSubscriptions(c *call, b *subscriptionSearch) *api.Request {
	return (*searchRequest[subscriptionFilter])(b).parse(c, api.Search_MESSAGE_SUBSCRIPTIONS)
}

// An OpenJob is a job that a worker has or can take.
type OpenJob struct {
	JobKey             Key             `json:"jobKey"`
	State              string          `json:"state" doc:"Always CREATED."`
	Type               string          `json:"type"`
	Retries            int32           `json:"retries"`
	CustomHeaders      json.RawMessage `json:"customHeaders"`
	ElementID          string          `json:"elementId"`
	ElementInstanceKey Key             `json:"elementInstanceKey"`
	LastUpdateTime     Time            `json:"lastUpdateTime" doc:"When it last became available."`
	Kind               string          `json:"kind"`
	ListenerEventType  string          `json:"listenerEventType"`
	Owner

	Worker                   string `json:"worker" doc:"Always empty: leases are not stored."`
	HasFailedWithRetriesLeft bool   `json:"hasFailedWithRetriesLeft" doc:"Always false: the journal has a job's failures."`
	Priority                 int32  `json:"priority" doc:"Always 0."`
	CreationTime             Null   `json:"creationTime"`
	Deadline                 Null   `json:"deadline"`
	EndTime                  Null   `json:"endTime"`
	ErrorCode                Null   `json:"errorCode"`
	ErrorMessage             Null   `json:"errorMessage"`
	IsDenied                 Null   `json:"isDenied"`
	DeniedReason             Null   `json:"deniedReason"`
}

func jobPageOf(resp *api.Response) JobPage {
	return JobPage(pageOf(api.Search_JOBS, resp, func(item *api.Item) OpenJob {
		w := item.Wait
		return OpenJob{
			JobKey: Key(w.Key), State: api.OnlyState[api.Search_JOBS], Type: w.Name, Retries: w.Retries,
			CustomHeaders: object(item.Job.GetCustomHeaders()), ElementID: w.ElementId, ElementInstanceKey: Key(w.ElementInstanceKey),
			LastUpdateTime: timeOf(w.Since), Kind: item.Job.GetKind().String(), ListenerEventType: item.Job.GetListenerEvent().String(), Owner: ownerOf(item.Instance),
		}
	}))
}

// A Subscription is an instance's open wait for a message.
type Subscription struct {
	MessageSubscriptionKey   Key             `json:"messageSubscriptionKey" doc:"The key of its element, or else of its instance. It is not unique."`
	MessageSubscriptionState string          `json:"messageSubscriptionState" doc:"Always CREATED."`
	MessageSubscriptionType  string          `json:"messageSubscriptionType" doc:"Always PROCESS_EVENT."`
	MessageName              string          `json:"messageName"`
	CorrelationKey           string          `json:"correlationKey"`
	ElementID                string          `json:"elementId"`
	ElementInstanceKey       NullableKey     `json:"elementInstanceKey"`
	LastUpdatedDate          Time            `json:"lastUpdatedDate"`
	ProcessDefinitionName    string          `json:"processDefinitionName" doc:"The same as processDefinitionId."`
	ToolProperties           json.RawMessage `json:"toolProperties" doc:"Always empty."`
	ToolName                 Null            `json:"toolName"`
	InboundConnectorType     Null            `json:"inboundConnectorType"`
	Owner
}

func subscriptionPageOf(resp *api.Response) SubscriptionPage {
	return SubscriptionPage(pageOf(api.Search_MESSAGE_SUBSCRIPTIONS, resp, func(item *api.Item) Subscription {
		w := item.Wait
		return Subscription{
			MessageSubscriptionKey:   Key(cmp.Or(w.ElementInstanceKey, item.Instance.InstanceKey)),
			MessageSubscriptionState: api.OnlyState[api.Search_MESSAGE_SUBSCRIPTIONS], MessageSubscriptionType: "PROCESS_EVENT",
			MessageName: w.Name, CorrelationKey: w.CorrelationKey, ElementID: w.ElementId, ElementInstanceKey: NullableKey(w.ElementInstanceKey),
			LastUpdatedDate: timeOf(w.Since), ProcessDefinitionName: item.Instance.Definition.GetProcessId(),
			ToolProperties: object(nil), Owner: ownerOf(item.Instance),
		}
	}))
}
