package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// rounding is what the API's milliseconds can hide.
const rounding = time.Millisecond

// A history is a record, indexed. The rules share one and do not change it.
type history struct {
	*record.Record
	// requests is in the order of first sending.
	requests  []*request
	byToken   map[string]*request
	instances []*instance
	byKey     map[record.Key]*instance
	// published has the messages of each name and correlation key.
	published map[pair][]*request
	// keyOfSignal has the key of one signal of each name.
	keyOfSignal map[string]record.Key
	// keyOfBox has the key of one message of each correlation key. Its shard answers the waits for that correlation key.
	keyOfBox map[string]record.Key
	// startedByName has, for the name of a message or signal, the deployments of processes that it starts.
	startedByName map[string][]*request
	// strays are the events that claim to be caused by a request nobody made.
	strays []*step
	live   *liveness
	// allowed has the steps from which the slack is greater.
	allowed []record.ClockStep
}

// A request is a write, with all its calls and all that came of it.
type request struct {
	*record.Request
	calls []*record.Call
	// sent is the first sending, and offered the first that was not refused.
	sent, offered record.Time
	// ack is the first acknowledgement and acked its time, or nil and Never.
	ack   *record.Call
	acked record.Time
	// effects are the events that are the request taking effect.
	effects []*step
}

func (r *request) String() string {
	text := fmt.Sprintf("%s %s (id %q, first sent %s, acknowledged %s", r.Op, r.Token, r.ID, r.sent, r.acked)
	if r.ack != nil && r.ack.Key != 0 {
		text += fmt.Sprint(" as ", r.ack.Key)
	}
	if r.Target != 0 {
		text += fmt.Sprint(", to ", r.Target)
	}
	if r.Op == record.Publish {
		text += fmt.Sprintf(", key %s, to live %s", r.Box, r.TTL)
	}
	return text + ")"
}

func newHistory(r *record.Record, tolerated []string) *history {
	h := &history{
		Record: r, byToken: map[string]*request{}, byKey: map[record.Key]*instance{},
		live: newLiveness(r, tolerated), allowed: allowances(r.ClockSteps),
	}
	h.groupCalls()
	h.indexNames()
	byID := map[string]*request{}
	for _, r := range h.requests {
		if slices.Contains(knownByID, r.Op) {
			byID[r.ID] = r
		}
	}
	for _, found := range r.Instances {
		in := newInstance(found)
		h.instances = append(h.instances, in)
		h.byKey[in.Key] = in
		for _, s := range in.steps {
			h.attribute(s, byID)
		}
		if second := in.at(2); second != nil && second.starts() {
			in.steps[0].cause = in.steps[1].cause
		}
	}
	for _, read := range r.Reads {
		if in := h.byKey[read.Key]; in != nil && read.Answered() {
			in.reads = append(in.reads, read)
		}
	}
	for _, page := range r.Feed {
		for _, e := range page.Events {
			if in := h.byKey[e.Instance]; in != nil {
				in.fed = append(in.fed, sighting{e, page})
			}
		}
	}
	for _, lease := range r.Leases {
		if in := h.byKey[lease.Instance]; in != nil {
			in.leases = append(in.leases, lease)
		}
	}
	for _, in := range h.instances {
		in.bound()
		in.trackWaits()
		in.findOpeners()
		h.findCauses(in.waits)
	}
	return h
}

func (h *history) groupCalls() {
	calls := slices.SortedStableFunc(slices.Values(h.Calls), func(a, b *record.Call) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, c := range calls {
		r := h.byToken[c.Token]
		if r == nil {
			r = &request{Request: &c.Request, sent: c.Sent, offered: record.Never, acked: record.Never}
			h.requests = append(h.requests, r)
			h.byToken[c.Token] = r
		}
		r.calls = append(r.calls, c)
		if !c.Refused() {
			r.offered = min(r.offered, c.Sent)
		}
		if c.OK() && c.Done < r.acked {
			r.ack = c
			r.acked = c.Done
		}
	}
}

func (h *history) indexNames() {
	h.keyOfSignal = map[string]record.Key{}
	h.keyOfBox = map[string]record.Key{}
	for _, c := range h.Calls {
		if c.Op == record.Signal && c.Key != 0 {
			h.keyOfSignal[c.Name] = c.Key
		}
		if c.Op == record.Publish && c.Key != 0 && c.Box != "" {
			h.keyOfBox[c.Box] = c.Key
		}
	}
	h.published = map[pair][]*request{}
	for _, m := range h.requestsOf(record.Publish) {
		key := pair{m.Name, m.Box}
		h.published[key] = append(h.published[key], m)
	}
	h.startedByName = map[string][]*request{}
	for _, d := range h.requestsOf(record.Deploy) {
		if name := cmp.Or(d.Name, d.Message); name != "" {
			h.startedByName[name] = append(h.startedByName[name], d)
		}
	}
}

// effectOf lists, for each type of event that only a request can cause, the
// kinds of request that can.
var effectOf = map[string][]record.Op{
	record.InstanceStarted:    {record.Start},
	record.MessageReceived:    {record.Publish, record.Send},
	record.SignalReceived:     {record.Signal},
	record.JobCompleted:       {record.Complete},
	record.JobFailed:          {record.Fail},
	record.InstanceTerminated: {record.Cancel},
	record.InstanceModified:   {record.Modify},
	record.InstanceMigrated:   {record.Migrate},
}

// knownByID lists the kinds of request that have no variables, and so no token in their events.
var knownByID = []record.Op{record.Cancel, record.Fail, record.Modify, record.Migrate}

// attribute finds the request behind s by its token, or by its id if it has no variables.
func (h *history) attribute(s *step, byID map[string]*request) {
	var variables struct{ Token string }
	if len(s.Variables) > 0 && json.Unmarshal(s.Variables, &variables) == nil {
		s.cause = h.byToken[variables.Token]
	}
	ops, isEffect := effectOf[s.Type]
	byBatch := s.Type == record.InstanceModified && byID[s.RequestID] == nil
	if s.byEngine() || byBatch {
		return
	}
	if isEffect && slices.Contains(knownByID, ops[0]) {
		s.cause = byID[s.RequestID]
	}
	switch {
	case isEffect && (s.cause == nil || !slices.Contains(ops, s.cause.Op)):
		h.strays = append(h.strays, s)
		s.cause = nil
	case isEffect:
		s.cause.effects = append(s.cause.effects, s)
	}
}

// requestsOf returns the requests of the given kinds.
func (h *history) requestsOf(ops ...record.Op) []*request {
	return where(h.requests, func(r *request) bool { return slices.Contains(ops, r.Op) })
}

func where[T any](all []T, keep func(T) bool) (kept []T) {
	for _, item := range all {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// groupBy keeps the order of all, within the groups and between them.
func groupBy[T any, K comparable](all []T, key func(T) K) (groups [][]T) {
	index := map[K]int{}
	for _, item := range all {
		k := key(item)
		i, seen := index[k]
		if !seen {
			i = len(groups)
			index[k] = len(groups)
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], item)
	}
	return groups
}

// A pair is a key of two strings.
type pair [2]string
