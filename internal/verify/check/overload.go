package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// duringFloods returns the calls sent while a flood of starts was under way.
func (h *history) duringFloods() []*record.Call {
	floods := where(h.Faults, func(f *record.Fault) bool { return f.Kind == record.Flood })
	return where(h.Calls, func(c *record.Call) bool {
		return slices.ContainsFunc(floods, func(f *record.Fault) bool { return record.At(f.From) <= c.Sent && c.Sent <= record.At(f.Until) })
	})
}

func acceptedStartsAreKept(h *history, t *tally) {
	for _, c := range h.duringFloods() {
		if r := h.byToken[c.Token]; c.Op == record.Start && c == r.ack {
			t.expect(r.survives(), c.Done, "%s was accepted during a flood, and dropped", r)
		}
	}
}

func shedStartsCostNothing(h *history, t *tally) {
	for _, c := range where(h.Calls, func(c *record.Call) bool { return c.Op == record.Start && c.Title == exhausted }) {
		r := h.byToken[c.Token]
		prompt := c.Done.Sub(c.Sent) <= deadline || !h.live.throughout(h.live.served[c.Node], c.Sent, c.Done)
		t.expect(prompt && (r.offered != record.Never || len(r.effects) == 0), c.Done, "%s was shed by %s, with effects %v", r, &c.Exchange, r.effects)
	}
}

func liveWorkGoesOn(h *history, t *tally) { h.expectNoneShed(t, h.duringFloods()) }

// onlyStartsAreShed is not among the rules of P7, so that a run without a flood
// cannot count as having examined that promise.
func onlyStartsAreShed(h *history, t *tally) { h.expectNoneShed(t, h.Calls) }

// expectNoneShed excuses a refusal unless the cluster had been live for a while:
// a bounded queue in front of a dead shard must refuse something.
func (h *history) expectNoneShed(t *tally, calls []*record.Call) {
	for _, c := range calls {
		if c.Op != record.Start && c.Op != record.Deploy && c.Status > 0 && h.live.throughout(h.live.served[c.Node], c.Sent.Add(-deadline), c.Done) {
			t.expect(c.Title != exhausted, c.Done, "%s %s was shed by a live cluster: %s", c.Op, c.Token, &c.Exchange)
		}
	}
}
