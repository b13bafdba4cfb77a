package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxMovedTimers bounds the work of one request. An element has many timers inside a multi-instance activity.
const maxMovedTimers = 1000

// MoveTimer gives the scheduled timers of a timer event another due time. Each is cancelled and scheduled
// again, and so later fires like any other timer.
func (r *Runner) MoveTimer(inst *Instance, c Cause, req *api.MoveTimer) ([]byte, *Refusal) {
	if inst.State != api.State_ACTIVE {
		return nil, inst.hasEnded()
	}
	if req.DueAt > lastDueAt {
		return nil, refuse(api.Code_INVALID_ARGUMENT, "the due time must be before the year 10000")
	}
	var timers []*Wait
	for w := range inst.Waits() {
		// A job's back-off and the pause of a long step are timer waits too, but not timer events.
		if w.Kind == TimerWait && w.element.ID == req.ElementId && !w.isBackOff() && w.element != inst.root.element {
			timers = append(timers, w)
		}
	}
	if len(timers) == 0 {
		return nil, refuse(api.Code_INVALID_STATE, "instance %d has no scheduled timer at element %q: it may have fired already", inst.Key, req.ElementId)
	}
	if len(timers) > maxMovedTimers {
		return nil, refuse(api.Code_TOO_LARGE, "element %q has %d timers, and at most %d can be moved at once", req.ElementId, len(timers), maxMovedTimers)
	}
	r.begin(inst, &c)
	dueAt := max(req.DueAt, c.Time) // A due time in the past would make a cycle catch up on occurrences that never were.
	for i, w := range timers {
		moved := event{kind: timerScheduled, element: w.element, subject: w.token.id, name: movedCycle(w.Name, dueAt), dueAt: dueAt}
		if w.isDateOfStart() {
			moved.number = uint64(w.token.dateBeforeMove(w))
		}
		if i == 0 {
			moved.kind = timerMoved
		}
		r.emit(w.closed())
		r.emit(&moved)
	}
	return r.finish(), nil
}

// dateBeforeMove returns the date that the model gave the timer of an event subprocess in t. That is what its firing uses up.
func (t *token) dateBeforeMove(w *Wait) int64 {
	for _, d := range t.firedDates {
		if d.isOnlyMoved && d.id == w.element.ID {
			return d.dueAt
		}
	}
	return w.DueAt
}

// noteMovedDate folds what the scheduling of a timer means for dateBeforeMove.
func (t *token) noteMovedDate(e *event) {
	t.firedDates = slices.DeleteFunc(t.firedDates, func(d firedDate) bool { return d.isOnlyMoved && d.id == e.element.ID })
	if e.movedFrom() != 0 {
		t.firedDates = append(t.firedDates, firedDate{e.element.ID, e.movedFrom(), true})
	}
}

// movedCycle returns what remains of a timer's cycle, if it has one, so that its later occurrences count from the new time.
func movedCycle(rest string, dueAt int64) string {
	if rest == "" {
		return ""
	}
	c, _ := cycle.Parse(rest) // Cycle.String wrote this text, so it parses.
	c, _ = c.From(dueAt)
	return c.String()
}
