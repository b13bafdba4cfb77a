package process

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// maxCallDepth stops a process that calls itself recursively without end.
const maxCallDepth = 1000

func (r *Runner) enterCall(t *token) *failure {
	id, f := r.evaluateName("id of the called process", t.element.Call.Process.ID)
	if f == nil && r.inst.Caller.Depth >= maxCallDepth {
		f = fail(calledElementError, "calls would nest more than %d deep: cancel the instance at the top, and look for a process that calls itself without end", maxCallDepth)
	}
	if f == nil {
		f = r.stageCatches(t)
	}
	if f != nil {
		return f
	}
	r.emitStaged()
	r.emitAbout(t, r.withOwnKey(t, &event{kind: childRequested, name: id, number: r.inst.callFlags(t)}))
	// Copy the variables now. By the end of the step they may have grown far beyond the work that the
	// step was charged for.
	variables := t.passedDown()
	input := CallInput{Variables: variables}
	if !t.element.Call.NoBusinessID {
		input.BusinessID = r.inst.BusinessID
	}
	r.passedDown[r.inst.Version] = input
	since := r.Work()
	r.work += len(variables) / bytesPerWork
	if t.isInItem() {
		r.excludeWork(since) // A multi-instance has an end, however large its copies are.
	}
	return nil
}

func (t *token) isInItem() bool { return t != nil && (t.item != 0 || t.parent.isInItem()) }

func (t *token) passedDown() []byte {
	if t.element.Call.AllDown {
		return t.visible()
	}
	if t.parent.element.Kind == bpmn.Compensate {
		return t.mappedInputs()
	}
	return t.variables.document()
}

// A CallInput is what a child begins with.
type CallInput struct {
	BusinessID string
	Variables  []byte
}

// Call describes the child that a ChildWait asks for. The latest step must have opened the wait.
func (r *Runner) Call(inst *Instance, w *Wait) (_ Caller, process bpmn.Binding, _ CallInput) {
	input, opened := r.passedDown[w.ID]
	if !opened {
		panic(fmt.Sprintf("instance %d: the latest step has not opened the call %d", inst.Key, w.ID))
	}
	caller := Caller{
		Instance: inst.Key, Wait: w.ID, Element: w.token.key, Depth: inst.Caller.Depth + 1, Top: inst.Caller.TopCall(),
		HasDeadline: w.CallHasDeadline, InItem: !w.InCallTree || inst.isSpread(),
	}
	if w.InCallTree {
		caller.CallTree = inst.CallTree()
		caller.Path = inst.PathOf(w)
	}
	return caller, w.element.Call.Process, input
}

// StartByCall runs an instance without history from its none start event, which it must have.
func (r *Runner) StartByCall(inst *Instance, definitionKey uint64, c Cause, caller Caller, businessID string, variables []byte) []byte {
	start := inst.Model.NoneStart
	r.begin(inst, &c)
	r.emit(&event{kind: instanceStarted, element: start, number: definitionKey, text: businessID, variables: variables})
	r.emit(&event{
		kind: callReceived, element: start, key: caller.Instance, number: caller.Wait, tokenKey: caller.Element,
		retries: int32(caller.Depth), dueAt: int64(caller.flags()), text: caller.text(),
	})
	r.beginRun() // The bound on the run has counted the variables at the call.
	r.complete(inst.newestToken())
	return r.finish()
}

// ChildCompleted ends a ChildWait, which must exist, with its child's variables.
func (r *Runner) ChildCompleted(inst *Instance, c Cause, waitID uint64, variables []byte) []byte {
	w := inst.mustWait(waitID)
	if !w.element.Call.AllUp && len(w.element.Outputs) == 0 {
		variables = nil
	}
	if len(w.element.Outputs) == 0 && len(inst.Model.ListenedScopes) > 0 {
		variables = w.token.withoutOwnValues(variables)
	}
	r.begin(inst, &c)
	r.deliver(w.token, &event{kind: childCompleted, key: w.Child, variables: variables})
	r.beginRun() // As in StartByCall, but the output mappings count.
	r.runBegan -= r.evaluated
	return r.finish()
}

// CallFailed ends a ChildWait, which must exist, with an incident.
func (r *Runner) CallFailed(inst *Instance, c Cause, waitID uint64, reason string) []byte {
	w := inst.mustWait(waitID)
	r.begin(inst, &c)
	r.emitAbout(w.token, &event{kind: callFailed, key: w.Child, name: w.Name})
	r.raiseToEnterAgain(w.token, fail(calledElementError, "the call of process %q has failed, because %s: mend that, then resolve this to call it again", w.Name, reason))
	return r.finish()
}

// A Thrown is an error or an escalation that a child passes to its parent.
type Thrown struct {
	Escalation    bool
	Code, Message string
	Variables     []byte
}

