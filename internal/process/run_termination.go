package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A termination closes all the waits of its elements in one step, because a remnant could otherwise still
// take a message. maxLoad bounds that work. Nearly always, the elements end in that step too.
//
// The exception is a user task with canceling listeners. It stays until those have run, and so do the
// terminated scopes around it. These tokens are terminating: they wait for nothing else, and never complete.
//
// What has caused the termination is its sequel: a boundary event, the start event of an event subprocess,
// or a terminate end event. It does not complete until the termination has ended. A completion condition
// needs no sequel, because its scope waits for all its children anyway.

// Terminating reports whether the instance has been terminated, but for its cancel listeners or those of some user tasks.
func (inst *Instance) Terminating() bool {
	return inst.root.termination.begun && inst.State == api.State_ACTIVE
}

// terminate ends t and everything inside it. sequel may be nil.
func (r *Runner) terminate(t, sequel *token) {
	if t.children > 0 {
		r.discardFlows(t)
	}
	r.terminateTree(t, sequel)
}

// empty terminates everything in a scope.
func (r *Runner) empty(scope *token) { r.emptyFor(scope, nil, nil) }

// emptyFor terminates everything in a scope, except for the child that is the sequel or contains it.
func (r *Runner) emptyFor(scope, except, sequel *token) {
	r.discardFlows(scope)
	r.terminateChildren(scope, except, sequel)
}

func (r *Runner) terminateChildren(scope, except, sequel *token) {
	r.inst.loadChildren(scope)
	for child := scope.newestChild; child != nil; {
		older := child.older
		if child != except {
			r.terminateTree(child, sequel)
		}
		child = older
	}
}

func (r *Runner) terminateTree(t, sequel *token) {
	r.terminateChildren(t, nil, nil)
	r.work += elementWork
	r.releaseMessage(t)
	if t.hasChildTokens() && len(t.joined) > 0 {
		r.discardFlows(t) // The scope stays behind, and must not wait for these.
	}
	isOpenTask := t.task != "" && t.element.Kind == bpmn.HumanTask
	switch {
	case t.hasChildTokens(), isOpenTask && t.termination.begun:
		r.markTerminating(t, sequel)
	case isOpenTask && t.hasTaskListeners(cancelingTask):
		r.markTerminating(t, sequel)
		r.proposeCancellation(t)
	case isOpenTask:
		r.cancelTask(t)
		fallthrough
	default:
		r.emitAbout(t, &event{kind: elementTerminated})
	}
}

func (r *Runner) cancelTask(t *token) {
	r.endTask(t, decodeTask(t.task), api.UserTask_CANCELED, &event{kind: userTaskCanceled})
}

// markTerminating journals that t cannot end yet. If t is terminating already, it can only get another sequel.
func (r *Runner) markTerminating(t, sequel *token) {
	if sequel != nil {
		r.emitAbout(t, &event{kind: elementTerminating, number: sequel.id})
	} else if !t.termination.begun {
		r.emitAbout(t, &event{kind: elementTerminating})
	}
}

// concludeTermination ends a task whose canceling listeners are done, and the scopes that waited only for it.
// Then whatever was held up goes on.
func (r *Runner) concludeTermination(t *token) {
	for t.parent.termination.begun && t.parent.children == 1 && t.parent.parent != nil {
		scope := t.parent
		r.emitAbout(t, &event{kind: elementTerminated})
		t = scope
	}
	scope := t.parent
	sequel := r.inst.sequelOf(t)
	r.emitAbout(t, &event{kind: elementTerminated})
	if scope.termination.begun {
		return // Other tasks are left in it, or else it is the instance, which run ends.
	}
	r.resumeSpawning(scope)
	r.settle(scope)
	if sequel != nil && sequel.incident == nil {
		r.complete(sequel)
	}
}

// terminateInstance terminates all the elements of the instance, and emits one of two events about it.
func (r *Runner) terminateInstance(ifEnded, ifTerminating eventKind) {
	root := &r.inst.root
	r.empty(root)
	if root.children == 0 && r.inst.Model.Cancellation == nil {
		r.endInstance(ifEnded)
		return
	}
	if !root.termination.begun {
		r.emitAbout(root, &event{kind: ifTerminating})
	}
	if root.children == 0 {
		r.beginCancelListeners()
	}
}

// beginCancelListeners places the token that runs them, in a terminating instance that has no other left.
func (r *Runner) beginCancelListeners() {
	r.mustTerminate = false
	t := r.activate(&r.inst.root, r.inst.Model.Cancellation)
	r.markTerminating(t, nil)
	r.runCancelListener(t)
}

// runCancelListener creates the job of the next one, or ends the instance.
func (r *Runner) runCancelListener(t *token) {
	listener := t.nextListener(cancelingProcess)
	if listener == nil {
		r.emitAbout(t, &event{kind: elementTerminated})
		r.endInstance(instanceEmptied)
		return
	}
	r.resetScope(t)
	r.staged = r.staged[:0]
	if f := r.runListener(t, cancelingProcess, listener); f != nil {
		r.raise(t, f)
	}
}

func (inst *Instance) runsCancelListeners() bool {
	return inst.Terminating() && inst.hasChild(&inst.root, func(t *token) bool { return t.element.Kind == bpmn.Cancellation })
}

// skipCancelingListeners cancels at once the tasks for which a termination would wait.
func (r *Runner) skipCancelingListeners() {
	r.inst.loadAll()
	for _, t := range r.inst.tokens {
		if t.task != "" && t.element.Kind == bpmn.HumanTask && t.hasTaskListeners(cancelingTask) {
			r.cancelTask(t)
		}
	}
}

// hasOnlyTerminating reports whether all that is left in a scope is terminating.
func (inst *Instance) hasOnlyTerminating(scope *token) bool {
	if scope.children > scope.childTokens() {
		return false
	}
	inst.loadChildren(scope)
	child := scope.newestChild
	for child != nil && child.termination.begun {
		child = child.older
	}
	return child == nil
}
