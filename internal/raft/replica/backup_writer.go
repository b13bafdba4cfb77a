package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// A backupWriter captures a replica's rows at the barriers of one series, and writes them if it is asked to. It belongs to the apply loop.
type backupWriter struct {
	applier *applier
	series  Series
	// capture is nil unless a backup has begun and not ended since the store was opened.
	capture *capture
}

// A capture is a replica's rows as of a backup barrier.
type capture struct {
	backup  uint64
	rows    *backup.Capture
	takenAt time.Duration
	// begun belongs to the apply loop, and copy to the archive loop.
	begun    bool
	copy     *backup.Copy
	released atomic.Bool
}

// apply returns the series' fields of the control state after one more control entry. A later backup
// takes the place of one that has not ended.
func (w *backupWriter) apply(entry *record.ControlEntry) *record.ControlEntry {
	was := w.series.in(w.applier.controlState)
	next := w.series.in(entry)
	barrier := was
	chain := was.GetChain()
	switch {
	case next.GetBackup() > was.GetBackup():
		w.begin(next.Backup)
		barrier = next
		if backup.BeginsAnew(next.Backup) {
			chain = nil
		}
	case next.GetBackup() == was.GetBackup() && next.GetEnded() && !was.Ended:
		w.release()
		chain = cmp.Or(next.Chain, chain)
	case was == nil:
		return nil
	default:
		next = was
	}
	return &record.ControlEntry{
		Backup: next.Backup, Ended: next.Ended, Failure: next.Failure, Folder: next.Folder, Earliest: barrier.Earliest, Latest: barrier.Latest, Chain: chain,
	}
}

func (w *backupWriter) begin(id uint64) {
	a := w.applier
	w.release()
	rows, err := a.store.BeginCapture(a.applied, forBackup)
	if err == nil { // Otherwise the store has failed, as its next use will show.
		chunk := min(chunkBytes/4, int(a.host.checkpointBytes.Load()))
		w.capture = &capture{backup: id, takenAt: a.host.Runtime.Now()}
		w.capture.rows = &backup.Capture{Rows: rows, StoreBytes: a.storeBytes, ChunkBytes: chunk, ControlTable: tableControl}
	}
	if w.series == Points {
		a.store.Mark(id)
	}
	a.postToControl(func(r *Replica) { r.backups[w.series].barrierAt = r.host.Runtime.Now() })
	if !a.passing {
		a.pass()
	}
}

const (
	// A step of a pass takes one row for so many bytes of a checkpoint, which by default is a third of a millisecond.
	checkpointBytesPerPassedRow, minPassedRows = 128 << 10, 32
	passPause                                  = 3 * time.Millisecond
)

// pass copies and marks the rows in memory in steps, between which the log is applied.
func (a *applier) pass() {
	a.passing = a.store.Pass(max(minPassedRows, int(a.host.checkpointBytes.Load())/checkpointBytesPerPassedRow))
	if a.passing {
		a.After(passPause, a.pass)
	}
}

// forBackup filters a row for a backup. It leaves out what has a meaning only in this cluster.
func forBackup(key, value []byte) []byte {
	switch key[0] {
	case tableDecision:
		return nil
	case tableControl:
		var entry record.ControlEntry
		_ = entry.UnmarshalVT(value) // It was read when the replica was opened.
		value, _ = (&record.ControlEntry{ClusterVersion: entry.ClusterVersion}).MarshalVT()
	}
	return value
}

func (w *backupWriter) archive() loop.Loop {
	archives := w.applier.host.archives
	return archives[w.applier.replica.ID%uint64(len(archives))]
}

func (w *backupWriter) release() {
	if c := w.capture; c != nil {
		w.capture = nil
		c.released.Store(true)
		w.applier.host.background.Post(c.rows.Release) // The archive loop may hang.
		w.archive().Post(func() {
			if c.copy != nil {
				c.copy.Abort()
			}
		})
	}
}

// A capture keeps files that the store has replaced. On a disk that is low, it may do so for so long.
const keepOnLowDiskFor = 30 * time.Second

