package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// State is how far an instance has come.
type State string

// The states of an instance.
const (
	Active     State = "ACTIVE"
	Suspended  State = "SUSPENDED"
	Completed  State = "COMPLETED"
	Terminated State = "TERMINATED"
)

// A View is a summary of an instance as of JournalVersion.
type View struct {
	InstanceKey    int64
	JournalVersion int64
	State          State
	Definition     Definition
	BusinessID     string
	StartedAt      time.Time
	// EndedAt is zero while the instance is active.
	EndedAt     time.Time
	HasIncident bool
	// These name the instance and the call activity that started this one, if one did.
	ParentInstanceKey, ParentElementInstanceKey int64
	Tags                                        []string
}

// View reads an instance from the view, which may lag its journal. If minVersion
// is not zero it waits until the view reflects that journal version.
func (c *Client) View(ctx context.Context, instanceKey, minVersion int64) (View, error) {
	op := &api.GetView{InstanceKey: uint64(instanceKey), MinVersion: uint64(minVersion)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetView{GetView: op}}, 0)
	return viewOf(resp.GetView()), err
}

func viewOf(v *api.View) View {
	if v == nil {
		return View{}
	}
	return View{
		InstanceKey: int64(v.InstanceKey), JournalVersion: int64(v.JournalVersion), State: State(v.State.String()),
		Definition: definitionOf(v.Definition), BusinessID: v.BusinessId,
		StartedAt: timeOf(v.StartedAt), EndedAt: timeOf(v.EndedAt), HasIncident: v.HasIncident, Tags: v.Tags,
		ParentInstanceKey: int64(v.ParentInstanceKey), ParentElementInstanceKey: int64(v.ParentElementInstanceKey),
	}
}

// An Instance is the present state of an instance.
type Instance struct {
	View
	Variables json.RawMessage
	Waits     []Wait
	// HoldBefore has the elements that no token enters while the instance is suspended.
	HoldBefore []string
}

// A Wait is something that must happen before an instance can move on.
type Wait struct {
	// Kind is JOB, TIMER, MESSAGE, SIGNAL, USER_TASK, CHILD, PARENT, DECISION, CONDITION, FORM, RESUMPTION or INCIDENT.
	// RESUMPTION is a token that a suspension holds, or without an element the instance's end.
	Kind               string
	ElementID          string
	ElementInstanceKey int64
	Since              time.Time
	// Key is a job's, a user task's, a child instance's or an incident's.
	Key int64
	// Name is a job's or an incident's type, or a message's or a signal's name.
	Name           string
	CorrelationKey string
	DueAt          time.Time
	Retries        int32
	ErrorMessage   string
}

// Instance reads an instance from its shard. It reflects every acknowledged write.
func (c *Client) Instance(ctx context.Context, instanceKey int64) (Instance, error) {
	return c.instance(ctx, &api.GetInstance{InstanceKey: uint64(instanceKey)})
}

// HiddenVariable returns an object with the variable that a job would have without its element's input of that name. It
// is empty if there is none.
func (c *Client) HiddenVariable(ctx context.Context, job Job, name string) (json.RawMessage, error) {
	i, err := c.instance(ctx, &api.GetInstance{InstanceKey: uint64(job.InstanceKey), HiddenBy: uint64(job.ElementInstanceKey), Hidden: name})
	return i.Variables, err
}

// Await returns an instance once it has ended, with the variables named or else with all.
func (c *Client) Await(ctx context.Context, instanceKey int64, fetchVariables ...string) (Instance, error) {
	const eachRead = 10 * time.Second
	op := &api.GetInstance{InstanceKey: uint64(instanceKey), Await: &api.Await{Timeout: eachRead.Milliseconds(), FetchVariables: fetchVariables}}
	for {
		if i, err := c.instance(ctx, op); err != nil || i.State == Completed || i.State == Terminated {
			return i, err
		}
	}
}

func (c *Client) instance(ctx context.Context, op *api.GetInstance) (Instance, error) {
	wait := time.Duration(op.Await.GetTimeout()) * time.Millisecond
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetInstance{GetInstance: op}}, wait)
	i := resp.GetInstance()
	return Instance{View: viewOf(i.GetSummary()), Variables: object(i.GetVariables()), Waits: convert(i.GetWaits(), waitOf), HoldBefore: i.GetHoldBefore()}, err
}

func waitOf(w *api.Wait) Wait {
	return Wait{
		Kind: w.Kind, ElementID: w.ElementId, ElementInstanceKey: int64(w.ElementInstanceKey), Since: timeOf(w.Since),
		Key: int64(w.Key), Name: w.Name, CorrelationKey: w.CorrelationKey, DueAt: timeOf(w.DueAt),
		Retries: w.Retries, ErrorMessage: w.ErrorMessage,
	}
}

