package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	exhausted   = "RESOURCE_EXHAUSTED"
	unavailable = "UNAVAILABLE"
	// deadline is the contract's one figure for how long a live cluster may take.
	deadline = 5 * time.Second
)

func wellFormedOutcomes(h *history, t *tally) {
	for _, c := range h.Calls {
		var ok bool
		switch c.Status {
		case record.NotSent, record.NoAnswer:
			continue
		case http.StatusServiceUnavailable:
			ok = c.RetryAfter && (c.Title == exhausted || c.Title == unavailable)
		case http.StatusGatewayTimeout, http.StatusNotFound, http.StatusConflict, http.StatusUnprocessableEntity:
			ok = true
		default:
			ok = c.OK()
		}
		t.expect(ok, c.Done, "%s %s got %s titled %q, Retry-After %t", c.Op, c.Token, &c.Exchange, c.Title, c.RetryAfter)
	}
}

func refusalsStoreNothing(h *history, t *tally) {
	for _, r := range h.requests {
		if r.offered == record.Never {
			t.expect(len(r.effects) == 0, r.sent, "every call of %s was refused, the last with %s, yet there is %v", r, &r.calls[len(r.calls)-1].Exchange, r.effects)
		} else if r.offered > r.sent && len(r.effects) > 0 {
			t.expect(r.effects[0].by >= r.offered, r.sent, "%s was only ever refused until %s, yet there is %s", r, r.offered, r.effects[0])
		}
	}
}

// nothingIsMadeUp also catches a request that took effect somewhere else than
// where it was sent.
func nothingIsMadeUp(h *history, t *tally) {
	for _, s := range h.strays {
		t.expect(false, s.Time, "%s carries id %q and variables %s, which nobody sent", s, s.RequestID, s.Variables)
	}
	for _, r := range h.requests {
		for _, s := range r.effects {
			t.expect(addressed(r, s), r.sent, "%s was not meant for %s", r, s)
		}
	}
}

func addressed(r *request, s *step) bool {
	switch r.Op {
	case record.Start:
		return s.Version == 1 && (s.in.Process == r.Process || s.in.Process == "" || s.in.migratedTo(s.in.Process))
	case record.Publish:
		return s.in.started().Box == r.Box
	case record.Signal:
		return s.signalName() == r.Name
	case record.Complete, record.Fail:
		return s.Key == r.Target
	}
	return s.in.Key == r.Target
}

// activeInstancesAnswer holds a 404 to the journal, since a client will believe it.
func activeInstancesAnswer(h *history, t *tally) {
	for _, r := range h.requestsOf(record.Send, record.Cancel) {
		in := h.byKey[r.Target]
		if in == nil || r.Op == record.Cancel && in.isChild() {
			continue
		}
		for _, c := range r.calls {
			if c.Conclusive() && c.Status != http.StatusUnprocessableEntity && c.Done < openUntil(in.end()) {
				t.expect(c.OK(), c.Done, "%s got %s while the instance was active", r, &c.Exchange)
			}
		}
	}
}

// leaderChangesAreRiddenOut examines the calls for which the cluster had been
// live for the contract's 5 s, and stayed so.
func leaderChangesAreRiddenOut(h *history, t *tally) {
	for _, c := range h.Calls {
		if c.Status > 0 && h.live.throughout(h.live.served[c.Node], c.Sent.Add(-deadline), c.Done) {
			t.expect(c.Status != http.StatusGatewayTimeout && c.Title != unavailable, c.Done,
				"%s %s got %s although every shard had a live majority within that node's reach", c.Op, c.Token, &c.Exchange)
		}
	}
}

// workComesToRest catches the clients giving up on a healed cluster, which they
// do after two minutes. Starts that are shed for ever, or a finished job that is
// handed out again and again, leave no other trace.
func workComesToRest(h *history, t *tally) {
	const limit = 2 * time.Minute
	if len(h.Recoveries) > 0 {
		ready := slices.MaxFunc(h.Recoveries, func(a, b *record.Recovery) int { return cmp.Compare(a.Done, b.Done) }).Done
		t.expect(h.Audit.Began.Sub(ready) < limit, h.Audit.Began, "requests were still open, or jobs still came, %s after the last wait for readiness", limit)
	}
}

func clusterCanBeReadBack(h *history, t *tally) {
	t.expect(h.Audit.Abandoned == "", h.Audit.Began, "the audit was abandoned: %s", h.Audit.Abandoned)
}

// nodesGiveUpInTime is the figure of docs/guarantees.md, with a second for the answer to travel. No fault
// of a disk is an excuse.
func nodesGiveUpInTime(h *history, t *tally) {
	const limit = 7*time.Second + time.Second
	for _, c := range h.Calls {
		if stopped := h.live.stopped[c.Node]; stopped != nil && !c.Lost && !slices.Contains(h.live.during(stopped, c.Sent, c.Done), true) {
			waited := c.Done.Sub(c.Sent)
			t.expect(waited <= limit || waited-h.recorderStalled(c.Sent, c.Done) <= limit, c.Sent, "%s %s was kept waiting by a running node: %s", c.Op, c.Token, &c.Exchange)
		}
	}
}

// longestWait finds the slowest write or linearizable read that had no excuse.
func longestWait(h *history) (longest record.Exchange) {
	consider := func(e record.Exchange) {
		if e.Done-e.Sent > longest.Done-longest.Sent && h.live.throughout(h.live.served[e.Node], e.Sent, e.Done) {
			longest = e
		}
	}
	for _, c := range h.Calls {
		consider(c.Exchange)
	}
	for _, read := range h.Reads {
		if read.Source.Linearizable() {
			consider(read.Exchange)
		}
	}
	return longest
}

// faultsBetween returns the harmful faults in force at some moment from one time to another.
func (h *history) faultsBetween(from, until record.Time) []*record.Fault {
	return where(h.Faults, func(f *record.Fault) bool {
		return !f.Kind.Reshapes() && record.At(f.From) <= until && record.At(f.Until) >= from
	})
}
