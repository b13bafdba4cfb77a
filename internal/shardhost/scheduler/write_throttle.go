package scheduler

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
	// A trial begins with firstTrials flows at a time, and again so after a pause of restartTrialAfter.
	firstTrials, restartTrialAfter = 8, time.Second
	// maxWaitForTrial is how late a timer may get while its flow waits for a trial.
	maxWaitForTrial = time.Second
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
	trial trial
}

// A trial lets the flows of which nothing is known begin a few at a time, since each of them may be heavy. Hundreds
// of first batches would otherwise be queued in front of the flows that are known to be light. It is a slow start:
// each flow that turns out to be light makes room for firstTrials more.
//
// While the store is backed up, the trials that turn out to be heavy write no more than backedUpRate. That may keep
// a light flow waiting for long, so the timers of the flows that wait fire meanwhile, without the steps that follow them.
type trial struct {
	// light says when each flow that is known to be light last had a batch.
	light map[flow.ID]time.Duration
	// inFlight counts the first batches on their way, and passed the last flows in a row that were light.
	inFlight, passed int
	// admittedAt is when the last of them began.
	admittedAt time.Duration
	// restUntil is when the heavy ones will have had the time for what they wrote.
	restUntil time.Duration
}

func newWriteThrottle() writeThrottle {
	return writeThrottle{heavy: map[flow.ID]*heavyFlow{}, trial: trial{light: map[flow.ID]time.Duration{}}}
}

func (t *trial) isExempt(id flow.ID) bool {
	_, known := t.light[id]
	return known || id == flow.Deliveries || id == taskFlow || id == expiryFlow
}

// admit is writeThrottle.admit for a flow that is not known to be heavy.
func (t *trial) admit(id flow.ID, now time.Duration) (release func(), ok bool) {
	if t.isExempt(id) {
		return func() {}, true
	}
	if t.inFlight == 0 && now-t.admittedAt > restartTrialAfter {
		t.passed = 0
	}
	if t.inFlight >= firstTrials*(1+t.passed) {
		return nil, false
	}
	t.inFlight++
	t.admittedAt = now
	return func() { t.inFlight-- }, true
}

func (t *trial) observe(id flow.ID, isLight bool, now time.Duration) {
	if !isLight {
		t.passed = 0
		delete(t.light, id)
		return
	}
	if _, known := t.light[id]; !known {
		t.passed++
	}
	t.light[id] = now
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
	if w.postponesTrial(id, backedUp, now) {
		return nil, false
	}
	if f == nil {
		return w.trial.admit(id, now)
	}
	f.askedAt = now
	weight := f.weight
	rest := restFor(weight * len(w.heavy))
	if w.inFlight >= maxHeavyInFlight || backedUp && now < f.activeAt+rest {
		return nil, false
	}
	w.inFlight += weight
	w.turns++
	f.turn = w.turns
	f.activeAt = now
	return func() { w.inFlight -= weight }, true
}

// postponesTrial reports whether nothing is known of a flow, and it has to wait for the disk to find out.
// A few heavy flows do not bring that about.
func (w *writeThrottle) postponesTrial(id flow.ID, backedUp bool, now time.Duration) bool {
	return backedUp && len(w.heavy) >= firstTrials && now < w.trial.restUntil && w.awaitsTrial(id)
}

func (w *writeThrottle) awaitsTrial(id flow.ID) bool {
	return w.heavy[id] == nil && !w.trial.isExempt(id)
}

func restFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / backedUpRate * float64(time.Second))
}

func isHeavy(cost shard.Cost) bool {
	return cost.Written >= largeBatch || cost.Written >= max(smallBatch, heavyBytesPerWork*cost.Work)
}

// observe learns from a batch that has been applied. One light batch may be chance, so it only halves the weight.
func (w *writeThrottle) observe(id flow.ID, cost shard.Cost, now time.Duration) {
	if cost.Written == 0 {
		// It found nothing to do, or others had used up the entry's budget. A flow that has looked in vain ends
		// its trial, or it could keep its place there for ever.
		if cost.Work > 0 && w.heavy[id] == nil {
			w.trial.observe(id, true, now)
		}
		return
	}
	weight := 0
	if isHeavy(cost) {
		weight = cost.Written
	}
	var turn uint64
	if f := w.heavy[id]; f != nil {
		weight = max(weight, f.weight/2)
		turn = f.turn
	} else if w.awaitsTrial(id) {
		w.trial.restUntil = min(max(w.trial.restUntil, now)+restFor(weight), now+restFor(maxHeavyInFlight))
	}
	w.trial.observe(id, weight < smallBatch, now)
	if weight < smallBatch {
		delete(w.heavy, id)
	} else {
		w.heavy[id] = &heavyFlow{weight: weight, turn: turn, activeAt: now, askedAt: now}
	}
}

// expire forgets the flows that have been idle.
func (w *writeThrottle) expire(now time.Duration) {
	maps.DeleteFunc(w.heavy, func(_ flow.ID, f *heavyFlow) bool { return now-f.askedAt > forgetHeavyAfter })
	maps.DeleteFunc(w.trial.light, func(_ flow.ID, at time.Duration) bool { return now-at > forgetHeavyAfter })
}
