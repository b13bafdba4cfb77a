package process

import (
	"time"

	"github.com/millrace-io/millrace/internal/bpmn"
	"github.com/millrace-io/millrace/internal/feel"
)

// lastDueAt is the end of the year 9999, the last time that RFC 3339 can show.
const lastDueAt = 253402300799999

func (r *Runner) awaitTime(e *event, trigger *bpmn.Trigger) *failure {
	value, f := r.evaluateText(trigger.Time)
	if f != nil {
		return f
	}
	var due time.Time
	var ok bool
	what, want := "timer's date", "a date and time before the year 10000"
	if trigger.Kind == bpmn.Date {
		due, ok = instant(value)
	} else {
		what, want = "timer's duration", "a duration that ends before the year 10000"
		due, ok = after(r.clock(), value)
	}
	if !ok || due.After(time.UnixMilli(lastDueAt)) {
		return wrongType(what, trigger.Time.Expression, value, want)
	}
	// Rounding down would fire early. A time long past only has to be past.
	e.kind, e.dueAt = timerScheduled, 1
	if due.After(time.UnixMilli(1)) {
		e.dueAt = due.Add(time.Millisecond - 1).UnixMilli()
	}
	return nil
}

func instant(value feel.Value) (time.Time, bool) {
	switch value := value.(type) {
	case feel.DateTime:
		return value.Instant(), true
	case string:
		if parsed, err := feel.ParseDateTime(value); err == nil {
			return parsed.Instant(), true
		}
	}
	return time.Time{}, false
}

func after(now time.Time, value feel.Value) (time.Time, bool) {
	switch value := value.(type) {
	case interface{ Period() feel.Period }:
		return value.Period().AddTo(now)
	case string:
		if period, err := feel.ParsePeriod(value); err == nil {
			return period.AddTo(now)
		}
	}
	return time.Time{}, false
}

// FireTimer ends a TimerWait, which must exist.
func (r *Runner) FireTimer(inst *Instance, c Cause, waitID uint64) []byte {
	w := inst.Wait(waitID)
	r.begin(inst, &c)
	switch w.element.Kind {
	case bpmn.Root:
		r.emitAbout(w.token, &event{kind: executionResumed})
	case bpmn.JobTask:
		r.retryJob(w.token)
	default:
		r.trigger(w, &event{kind: timerFired, dueAt: w.DueAt}, nil, 0)
	}
	return r.finish()
}
