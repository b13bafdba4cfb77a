package process

import (
	"iter"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An ActiveElement is a read-only view of a token. It is valid until the next step.
type ActiveElement struct{ token *token }

// Breadth returns how many elements and waits are open.
func (inst *Instance) Breadth() int { return inst.tokenCount() + inst.waitCount() }

// ActiveElements yields the active elements, oldest first.
func (inst *Instance) ActiveElements() iter.Seq[ActiveElement] {
	return func(yield func(ActiveElement) bool) {
		inst.loadAll()
		for _, t := range inst.tokens {
			if !yield(ActiveElement{t}) {
				return
			}
		}
	}
}

// Root returns the process itself, as the outermost scope.
func (inst *Instance) Root() ActiveElement { return ActiveElement{&inst.root} }

// Scopes yields the process itself, and then the active elements.
func (inst *Instance) Scopes() iter.Seq[ActiveElement] {
	return func(yield func(ActiveElement) bool) {
		if yield(ActiveElement{&inst.root}) {
			inst.ActiveElements()(yield)
		}
	}
}

// Owner returns the element that owns the wait. The wait closes when that element ends.
func (w *Wait) Owner() ActiveElement { return ActiveElement{w.token} }

// Job returns the element's job, which must exist, without its instance and its variables.
func (a ActiveElement) Job() *api.Job { return a.token.describeJob() }

// ScopesAround returns the scopes that an active element sees variables in, from the process to the element
// itself. It returns none for any other key.
func (inst *Instance) ScopesAround(key uint64) (scopes []ActiveElement) {
	for t := inst.tokenWith(key); t != nil; t = t.parent {
		scopes = append(scopes, ActiveElement{t})
	}
	slices.Reverse(scopes)
	return scopes
}

// Element returns the element of the model.
func (a ActiveElement) Element() *bpmn.Element { return a.token.element }

// Version returns the version of the event that activated the element, or zero for the process.
func (a ActiveElement) Version() uint64 { return a.token.id }

// Key returns the key by which clients address it.
func (a ActiveElement) Key() uint64 { return a.token.shownKey() }

// IsItem reports whether this is one item of a multi-instance activity, and not the activity as a whole.
func (a ActiveElement) IsItem() bool { return a.token.item != 0 }

// IsTerminating reports whether the element has been terminated, and only waits for canceling listeners.
func (a ActiveElement) IsTerminating() bool { return a.token.termination.begun }

// LacksRetries reports whether the element's job needs retries before its incident can be resolved.
func (a ActiveElement) LacksRetries() bool {
	return a.HasIncident() && a.token.lacksRetries()
}

// HasIncident reports whether the element has an open incident.
func (a ActiveElement) HasIncident() bool { return a.token.incident != nil }

// Variables yields the names and values of its own variables.
func (a ActiveElement) Variables() iter.Seq2[[]byte, []byte] {
	if a.token.loop == nil {
		return a.token.variables.all()
	}
	return func(yield func(name, value []byte) bool) {
		for name, value := range a.token.variables.all() {
			if a.token.collects(string(name)) {
				value = a.token.own(string(name))
			}
			if !yield(name, value) {
				return
			}
		}
	}
}

// Variable returns the value of one of its own variables, or nil.
func (a ActiveElement) Variable(name string) []byte { return a.token.own(name) }

// scopeKey returns the key of the innermost scope around t. A compensation handler's parent is no scope.
func (t *token) scopeKey() uint64 {
	scope := t.parent
	for !scope.element.IsScope() {
		scope = scope.parent
	}
	return scope.key
}

// HasUserTask reports whether the element has an open user task.
func (a ActiveElement) HasUserTask() bool { return a.token.waitFor(UserTaskWait) != nil }

// Describe returns the element as the API shows it. The start time is missing, because only the
// journal has it.
func (a ActiveElement) Describe() *api.ElementInstance {
	t := a.token
	shown := &api.ElementInstance{Key: t.shownKey(), ElementId: t.element.ID, Name: t.element.Name, Type: t.element.Type, ScopeKey: t.scopeKey()}
	if i := t.incident; i != nil {
		shown.Incident = &api.Incident{Key: i.key, Type: i.kind, Message: i.message, RaisedAt: i.raisedAt, JobKey: t.job.key}
	}
	return shown
}
