package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A result that goes to several scopes is held until its element is left. If an incident or a listener puts that off, the result
// must not come back days later, over values that are newer.

// flushPendingResult writes the result of an element that cannot be left yet, if nothing else keeps it from being written.
func (r *Runner) flushPendingResult(t *token) {
	if t.pendingResult == nil || t.pendingIsCopy || len(t.element.Outputs) > 0 || t.resultNames != nil {
		return
	}
	if writes, f := r.resultWrites(t); f == nil && r.inst.fits(writes, len(t.pendingResult)) {
		r.emitAbout(t, &event{kind: variablesSet, destination: toPendingResult})
		r.write(writes)
		r.keepPendingCopy(t, writes...)
	}
}

// supersedePendingResults is called after a client's writes. It takes those variables out of the results that are still held.
func (r *Runner) supersedePendingResults(writes []write) {
	if !r.inst.HasOwnIncident() && r.inst.leaving == 0 && !slices.ContainsFunc(r.inst.Model.Elements, mayHavePendingResultAtStart) {
		return
	}
	for _, w := range writes {
		r.supersedeWithin(w.scope, w.scope, variables.IndexOf(w.doc))
	}
}

// mayHavePendingResultAtStart reports whether an element is a start event whose variables may have to wait for a listener, or for input
// mappings that wait for a termination.
func mayHavePendingResultAtStart(e *bpmn.Element) bool {
	return mayShadow(e) || e.StartsEventSubProcess() && !e.NonInterrupting && len(e.Scope.Inputs) > 0
}

func (r *Runner) supersedeWithin(t, scope *token, written variables.Index) {
	r.earlierWork++
	if t.pendingResult != nil && (t.incident != nil || t.termination.awaited > 0 || t.id == r.inst.leaving || t.listeners.stage == startingScope) {
		r.dropFromPendingResult(t, scope, written)
	}
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.supersedeWithin(child, scope, written)
	}
}

// dropFromPendingResult takes out of t's held result the variables that have been written to a scope.
func (r *Runner) dropFromPendingResult(t, scope *token, written variables.Index) {
	r.earlierWork += len(t.pendingResult) / bytesPerWork
	var rest []byte
	superseded := false
	for name, value := range variables.All(t.pendingResult) {
		if written[string(name)] != nil && t.propagatesTo(string(name)) == scope {
			superseded = true
		} else {
			rest = variables.Append(rest, name, value)
		}
	}
	if superseded {
		r.emitAbout(t, &event{kind: variablesSet, variables: rest, destination: toPendingResult})
	}
}

// propagatesTo returns the scope to which spread sends a variable from t.
func (t *token) propagatesTo(name string) *token {
	for t.parent != nil && t.variables.sizeOf(name) == 0 {
		t = t.parent
	}
	return t
}
