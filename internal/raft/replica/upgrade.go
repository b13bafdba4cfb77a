package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/raft/handoff"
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

// Entries of earlier rules.
//
// The problem: the log holds commands, and only the build that they were written for knows what they mean.
// After an upgrade a log still has such entries, and a replica meets them if its node was down during
// the hand-over, or if it rebuilds its store or catches up from the start of the log.
//
// The invariant: a command is run only under the cluster version that its entry names.
//
// The steps:
//
//  1. The earlier build seals the group with a control entry that raises the cluster version. It runs
//     nothing after that entry, and hands over once a quorum has a checkpoint there.
//  2. Commands of earlier rules that come after the seal were never run or answered, so they are skipped.
//  3. A replica that meets one before the seal goes on as log-only until a snapshot has carried it past.

var errEarlierRules = errors.New("the entry is of an earlier cluster version")

// rulesOf returns the cluster version for which an entry's commands were written, or zero if it has none.
func rulesOf(entry []byte) uint32 {
	switch {
	case len(entry) == 0:
		return 0
	case entry[0] < handoff.DecisionFormat:
		return uint32(entry[0])
	case entry[0] > overrideFormats:
		return uint32(entry[0] - overrideFormats)
	default:
		return 0
	}
}

// checkRules reports whether an entry is to be applied. If it is not to be skipped either, there is an error.
func (a *applier) checkRules(entry []byte) (apply bool, err error) {
	switch rules := rulesOf(entry); {
	case rules == 0 || rules == record.ClusterVersion:
		return true, nil
	case rules > record.ClusterVersion:
		return false, fmt.Errorf("the log has an entry of cluster version %d and this build knows only %d: run a newer build", rules, record.ClusterVersion)
	case rules < a.controlState.GetClusterVersion():
		return false, nil
	default:
		return false, errEarlierRules
	}
}

// fetchSnapshotPast reopens the replica as log-only until its store has reached an entry.
func (a *applier) fetchSnapshotPast(index uint64) {
	a.postToControl(func(r *Replica) {
		r.logger.Info("the log has entries of an earlier cluster version, which this build does not run; fetching a snapshot instead", "entry", index)
		r.lastForeignEntry = index
		r.open(nil)
	})
}

// leastStored returns how far the store must reach before the log can be applied to it.
func (r *Replica) leastStored() uint64 { return max(r.logBase(), r.lastForeignEntry) }