func (r *Runner) throwToParent(t *token, th thrown, message string) {
	r.emitAbout(t, &event{kind: thrownToParent, name: th.code})
	r.host.Throw(r.inst, r.inst.Version, Thrown{th.kind == bpmn.Escalation, th.code, message, th.variables})
}

// CatchFromChild rethrows a child's error or escalation at its ChildWait, which must exist. It
// returns nil, and changes nothing, if no event in this instance catches it.
func (r *Runner) CatchFromChild(inst *Instance, c Cause, waitID uint64, from Thrown) []byte {
	th := thrown{bpmn.Error, from.Code, from.Variables}
	if from.Escalation {
		th.kind = bpmn.Escalation
	}
	catcher := inst.mustWait(waitID).token.catcher(th)
	if catcher == nil {
		return nil
	}
	r.begin(inst, &c)
	r.catch(catcher, th)
	return r.finish()
}

// ThrowReturned ends a ParentWait, which must exist, when no ancestor was interrupted by the throw.
// An error then becomes an incident, and an escalation's throw event completes.
func (r *Runner) ThrowReturned(inst *Instance, c Cause, waitID uint64, message string) []byte {
	w := inst.mustWait(waitID)
	r.begin(inst, &c)
	r.emit(&event{kind: throwReturned, element: w.element, subject: w.ID, name: w.Name})
	switch t := w.token; {
	case t.job.key != 0:
		r.raise(t, uncaughtFromJob(w.Name, message))
	case t.element.Trigger.Kind == bpmn.Error:
		r.raiseToEnterAgain(t, uncaught(w.Name))
	default:
		r.complete(t)
	}
	return r.finish()
}

// Children yields the keys of the children that some steps show. It needs no model, and stops at corruption.
func Children(instanceKey uint64, steps []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var s step
		for journal := (reader{data: steps}); s.read(&journal, instanceKey); {
			for s.events.more() {
				e := event{kind: eventKind(s.events.below(len(eventKinds)))}
				s.events.uint() // This is its element.
				e.readFields(&s.events, position{instanceKey: instanceKey})
				if s.events.failed || e.kind == childStarted && !yield(e.key) {
					return
				}
			}
		}
	}
}

// An instance and its children form a call tree, which lives in one slot and takes one input at a time. Only the calls
// in the items of the outermost parallel multi-instance spread over the shards, each as a call tree of its own.

// CallTree returns the key of the instance at the top of this one's call tree.
func (inst *Instance) CallTree() uint64 { return cmp.Or(inst.Caller.CallTree, inst.Key) }

// isSpread reports whether a call from another call tree leads to the instance. Every call of cluster version 1 is one.
func (inst *Instance) isSpread() bool {
	return inst.Caller.InItem || inst.Caller.Instance != 0 && inst.Caller.CallTree == 0
}

// callFlags describes the call that t is about to make. One with a deadline never spreads, because no reply is held for a timer.
// Nor does that of a suspended instance, whose resumption must reach the child.
func (inst *Instance) callFlags(t *token) uint64 {
	switch {
	case inst.hasDeadline(t):
		return callHasDeadline | callInCallTree
	case inst.isSpread() || inst.Suspended() || inst.pathOf(t) == "":
		return callInCallTree
	}
	return 0
}

// maxPathBytes has room for four items.
const maxPathBytes = 4 * 8

// PathOf returns the items of parallel multi-instances around an open wait, up to the top of its call tree. Each
// takes eight bytes, and the outermost comes first. Those beyond the fourth are left out.
func (inst *Instance) PathOf(w *Wait) string { return inst.pathOf(w.token) }

// PathOfKey is PathOf for the key of a job, a user task, an incident or an element.
func (inst *Instance) PathOfKey(key uint64) (path string, exists bool) {
	t := inst.tokenWith(key)
	if t == nil {
		t = inst.tokenShownAs(key)
	}
	return inst.pathOf(t), t != nil
}

func (inst *Instance) pathOf(t *token) string {
	if t == nil {
		return inst.Caller.Path
	}
	path := inst.pathOf(t.parent)
	if t.item == 0 || t.parent.element.Loop.Sequential || len(path) >= maxPathBytes {
		return path
	}
	return string(binary.BigEndian.AppendUint64([]byte(path), t.id))
}

// hasDeadline reports whether a timer in this instance, or in one that called it, would end a call activity. It may be
// an interrupting event around the call, or lie on another path that ends it.
func (inst *Instance) hasDeadline(call *token) bool {
	if inst.Caller.HasDeadline || call.element.EndedByTimer {
		return true
	}
	for t := call; t != nil && inst.Awaits(TimerWait); t = t.parent {
		for w := t.waits; w != nil; w = w.next {
			// A timer on the token's own element is a job's back-off or a pause.
			if w.Kind == TimerWait && w.element != t.element && !w.element.NonInterrupting {
				return true
			}
		}
	}
	return false
}
