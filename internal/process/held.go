package process

import (
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A result that goes to several scopes is held until its element is left. If an incident prevents that, the result
// must not come back days later, over values that are newer.

// releaseHeld writes t's result, which leaving has failed to do, if nothing but that failure keeps it from being written.
func (r *Runner) releaseHeld(t *token, why *failure) {
	// A path for which there is no room keeps its variables, since the next would overwrite them.
	if t.held == nil || len(t.element.Outputs) > 0 || t.resultNames != nil || why.kind == tooManyTokens {
		return
	}
	if writes, f := r.resultWrites(t); f == nil && r.inst.fits(writes, len(t.held)) {
		r.emitAbout(t, &event{kind: variablesSet, destination: toHeld})
		r.write(writes)
	}
}

// supersedeHeld is called after a client's writes. It takes those variables out of the results that incidents still hold.
func (r *Runner) supersedeHeld(writes []write) {
	if !r.inst.HasOwnIncident() {
		return
	}
	for _, w := range writes {
		r.supersedeWithin(w.scope, w.scope, variables.IndexOf(w.doc))
	}
}

func (r *Runner) supersedeWithin(t, scope *token, written variables.Index) {
	r.earlierWork++
	if t.incident != nil && t.held != nil {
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
	r.inst.loadChildren(t)
	for child := t.newestChild; child != nil; child = child.older {
		r.supersedeWithin(child, scope, written)
	}
}

// propagatesTo returns the scope to which spread sends a variable from t.
func (t *token) propagatesTo(name string) *token {
	for t.parent != nil && t.variables.sizeOf(name) == 0 {
		t = t.parent
	}
	return t
}
