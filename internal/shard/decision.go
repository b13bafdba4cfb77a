package shard

import (
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// decisionTasks evaluates the DMN decisions of business rule tasks.
//
// The problem: which version of a decision applies is known to the catalog, and the replicas' nodes
// may each know a different version of it. Yet all replicas must evaluate the same file.
//
// So the task sends an envelope to its own slot. On the way, the leader's node looks the version up,
// and makes the shard log the DMN file if it has not done so yet. The first copy of the envelope to
// arrive ends the wait, and any other finds nothing to do.
type decisionTasks struct {
	*state
	models    *modelTable
	instances *instanceTable
	outbox    *outbox

	// work is what decisions have cost in the current commit.
	work int
}

// open asks for the decision of a wait that has just opened.
func (dt *decisionTasks) open(inst *process.Instance, w *process.Wait) {
	dt.outbox.send(&record.Envelope{
		Slot: keys.Slot(inst.Key), Decide: &record.Decide{Instance: inst.Key, Wait: w.ID},
		Binding: bindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()),
	})
}

// decide evaluates a decision. files holds the key of its DMN file, and is empty if none is deployed.
// A multi-instance can ask for thousands of decisions at once, so those beyond one batch of work are
// postponed to a later commit.
func (dt *decisionTasks) decide(m *record.Decide, files []uint64) (postponed bool) {
	if dt.work >= process.BatchWork {
		return true
	}
	i := dt.instances.activeAndCaughtUp(m.Instance)
	if i == nil || i.Wait(m.Wait) == nil {
		return false
	}
	var key, fileKey uint64
	var decision *dmn.Decision
	if id := i.Wait(m.Wait).Name; len(files) > 0 {
		f := dt.models.dmnFile(files[0])
		fileKey = files[0]
		key = f.deployed(id).GetKey()
		decision = f.Decision(id)
	}
	since := dt.runner.Work()
	dt.instances.record(i, dt.runner.Decide(i.Instance, process.Cause{Time: dt.meta.Now}, m.Wait, key, fileKey, decision))
	dt.work += dt.runner.Work() - since
	return false
}
