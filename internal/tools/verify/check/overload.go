package check

import (
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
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
	// This includes a message or a signal whose start event was deployed only later.
	shed := func(c *record.Call) bool {
		named := c.Op == record.Publish || c.Op == record.Signal
		return c.Title == exhausted && (h.wouldStart(c) || named && h.startedByName[c.Name] != nil)
	}
	for _, c := range where(h.Calls, shed) {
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
		if c.Title == exhausted && (h.wouldStart(c) || h.meetsBacklog(c)) {
			continue
		}
		if c.Op != record.Start && c.Op != record.Deploy && c.Status > 0 && h.live.throughout(h.live.served[c.Node], c.Sent.Add(-deadline), c.Done) {
			t.expect(c.Title != exhausted, c.Done, "%s %s was shed by a live cluster: %s", c.Op, c.Token, &c.Exchange)
		}
	}
}

// wouldStart reports whether c is a start in the sense of P7: a request that would create an instance.
func (h *history) wouldStart(c *record.Call) bool {
	switch c.Op {
	case record.Start:
		return true
	case record.Publish:
		return strings.HasSuffix(c.Name, record.StartMessage) || h.mayFindStartEvent(c)
	case record.Signal:
		return h.mayFindStartEvent(c)
	}
	return false
}

// mayFindStartEvent reports whether a process that c's name starts can have been deployed by the time c was answered.
func (h *history) mayFindStartEvent(c *record.Call) bool {
	return slices.ContainsFunc(h.startedByName[c.Name], func(d *request) bool { return d.offered <= c.Done })
}

const (
	// busyKeyBacklog is how many messages of one key must be on their way before its instance can count as behind.
	// The contract gives no figure. This one is far above what any story but the busy key publishes.
	busyKeyBacklog = 16
	// fullQueue is the bound that docs/guarantees.md gives for the publications of one key that wait to be acknowledged.
	fullQueue = 2048
)

// meetsBacklog reports whether P2 lets the sender of c be refused, because the instance of its key was not taking
// messages as fast as they were acknowledged, or P7 does, because a queue was full.
func (h *history) meetsBacklog(c *record.Call) bool {
	if c.Op != record.Publish {
		return false
	}
	earlier := where(h.published[pair{c.Name, c.Box}], func(m *request) bool { return m.offered < c.Done })
	backlog := where(earlier, func(m *request) bool { return len(m.effects) > 0 && m.effects[0].Time.Add(drift) >= c.Sent })
	behind := slices.ContainsFunc(backlog, func(m *request) bool { return m.acked < h.latest(m.effects[0].Time) })
	unanswered := where(earlier, func(m *request) bool { return m.acked > c.Sent })
	return len(backlog) >= busyKeyBacklog && behind || len(unanswered) >= fullQueue
}

// overloadHidesNoStoredStart examines the repeats of acknowledged starts that were sent during a flood or shed.
// That an answered repeat gets the first answer is left to repeatsGetTheFirstAnswer.
func overloadHidesNoStoredStart(h *history, t *tally) {
	flooded := map[*record.Call]bool{}
	for _, c := range h.duringFloods() {
		flooded[c] = true
	}
	for _, r := range where(h.requestsOf(record.Start), func(r *request) bool { return r.ID != "" }) {
		for _, c := range r.calls {
			if c.Sent > r.acked && (c.Title == exhausted || flooded[c]) {
				t.expect(c.Title != exhausted || strings.Contains(c.Detail, "not looked for"), c.Done,
					"%s was repeated, and its refusal does not say that an earlier attempt was not looked for: %s", r, &c.Exchange)
			}
		}
	}
}
