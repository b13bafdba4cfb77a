package check

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// lead is how far docs/guarantees.md lets a journal's times be ahead.
const lead = time.Millisecond

// A timer is a wait for one, with the bounds on its due time that the workload
// can work out for itself.
type timer struct {
	*wait
	earliest, latest record.Time
}

func (h *history) timers() (all []timer) {
	for _, w := range h.waitsOpenedBy(record.TimerScheduled) {
		asked := w.opened.in.started()
		if asked.Due != 0 {
			all = append(all, timer{w, asked.Due, asked.Due})
		} else {
			all = append(all, timer{w, w.opened.caused.Add(asked.Delay), w.opened.by.Add(asked.Delay + lead)})
		}
	}
	return all
}

func timersAreDueWhenAsked(h *history, t *tally) {
	for _, timer := range h.timers() {
		due := timer.opened.DueAt
		t.expect(h.earliest(timer.earliest) <= due && due <= h.latest(timer.latest), timer.opened.caused,
			"%s is due at %s, not between %s and %s", timer.opened, due.UTC(), timer.earliest, timer.latest)
	}
}

func timersAreNeverEarly(h *history, t *tally) {
	for _, timer := range h.timers() {
		for _, fired := range timer.triggers {
			due := max(timer.earliest, timer.opened.DueAt)
			t.expect(h.latest(min(fired.by, fired.Time)) >= due, min(due, fired.by), "%s fired before it was due at %s", fired, due.UTC())
		}
	}
}

// shardTimeIsNotDragged allows no lead where a wrong clock could be its cause.
func shardTimeIsNotDragged(h *history, t *tally) {
	for _, in := range h.instances {
		for _, s := range in.steps {
			ok := s.Time <= h.latest(s.by) || s.Time <= h.latest(s.by.Add(lead)) && !h.underWrongClock(s)
			t.expect(ok, s.by, "%s is stamped in the future, at %s", s, s.Time.UTC())
		}
	}
}

// underWrongClock reports whether a replica's clock was wrong recently enough for its lead to show in s.
func (h *history) underWrongClock(s *step) bool {
	return slices.ContainsFunc(h.faultsBetween(s.by.Add(-drift), s.by), func(f *record.Fault) bool {
		return f.Kind == record.Clock && h.live.holds(f.Nodes, s.in.Key, s.by.Add(-drift), s.by)
	})
}

// lateness is how long a timer is known to have been open past its due time, and
// whether its shard was live for that time, or for the 5 s that it had. A timer
// that was scheduled when already due is counted from then.
func (h *history) lateness(timer timer) (late time.Duration, due record.Time, obliged bool) {
	due = timer.opened.DueAt
	if timer.opened.by > due {
		due = max(due, timer.openBy())
	}
	open := h.Audit.Began
	if timer.closed != nil {
		open = h.committed(timer.closed)
	}
	late = open.Sub(due)
	return late, due, h.live.keyUp(timer.opened.in.Key, due, due.Add(deadline))
}

func timersArePunctual(h *history, t *tally) {
	for _, timer := range h.timers() {
		if late, due, obliged := h.lateness(timer); obliged && (late > 0 || len(timer.triggers) > 0) {
			t.expect(late <= deadline, due, "%s was due at %s and still open %s later, with a live majority among %s; it was closed by %v",
				timer.opened, due, late, replicasOf{h.live, timer.opened.in.Key}, timer.closed)
		}
	}
}

func timersFireInTheEnd(h *history, t *tally) {
	for _, timer := range h.timers() {
		if due := timer.opened.DueAt; due.Add(deadline) < h.Audit.Began {
			t.expect(timer.closed != nil, due, "%s was due at %s and never fired", timer.opened, due)
		}
	}
}

// greatestLateness returns the worst timer with a live majority, and the worst of all.
func greatestLateness(h *history) (live, all time.Duration) {
	for _, timer := range h.timers() {
		late, _, obliged := h.lateness(timer)
		all = max(all, late)
		if obliged {
			live = max(live, late)
		}
	}
	return live, all
}
