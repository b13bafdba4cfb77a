package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/wal"
)

const (
	// maxUnreceipted is how many batches the log may be ahead of its receipts.
	maxUnreceipted = 4
	// giveUpDiskAfter is how long a write may go on failing before the node stops. It waits for ever for a disk that is
	// merely full, since it could not start on that one.
	giveUpDiskAfter = time.Minute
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
	// batchTime is how long the latest batch took in the first stage.
	batchTime time.Duration
	// failing counts the stages whose last attempt has failed. It is shared with their loops.
	failing atomic.Int32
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
func (w *logWriter) await(stage *writeStage, f func()) {
	batch := w.batches.begun
	if w.host.Log.Pending() {
		batch++
		w.host.wake()
	}
	if batch == stage.done && len(stage.waiters) == 0 {
		f()
	} else {
		stage.waiters = append(stage.waiters, writeWaiter{batch, f})
	}
}

// beginWrites gives work to each stage that is free.
func (w *logWriter) beginWrites() {
	h := w.host
	receiptsAreDue := !w.receipts.isBusy() && w.receipts.done < w.batches.done
	if !w.batches.isBusy() && h.Log.Pending() && len(w.unreceipted) < maxUnreceipted && !h.batches.gathers() {
		w.writeBatch(h.Log.Take())
	}
	if receiptsAreDue {
		w.writeReceipts(h.Log.TakeReceipts())
	}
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
			w.unreceipted = slices.DeleteFunc(w.unreceipted, func(b begunBatch) bool { return b.number <= w.receipts.begun })
			w.receipts.finish()
			h.wake()
		})
	})
}

// persist runs write on a loop until it succeeds, and then tells done, on that loop, how long the last attempt took.
func (w *logWriter) persist(l loop.Loop, write func() error, done func(took time.Duration)) {
	l.Post(func() { w.attempt(l, write, done, 0) })
}

func (w *logWriter) attempt(l loop.Loop, write func() error, done func(took time.Duration), failedFor time.Duration) {
	h := w.host
	began := h.Runtime.Now()
	err := write()
	if err == nil {
		if failedFor > 0 {
			w.failing.Add(-1)
		}
		done(h.Runtime.Now() - began)
		return
	}
	if failedFor == 0 {
		w.failing.Add(1)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		failedFor = 0
	}
	if failedFor >= giveUpDiskAfter {
		h.Fatal(fmt.Errorf("this node has stored nothing for %s, and stops: %w", failedFor, err))
		return
	}
	h.Logger.Error("cannot write the log; trying again", "error", err)
	l.After(retryDiskAfter, func() { w.attempt(l, write, done, failedFor+retryDiskAfter) })
}
