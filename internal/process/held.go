package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A result that goes to several scopes is held until its element is left. If an incident or a listener puts that off, the result
// must not come back days later, over values that are newer.

// releaseHeld writes the result of an element that cannot be left yet, if nothing else keeps it from being written.
func (r *Runner) releaseHeld(t *token) {
	if t.held == nil || len(t.element.Outputs) > 0 || t.resultNames != nil {
		return
	}
	if writes, f := r.resultWrites(t); f == nil && r.inst.fits(writes, len(t.held)) {
		r.emitAbout(t, &event{kind: variablesSet, destination: toHeld})
		r.write(writes)
	}
}

// holdCopy has a start event keep the variables that it has just given to the instance, if the next event could overwrite them
// before its path begins.
func (r *Runner) holdCopy(t *token, written destination, doc []byte) {
	if written == toInstance && len(doc) > 0 && mayBeOvertaken(t.element) {
		r.emitAbout(t, &event{kind: variablesSet, variables: doc, destination: toHeld})
	}
}

// mayBeOvertaken reports whether an element is a start event that can happen again while it waits for its scope's listeners.
func mayBeOvertaken(e *bpmn.Element) bool {
	return e.NonInterrupting && e.StartsEventSubProcess() && len(e.Scope.Listeners.On(startingScope.event())) > 0
}

// supersedeHeld is called after a client's writes. It takes those variables out of the results that are still held.
func (r *Runner) supersedeHeld(writes []write) {
	if !r.inst.HasOwnIncident() && r.inst.leaving == 0 && !slices.ContainsFunc(r.inst.Model.Elements, mayHoldAtStart) {
		return
	}
	for _, w := range writes {
		r.supersedeWithin(w.scope, w.scope, variables.IndexOf(w.doc))
	}
}

// mayHoldAtStart reports whether an element is a start event whose variables may have to wait for a listener, or for input
// mappings that wait for a termination.
func mayHoldAtStart(e *bpmn.Element) bool {
	return mayBeOvertaken(e) || e.StartsEventSubProcess() && !e.NonInterrupting && len(e.Scope.Inputs) > 0
}

func (r *Runner) supersedeWithin(t, scope *token, written variables.Index) {
	r.earlierWork++
	if t.held != nil && (t.incident != nil || t.termination.awaited > 0 || t.id == r.inst.leaving || t.listeners.stage == startingScope) {
		r.dropHeld(t, scope, written)
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.supersedeWithin(child, scope, written)
	}
}

// dropHeld takes out of t's held result the variables that have been written to a scope.
func (r *Runner) dropHeld(t, scope *token, written variables.Index) {
	r.earlierWork += len(t.held) / bytesPerWork
	var rest []byte
	superseded := false
	for name, value := range variables.All(t.held) {
		if written[string(name)] != nil && t.propagatesTo(string(name)) == scope {
			superseded = true
		} else {
			rest = variables.Append(rest, name, value)
		}
	}
	if superseded {
		r.emitAbout(t, &event{kind: variablesSet, variables: rest, destination: toHeld})
	}
}

// supersedeByOtherPaths is supersedeHeld for the step's latest writes, and the start events that wait for their listeners.
// A write from the same event subprocess does not count, because it may only be what another event has brought.
func (r *Runner) supersedeByOtherPaths() {
	r.closings.writer = nil // The next piece of work may as well be the first of a step.
	if writes := r.closings.writes[r.closings.compared:]; len(writes) > 0 {
		defer r.excuse(r.Work())
		r.closings.compared += len(writes)
		r.supersedeAtStarts(&r.inst.root, writes)
	}
}

func (r *Runner) supersedeAtStarts(t *token, writes []madeWrite) {
	if !slices.ContainsFunc(r.inst.Model.ListenedScopes, func(e *bpmn.Element) bool { return mayBeOvertaken(e.Start) && e.Within(t.element) }) {
		return
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.earlierWork++
		r.supersedeAtStarts(child, writes)
		if child.held == nil || child.listeners.stage != startingScope {
			continue
		}
		for _, w := range writes {
			if w.version > child.id && !w.writer.Within(t.element) {
				r.earlierWork += len(w.Variables) / bytesPerWork
				r.dropHeld(child, r.inst.token(w.Scope), variables.IndexOf(w.Variables))
			}
		}
	}
}

// propagatesTo returns the scope to which spread sends a variable from t.
func (t *token) propagatesTo(name string) *token {
	for t.parent != nil && t.variables.sizeOf(name) == 0 {
		t = t.parent
	}
	return t
}
