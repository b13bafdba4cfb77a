package replica

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// A batchTimer decides when a node's leaders flush their batches. They do so once in each batch interval,
// because Raft's cost is per entry and per frame, and hardly per command. They all do so together, because
// they have the same followers, and so share their frames and their syncs.
//
// The busy nodes of a cell also fall into step, so that one write to the log serves a whole round. A node that
// receives entries in the second half of its interval flushes at once, and one that has flushed holds its write
// back a little for the entries of the others. That needs no clocks, and no agreement on the interval.
type batchTimer struct {
	host    *Host
	cadence loop.Cadence
	// prompted says that entries have come from another node since flushIfDue last ran.
	prompted bool
	// Entries that have come since roundBegan belong to the present round, and those since lastRoundBegan to the one before.
	roundBegan, lastRoundBegan time.Duration
	// gatherUntil is how long the log may wait for the rest of the present round.
	gatherUntil time.Duration
}

// gatherShare is the part of the batch interval for which the log waits for the entries of other nodes.
const gatherShare = 0.25

// flushIfDue flushes the batches now, or wakes the host when they are due. A node that has been quiet does not wait.
func (t *batchTimer) flushIfDue() {
	h := t.host
	prompted := t.prompted
	t.prompted = false
	if !slices.ContainsFunc(h.replicas, (*Replica).hasBatch) {
		return
	}
	now := h.Runtime.Now()
	interval := h.Mesh.BatchInterval()
	if wait := t.cadence.Wait(now, interval); wait > 0 && !(prompted && wait <= interval/2) {
		h.wakeAlarm.Within(wait)
		return
	}
	if t.cadence.Begin(now, interval) {
		t.lastRoundBegan = t.roundBegan
		t.roundBegan = now - interval/2
		t.gatherUntil = now + time.Duration(gatherShare*float64(interval))
	}
	for _, r := range h.replicas {
		if r.hasBatch() {
			r.node.flushBatch()
		}
	}
}

// onEntriesReceived is called when a follower has given its leader's entries to the log.
func (t *batchTimer) onEntriesReceived(rn *raftNode) {
	t.prompted = true
	rn.entriesReceivedAt = t.host.Runtime.Now()
}

// gathers reports whether the log should wait for a leader that had entries in the last round, and has yet to send any in this.
func (t *batchTimer) gathers() bool {
	h := t.host
	awaited := func(r *Replica) bool {
		return r.node != nil && t.lastRoundBegan < r.node.entriesReceivedAt && r.node.entriesReceivedAt < t.roundBegan
	}
	wait := t.gatherUntil - h.Runtime.Now()
	if wait <= 0 || !slices.ContainsFunc(h.replicas, awaited) {
		return false
	}
	h.wakeAlarm.Within(wait)
	return true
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
