package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A spawner is a multi-instance body or a compensation throw event, which can have any number of
// children. It has at most one child in the queue of arrivals at a time, at the back. A step can
// therefore pause between any two children, and the instance's other paths are not starved.

// A spawner defers its next child until another completes if the instance has less room left than
// spareBytes or spareLoad. The room is for the running children to grow into.
const spareBytes = api.MaxInstanceVariables / 10

func (inst *Instance) spareLoad() int { return inst.loadLimit() / 10 }

func (t *token) spawns() bool { return t.loop != nil || t.element.Kind == bpmn.Compensate }

// mustDefer reports whether a spawner's child has to wait for room. It never defers an only child,
// since nothing would make room for it.
func (inst *Instance) mustDefer(a arrival) bool {
	return a.scope.spawns() && a.scope.hasChildTokens() && (inst.load() >= inst.loadLimit()-inst.spareLoad() || !inst.hasRoom(spareBytes))
}

// hasDeferredChild reports whether t is a spawner whose next child waits for another to end. An item of a
// sequential body does not count, because it is not due before the one in front of it has completed.
func (t *token) hasDeferredChild() bool {
	switch {
	case !t.spawns() || t.arrivals > 0 || t.termination.begun:
		return false
	case t.loop != nil:
		return len(t.loop.items) > 0 && !t.element.Loop.Sequential
	}
	return !t.undo.empty()
}

// resumeSpawning lets a deferred child take the place of one that has been terminated. A completion does that by itself.
func (r *Runner) resumeSpawning(scope *token) {
	if scope.hasDeferredChild() {
		r.emitAbout(scope, &event{kind: activationResumed})
	}
}
