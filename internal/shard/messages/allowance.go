package messages

import (
	"github.com/millrace-io/millrace/internal/platform/reuse"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
)

// updatesPerStep is how many earlier updates all the waits of one step may read and carry in full. That is enough for
// any instance that is not wide. Each further wait gets only the oldest.
const updatesPerStep = MaxEarlierUpdates * instances.WideBreadth

// An allowance is what a step has left of updatesPerStep.
type allowance struct {
	step stepID
	left int
}

type stepID struct {
	command           reuse.Turn
	instance, version uint64
}

// pendingUpdates returns the first unconfirmed updates of an instance for a slot, and whether there may be more.
func (mw *Waits) pendingUpdates(inst *process.Instance, slot uint32) (_ []*record.SubscriptionUpdate, cut bool) {
	if step := (stepID{mw.Turn, inst.Key, inst.Version}); mw.allowance.step != step {
		mw.allowance = allowance{step, updatesPerStep}
	}
	limit := max(1, min(MaxEarlierUpdates, mw.allowance.left))
	pending := mw.Outbox.FirstUpdates(slot, inst.Key, limit)
	mw.allowance.left -= len(pending)
	return pending, len(pending) == limit
}
