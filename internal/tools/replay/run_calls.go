package replay

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// unrecordedKeys is above the key of every instance.
const unrecordedKeys = 1 << 63

func (r *run) call(parent *member, caller process.Caller, binding bpmn.Binding, in process.CallInput) {
	w := parent.Wait(caller.Wait)
	if w == nil {
		return
	}
	id := w.Name
	b := parent.waits[w.ID]
	b.child = r.recordedChild(parent, b, in)
	var f *file
	key := unrecordedKeys + uint64(len(r.members))<<32
	if b.child != nil {
		key = b.child.Key
		f = r.files[b.child.DefinitionKey]
	}
	if r.reachesCandidate(parent, binding) {
		if own := r.candidate.processes[id]; own != nil && takes(binding, own.process(id).VersionTag) {
			f = own
		}
	}
	switch model := f.process(id); {
	case model == nil || !takes(binding, model.VersionTag):
		r.giveUp(parent.Instance, w.ElementID(), "neither the record nor the candidate has that version of process %s", id)
	case model.NoneStart == nil:
		r.note(parent, r.runner.CallFailed(parent.Instance, r.cause(), w.ID, "it has no none start event"))
	default:
		child := r.join(key, f, id, b.child)
		before := r.work
		r.note(child, r.runner.StartByCall(child.Instance, 1, r.cause(), caller, in.BusinessID, in.Variables))
		if !w.InCallTree { // It has a run of its own.
			r.work = before
		}
		r.note(parent, r.runner.ChildStarted(parent.Instance, r.cause(), caller.Wait, key))
	}
}

// recordedChild returns the instance that a call started in the record, or nil. Spread children start in any order,
// so the baseline tells them by their variables.
func (r *run) recordedChild(parent *member, call *begun, in process.CallInput) *Instance {
	if r.baseline != nil {
		if twin := r.baseline.begun[call.occurrence]; twin != nil {
			return twin.child
		}
		return nil
	}
	at := slices.IndexFunc(parent.recorded.Children, func(child *Instance) bool {
		return r.byKey[child.Key] == nil && child.ProcessID == call.name && bytes.Equal(child.Events[0].Variables, in.Variables)
	})
	if at < 0 {
		r.giveUp(parent.Instance, call.element, notReproduced)
		return nil
	}
	return parent.recorded.Children[at]
}

// callOf returns a member's parent if the call is still open, and otherwise nil.
func (r *run) callOf(child *member) *member {
	if parent := r.byKey[child.Caller.Instance]; parent != nil && parent.Wait(child.Caller.Wait) != nil {
		return parent
	}
	return nil
}

func (r *run) returnFrom(child *member) {
	switch parent := r.callOf(child); {
	case parent == nil:
	case child.State == api.State_COMPLETED:
		r.note(parent, r.runner.ChildCompleted(parent.Instance, r.cause(), child.Caller.Wait, bytes.Clone(child.Variables(nil))))
	default:
		r.note(parent, r.runner.CallFailed(parent.Instance, r.cause(), child.Caller.Wait, "its instance was terminated"))
	}
}

// Throw implements process.Host.
func (r *run) Throw(inst *process.Instance, waitID uint64, thrown process.Thrown) {
	thrown.Variables = bytes.Clone(thrown.Variables)
	thrower := r.byKey[inst.Key]
	r.throwUp(thrower, thrower, waitID, thrown)
}

// throwUp offers a throw to each ancestor in turn, and returns it to its thrower if it has interrupted nothing.
func (r *run) throwUp(from, thrower *member, waitID uint64, thrown process.Thrown) {
	r.later(waitID, func() {
		parent := r.callOf(from)
		if parent == nil {
			return
		}
		if step := r.runner.CatchFromChild(parent.Instance, r.cause(), from.Caller.Wait, thrown); step != nil {
			r.note(parent, step)
		} else if parent.Caller.Instance != 0 {
			r.throwUp(parent, thrower, waitID, thrown)
			return
		}
		if r.callOf(from) == nil {
			return
		}
		r.later(from.Caller.Wait, func() {
			if thrower.Wait(waitID) != nil {
				r.note(thrower, r.runner.ThrowReturned(thrower.Instance, r.cause(), waitID, thrown.Message))
			}
		})
	})
}