// A Journal is a page of an instance's history.
type Journal struct {
	Events []Event
	// JournalVersion is that of the last event, on this page or not.
	JournalVersion int64
}

// An Event is an entry in a journal. The fields after Time are set where they apply.
type Event struct {
	Version int64
	// History is set once a restore or a loss may have taken events from the journal. Follow needs it.
	History   int64
	Type      string
	Time      time.Time
	ElementID string
	RequestID string
	Variables json.RawMessage
	// Local says that the variables went to an element's own scope.
	Local bool
	DueAt time.Time
	// Key is that of the job, incident, message or signal that the event is about.
	Key            int64
	Name           string
	CorrelationKey string
	Retries        int32
	ErrorMessage   string
	// ListenerEvent is set where a job is created for a listener.
	ListenerEvent string
	// HoldBefore is set on INSTANCE_SUSPENDED, to all elements that no token enters from then on.
	HoldBefore []string
	// Priority is set on JOB_CREATED unless it is zero, and on a JOB_UPDATED that sets it.
	Priority *int32
}

// Journal reads up to limit events (zero means 1,000), starting at version from.
// A page may end early for its size, but is empty only past the journal's end.
func (c *Client) Journal(ctx context.Context, instanceKey, from int64, limit int) (Journal, error) {
	op := &api.GetJournal{InstanceKey: uint64(instanceKey), From: uint64(from), Limit: uint32(limit)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetJournal{GetJournal: op}}, 0)
	j := resp.GetJournal()
	return Journal{Events: eventsOf(j), JournalVersion: int64(j.GetJournalVersion())}, err
}

func eventOf(e *api.Event) Event {
	return Event{
		Version: int64(e.Version), Type: e.Type, Time: timeOf(e.Time), ElementID: e.ElementId, RequestID: e.RequestId,
		Variables: e.Variables, Local: e.Local, DueAt: timeOf(e.DueAt), Key: int64(e.Key), Name: e.Name,
		CorrelationKey: e.CorrelationKey, Retries: e.Retries, ErrorMessage: e.ErrorMessage, HoldBefore: e.HoldBefore, ListenerEvent: e.ListenerEvent.Name(),
		Priority: e.Priority,
	}
}

// MessageStatus says what has become of a published message.
type MessageStatus struct {
	Key            int64
	Name           string
	CorrelationKey string
	MessageID      string
	// State is BUFFERED, DELIVERED or EXPIRED.
	State string
	// Final says that State will not change. An expired message is still delivered to a wait that turns out to have opened in time.
	Final       bool
	PublishedAt time.Time
	ExpiresAt   time.Time
	Deliveries  []Delivery
}

// A Delivery names an instance that took a message.
type Delivery struct {
	ProcessID   string
	InstanceKey int64
}

// MessageStatus reads the status of the message whose key Publish returned.
func (c *Client) MessageStatus(ctx context.Context, messageKey int64) (MessageStatus, error) {
	op := &api.GetMessage{MessageKey: uint64(messageKey)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetMessage{GetMessage: op}}, 0)
	m := resp.GetMessage()
	if m == nil {
		return MessageStatus{}, err
	}
	return MessageStatus{
		Key: int64(m.Key), Name: m.Name, CorrelationKey: m.CorrelationKey, MessageID: m.MessageId,
		State: m.State.String(), Final: m.Final, PublishedAt: timeOf(m.PublishedAt), ExpiresAt: timeOf(m.ExpiresAt),
		Deliveries: convert(m.Deliveries, func(d *api.Delivery) Delivery {
			return Delivery{ProcessID: d.ProcessId, InstanceKey: int64(d.InstanceKey)}
		}),
	}, nil
}

// SignalStatus says how far a signal has spread.
type SignalStatus struct {
	Key         int64
	Name        string
	BroadcastAt time.Time
	Complete    bool
	// Delivered counts the instances reached by the shards that are done.
	Delivered  int64
	Shards     int
	ShardsDone int
}

// SignalStatus reads the progress of the signal whose key Broadcast returned.
func (c *Client) SignalStatus(ctx context.Context, signalKey int64) (SignalStatus, error) {
	op := &api.GetSignal{SignalKey: uint64(signalKey)}
	resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetSignal{GetSignal: op}}, 0)
	s := resp.GetSignal()
	return SignalStatus{
		Key: int64(s.GetKey()), Name: s.GetName(), BroadcastAt: timeOf(s.GetBroadcastAt()), Complete: s.GetComplete(),
		Delivered: int64(s.GetDelivered()), Shards: int(s.GetShards()), ShardsDone: int(s.GetShardsDone()),
	}, err
}
