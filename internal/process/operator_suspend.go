package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Everything comes into a suspended instance, and nothing goes out.
//
// It takes its inputs and repairs like any other, in their one order, and its tokens move on. The host neither hands out its jobs nor
// fires its timers. A token that is about to throw a signal is held at its element, as at a job that the resumption completes.
// The instance does not complete, unless its result goes to a parent that is suspended too.

// heldDepth is the depth of calls from which a suspended instance calls no further, so that a suspension stops a recursion.
const heldDepth = 8

// Suspend suspends an active instance, or resumes a suspended one. A further suspension names more elements, or gives
// a child a suspension of its own. The step has only that event, so it neither opens nor closes a wait.
func (r *Runner) Suspend(inst *Instance, c Cause, req *api.Suspend) ([]byte, *Refusal) {
	switch {
	case inst.State != api.State_ACTIVE:
		return nil, inst.hasEnded()
	case req.Resume && !inst.Suspended():
		return nil, refuse(api.Code_INVALID_STATE, "instance %d is not suspended", inst.Key)
	case req.Resume:
		return r.noteAlone(inst, &c, &event{kind: instanceResumed, element: inst.root.element}), nil
	case inst.IsSuspendedAs(req.HoldBefore):
		return nil, refuse(api.Code_INVALID_STATE, "instance %d is suspended already", inst.Key)
	}
	for _, id := range req.HoldBefore {
		if !inst.Model.CanHoldBefore(id) {
			return nil, refuse(api.Code_INVALID_ARGUMENT, bpmn.CannotHoldBefore, id, api.Bare(inst.Model.ID))
		}
	}
	ids := api.MergeHoldBefore(inst.suspension.holdBefore, req.HoldBefore)
	if len(ids) > api.MaxHoldBefore {
		return nil, refuse(api.Code_TOO_LARGE, "instance %d would hold tokens before %d elements, and the limit is %d: name fewer", inst.Key, len(ids), api.MaxHoldBefore)
	}
	return r.noteAlone(inst, &c, &event{kind: instanceSuspended, element: inst.root.element, text: encodeIDs(ids)}), nil
}

// IsSuspendedAs reports whether a suspension that names some elements would change nothing.
func (inst *Instance) IsSuspendedAs(holdBefore []string) bool {
	return inst.Suspended() && !inst.suspension.isShared && !slices.ContainsFunc(holdBefore, func(id string) bool { return !inst.holdsBefore(id) })
}

// RefusalOnArrival refuses a request to an open user task of a suspended instance, since a person's work is handed out like a job.
// The host asks as the request arrives, so one that was waiting for its turn before the suspension keeps its place.
func (inst *Instance) RefusalOnArrival(req *api.Request) *Refusal {
	if !inst.Suspended() || req.GetCompleteUserTask() == nil && req.GetAssignUserTask() == nil && req.GetUpdateUserTask() == nil {
		return nil
	}
	key, _ := req.Target()
	if _, refusal := inst.taskToken(key); refusal != nil {
		return refusal
	}
	return refuse(api.Code_INVALID_STATE, "user task %d belongs to instance %d, which is suspended: try again when that has been resumed", key, inst.Key)
}

// SharesSuspension reports whether the instance is suspended only because its parent was at its birth.
func (inst *Instance) SharesSuspension() bool { return inst.suspension.isShared }

func (inst *Instance) holdsBefore(id string) bool {
	_, found := slices.BinarySearch(inst.suspension.holdBefore, id)
	return found
}

// HoldableOf returns those of some ids before which the instance's model can hold a token.
func (inst *Instance) HoldableOf(ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !inst.Model.CanHoldBefore(id) })
}

// holdBack reports whether a token that is about to enter its element waits for the resumption instead.
func (r *Runner) holdBack(t *token) bool {
	if !r.inst.Suspended() {
		return false
	}
	kind := t.element.Kind
	isHeld := kind == bpmn.CallActivity && r.inst.Caller.Depth >= heldDepth ||
		kind != bpmn.StartEvent && t.children == 0 && t.listeners.stage != starting && r.inst.holdsBefore(t.element.ID)
	if isHeld {
		r.emitAbout(t, &event{kind: elementHeld})
	}
	return isHeld
}

// holdsEnd reports whether an instance that has no token left waits for its resumption. A termination that has waited for listeners does not.
func (r *Runner) holdsEnd() bool {
	inst := r.inst
	return inst.Suspended() && (r.endWasHeld || !inst.Terminating() && !r.host.ParentIsSuspended(inst))
}

// terminateUntilResumption is the termination that a start has asked for. It ends all elements, and holds the instance's own end.
func (r *Runner) terminateUntilResumption() {
	root := &r.inst.root
	r.empty(root)
	if !root.termination.begun {
		r.emitAbout(root, &event{kind: instanceEmptying})
	}
}

// IsHeldAtEnd reports whether only its suspension has kept an instance from ending.
func (inst *Instance) IsHeldAtEnd() bool {
	return inst.State == api.State_ACTIVE && inst.root.children == 0 && !inst.Running()
}

// Release ends a ResumptionWait, which must exist. Without a wait it ends an instance that IsHeldAtEnd.
func (r *Runner) Release(inst *Instance, c Cause, waitID uint64) []byte {
	r.begin(inst, &c)
	if waitID != 0 {
		w := inst.mustWait(waitID)
		t := w.token
		signal := w.Name
		r.emit(w.closed())
		if signal != "" {
			r.throwSignal(t, signal)
		} else {
			r.enter(t)
		}
	}
	return r.finish()
}

// SuspendedAt returns when the instance was suspended, or zero.
func (inst *Instance) SuspendedAt() int64 { return inst.suspension.since }

// ResumedAt returns when the instance was last resumed, or zero.
func (inst *Instance) ResumedAt() int64 { return inst.resumedAt }

// ShownState returns the state that readers see, in which a suspended instance does not count as active.
func (inst *Instance) ShownState() api.State {
	if inst.State == api.State_ACTIVE && inst.Suspended() {
		return api.State_SUSPENDED
	}
	return inst.State
}

// suspendIfNew suspends an instance of a suspended definition, or the child of a suspended instance, in its first step.
func (r *Runner) suspendIfNew() {
	if r.closings.before == 0 && r.host.StartsSuspended(r.inst) {
		ids := r.inst.HoldableOf(r.host.HeldElements(r.inst.DefinitionKey))
		r.note(&event{kind: instanceStartedSuspended, element: r.inst.root.element, text: encodeIDs(ids), number: withParent * bit(r.host.ParentIsSuspended(r.inst))})
	}
}
