package replica

import (
	"slices"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A batchTimer decides when a node's leaders flush their batches. They do so at most once in each
// batch interval, because Raft's cost is per entry and per frame, and hardly per command. They all
// do so together, because they have the same followers, and so share their frames and their syncs.
type batchTimer struct {
	host    *Host
	cadence loop.Cadence
	// scheduled says that a timer is set for the next flush.
	scheduled bool
}

// flushIfDue flushes the batches now, or wakes the host when they are due. A node that has been quiet does not wait.
func (t *batchTimer) flushIfDue() {
	h := t.host
	if t.scheduled || !slices.ContainsFunc(h.replicas, (*Replica).hasBatch) {
		return
	}
	now := h.Runtime.Now()
	interval := h.Mesh.BatchInterval()
	if wait := t.cadence.Wait(now, interval); wait > 0 {
		t.scheduled = true
		h.Loop.After(wait, func() {
			t.scheduled = false
			h.wake()
		})
		return
	}
	t.cadence.Begin(now, interval)
	for _, r := range h.replicas {
		if r.hasBatch() {
			r.node.flushBatch()
		}
	}
}

// onBatchApplied has the replies sent once the last of the node's leaders has queued its own.
func (t *batchTimer) onBatchApplied() {
	applying := func(r *Replica) bool { return r.node != nil && r.node.leading && r.node.applying() }
	if !slices.ContainsFunc(t.host.replicas, applying) {
		t.host.Mesh.FlushHint()
	}
}

// hasBatch reports whether the replica leads, and has commands to propose or reads to confirm.
func (r *Replica) hasBatch() bool {
	rn := r.node
	return rn != nil && rn.leading && (rn.leadership.proposals.ready() || !rn.leadership.reads.empty())
}
