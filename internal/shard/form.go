package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The version of a user task's form is looked up in the same way as that of a decision; see decisionTasks.

// askForForm asks for the form of a wait that has just opened.
func (dt *decisionTasks) askForForm(inst *process.Instance, w *process.Wait) {
	dt.outbox.send(&record.Envelope{
		Slot: keys.Slot(inst.Key), Decide: &record.Decide{Instance: inst.Key, Wait: w.ID},
		Binding: bindingOf(inst, record.Binding_FORM, w.Name, w.FormBinding()),
	})
}

// bindForm creates the task of a wait. formKey is zero if its form is not deployed. Like decide, it postpones
// what is beyond one batch of work.
func (dt *decisionTasks) bindForm(m *record.Decide, formKey uint64) (postponed bool) {
	if dt.work >= process.BatchWork {
		return true
	}
	i := dt.instances.activeAndCaughtUp(m.Instance)
	if i == nil || i.Wait(m.Wait) == nil {
		return false
	}
	since := dt.runner.Work()
	dt.instances.record(i, dt.runner.BindForm(i.Instance, process.Cause{Time: dt.meta.Now}, m.Wait, formKey))
	dt.work += dt.runner.Work() - since
	return false
}
