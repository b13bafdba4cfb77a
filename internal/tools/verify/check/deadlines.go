package check

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// deadlineOf returns the timer that competes with a message wait, or nil. In the models, the waits
// that are open together are closed together, by one step.
func deadlineOf(w *wait) *wait {
	for _, timer := range w.opened.in.waitsOpenedBy(record.TimerScheduled) {
		if timer.closed == w.closed && timer.opened.Element != record.Aside {
			return timer
		}
	}
	return nil
}

// admitsMiss reports whether the journal says, while a wait is open, that a message may have been missed.
// A timer that acts through a runtime instruction does not close the wait itself, so the note then follows it in the same step.
func (w *wait) admitsMiss() bool {
	in := w.opened.in
	return slices.ContainsFunc(in.steps, func(s *step) bool {
		return s.Type == record.MessageMayBeMissed && (w.spans(s) || in.isInstructed() && w.closed != nil && s.Time == w.closed.Time)
	})
}

// spans reports whether the wait was open when s was written.
func (w *wait) spans(s *step) bool {
	return w.opened.Version < s.Version && (w.closed == nil || s.Version < w.closed.Version)
}

// soleTakers calls judge for each instance that is the only one of its process with its correlation key.
// Every message of that key is owed to it, since none can have been on its way to another.
func (h *history) soleTakers(judge func(in *instance, acknowledged []*request)) {
	for _, box := range h.correlationBuffers() {
		acknowledged := where(box.messages, func(m *request) bool { return m.ack != nil })
		for _, receivers := range box.receivers {
			if len(receivers) == 1 {
				judge(receivers[0], acknowledged)
			}
		}
	}
}

// messagesBeatDeadlines accepts a journal that admits the miss. Whether it was entitled to
// is judged by onlyUnansweredWaitsMayMiss.
func messagesBeatDeadlines(h *history, t *tally) {
	h.soleTakers(func(in *instance, messages []*request) {
		for _, w := range in.waitsOpenedBy(record.MessageWaitOpened) {
			timer := deadlineOf(w)
			if timer == nil || w.closed == nil {
				continue
			}
			due := timer.opened.DueAt
			for _, m := range messages {
				takenBefore := slices.ContainsFunc(m.effects, func(s *step) bool { return s.in == in && s.Version < w.opened.Version })
				if takenBefore || h.latest(m.acked) >= due || w.openBy() > m.offered.Add(m.TTL) {
					continue
				}
				t.expect(w.closed.Type != record.TimerFired || w.admitsMiss(), m.acked,
					"%s was acknowledged %s before the deadline of %s, yet lost to %s", m, due.Sub(m.acked), w.opened, w.closed)
			}
		}
	})
}

// onlyUnansweredWaitsMayMiss holds that a wait has had its answer once the cluster was connected for 5 s
// between its opening and its deadline. A wait that admits no miss counts as a case, so that the report
// shows how often the engine had no excuse.
func onlyUnansweredWaitsMayMiss(h *history, t *tally) {
	for _, w := range h.waitsOpenedBy(record.MessageWaitOpened) {
		timer := deadlineOf(w)
		if timer == nil || w.closed == nil {
			continue
		}
		if from, found := h.firstConnection(w.openBy(), min(timer.opened.DueAt, w.closed.by)); found {
			t.expect(!w.admitsMiss(), timer.opened.DueAt, "the journal says that %s may have missed a message before %s, but all shards were live and linked for %s from %s",
				w.opened, w.closed, deadline, from)
		}
	}
}

// firstConnection finds 5 s between two times during which the cluster was connected.
func (h *history) firstConnection(from, until record.Time) (record.Time, bool) {
	return h.firstSpell(from, until, h.live.connected)
}

// firstSpell finds the first 5 s between two times during which something held.
func (h *history) firstSpell(from, until record.Time, held func(from, until record.Time) bool) (record.Time, bool) {
	const stride = 250 * time.Millisecond
	for until = min(until, h.Audit.Ended); from.Add(deadline) <= until; from = from.Add(stride) {
		if held(from, from.Add(deadline)) {
			return from, true
		}
	}
	return 0, false
}

// keepsComingBack reports whether an instance did nothing but wait for the usual messages, and still does.
func (in *instance) keepsComingBack() bool {
	waits := in.waitsFor("")
	return len(waits) > 1 && len(waits) == len(in.waits) && waits[len(waits)-1].closed == nil
}

// loopsTakeEveryMessage covers what receiversGetTheirMessages cannot: a message that expired because
// the instance was still taking the ones before it, so that no wait opened in time for it.
func loopsTakeEveryMessage(h *history, t *tally) {
	h.soleTakers(func(in *instance, messages []*request) {
		if !in.keepsComingBack() {
			return
		}
		waitingSince := in.waits[0].openBy()
		for _, m := range messages {
			if waitingSince < m.offered && ownMessage(m.Name) == "" {
				t.expect(m.reached(in.Process), m.acked, "%s never reached instance %d, which did nothing but wait and took %d others", m, in.Key, len(in.waits)-1)
			}
		}
	})
}
