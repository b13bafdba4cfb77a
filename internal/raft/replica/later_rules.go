package replica

import (
	"math"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file is the replicas' side of the hand-over to the next build, which package upgrade describes. A group's seal is
// the control entry that raises its cluster version past this build's. Raft goes on after it, so that every replica
// learns of it, but nothing more is applied or answered.

const nextClusterVersion = record.ClusterVersion + 1

func isSealedForUpgrade(state *record.ControlEntry) bool {
	return state.GetClusterVersion() == nextClusterVersion
}

// PrepareUpgrade has each replica checkpoint what it has applied so far.
func (h *Host) PrepareUpgrade() {
	for _, r := range h.replicas {
		if !isSealedForUpgrade(r.controlState) {
			r.awaitedCheckpoint = max(r.awaitedCheckpoint, r.appliedIndex())
		}
	}
}

// SealForUpgrade has the node seal each group that it leads, from now on.
func (h *Host) SealForUpgrade() { h.sealing = true }

// UpgradeProgress describes all the node's replicas, and hastens the checkpoints that the hand-over waits for.
func (h *Host) UpgradeProgress() []upgrade.Group {
	var groups []upgrade.Group
	for _, r := range h.replicas {
		g := upgrade.Group{ID: r.ID, Replicas: r.Replicas}
		if r.lifecycle.logReconciled() {
			g.Checkpointed = r.durable.Index >= r.awaitedCheckpoint
			g.Sealed = isSealedForUpgrade(r.controlState)
			g.Stored = g.Sealed && g.Checkpointed
			if !g.Checkpointed {
				r.applier.Post(r.applier.checkpointer.beginUrgently)
			}
		}
		groups = append(groups, g)
	}
	return groups
}

// applySeal runs while the seal is being applied, before the control loop hears of it.
func (a *applier) applySeal() {
	a.stopLeading()
	a.gate.opensAt = math.MaxUint64
	index := a.applyingIndex
	a.postToControl(func(r *Replica) {
		r.logger.Info("sealed for an upgrade", "index", index)
		r.awaitedCheckpoint = index
	})
	a.Post(a.checkpointer.beginUrgently)
}
