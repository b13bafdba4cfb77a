package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A deadline is a timer that takes other waits away when it fires.
//
// A direct deadline is an interrupting boundary timer on an activity or a scope, a timer after an
// event-based gateway, or the timer of an interrupting event subprocess. The open timers say which
// waits have one. The journal notes what may have been missed just before it fires.
//
// An indirect deadline is a timer on another path or in another instance of the same tree of calls. It
// takes a wait away through a terminate end event, a throw, a conditional event, a completion condition,
// a signal, or the end of the activity to which the wait is attached. It may be set long after that wait
// has opened, so there the model decides; see bpmn.Enders. The journal notes what may have been missed
// at the end of the step that has closed the wait.
//
// A deadline on a call activity holds for all the waits of the child as well.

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

func (inst *Instance) hasIndirectDeadline(w *Wait) bool {
	enders := bpmn.ByTimer | bpmn.ByChild
	if inst.Model.TimersMayThrowSignals || inst.Caller.Instance != 0 {
		enders |= bpmn.BySignal
	}
	return w.element.EndedBy&enders != 0
}

// hasDeadlineAbove reports whether a timer in this instance, or in one that called it, would close w.
func (inst *Instance) hasDeadlineAbove(w *Wait) bool {
	if inst.Caller.HasDeadline || w.element.EndedBy&bpmn.ByTimer != 0 {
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

// TimedOut reports whether a deadline has closed the wait. It is for Host.WaitClosed.
func (w *Wait) TimedOut() bool { return w.timedOut }

// timeOutDirectly runs just before a timer fires. If that is a direct deadline, it writes into the journal
// which of the waits that it takes away may be missing a message.
func (r *Runner) timeOutDirectly(timer *Wait) {
	if !timer.IsDeadline() || !r.inst.Awaits(MessageWait) && !r.inst.Awaits(ChildWait) {
		return
	}
	waits := slices.DeleteFunc(r.inst.appendMissable(nil, timer.token), timer.spares)
	slices.SortFunc(waits, byID)
	for _, w := range waits {
		r.timeOut(w)
	}
}

// noteEarlierWork is called when a step has taken its input. A timer may be behind the work that it goes on with, whatever that input was.
func (r *Runner) noteEarlierWork() {
	if r.wasBehind && r.unaskedBy == 0 {
		r.unaskedBy = r.inst.Version
		r.askedClosings = len(r.closings.waits)
	}
}

// timeOutIndirectly ends a step that a timer may have set off. It does the same for the waits with an indirect
// deadline that the step has closed. completing says that the process's own waits are about to close too.
func (r *Runner) timeOutIndirectly(completing bool) {
	if r.unaskedBy == 0 {
		return
	}
	var ended []*Wait
	collect := func(w *Wait) {
		if w.mayMissMessage() && !w.timedOut && w.ID != r.unaskedBy && w.ID <= r.closings.before && (r.mustTerminate || r.inst.hasIndirectDeadline(w)) {
			ended = append(ended, w)
		}
	}
	for _, w := range r.closings.waits[r.askedClosings:] {
		collect(w)
	}
	if r.mustTerminate { // A runtime instruction is about to close them all, and the model knows nothing of that.
		for w := range r.inst.Waits() {
			collect(w)
		}
	} else {
		for w := r.inst.root.waits; completing && w != nil; w = w.next {
			collect(w)
		}
	}
	slices.SortFunc(ended, byID)
	for _, w := range ended {
		if w.Kind == ChildWait && w.element.EndedBy&bpmn.ByTimer == 0 {
			w.timedOut = true // The child's own journal takes the notes.
		} else {
			r.timeOut(w)
		}
	}
}

// timeOutAll runs just before an instance is terminated because a deadline has ended its call.
func (r *Runner) timeOutAll() {
	// Only a timer above a call competes with the child's result. For any other, a message is in time once it is taken.
	competes := r.inst.Caller.HasDeadline || !r.inst.Caller.HasIndirectDeadline
	for w := range r.inst.Waits() {
		switch {
		case w.Kind == MessageWait, w.Kind == ChildWait && competes:
			r.timeOut(w)
		case w.Kind == ChildWait:
			w.timedOut = true
		case w.Kind == ParentWait && competes: // Its throw, which a message may have caused, has lost to the timer.
			r.reportMissed(w)
		}
	}
}

// mayMissMessage reports whether a message, or what a child has made of one, can be on its way to w.
func (w *Wait) mayMissMessage() bool { return w.Kind == MessageWait || w.Kind == ChildWait }

func (r *Runner) timeOut(w *Wait) {
	w.timedOut = true
	if !r.host.Answered(r.inst, w) {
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
