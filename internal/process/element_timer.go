package process

import (
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// lastDueAt is the end of the year 9999, the last time that RFC 3339 can show.
const lastDueAt = 253402300799999

// timersFrom returns the time from which a duration runs, which is also FEEL's now().
func (r *Runner) timersFrom() int64 { return r.now + r.WallsAhead }

func (r *Runner) awaitTime(e *event, trigger *bpmn.Trigger) *failure {
	value, f := r.evaluateText(trigger.Time)
	if f != nil {
		return f
	}
	var due time.Time
	var want string
	what := "timer's date"
	if trigger.Kind == bpmn.Date {
		due, want = instant(value)
	} else {
		what = "timer's duration"
		due, want = after(time.UnixMilli(r.timersFrom()).UTC(), value)
	}
	if want != "" {
		return r.wrongType(what, trigger.Time.Expression, value, want)
	}
	// Rounding down would fire early. A time long past only has to be past.
	e.kind = timerScheduled
	e.dueAt = 1
	if due.After(time.UnixMilli(1)) {
		e.dueAt = due.Add(time.Millisecond - 1).UnixMilli()
	}
	return nil
}

// awaitCycle leaves e without a due time if the cycle has none.
func (r *Runner) awaitCycle(e *event, trigger *bpmn.Trigger) *failure {
	c, f := r.evaluateCycle(trigger)
	if f != nil {
		return f
	}
	from := r.timersFrom()
	due, ok := c.First(from, from)
	r.work += c.SearchWork(from, due, ok)
	if ok {
		e.kind = timerScheduled
		e.name = c.ScheduledAt(from).String()
		e.dueAt = due
	}
	return nil
}

func (r *Runner) evaluateCycle(trigger *bpmn.Trigger) (c cycle.Cycle, f *failure) {
	value, f := r.evaluateText(trigger.Time)
	if f != nil {
		return c, f
	}
	c, err := cycle.Parse(textOf(value))
	if err != nil {
		return c, r.wrongType("timer's cycle", trigger.Time.Expression, value, "a cycle such as R5/PT10M or 0 0 9 * * MON-FRI")
	}
	r.work += cycleWork
	return c, nil
}

// fireCycle fires a repeating timer and schedules its next occurrence. An occurrence that finds the
// instance full has its path deferred at once, because each would otherwise leave one more incident.
func (r *Runner) fireCycle(w *Wait) {
	owner := w.token.id
	if r.inst.admit(eventLoad) == nil {
		r.trigger(w, &event{kind: timerFired, dueAt: w.DueAt}, nil, 0)
	} else {
		r.emit(&event{kind: timerFiredWithoutPath, element: w.element, subject: w.ID, dueAt: w.DueAt})
		r.deferPath(w.token, w.element, nil)
	}
	r.work += cycleWork
	c, _ := cycle.Parse(w.Name) // Cycle.String wrote this text, so it parses.
	rest, due, ok := c.Next(w.DueAt)
	r.work += c.SearchWork(w.DueAt, due, ok)
	if ok && r.inst.token(owner) != nil { // In a paused instance the event has been left already, which can end its scope.
		r.emit(&event{kind: timerScheduled, element: w.element, subject: w.token.id, name: rest.String(), dueAt: due})
	}
}

// instant returns the time that a value stands for, or else what the value must be.
func instant(value feel.Value) (at time.Time, want string) {
	switch value := value.(type) {
	case feel.DateTime:
		at = value.Instant()
	case string:
		parsed, err := feel.ParseDateTime(value)
		if err != nil {
			return at, "a date and time: " + err.Error()
		}
		at = parsed.Instant()
	default:
		return at, "a date and time"
	}
	if at.After(time.UnixMilli(lastDueAt)) {
		return at, "a date and time before the year 10000"
	}
	return at, ""
}

// after is instant for a duration.
func after(now time.Time, value feel.Value) (at time.Time, want string) {
	var period feel.Period
	switch value := value.(type) {
	case interface{ Period() feel.Period }:
		period = value.Period()
	case string:
		var err error
		period, err = feel.ParsePeriod(value)
		if err != nil {
			return at, "a duration such as PT48H or P7D"
		}
	default:
		return at, "a duration"
	}
	at, ok := period.AddTo(now)
	if !ok || at.After(time.UnixMilli(lastDueAt)) {
		return at, "a duration that ends before the year 10000"
	}
	return at, ""
}

// IsForTimeOfDay reports whether a TimerWait is for a date or a cycle with fixed times. The others are for a duration.
func (w *Wait) IsForTimeOfDay() bool {
	if w.Repeats() {
		c, _ := cycle.Parse(w.Name) // Cycle.String wrote this text, so it parses.
		return c.HasFixedTimes()
	}
	return w.element.Trigger != nil && w.element.Trigger.Kind == bpmn.Date
}

func (w *Wait) isDateOfStart() bool {
	return w.element.Kind == bpmn.StartEvent && w.element.Trigger.Kind == bpmn.Date
}

// FireTimer ends a TimerWait, which must exist.
func (r *Runner) FireTimer(inst *Instance, c Cause, waitID uint64) []byte {
	w := inst.mustWait(waitID)
	if w.Resumes() {
		return r.Continue(inst, c)
	}
	r.begin(inst, &c)
	switch {
	case w.isBackOff():
		r.retryJob(w.token)
	case w.element.NonInterrupting && w.Name != "":
		r.fireCycle(w)
	case w.isDateOfStart():
		r.trigger(w, &event{kind: timerFired, dueAt: w.DueAt, number: usesUpDate}, nil, 0)
	default:
		r.trigger(w, &event{kind: timerFired, dueAt: w.DueAt}, nil, 0)
	}
	return r.finish()
}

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

// movedCycle returns what remains of a timer's cycle, if it has one, so that its later occurrences count from the new time.
func movedCycle(rest string, dueAt int64) string {
	if rest == "" {
		return ""
	}
	c, _ := cycle.Parse(rest) // Cycle.String wrote this text, so it parses.
	c, _ = c.From(dueAt)
	return c.String()
}
