package shard

import (
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A business rule task mails its own slot. On the way the leader's node looks up the
// decision's version, and has the shard log the DMN file if it has not yet. So every
// replica evaluates the same file, whatever its own node has heard of the catalog.
// The wait ends with the first copy of the mail, and any other finds nothing to do.
type decisionTasks struct {
	*state
	models    *modelTable
	instances *instanceTable
	outbox    *outbox

	// work is what decisions have cost in the current commit.
	work int
}

func (dt *decisionTasks) open(inst *process.Instance, w *process.Wait) {
	dt.outbox.send(&record.Envelope{
		Slot: keys.Slot(inst.Key), Decide: &record.Decide{Instance: inst.Key, Wait: w.ID},
		Binding: bindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()),
	})
}

// decide is given the decision's file, unless there is none. A multi-instance can ask
// for thousands of decisions at once, so those beyond a batch are put off to a later commit.
func (dt *decisionTasks) decide(m *record.Decide, files []uint64) (postponed bool) {
	if dt.work >= process.BatchWork {
		return true
	}
	i := dt.instances.activeAndCaughtUp(m.Instance)
	if i == nil || i.Wait(m.Wait) == nil {
		return false
	}
	var key uint64
	var decision *dmn.Decision
	if id := i.Wait(m.Wait).Name; len(files) > 0 {
		f := dt.models.dmnFile(files[0])
		key = f.keys[id]
		decision = f.Decision(id)
	}
	since := dt.runner.Work()
	dt.instances.record(i, dt.runner.Decide(i.Instance, process.Cause{Time: dt.meta.Now}, m.Wait, key, decision))
	dt.work += dt.runner.Work() - since
	return false
}
