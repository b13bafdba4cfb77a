package shardhost

import (
	"maps"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// A batch is heavy if it writes largeBatch bytes, or if it writes smallBatch bytes and does little else.
	// The second catches the small slices of a slow node.
	smallBatch, largeBatch = 64 << 10, 2 << 20
	heavyBytesPerWork      = 2
	// maxHeavyInFlight bounds the bytes that the heavy batches on their way are expected to write.
	maxHeavyInFlight = 16 << 20
	// backedUpRate is the bytes a second that the heavy flows share while the store is backed up.
	backedUpRate = 4 << 20
	// A heavy flow is forgotten once it has had no work for this long.
	forgetHeavyAfter = time.Minute
)

// A writeThrottle is back-pressure from the disk on a shard's own work.
//
// Batches that write much can fill the memory faster than checkpoints empty it. So the flows that have
// lately had such batches take turns, within one bound however many they are. All other flows go on
// unhindered, since they are not why the store is backed up.
type writeThrottle struct {
	heavy map[flow.ID]*heavyFlow
	// inFlight is the sum of the weights of the heavy batches on their way.
	inFlight int
	// turns counts the heavy batches that were admitted.
	turns uint64
}

type heavyFlow struct {
	// weight is the bytes that its next batch is expected to write.
	weight int
	// turn is the number of its last batch, and activeAt when one was last admitted or applied.
	turn     uint64
	activeAt time.Duration
	// askedAt is when it was last known to have work.
	askedAt time.Duration
}

// lastTurn orders the flows, so that the heavy one which has waited longest is asked about first. It is zero for a light one.
func (w *writeThrottle) lastTurn(id flow.ID) uint64 {
	if f := w.heavy[id]; f != nil {
		return f.turn
	}
	return 0
}

// admit reports whether a flow may have another batch now. If so, release must be called once that has been answered.
func (w *writeThrottle) admit(id flow.ID, backedUp bool, now time.Duration) (release func(), ok bool) {
	f := w.heavy[id]
	if f == nil {
		return func() {}, true
	}
	f.askedAt = now
	weight := f.weight
	rest := time.Duration(float64(weight*len(w.heavy)) / backedUpRate * float64(time.Second))
	if w.inFlight >= maxHeavyInFlight || backedUp && now < f.activeAt+rest {
		return nil, false
	}
	w.inFlight += weight
	w.turns++
	f.turn = w.turns
	f.activeAt = now
	return func() { w.inFlight -= weight }, true
}

// observe learns from a batch that has been applied. One light batch may be chance, so it only halves the weight.
func (w *writeThrottle) observe(id flow.ID, cost shard.Cost, now time.Duration) {
	if cost.Written == 0 {
		return // It found nothing to do, or others had used up the entry's budget.
	}
	weight := 0
	if cost.Written >= largeBatch || cost.Written >= heavyBytesPerWork*cost.Work {
		weight = cost.Written
	}
	var turn uint64
	if f := w.heavy[id]; f != nil {
		weight = max(weight, f.weight/2)
		turn = f.turn
	}
	if weight < smallBatch {
		delete(w.heavy, id)
	} else {
		w.heavy[id] = &heavyFlow{weight: weight, turn: turn, activeAt: now, askedAt: now}
	}
}

// expire forgets the flows that have been idle.
func (w *writeThrottle) expire(now time.Duration) {
	maps.DeleteFunc(w.heavy, func(_ flow.ID, f *heavyFlow) bool { return now-f.askedAt > forgetHeavyAfter })
}
