package rest

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const waitStatesPath = "/v2/element-instances/wait-states/search"

// A WaitState is something without which an element cannot go on.
type WaitState struct {
	RootProcessInstanceKey Key              `json:"rootProcessInstanceKey"`
	ProcessInstanceKey     Key              `json:"processInstanceKey"`
	ElementInstanceKey     Key              `json:"elementInstanceKey"`
	ElementID              string           `json:"elementId"`
	ElementType            string           `json:"elementType"`
	TenantID               string           `json:"tenantId"`
	BpmnProcessID          string           `json:"bpmnProcessId"`
	Details                WaitStateDetails `json:"details"`
}

// WaitStateDetails has the members of all types of wait. Those of the other types are null or empty.
type WaitStateDetails struct {
	WaitStateType     string       `json:"waitStateType" doc:"JOB, MESSAGE, SIGNAL, TIMER, USER_TASK, CONDITION, CHILD or RESUMPTION."`
	JobKey            Key          `json:"jobKey,omitzero"`
	JobType           string       `json:"jobType,omitempty"`
	JobKind           string       `json:"jobKind,omitempty"`
	ListenerEventType NullableText `json:"listenerEventType"`
	Retries           *int32       `json:"retries,omitempty"`
	MessageName       string       `json:"messageName,omitempty"`
	CorrelationKey    *string      `json:"correlationKey,omitempty"`
	SignalName        string       `json:"signalName,omitempty"`
	DueDate           DueDate      `json:"dueDate" doc:"A timer's is in milliseconds since 1970, and a user task's is RFC 3339."`
	Repetitions       *int32       `json:"repetitions,omitempty" doc:"Always 0 for a timer, a child and a resumption."`
	TaskKey           Key          `json:"taskKey,omitzero"`
	ChildKey          Key          `json:"calledProcessInstanceKey,omitzero"`
	Expression        string       `json:"expression,omitempty"`
	Events            []string     `json:"events,omitempty"`
}

// A DueDate is sent as one of its members, or as null.
type DueDate struct {
	Millis int64
	Text   NullableText
}

// MarshalJSON implements json.Marshaler.
func (d DueDate) MarshalJSON() ([]byte, error) {
	if d.Millis != 0 {
		return strconv.AppendInt(nil, d.Millis, 10), nil
	}
	return d.Text.MarshalJSON()
}

func detailsOf(s *api.WaitState) WaitStateDetails {
	w := s.Wait
	d := WaitStateDetails{WaitStateType: w.Kind, Expression: s.Expression, Events: s.Events}
	switch w.Kind {
	case "JOB":
		d.JobKey = Key(w.Key)
		d.JobType = w.Name
		d.JobKind = s.JobKind.String()
		d.Retries = &w.Retries
		if s.ListenerEvent != api.ListenerEvent_UNSPECIFIED {
			d.ListenerEventType = NullableText(s.ListenerEvent.String())
		}
	case "MESSAGE":
		d.MessageName = w.Name
		d.CorrelationKey = &w.CorrelationKey
	case "SIGNAL":
		d.SignalName = w.Name
	case "TIMER": // Only boundary events and event subprocesses have cycles, and no element needs those.
		d.DueDate.Millis = w.DueAt
		d.Repetitions = new(int32)
	case "CHILD", "RESUMPTION": // Camunda's Python SDK fails a whole page unless each item has the members of one of its six types.
		d.ChildKey = Key(w.Key)
		d.Repetitions = new(int32)
	case "USER_TASK":
		d.TaskKey = Key(w.Key)
		d.DueDate.Text = NullableText(s.DueDate)
	}
	return d
}

func waitStatesOf(c *call, instance uint64) []WaitState {
	found := c.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: instance, WaitStates: true}}}).GetInstance()
	summary := found.GetSummary()
	definition := summary.GetDefinition()
	return list(found.GetWaitStates(), func(s *api.WaitState) WaitState {
		return WaitState{
			rootOf(summary), Key(instance), Key(s.Wait.ElementInstanceKey), s.Wait.ElementId, s.ElementType,
			api.TenantID(definition.GetTenant()), definition.GetProcessId(), detailsOf(s),
		}
	})
}

type waitStateSearch struct {
	Filter waitStateFilter `json:"filter"`
	Page   offsetPage      `json:"page,omitempty"`
	Sort   unsupported     `json:"sort"`
}

type waitStateFilter struct {
	ProcessInstanceKey keyTerm  `json:"processInstanceKey"`
	ElementInstanceKey keyTerm  `json:"elementInstanceKey,omitzero"`
	ElementID          textTerm `json:"elementId,omitzero"`
	ElementType        textTerm `json:"elementType,omitzero"`
	WaitStateType      textTerm `json:"waitStateType,omitzero"`

	RootProcessInstanceKey unsupported `json:"rootProcessInstanceKey"`
}

// A WaitStatePage has some of those of one instance, oldest first.
type WaitStatePage Page[WaitState]

func searchWaitStates(c *call, b *waitStateSearch) *WaitStatePage {
	f := b.Filter
	var instance uint64
	named := c.term("processInstanceKey", api.Key, []byte(f.ProcessInstanceKey))
	if len(named) == 1 && named[0].Operator == api.Condition_IN && len(named[0].Operands) == 1 {
		instance = uint64(max(0, named[0].Operands[0].Number))
	}
	if instance == 0 {
		c.invalid("a search of wait states across instances is not implemented: give processInstanceKey, or search jobs, user tasks or message subscriptions")
	}
	all := matching(c, waitStatesOf(c, instance),
		keyField(c, "elementInstanceKey", f.ElementInstanceKey, func(s WaitState) Key { return s.ElementInstanceKey }),
		textField(c, "elementId", f.ElementID, func(s WaitState) string { return s.ElementID }),
		textField(c, "elementType", f.ElementType, func(s WaitState) string { return s.ElementType }),
		textField(c, "waitStateType", f.WaitStateType, func(s WaitState) string { return s.Details.WaitStateType }))
	return new(WaitStatePage(pageAt(c, b.Page, all, Coverage{MissingShards: []uint64{}})))
}

// A WaitingCount says how many instances of an element wait.
type WaitingCount struct {
	ElementID    string `json:"elementId"`
	WaitingCount int    `json:"waitingCount"`
}

// WaitingCounts are those of one instance, in order of the elements' ids.
type WaitingCounts struct {
	Items []WaitingCount `json:"items"`
}

func countWaitStates(c *call, _ *noBody) *WaitingCounts {
	all := waitStatesOf(c, c.path("key"))
	slices.SortFunc(all, func(a, b WaitState) int {
		return cmp.Or(strings.Compare(a.ElementID, b.ElementID), cmp.Compare(a.ElementInstanceKey, b.ElementInstanceKey))
	})
	counts := []WaitingCount{}
	for _, s := range slices.CompactFunc(all, func(a, b WaitState) bool { return a.ElementInstanceKey == b.ElementInstanceKey }) {
		if len(counts) == 0 || counts[len(counts)-1].ElementID != s.ElementID {
			counts = append(counts, WaitingCount{ElementID: s.ElementID})
		}
		counts[len(counts)-1].WaitingCount++
	}
	return &WaitingCounts{counts}
}
