package replica

import "github.com/millrace-io/millrace/internal/storage/store"

// A checkpoint that waited behind another would only grow stale, and leave a restart more
// to replay. So it is put off instead, by up to a quarter, and a node's checkpoints take turns.

func (a *applier) checkpointIfFull() {
	dirty := a.store.DirtyBytes()
	full := int(a.host.checkpointBytes.Load())
	switch {
	case dirty > (backedUpFactor-1)*full:
		a.checkpointUrgently()
	case dirty > full+full/4, dirty > full && a.host.checkpointsQueued.Load() == 0:
		a.checkpoint()
	}
}

func (a *applier) checkpointIfDue() {
	late := a.host.Runtime.Now() - a.checkpointDue
	if a.checkpointWanted.Swap(false) || late >= a.checkpointSpan/4 || late >= 0 && a.host.checkpointsQueued.Load() == 0 {
		a.checkpoint()
	}
}

// checkpointUrgently is for when starts would soon be refused, and for a move, whose
// seal must write all that gathers meanwhile.
func (a *applier) checkpointUrgently() {
	if pacer := a.host.Store.Pacer; pacer != nil {
		pacer.Press(1)
	}
	a.checkpoint()
}

func (a *applier) checkpoint() {
	if a.checkpointing || a.decision.sealed || a.applied == a.store.Durable() && a.store.DirtyBytes() == 0 {
		return
	}
	a.checkpointing = true
	a.checkpointDue = a.host.Runtime.Now() + a.checkpointSpan
	a.writeCheckpoint(a.store.Freeze(a.applied), a.applied)
}

func (a *applier) writeCheckpoint(frozen *store.Checkpoint, at store.Position) {
	a.host.checkpointsQueued.Add(1)
	a.host.checkpoints.Post(func() {
		defer a.host.checkpointsQueued.Add(-1)
		if err := frozen.Write(); err != nil {
			a.After(retryDiskAfter, func() {
				a.replica.logger.Error("cannot write a checkpoint; trying again", "error", err)
				a.writeCheckpoint(frozen, at)
			})
			return
		}
		a.Post(func() {
			a.store.Finish(frozen)
			a.checkpointing = false
			a.postToControl(func(r *Replica) {
				r.durable = at
				r.releaseLog()
			})
		})
	})
}
