package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A deadline is a timer that takes other waits away when it fires: an interrupting boundary timer
// on an activity or a scope, a timer after an event-based gateway, or the timer of an interrupting
// event subprocess. A deadline on a call activity holds for all the waits of the child as well.
//
// A timer on another path takes waits away too, if it leads to a terminate end event, a throw, an
// interrupting conditional event or a completion condition. It may be set long after such a wait has
// opened, so there the model decides, not the open timers.

// MayAbort reports whether w is a timer whose path may end the instance's other paths.
func (w *Wait) MayAbort() bool { return w.Kind == TimerWait && w.element.MayAbort }

// abortable reports whether w lies in a scope whose paths a timer on another path may end.
func (w *Wait) abortable() bool {
	for t := w.token; t != nil; t = t.parent {
		if t.element.AbortedByTimer {
			return true
		}
	}
	return false
}

// IsDeadline reports whether w is a timer event that ends the other waits of its token, and all
// that runs inside that token.
func (w *Wait) IsDeadline() bool {
	// A timer on the token's own element is a plain catch, a job's back-off or a pause.
	return w.Kind == TimerWait && w.element != w.token.element && !w.element.NonInterrupting
}

// spares reports whether the deadline leaves w open, where w belongs to the deadline's token or to
// one inside it. An event subprocess takes its scope over, so the boundary events of that scope go
// on waiting.
func (deadline *Wait) spares(w *Wait) bool {
	return deadline.element.Kind == bpmn.StartEvent && w.token == deadline.token && w.element.Kind != bpmn.StartEvent
}

// HasDeadline reports whether a timer in this instance, or in one that called it, would close w.
func (inst *Instance) HasDeadline(w *Wait) bool {
	if inst.Caller.HasDeadline || w.abortable() {
		return true
	}
	if !inst.Awaits(TimerWait) {
		return false
	}
	for t := w.token; t != nil; t = t.parent {
		for timer := t.waits; timer != nil; timer = timer.next {
			if timer.IsDeadline() && !timer.spares(w) {
				return true
			}
		}
	}
	return false
}

// reportMissable runs just before a timer fires. It writes into the journal which of the waits
// that the timer may take away may be missing a message.
func (r *Runner) reportMissable(timer *Wait) {
	if !r.inst.Awaits(MessageWait) && !r.inst.Awaits(ChildWait) {
		return
	}
	var waits []*Wait
	if timer.IsDeadline() {
		waits = slices.DeleteFunc(r.inst.appendMissable(nil, timer.token), timer.spares)
	}
	if timer.MayAbort() {
		r.inst.loadAll()
		r.work += len(r.inst.waits)
		for _, w := range r.inst.waits {
			if w.mayMissMessage() && w.abortable() {
				waits = append(waits, w)
			}
		}
	}
	slices.SortFunc(waits, func(a, b *Wait) int { return cmp.Compare(a.ID, b.ID) })
	for _, w := range slices.Compact(waits) {
		r.reportIfUnanswered(w)
	}
}

// mayMissMessage reports whether a message, or what a child has made of one, can be on its way to w.
func (w *Wait) mayMissMessage() bool { return w.Kind == MessageWait || w.Kind == ChildWait }

func (r *Runner) reportIfUnanswered(w *Wait) {
	if w.mayMissMessage() && !r.host.Answered(r.inst, w) {
		r.reportMissed(w)
	}
}

func (r *Runner) reportMissed(w *Wait) {
	r.emit(&event{kind: messageMayHaveBeenMissed, element: w.element, subject: w.ID, name: w.Name, correlationKey: w.CorrelationKey})
}

// appendMissable appends the waits that may miss a message, of t and of all the tokens inside it.
func (inst *Instance) appendMissable(waits []*Wait, t *token) []*Wait {
	inst.loadChildren(t)
	for w := t.waits; w != nil; w = w.next {
		if w.mayMissMessage() {
			waits = append(waits, w)
		}
	}
	for child := t.newestChild; child != nil; child = child.older {
		waits = inst.appendMissable(waits, child)
	}
	return waits
}
