package rest

import (
	"encoding/json"
	"math"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Definition is one version of a process, as replies embed it.
type Definition struct {
	ProcessDefinitionID      string `json:"processDefinitionId"`
	ProcessDefinitionVersion int32  `json:"processDefinitionVersion"`
	ProcessDefinitionKey     Key    `json:"processDefinitionKey"`
	TenantID                 string `json:"tenantId"`
}

func definitionOf(d *api.Definition) Definition {
	return Definition{d.GetProcessId(), d.GetVersion(), Key(d.GetKey()), api.TenantID(d.GetTenant())}
}

type startRequest struct {
	ProcessDefinitionID      string               `json:"processDefinitionId,omitempty" doc:"Give either this or processDefinitionKey."`
	ProcessDefinitionVersion int32                `json:"processDefinitionVersion,omitempty" doc:"The default is the latest."`
	ProcessDefinitionKey     Key                  `json:"processDefinitionKey,omitempty"`
	BusinessID               string               `json:"businessId,omitempty" doc:"Unique among the process's active instances."`
	Variables                json.RawMessage      `json:"variables,omitempty"`
	TenantID                 string               `json:"tenantId,omitempty"`
	StartInstructions        []startInstruction   `json:"startInstructions,omitempty" doc:"Where to begin, in place of the start event."`
	AwaitCompletion          bool                 `json:"awaitCompletion,omitempty" doc:"Answers once the instance has completed. If it has not in time, the status is 504."`
	RequestTimeout           millis               `json:"requestTimeout,omitempty" doc:"Milliseconds to await the completion. Zero is 10 s."`
	FetchVariables           []string             `json:"fetchVariables,omitempty" doc:"What to answer with after the completion. The default is all."`
	RuntimeInstructions      []runtimeInstruction `json:"runtimeInstructions,omitempty"`
	Tags                     []string             `json:"tags,omitempty" doc:"Up to 10 labels, which searches can filter by and which jobs and user tasks show."`

	VersionTag                  unsupported `json:"versionTag"`
	ProcessDefinitionVersionTag unsupported `json:"processDefinitionVersionTag"`
}

type runtimeInstruction struct {
	Type           string `json:"type,omitempty" doc:"Only TERMINATE_PROCESS_INSTANCE."`
	AfterElementID string `json:"afterElementId" doc:"The instance is terminated as soon as this element has completed or was terminated."`
}

func tagsOf(tags []string) []string { return append([]string{}, tags...) }

type startInstruction struct {
	ElementID string `json:"elementId"`
}

func start(c *call, b *startRequest) *api.Request {
	op := &api.Start{
		ProcessId: b.ProcessDefinitionID, Version: b.ProcessDefinitionVersion, DefinitionKey: uint64(b.ProcessDefinitionKey),
		BusinessId: b.BusinessID, Variables: b.Variables, Tags: b.Tags,
		StartBefore: list(b.StartInstructions, func(i startInstruction) string { return i.ElementID }),
	}
	for _, instruction := range b.RuntimeInstructions {
		if instruction.Type != "" && instruction.Type != "TERMINATE_PROCESS_INSTANCE" {
			c.invalid("there is no runtime instruction of the type %.40q: give TERMINATE_PROCESS_INSTANCE", instruction.Type)
		}
		op.TerminateAfter = append(op.TerminateAfter, instruction.AfterElementID)
	}
	if b.AwaitCompletion {
		op.Await = &api.Await{Timeout: int64(b.RequestTimeout), FetchVariables: b.FetchVariables}
	}
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_Start{Start: op}}
}

// Started answers a start.
type Started struct {
	ProcessInstanceKey Key `json:"processInstanceKey"`
	Definition
	Variables  json.RawMessage `json:"variables" doc:"Empty unless the completion was awaited."`
	Tags       []string        `json:"tags"`
	BusinessID NullableText    `json:"businessId"`
}

func startedOf(req *api.Request, resp *api.Response) Started {
	businessID := NullableText(req.GetStart().GetBusinessId())
	tags := tagsOf(req.GetStart().GetTags())
	if ended := resp.GetInstance(); ended != nil {
		return Started{Key(ended.Summary.GetInstanceKey()), definitionOf(ended.Summary.GetDefinition()), object(ended.Variables), tags, businessID}
	}
	return Started{Key(resp.Key), definitionOf(resp.GetDefinition()), object(nil), tags, businessID}
}

type emptyRequest struct{}

type cancellationRequest struct {
	SkipListeners bool `json:"skipListeners,omitempty" doc:"End the instance at once, without the canceling listeners of its user tasks, even if those are running."`
}

func cancel(c *call, b *cancellationRequest) *api.Request {
	return &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: c.path("key"), SkipListeners: b.SkipListeners}}}
}

