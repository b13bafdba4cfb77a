package shard

import (
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The DMN decisions of business rule tasks, and the forms of user tasks, are each a task of the run that reaches
// them, because bindingTable may first have to find out which version is meant.

// askForDecision asks for the decision of a wait.
func (ft *familyTable) askForDecision(inst *process.Instance, w *process.Wait) {
	ft.lookUp(inst, w, bindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()))
}

// askForForm asks for the form of a wait.
func (ft *familyTable) askForForm(inst *process.Instance, w *process.Wait) {
	ft.lookUp(inst, w, bindingOf(inst, record.Binding_FORM, w.Name, w.FormBinding()))
}

func (ft *familyTable) lookUp(inst *process.Instance, w *process.Wait, binding *record.Binding) {
	m := &record.Envelope{Decide: &record.Decide{Instance: inst.Key, Wait: w.ID}, Binding: binding}
	ft.addTask(inst, w.ID, &record.Input{Instance: inst.Key, Envelope: m})
}

// takeLookUp ends such a wait, which is open. resource is the key of the DMN file or the form, or zero if none is deployed.
func (ft *familyTable) takeLookUp(i *instance, m *record.Envelope, resource uint64) {
	cause := process.Cause{Time: ft.meta.Now}
	if m.Binding.Kind == record.Binding_FORM {
		ft.instances.record(i, ft.runner.BindForm(i.Instance, cause, m.Decide.Wait, resource))
		return
	}
	var key uint64
	var decision *dmn.Decision
	if resource != 0 {
		f := ft.instances.models.dmnFile(resource)
		key = f.deployed(m.Binding.Id).GetKey()
		decision = f.Decision(m.Binding.Id)
	}
	ft.instances.record(i, ft.runner.Decide(i.Instance, cause, m.Decide.Wait, key, resource, decision))
}

// waitOf returns the wait for which a task needs a resource. It is nil if the task has lapsed. A look-up lapses
// with a suspension too, and is repeated after the resumption.
func (ft *familyTable) waitOf(task *record.Envelope) (*instance, *process.Wait) {
	key := task.Decide.GetInstance()
	wait := task.Decide.GetWait()
	if task.Call != nil {
		key = task.Call.Caller.Instance
		wait = task.Call.Caller.Wait
	}
	i := ft.instances.get(key)
	if i == nil || task.Decide != nil && i.Suspended() {
		return nil, nil
	}
	return i, i.Wait(wait)
}

// repeatLookUps adds a task for each decision and form that an instance waits for.
func (ft *familyTable) repeatLookUps(i *instance) {
	if !i.Awaits(process.DecisionWait) && !i.Awaits(process.FormWait) {
		return
	}
	for w := range i.Waits() {
		switch w.Kind {
		case process.DecisionWait:
			ft.askForDecision(i.Instance, w)
		case process.FormWait:
			ft.askForForm(i.Instance, w)
		}
	}
}
