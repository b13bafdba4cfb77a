package client

import (
	"context"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An InstanceFilter selects instances. A field that is zero selects all.
type InstanceFilter struct {
	ProcessID  string
	BusinessID string
	State      State
	// ElementID is an element that is active. It needs State to be Active, as does HasIncident.
	ElementID   string
	HasIncident bool
	// ParentInstanceKey is the instance whose call activity started this one.
	ParentInstanceKey int64
	// Variables must all have these values.
	Variables map[string]any
	// Tags must all be among the instance's.
	Tags []string
	// HadIncident selects those that have or have had an incident of their own.
	HadIncident bool
	// SignalKey is a signal that has reached or started them, within the cluster's retention.
	SignalKey int64
	// They must have ended at EndedFrom or later, and before EndedBefore.
	EndedFrom, EndedBefore time.Time
	// ByEnd selects those that have ended, and orders them by that instead of by their starts.
	ByEnd       bool
	NewestFirst bool
}

// Instances searches for instances, oldest first by default.
//
// Like the other searches, it fetches pages as the loop needs them, and reflects every write that was
// acknowledged before it began. An error ends the loop. If a shard does not answer, that is an error with
// CodeUnavailable, so a loop that ends without one has seen all matches.
func (c *Client) Instances(ctx context.Context, f InstanceFilter) iter.Seq2[View, error] {
	q := query{Search: &api.Search{Kind: api.Search_INSTANCES, NewestFirst: f.NewestFirst, ByEnd: f.ByEnd}}
	q.text(api.FieldProcessID, f.ProcessID)
	q.text(api.FieldBusinessID, f.BusinessID)
	q.text(api.FieldState, string(f.State))
	q.text(api.FieldElementID, f.ElementID)
	q.number(api.FieldParentKey, f.ParentInstanceKey)
	for _, tag := range f.Tags {
		q.text(api.FieldTags, tag)
	}
	if f.HasIncident {
		q.number(api.FieldHasIncident, 1)
	}
	if f.HadIncident {
		q.number(api.FieldHadIncident, 1)
	}
	if f.ByEnd {
		q.Conditions = append(q.Conditions, &api.Condition{Field: api.FieldEndDate, Operator: api.Condition_PRESENT})
	}
	q.number(api.FieldSignalKey, f.SignalKey)
	q.time(api.FieldEndDate, api.Condition_AT_LEAST, f.EndedFrom)
	q.time(api.FieldEndDate, api.Condition_BELOW, f.EndedBefore)
	for _, name := range slices.Sorted(maps.Keys(f.Variables)) {
		value, err := json.Marshal(f.Variables[name])
		if err != nil {
			return func(yield func(View, error) bool) { yield(View{}, invalid(err)) }
		}
		q.Conditions = append(q.Conditions, &api.Condition{Field: api.FieldVariables, Variable: name, Operands: []*api.Operand{{Text: string(value)}}})
	}
	return search(ctx, c, q.Search, func(item *api.Item) View { return viewOf(item.Instance) })
}

// A UserTaskFilter selects open user tasks. A field that is zero selects all.
type UserTaskFilter struct {
	ProcessID                               string
	InstanceKey                             int64
	ElementID                               string
	Assignee, CandidateUser, CandidateGroup string
}

// UserTasks searches for open user tasks. See [Client.Instances] for how searches behave.
func (c *Client) UserTasks(ctx context.Context, f UserTaskFilter) iter.Seq2[UserTask, error] {
	q := openItems(api.Search_USER_TASKS, f.ProcessID, f.InstanceKey, f.ElementID)
	q.text(api.FieldAssignee, f.Assignee)
	q.text(api.FieldCandidateUser, f.CandidateUser)
	q.text(api.FieldCandidateGroup, f.CandidateGroup)
	return search(ctx, c, q.Search, func(item *api.Item) UserTask { return userTaskOf(item.UserTask) })
}

// An IncidentFilter selects open incidents. A field that is zero selects all.
type IncidentFilter struct {
	ProcessID   string
	InstanceKey int64
	ElementID   string
	Type        string
}

// An Incident is a failure that holds an element up until it is resolved.
type Incident struct {
	Key           int64
	Type, Message string
	RaisedAt      time.Time
	// JobKey is zero unless a job failed.
	JobKey    int64
	ElementID string
	Instance  View
}

// Incidents searches for open incidents. See [Client.Instances] for how searches behave.
func (c *Client) Incidents(ctx context.Context, f IncidentFilter) iter.Seq2[Incident, error] {
	q := openItems(api.Search_INCIDENTS, f.ProcessID, f.InstanceKey, f.ElementID)
	q.text(api.FieldErrorType, f.Type)
	return search(ctx, c, q.Search, func(item *api.Item) Incident {
		i := item.Element.Incident
		return Incident{
			Key: int64(i.Key), Type: i.Type, Message: i.Message, RaisedAt: timeOf(i.RaisedAt), JobKey: int64(i.JobKey),
			ElementID: item.Element.ElementId, Instance: viewOf(item.Instance),
		}
	})
}

// A query gathers the conditions of a search. It leaves out those whose value is zero.
type query struct{ *api.Search }

func openItems(kind api.Search_Kind, processID string, instanceKey int64, elementID string) query {
	q := query{Search: &api.Search{Kind: kind}}
	isOpen := &api.Condition{Field: api.FieldState}
	for _, state := range api.States[kind].Current {
		isOpen.Operands = append(isOpen.Operands, &api.Operand{Text: state})
	}
	q.Conditions = append(q.Conditions, isOpen)
	q.text(api.FieldProcessID, processID)
	q.number(api.FieldInstanceKey, instanceKey)
	q.text(api.FieldElementID, elementID)
	return q
}

func (q query) text(field, value string) {
	if value != "" {
		q.Conditions = append(q.Conditions, &api.Condition{Field: field, Operands: []*api.Operand{{Text: value}}})
	}
}

func (q query) number(field string, value int64) {
	if value != 0 {
		q.Conditions = append(q.Conditions, &api.Condition{Field: field, Operands: []*api.Operand{{Number: value}}})
	}
}

func (q query) time(field string, operator api.Condition_Operator, value time.Time) {
	if !value.IsZero() {
		q.Conditions = append(q.Conditions, &api.Condition{Field: field, Operator: operator, Operands: []*api.Operand{operator.Bound(value)}})
	}
}

// Pages grow, because many loops end early, while a long one pays for each page on every shard.
const firstPage, largestPage = 100, 1000

func search[Item any](ctx context.Context, c *Client, first *api.Search, convert func(*api.Item) Item) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		var from *api.Place
		for limit := uint32(firstPage); ; limit = min(2*limit, largestPage) {
			op := &api.Search{Kind: first.Kind, Conditions: first.Conditions, NewestFirst: first.NewestFirst, ByEnd: first.ByEnd, From: from, Limit: limit}
			req := &api.Request{Op: &api.Request_Search{Search: op}}
			resp, err := c.call(ctx, req, 0)
			page := resp.GetFound()
			if missing := page.GetCoverage().GetMissingShards(); len(missing) > 0 {
				err = newError(req, api.Failure(api.Code_UNAVAILABLE, "the shards %v did not answer the search: try again", missing), false, nil)
			}
			if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, item := range page.GetItems() {
				if !yield(convert(item), nil) {
					return
				}
			}
			from = page.GetNext()
			if from == nil {
				return
			}
		}
	}
}
