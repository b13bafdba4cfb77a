package check

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// toOneInstance lists the writes whose acknowledgement means one event in one journal.
var toOneInstance = []record.Op{record.Start, record.Send, record.Complete, record.Fail, record.Cancel, record.Modify, record.Migrate}

// survives reports whether the final journals hold an acknowledged write.
func (r *request) survives() bool {
	return slices.ContainsFunc(r.effects, func(s *step) bool { return r.Op != record.Start || s.in.Key == r.ack.Key })
}

func acknowledgedIsDurable(h *history, t *tally) {
	for _, r := range h.requestsOf(toOneInstance...) {
		if r.ack != nil {
			t.expect(r.survives(), r.acked, "%s, answered %s, is in no journal", r, &r.ack.Exchange)
		}
	}
}

func nothingHappensTwice(h *history, t *tally) {
	for _, r := range h.requests {
		if len(r.effects) == 0 {
			continue
		}
		once := len(r.effects) == 1
		if r.Op == record.Publish || r.Op == record.Signal {
			once = len(groupBy(r.effects, func(s *step) *instance { return s.in })) == len(r.effects)
		}
		t.expect(once, r.sent, "%s, sent %d times, took effect as %v", r, len(r.calls), r.effects)
	}
}

func repeatsGetTheFirstAnswer(h *history, t *tally) {
	for _, r := range h.requests {
		if r.ack == nil || r.ID == "" {
			continue
		}
		for _, c := range r.calls {
			if c != r.ack && (c.OK() || c.Conclusive() && c.Sent > r.acked) {
				t.expect(c.OK() && c.Key == r.ack.Key && c.Version == r.ack.Version, c.Done,
					"%s was repeated and got %s with key %d", r, &c.Exchange, c.Key)
			}
		}
	}
}

// scope is the contract's scope of a request id, with the id.
type scope struct {
	op               record.Op
	id, what, within string
}

func scopeOf(r *request) scope {
	switch r.Op {
	case record.Start:
		return scope{r.Op, r.ID, r.Process, r.BusinessID}
	case record.Publish, record.Signal:
		return scope{r.Op, r.ID, r.Name, r.Box}
	}
	return scope{r.Op, r.ID, strconv.FormatUint(uint64(r.Target), 10), ""}
}

// requestIDs groups the requests that have the same id in the same scope.
func (h *history) requestIDs() [][]*request {
	return groupBy(where(h.requests, func(r *request) bool { return r.ID != "" }), scopeOf)
}

// reusedIDsAreRefused goes both ways: other content gets 422, and nothing else does.
func reusedIDsAreRefused(h *history, t *tally) {
	for _, rivals := range h.requestIDs() {
		first := rivals[0]
		for _, c := range first.calls {
			if c.Status == http.StatusUnprocessableEntity {
				t.expect(len(rivals) > 1 && rivals[1].sent < min(c.Done, first.acked), c.Done, "%s got %s, but its id was its own", first, &c.Exchange)
			}
		}
		for _, r := range rivals[1:] {
			for _, c := range r.calls {
				if c.Conclusive() && c.Sent > first.acked {
					t.expect(c.Status == http.StatusUnprocessableEntity && len(r.effects) == 0, c.Done,
						"%s reused the id of %s and got %s, with effects %v", r, first, &c.Exchange, r.effects)
				}
			}
		}
	}
}

func eventsCarryTheirRequest(h *history, t *tally) {
	idVariable := []byte(`"` + record.IDVariable + `"`)
	for _, r := range h.requests {
		for _, s := range r.effects {
			t.expect((r.ID == "" || s.RequestID == r.ID) && !bytes.Contains(s.Variables, idVariable), r.sent,
				"%s of %s has id %q and variables %s", s, r, s.RequestID, s.Variables)
		}
	}
}

func listingsAreExact(h *history, t *tally) {
	layout := h.Layouts[len(h.Layouts)-1]
	for _, in := range h.instances {
		i := slices.IndexFunc(layout.Shards, func(s record.Shard) bool { return s.FirstKey <= in.Key && in.Key <= s.LastKey })
		t.expect(in.OK() && len(in.steps) > 0 && i >= 0 && slices.Equal(in.Shards, []int{layout.Shards[i].ID}), in.Done,
			"instance %d is listed by shards %v, and its journal answers %s with %d events", in.Key, in.Shards, &in.Exchange, len(in.steps))
	}
}

// firstResultWins holds each refusal of a result to the journal: the job must
// have been gone, or failed by someone and not yet handed out again.
func firstResultWins(h *history, t *tally) {
	jobs := map[record.Key]*wait{}
	for _, w := range h.waitsOpenedBy(record.JobCreated) {
		jobs[w.opened.Key] = w
	}
	for _, results := range groupBy(h.requestsOf(record.Complete, record.Fail), func(r *request) record.Key { return r.Target }) {
		job := jobs[results[0].Target]
		completions := where(results, func(r *request) bool { return r.Op == record.Complete })
		if len(completions) > 1 {
			won := where(completions, func(r *request) bool { return r.ack != nil || len(r.effects) > 0 })
			t.expect(len(won) <= 1, results[0].sent, "job %d accepted %v", results[0].Target, won)
		}
		for _, r := range completions {
			for _, c := range r.calls {
				failed := slices.ContainsFunc(results, func(other *request) bool { return other.Op == record.Fail && other.offered < c.Done })
				if job != nil && !failed && (c.Status == http.StatusNotFound || c.Status == http.StatusConflict && !h.tokenMayBeReplaced(r, c.Done)) {
					t.expect(openUntil(job.closed) <= c.Done, c.Done, "%s got %s, but the job of %s was open", r, &c.Exchange, job.opened)
				}
			}
		}
	}
}
