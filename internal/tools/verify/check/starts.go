package check

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A cycle is the timer start event of one deployment.
type cycle struct {
	*request
	// firings are in the order of their due times.
	firings []*step
	// next is the cycle that was sent to replace this one, if any.
	next *cycle
	// first says that it replaces none, so that it owes every turn after its acknowledgement.
	first bool
	// replacedUntil is when the last turn of the cycles before it was due, or zero.
	replacedUntil record.Time
}

func (c *cycle) String() string {
	return fmt.Sprintf("revision %d of %s (%d turns, every %s from %s, acknowledged %s)", c.Revision, c.Process, c.Turns, c.Delay, c.Due, c.acked)
}

func (h *history) cycles() (all []*cycle) {
	firings := map[pair][]*step{}
	for _, in := range where(h.instances, func(in *instance) bool { return in.startedBy(record.TimerFired) }) {
		if s := in.first((*step).showsRevision); s != nil {
			firings[pair{in.Process, s.Element}] = append(firings[pair{in.Process, s.Element}], in.steps[1])
		}
	}
	latest := map[string]*cycle{}
	for _, r := range where(h.requestsOf(record.Deploy), func(r *request) bool { return r.Turns > 0 }) {
		c := &cycle{request: r, firings: firings[pair{r.Process, record.RevisionElement + strconv.Itoa(r.Revision)}]}
		slices.SortFunc(c.firings, func(a, b *step) int { return cmp.Compare(a.DueAt, b.DueAt) })
		if before := latest[r.Process]; before != nil {
			before.next = c
			c.replacedUntil = before.replacedUntil
			for _, s := range before.firings {
				c.replacedUntil = max(c.replacedUntil, s.DueAt)
			}
		} else {
			c.first = true
		}
		all = append(all, c)
		latest[r.Process] = c
	}
	return all
}

// inForceBy is when the deployment's timers must have replaced the earlier ones, or Never.
// Until they fire nothing says which shard has them, so all must be live.
func (h *history) inForceBy(c *cycle) record.Time {
	if c.ack == nil || len(c.ack.Unreached) > 0 || !h.live.everyUp(c.acked, c.acked.Add(deadline)) {
		return record.Never
	}
	return c.acked.Add(deadline)
}

func timersStartOnceATurn(h *history, t *tally) {
	for _, c := range h.cycles() {
		owed := c.ack != nil && c.next == nil
		t.expect(len(c.firings) == c.Turns || len(c.firings) < c.Turns && !owed, c.sent, "%s started %d instances: %v", c, len(c.firings), c.firings)
		for i, s := range c.firings {
			isNext := i == 0 && h.mayBeginAt(c, s.DueAt) || i > 0 && c.firings[i-1].DueAt.Add(c.Delay) == s.DueAt
			t.expect(isNext, s.DueAt, "%s is due at %s, which is not the next turn of %s", s, s.DueAt, c)
		}
	}
}

// mayBeginAt reports whether a cycle's first turn may be due at some time. That is its start, or the time of
// its deployment if the start may have passed by then. A cycle that replaces another may also begin at a later
// turn, because the other goes on firing until the shard hears of the deployment.
func (h *history) mayBeginAt(c *cycle, due record.Time) bool {
	onBeat := due == c.Due || !c.first && due > c.Due && due.Sub(c.Due)%c.Delay == 0
	mayBeLate := h.earliest(c.Due).Add(-lead) < c.acked
	atDeployment := c.sent <= h.latest(due) && h.earliest(due).Add(-lead) <= max(c.acked, c.replacedUntil)
	return onBeat || mayBeLate && due > c.Due && atDeployment
}

func timerStartsAreNeverEarly(h *history, t *tally) {
	for _, c := range h.cycles() {
		for _, s := range c.firings {
			t.expect(h.latest(min(s.by, s.Time)) >= s.DueAt, min(s.DueAt, s.by), "%s fired before it was due at %s", s, s.DueAt.UTC())
		}
	}
}