var errLowOnDisk = errors.New("its node is low on disk space, and the backup's storage is too slow")

func (w *backupWriter) releaseIfLowOnDisk() {
	h := w.applier.host
	if c := w.capture; c != nil && h.disk.low.Load() && h.Runtime.Now() > c.takenAt+keepOnLowDiskFor {
		w.release()
		if c.begun {
			w.endPart(c.backup, nil, errLowOnDisk)
		}
	}
}

var errNoCapture = errors.New("its replica was restarted, replaced or low on disk space during the backup")

func (w *backupWriter) beginPart(id, nonce uint64) {
	c := w.capture
	switch state := w.series.in(w.applier.controlState); {
	case state.GetBackup() != id || state.Ended:
	case c == nil:
		w.endPart(id, nil, errNoCapture)
	case c.begun:
	case w.applier.store.IsPassing():
		w.applier.After(passPause, func() { w.beginPart(id, nonce) })
	default:
		c.begun = true
		order := PartOrder{Series: w.series, Backup: id, Rows: c.rows, After: state.Chain, Nonce: nonce}
		w.archive().Post(func() { w.createPart(c, order) })
	}
}

// unknownBackupRetry is how soon WritePart is called again after ErrBackupUnknown.
const unknownBackupRetry = 50 * time.Millisecond

// createPart runs on the archive loop. If it waits for too long, the leader ends the part as stuck.
func (w *backupWriter) createPart(c *capture, order PartOrder) {
	if c.released.Load() {
		return
	}
	var err error
	c.copy, err = w.applier.replica.WritePart(order)
	switch {
	case errors.Is(err, ErrBackupUnknown):
		w.archive().After(unknownBackupRetry, func() { w.createPart(c, order) })
	case err != nil:
		w.endCopy(c, err)
	default:
		w.writePart(c, beginPacedWork(w.applier.host.Store.CompactionPacer, longestChunk))
	}
}

// longestChunk is about the most CPU time that a chunk takes.
const longestChunk = 3 * time.Millisecond

// A node with this batch interval is about two thirds busy. Its backups then share the time of its compactions, which can wait
// for longer than its checkpoints.
const pacedFromInterval = 5 * time.Millisecond

// writePart runs on the archive loop, a chunk at a time.
func (w *backupWriter) writePart(c *capture, pace func()) {
	a := w.applier
	if c.released.Load() {
		return
	}
	if ended, err := c.copy.Step(); ended {
		w.endCopy(c, err)
		return
	}
	a.postToControl(func(r *Replica) { r.backups[w.series].wroteAt = r.host.Runtime.Now() })
	if pacer := a.host.Store.Pacer; pacer != nil {
		if a.host.Runtime.BatchInterval() >= pacedFromInterval {
			pace()
		} else {
			pacer.YieldToLoops()
		}
	}
	w.archive().Post(func() { w.writePart(c, pace) })
}

func (w *backupWriter) endCopy(c *capture, err error) {
	switch {
	case c.released.Load():
	case err == nil:
		w.endPart(c.backup, c.copy.Outcome, nil)
	case backup.BreaksChain(err):
		w.endPart(c.backup, &record.ControlEntry{Chain: new(record.Chain)}, err)
	default:
		w.endPart(c.backup, nil, err)
	}
}

// endPart reports the outcome to the control loop. written may be nil. It is safe on any loop.
func (w *backupWriter) endPart(id uint64, written *record.ControlEntry, err error) {
	w.applier.postToControl(func(r *Replica) {
		progress := &r.backups[w.series]
		if id < progress.outcome.GetBackup() {
			return
		}
		progress.outcome = &record.ControlEntry{Backup: id, Ended: true, Folder: written.GetFolder(), Chain: written.GetChain()}
		if err != nil {
			r.logger.Error("cannot write this shard's part of a backup", "backup", id, "error", err)
			progress.outcome.Failure = fmt.Sprintf("node %d: %v", r.host.Self, err)
		}
	})
}