type resolutionRequest struct {
	GiveRetry bool `json:"giveRetry,omitempty" doc:"Gives one retry to the incident's job if it has none left. Camunda lacks this."`
}

func resolveIncident(c *call, b *resolutionRequest) *api.Request {
	return &api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: c.path("key"), GiveRetry: b.GiveRetry}}}
}

type variablesRequest struct {
	Variables json.RawMessage `json:"variables"`
	Local     bool            `json:"local,omitempty" doc:"Keeps the variables in the element's own scope."`

	ExpectedVariables json.RawMessage `json:"expectedVariables,omitempty" doc:"The request gets 409 unless the element sees each of these variables with this value. Null also stands for a variable that does not exist."`
}

func setVariables(c *call, b *variablesRequest) *api.Request {
	if b.Variables == nil {
		c.invalid(`variables is missing: send {"variables": {"name": value}}`)
	}
	return &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{
		ScopeKey: c.path("key"), Variables: b.Variables, Local: b.Local, ExpectedVariables: b.ExpectedVariables,
	}}}
}

func getView(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: c.path("key"), MinVersion: c.query("minVersion")}}}
}

// A View sums up an instance as of a journal version.
type View struct {
	ProcessInstanceKey Key    `json:"processInstanceKey"`
	State              string `json:"state" doc:"ACTIVE, SUSPENDED, COMPLETED or TERMINATED."`
	JournalVersion     uint64 `json:"journalVersion" doc:"The last event that this reply reflects."`
	Definition
	ProcessDefinitionName       string       `json:"processDefinitionName" doc:"The process's id, if it has no name."`
	BusinessID                  NullableText `json:"businessId"`
	StartDate                   Time         `json:"startDate"`
	EndDate                     NullableTime `json:"endDate"`
	HasIncident                 bool         `json:"hasIncident"`
	ParentProcessInstanceKey    NullableKey  `json:"parentProcessInstanceKey" doc:"Of the instance that called this one."`
	ParentElementInstanceKey    NullableKey  `json:"parentElementInstanceKey" doc:"Of its call activity."`
	Tags                        []string     `json:"tags"`
	RootProcessInstanceKey      Key          `json:"rootProcessInstanceKey" doc:"The instance at the top of the tree of calls, which may be this one."`
	ProcessDefinitionVersionTag NullableText `json:"processDefinitionVersionTag"`
	SuspendedDate               NullableTime `json:"suspendedDate"`
	StorageOrdinal              Null         `json:"storageOrdinal"`
}

func viewReply(resp *api.Response) View { return viewOf(resp.GetView()) }

func viewOf(v *api.View) View {
	return View{
		ProcessInstanceKey: Key(v.GetInstanceKey()), State: v.GetState().String(), JournalVersion: v.GetJournalVersion(),
		Definition: definitionOf(v.GetDefinition()), ProcessDefinitionName: v.GetProcessName(),
		ProcessDefinitionVersionTag: NullableText(v.GetVersionTag()), RootProcessInstanceKey: rootOf(v),
		BusinessID: NullableText(v.GetBusinessId()), StartDate: timeOf(v.GetStartedAt()), EndDate: nullableTime(v.GetEndedAt()),
		HasIncident: v.GetHasIncident(), SuspendedDate: nullableTime(v.GetSuspendedAt()), Tags: tagsOf(v.GetTags()),
		ParentProcessInstanceKey: NullableKey(v.GetParentInstanceKey()), ParentElementInstanceKey: NullableKey(v.GetParentElementInstanceKey()),
	}
}

func getInstance(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: c.path("key"), Version: c.query("version")}}}
}

// An Instance is the state of an instance at a journal version.
type Instance struct {
	View
	Variables  json.RawMessage `json:"variables"`
	Waits      []Wait          `json:"waits"`
	Elements   []ElementCount  `json:"elements" doc:"Those that are active, and the gateways at which tokens wait."`
	Joins      []Join          `json:"joins,omitempty" doc:"The first 1,000."`
	HoldBefore []string        `json:"holdBefore,omitempty" doc:"The elements that no token enters while the instance is suspended."`
}

// A Join is the tokens that wait at one gateway in one scope.
type Join struct {
	ElementID string `json:"elementId"`
	ScopeKey  Key    `json:"scopeKey"`
	Tokens    uint64 `json:"tokens"`
	CanOpen   *bool  `json:"canOpen,omitempty" doc:"Whether the tokens that it lacks can still come. It is left out if the instance is too large to tell."`
}

func joinOf(j *api.Join) Join { return Join{j.ElementId, Key(j.ScopeKey), j.Tokens, j.CanOpen} }

