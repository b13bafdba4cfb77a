package shard

import (
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// decisionTasks evaluates the DMN decisions of business rule tasks, and gives user tasks their forms. Each is a
// task of the run that reaches it, because bindingTable may first have to find out which version is meant.
type decisionTasks struct {
	*state
	models    *modelTable
	instances *instanceTable
	families  *familyTable
}

// open asks for the decision of a wait.
func (dt *decisionTasks) open(inst *process.Instance, w *process.Wait) {
	dt.ask(inst, w, bindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()))
}

// askForForm asks for the form of a wait.
func (dt *decisionTasks) askForForm(inst *process.Instance, w *process.Wait) {
	dt.ask(inst, w, bindingOf(inst, record.Binding_FORM, w.Name, w.FormBinding()))
}

func (dt *decisionTasks) ask(inst *process.Instance, w *process.Wait, binding *record.Binding) {
	m := &record.Envelope{Decide: &record.Decide{Instance: inst.Key, Wait: w.ID}, Binding: binding}
	dt.families.addTask(inst, w.ID, &record.Input{Instance: inst.Key, Envelope: m})
}

// take ends such a wait, which is open. resource is the key of the DMN file or the form, or zero if none is deployed.
func (dt *decisionTasks) take(i *instance, m *record.Envelope, resource uint64) {
	cause := process.Cause{Time: dt.meta.Now}
	if m.Binding.Kind == record.Binding_FORM {
		dt.instances.record(i, dt.runner.BindForm(i.Instance, cause, m.Decide.Wait, resource))
		return
	}
	var key uint64
	var decision *dmn.Decision
	if resource != 0 {
		f := dt.models.dmnFile(resource)
		key = f.deployed(m.Binding.Id).GetKey()
		decision = f.Decision(m.Binding.Id)
	}
	dt.instances.record(i, dt.runner.Decide(i.Instance, cause, m.Decide.Wait, key, resource, decision))
}
