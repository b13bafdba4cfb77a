package replica

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/wal"
)

const (
	// maxUnreceipted is how many batches the log may be ahead of its receipts, apart from those whose receipts are deferred.
	maxUnreceipted = 4
	// maxDeferral is how long after a batch was begun its receipts are begun at the latest, if the disk keeps up.
	maxDeferral = 100 * time.Millisecond
)

// A logWriter takes the log's batches through two stages, each on a loop of its own. The first makes a batch durable, and
// the second writes the receipts of all the batches that the first has done meanwhile. It belongs to the control loop.
type logWriter struct {
	host              *Host
	receiptLoop       loop.Loop
	batches, receipts writeStage
	// unreceipted has the batches that the disk owes receipts for, and lastBegan is when the latest batch was begun.
	unreceipted []begunBatch
	lastBegan   time.Duration
	// deferredUntil is zero unless receipts are being deferred; see deferral.go.
	deferredUntil time.Duration
	// batchTime is how long the latest batch took in the first stage.
	batchTime time.Duration
}

type begunBatch struct {
	number uint64
	at     time.Duration
}

type writeStage struct {
	// begun and done count the batches that have entered and left the stage.
	begun, done uint64
	// waiters are in the order of their batches.
	waiters []writeWaiter
}

type writeWaiter struct {
	batch uint64
	run   func()
	// patient says that the receipts may be deferred, as far as this waiter is concerned.
	patient bool
}

func (s *writeStage) isBusy() bool { return s.begun > s.done }

// finish runs those who have waited for the batches in the stage. They may add further waiters, which run after them.
func (s *writeStage) finish() {
	s.done = s.begun
	ran := 0
	for ; ran < len(s.waiters) && s.waiters[ran].batch <= s.done; ran++ {
		s.waiters[ran].run()
	}
	s.waiters = slices.Delete(s.waiters, 0, ran)
}

func (w *logWriter) isIdle() bool { return len(w.unreceipted) == 0 }

// await runs f once all that has been given to the log so far has passed a stage.
func (w *logWriter) await(stage *writeStage, patient bool, f func()) {
	batch := w.batches.begun
	if w.host.Log.Pending() {
		batch++
	}
	if w.host.Log.Pending() || w.deferredUntil != 0 {
		w.host.wake()
	}
	if batch == stage.done && len(stage.waiters) == 0 {
		f()
	} else {
		stage.waiters = append(stage.waiters, writeWaiter{batch, f, patient})
	}
}

// beginWrites gives work to each stage that is free.
func (w *logWriter) beginWrites() {
	h := w.host
	receiptsAreDue := !w.receipts.isBusy() && w.receipts.done < w.batches.done && !w.defersReceipts()
	if !w.batches.isBusy() && h.Log.Pending() && len(w.unreceipted) < maxUnreceipted && !h.batches.gathers() {
		w.writeBatch(h.Log.Take())
	}
	if receiptsAreDue {
		w.writeReceipts(h.Log.TakeReceipts())
	}
}

// defersReceipts reports whether the receipts of the durable batches are to wait for those of later ones.
func (w *logWriter) defersReceipts() bool {
	now := w.host.Runtime.Now()
	until := w.deferredUntil
	if until == 0 {
		until = w.unreceipted[0].at + maxDeferral
	}
	waiters := w.receipts.waiters
	if now < until && len(waiters) > 0 && !slices.ContainsFunc(waiters, func(waiter writeWaiter) bool { return !waiter.patient }) {
		w.deferredUntil = until
		w.dropUnreceipted(w.batches.done)
		w.host.wakeAlarm.Within(until - now)
		return true
	}
	if w.deferredUntil != 0 {
		w.deferredUntil = 0
		w.dropUnreceipted(w.batches.done)
		w.unreceipted = append(w.unreceipted, begunBatch{w.batches.done, now})
	}
	return false
}

// hurryReceipts ends the deferral for all that has been given to the log so far.
func (w *logWriter) hurryReceipts() { w.await(&w.receipts, false, func() {}) }

func (w *logWriter) dropUnreceipted(through uint64) {
	w.unreceipted = slices.DeleteFunc(w.unreceipted, func(b begunBatch) bool { return b.number <= through })
}

func (w *logWriter) writeBatch(batch *wal.Batch) {
	h := w.host
	w.batches.begun++
	w.lastBegan = h.Runtime.Now()
	w.unreceipted = append(w.unreceipted, begunBatch{w.batches.begun, w.lastBegan})
	w.persist(h.syncLoop, batch.Write, func(took time.Duration) {
		h.logged(batch.Bytes())
		h.Loop.Post(func() {
			h.Log.Finish(batch)
			w.batchTime = took
			h.disk.Syncs++
			h.disk.SyncTime += took
			w.batches.finish()
			h.wake()
		})
	})
}

func (w *logWriter) writeReceipts(receipts *wal.Receipts) {
	h := w.host
	w.receipts.begun = w.batches.done
	w.persist(w.receiptLoop, receipts.Write, func(took time.Duration) {
		h.Loop.Post(func() {
			h.disk.recent.add(w.batchTime + took)
			h.disk.SyncTime += took
			w.dropUnreceipted(w.receipts.begun)
			w.receipts.finish()
			h.wake()
		})
	})
}

// persist runs write on a loop until it succeeds, and then tells done, on that loop, how long the last attempt took.
func (w *logWriter) persist(l loop.Loop, write func() error, done func(took time.Duration)) {
	h := w.host
	l.Post(func() {
		began := h.Runtime.Now()
		if err := write(); err != nil {
			h.Logger.Error("cannot write the log; trying again", "error", err)
			l.After(retryDiskAfter, func() { w.persist(l, write, done) })
			return
		}
		done(h.Runtime.Now() - began)
	})
}