// A Wait is something that must happen before an instance can move on.
type Wait struct {
	Kind               string `json:"kind" doc:"JOB, TIMER, MESSAGE, SIGNAL, USER_TASK, CHILD, PARENT, DECISION, CONDITION, FORM, RESUMPTION or INCIDENT. RESUMPTION is a token that a suspension holds, or without an element the instance's end."`
	ElementID          string `json:"elementId"`
	ElementInstanceKey Key    `json:"elementInstanceKey,omitzero"`
	Since              Time   `json:"since,omitempty"`
	Worker             string `json:"worker,omitempty" doc:"The name that the holder of a job gave."`
	LeasedUntil        Time   `json:"leasedUntil,omitempty" doc:"Set while a worker holds a job."`
	ScopeKeys          []Key  `json:"scopeKeys,omitempty" doc:"For an incident: the keys of its element and of those around it, whose variables it sees."`
	Subject
}

// A Subject says what a wait or an event is about. Each member is set where it applies.
type Subject struct {
	Key            Key    `json:"key,omitzero" doc:"Of the job, user task, incident, message or signal, or of the other instance in a call."`
	Name           string `json:"name,omitempty" doc:"A job's or an incident's type, or a message's or a signal's name."`
	CorrelationKey string `json:"correlationKey,omitempty"`
	DueAt          Time   `json:"dueAt,omitempty"`
	Retries        int32  `json:"retries,omitempty"`
	ErrorMessage   string `json:"errorMessage,omitempty"`
}

func instanceOf(resp *api.Response) Instance {
	i := resp.GetInstance()
	return Instance{viewOf(i.GetSummary()), object(i.GetVariables()), list(i.GetWaits(), func(w *api.Wait) Wait {
		return Wait{
			w.Kind, w.ElementId, Key(w.ElementInstanceKey), optionalTime(w.Since), w.Worker, optionalTime(w.LeasedUntil),
			list(w.ScopeKeys, func(key uint64) Key { return Key(key) }),
			Subject{Key(w.Key), w.Name, w.CorrelationKey, optionalTime(w.DueAt), w.Retries, w.ErrorMessage},
		}
	}), list(i.GetElements(), elementCountOf), list(i.GetJoins(), joinOf), i.GetHoldBefore()}
}

func pageOfJournal(c *call) *api.GetJournal {
	return &api.GetJournal{From: c.query("from"), History: c.query("history"), Limit: uint32(min(c.query("limit"), math.MaxUint32))}
}

func getJournal(c *call) *api.Request {
	key := c.path("key")
	op := pageOfJournal(c)
	op.InstanceKey = key
	if wait := c.query("wait"); wait > 0 {
		op.Await = &api.Await{Timeout: int64(wait)}
	}
	return &api.Request{Op: &api.Request_GetJournal{GetJournal: op}}
}

// A Journal is a page of an instance's history.
type Journal struct {
	Events         []Event `json:"events" doc:"A page may end early for its size, but is empty only past the journal's end."`
	JournalVersion uint64  `json:"journalVersion" doc:"Of the journal's last event, on this page or not."`
	Ended          bool    `json:"ended,omitempty" doc:"The instance has ended, so that is its last event."`
	History        uint64  `json:"history,omitempty" doc:"Set once a restore or a loss may have taken events from it. Give it when you ask for the next page."`
}

// An Event is an entry in a journal.
type Event struct {
	Version           uint64          `json:"version"`
	Type              string          `json:"type"`
	Time              Time            `json:"time"`
	ElementID         string          `json:"elementId,omitempty"`
	RequestID         string          `json:"requestId,omitempty"`
	Actor             string          `json:"actor,omitempty" doc:"Who sent the request, if it is of a kind that operators and people send."`
	Variables         json.RawMessage `json:"variables,omitempty"`
	Local             bool            `json:"local,omitempty" doc:"The variables went to an element's own scope."`
	ListenerEventType string          `json:"listenerEventType,omitempty" doc:"Set where a job is created for a listener."`
	HoldBefore        []string        `json:"holdBefore,omitempty" doc:"On INSTANCE_SUSPENDED: all elements that no token enters from then on."`
	Priority          *int32          `json:"priority,omitempty" doc:"On JOB_CREATED unless it is zero, and on a JOB_UPDATED that sets it."`
	Subject
}

func journalOf(resp *api.Response) Journal {
	j := resp.GetJournal()
	return Journal{list(j.GetEvents(), eventOf), j.GetJournalVersion(), j.GetEnded(), j.GetHistory()}
}

func eventOf(e *api.Event) Event {
	return Event{
		e.Version, e.Type, timeOf(e.Time), e.ElementId, e.RequestId, e.Actor, e.Variables, e.Local, e.ListenerEvent.Name(), e.HoldBefore, e.Priority,
		Subject{Key(e.Key), e.Name, e.CorrelationKey, optionalTime(e.DueAt), e.Retries, e.ErrorMessage},
	}
}