// timerStartsArePunctual also keeps a late turn from hiding behind a later due time:
// only the turns that passed before the deployment was in force may be left out.
func timerStartsArePunctual(h *history, t *tally) {
	for _, c := range h.cycles() {
		set := max(h.inForceBy(c), c.Due)
		if c.first {
			set = min(set, max(c.acked, c.Due))
		}
		for _, s := range c.firings {
			if set != record.Never {
				t.expect(s.DueAt <= h.latest(set.Add(c.Delay)), set, "%s is due at %s, so %s left out a turn after %s", s, s.DueAt, c, set)
			}
			by := h.turnOwedBy(c, s)
			if by != record.Never && h.live.keyUp(s.in.Key, s.DueAt, by) {
				t.expect(h.committed(s) <= by, s.DueAt, "%s was due at %s, with a live majority among %s", s, s.DueAt, replicasOf{h.live, s.in.Key})
			}
			set = s.Time
		}
	}
}

// turnOwedBy returns when a turn must have fired if its shard is live, or Never. The turns that were
// due before the first one fired may have passed before the shard could know of the deployment.
// Once the first has fired, the shard does know.
func (h *history) turnOwedBy(c *cycle, s *step) record.Time {
	by := s.DueAt.Add(deadline)
	first := c.firings[0]
	if s.DueAt > first.Time {
		return by
	}
	caughtUp := min(h.inForceBy(c), h.spreadBy(c))
	if s != first {
		caughtUp = min(caughtUp, first.Time.Add(deadline))
	}
	return max(by, caughtUp)
}

// spreadBy is when a deployment must have reached even the nodes that it missed at first, or Never:
// the end of the first 5 s after its acknowledgement in which the whole cluster was connected.
func (h *history) spreadBy(c *cycle) record.Time {
	for from := c.acked; from < h.Audit.Ended; from = from.Add(time.Second) {
		if until := from.Add(deadline); h.live.connected(from, until) {
			return until
		}
	}
	return record.Never
}

func newVersionsReplaceTimers(h *history, t *tally) {
	for _, c := range where(h.cycles(), func(c *cycle) bool { return c.next != nil }) {
		replaced := h.inForceBy(c.next)
		if len(c.next.firings) > 0 {
			replaced = min(replaced, c.next.firings[0].by, c.next.firings[0].Time)
		}
		for _, s := range c.firings {
			t.expect(h.committed(s) <= replaced, s.Time, "%s belongs to %s, which was replaced by %s", s, c, replaced)
		}
	}
}

// listeningProcesses returns, by the name of a signal, the deployments of the processes that it starts.
func (h *history) listeningProcesses() map[string][]*request {
	byName := map[string][]*request{}
	for _, d := range where(h.requestsOf(record.Deploy), func(r *request) bool { return r.Name != "" }) {
		byName[d.Name] = append(byName[d.Name], d)
	}
	return byName
}

func signalsStartEachProcessOnce(h *history, t *tally) {
	listening := h.listeningProcesses()
	for _, signal := range h.requestsOf(record.Signal) {
		for _, d := range listening[signal.Name] {
			starts := where(signal.effects, func(s *step) bool { return s.starts() && s.in.Process == d.Process })
			owed := signal.ack != nil && d.acked < signal.sent
			ok := len(starts) == 0 && !owed || len(starts) == 1 && starts[0].Time <= h.latest(signal.acked.Add(lead))
			t.expect(ok, signal.sent, "%s started %s as %v", signal, d.Process, starts)
		}
	}
}

// thrownSignalsAreBroadcastOnce relies on each throw of the models starting one process.
func thrownSignalsAreBroadcastOnce(h *history, t *tally) {
	var throws []*step
	received := map[string][]*step{}
	for _, in := range h.instances {
		for _, s := range in.steps {
			if s.Type == record.SignalThrown {
				throws = append(throws, s)
			} else if s.isThrownSignal() {
				received[s.RequestID] = append(received[s.RequestID], s)
			}
		}
	}
	for _, throw := range throws {
		id := fmt.Sprintf("~%d.%d", throw.in.Key, throw.Version)
		t.expect(len(received[id]) == 1 && throw.after <= received[id][0].by, throw.Time, "%s was received as %v", throw, received[id])
		delete(received, id)
	}
	for id, steps := range received {
		t.expect(false, steps[0].Time, "%s has the id %s, which is no throw", steps[0], id)
	}
}
