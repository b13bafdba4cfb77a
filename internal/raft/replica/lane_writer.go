package replica

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/wal"
)

// A laneWriter submits one host's parts to the node's LogWriter, and runs those who wait for them. It belongs to the host's loop.
type laneWriter struct {
	host *Host
	// submitted counts the parts.
	submitted              uint64
	batches, commitRecords partWaiters
	// unrecorded says when each part was submitted that the disk owes receipts for, and lastBegan when the latest was.
	unrecorded []time.Duration
	lastBegan  time.Duration
	// sampled counts the LogWriter's samples that the host has taken or passed over.
	sampled int
}

// partWaiters are those who wait for parts to pass one stage of the LogWriter.
type partWaiters struct {
	// done counts the parts that have passed.
	done uint64
	// waiters are in the order of their parts.
	waiters []partWaiter
}

type partWaiter struct {
	part uint64
	run  func()
}

// finish runs those who have waited for the parts up to one. They may add further waiters, which run after them.
func (s *partWaiters) finish(part uint64) {
	s.done = part
	ran := 0
	for ; ran < len(s.waiters) && s.waiters[ran].part <= s.done; ran++ {
		s.waiters[ran].run()
	}
	s.waiters = slices.Delete(s.waiters, 0, ran)
}

func (w *laneWriter) isIdle() bool { return len(w.unrecorded) == 0 }

// await runs f once all that the host has given to the log so far has passed a stage.
func (w *laneWriter) await(stage *partWaiters, f func()) {
	part := w.submitted
	if w.host.Log.Pending() {
		part++
		w.host.wake()
	}
	if part == stage.done && len(stage.waiters) == 0 {
		f()
	} else {
		stage.waiters = append(stage.waiters, partWaiter{part, f})
	}
}

// submitIfDue hands over what the host's groups have staged. The first part must have what follows from the first Arrangement; see wal.Log.Take.
//
// A lane that is alone gets the writer as soon as it asks, so it lets changes gather while its last part is written. Among several,
// it would then find the writer busy, and lose a turn. So each may have as many parts on their way as there are lanes.
func (w *laneWriter) submitIfDue() {
	h := w.host
	lanes := h.Log.Lanes()
	hasRoom := w.submitted-w.batches.done < uint64(lanes) && len(w.unrecorded) < maxUnrecorded*lanes
	if !h.holdings.begun || !hasRoom || !h.Log.Pending() || h.batches.gathers() {
		return
	}
	w.submitted++
	w.lastBegan = h.Runtime.Now()
	w.unrecorded = append(w.unrecorded, w.lastBegan)
	h.Log.Submit()
	h.LogWriter.batches.wake()
}

func (w *laneWriter) onWritten(part *wal.Part) {
	w.host.Log.Finish(part)
	w.batches.finish(part.Number)
	w.host.wake()
}

func (w *laneWriter) onRecorded(part uint64) {
	w.takeSyncTimes()
	w.unrecorded = slices.Delete(w.unrecorded, 0, int(part-w.commitRecords.done))
	w.commitRecords.finish(part)
	w.host.wake()
}

// takeSyncTimes takes the times of all lanes' writes. So a quiet lane knows the disk as well as a busy one, and need not try it.
func (w *laneWriter) takeSyncTimes() {
	shared := w.host.LogWriter
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if w.isIdle() && w.sampled < shared.sampled {
		w.lastBegan = w.host.Runtime.Now()
	}
	for w.sampled = max(w.sampled, shared.sampled-syncSamples); w.sampled < shared.sampled; w.sampled++ {
		w.host.disk.recent.add(shared.samples[w.sampled%syncSamples])
	}
}
