package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// Backups.
//
// The problem: a backup takes each shard at one entry of its log, its backup barrier, without stopping
// any of them. The parts must fit together. Otherwise an envelope could be confirmed and deleted in
// the sender's part, and not have arrived in the receiver's.
//
// The invariant: nothing before one shard's barrier was caused by something after another's.
//
// The steps, which are Lai and Yang's distributed snapshot:
//
//  1. Every frame between nodes carries the number of the latest backup that its sender has heard of.
//     So every effect of an entry after a barrier brings that number along, through any number of nodes.
//  2. A leader that has heard of a backup logs its barrier before any other command.
//  3. Every replica captures its rows as it applies the barrier, so any that comes to lead can write them.
//  4. The leader writes its capture to a file, and logs that it has, or why it could not. The replicas
//     then release their captures.
//
// Messages in transit need no recording, because an envelope stays in its outbox until it is confirmed.

// stuckWriteAfter is how long the writing of a part may make no progress, as on a network disk that hangs.
const stuckWriteAfter = time.Minute

// A backupWriter captures a replica's rows at a barrier, and writes them if it is asked to. It belongs to the apply loop.
type backupWriter struct {
	applier *applier
	// capture is nil unless a backup has begun and not ended since the store was opened.
	capture *capture
}

// A capture is a replica's rows as of a backup barrier.
type capture struct {
	backup uint64
	rows   *store.Export
	// begun belongs to the apply loop, and file to the archive loop.
	begun    bool
	file     *backup.Writer
	released atomic.Bool
}

// backupProgress is what the control loop knows about the work of its replica's backupWriter.
type backupProgress struct {
	// wroteAt is when the last chunk was written. outcome is the control entry that says how the writing ended.
	wroteAt time.Duration
	outcome *record.ControlEntry
}

// proposeBackupBarrier does so if this node has heard of a backup that the log has no barrier for.
// It reports whether commands may be proposed now.
func (rn *raftNode) proposeBackupBarrier() bool {
	latest := rn.host.Mesh.LatestBackup()
	if rn.replica.CreatePart == nil || latest <= max(rn.replica.controlState.GetBackup(), rn.leadership.control.barrier) {
		return true
	}
	if rn.proposeControlEntry(&record.ControlEntry{Backup: latest}) {
		rn.leadership.control.barrier = latest
	}
	return rn.leadership.control.barrier == latest
}

// owesBackupPart reports whether the group must not be sealed yet, because its successors would have no capture.
func (r *Replica) owesBackupPart() bool {
	logged := r.controlState.GetBackup()
	return r.CreatePart != nil && (r.host.Mesh.LatestBackup() > logged || logged != 0 && !r.controlState.Ended)
}

// tickBackup has the leader's part written, and logs the outcome.
func (rn *raftNode) tickBackup() {
	id := rn.replica.controlState.GetBackup()
	now := rn.host.Runtime.Now()
	a := rn.replica.applier
	switch {
	case id == 0 || rn.replica.controlState.Ended || rn.leadership.control.ended == id:
	case rn.replica.backup.outcome.GetBackup() == id:
		if rn.proposeControlEntry(rn.replica.backup.outcome) {
			rn.leadership.control.ended = id
		}
	case rn.leadership.control.asked != id:
		rn.leadership.control.asked = id
		rn.replica.backup.wroteAt = now
		a.Post(func() { a.backup.beginPart(id) })
	case now-rn.replica.backup.wroteAt > stuckWriteAfter:
		a.backup.endPart(id, "", fmt.Errorf("its writing has been stuck for %s", stuckWriteAfter))
	}
}

// apply returns the backup fields of the control state after one more control entry. A later backup
// takes the place of one that has not ended.
func (w *backupWriter) apply(entry *record.ControlEntry) *record.ControlEntry {
	a := w.applier
	switch was := a.controlState; {
	case entry.Backup > was.Backup:
		w.release()
		rows, err := a.store.Capture(a.applied, forBackup)
		if err == nil { // Otherwise the store has failed, as its next use will show.
			w.capture = &capture{backup: entry.Backup, rows: rows}
		}
	case entry.Backup == was.Backup && entry.Ended && !was.Ended:
		w.release()
	default:
		entry = was
	}
	return &record.ControlEntry{Backup: entry.Backup, Ended: entry.Ended, Failure: entry.Failure, Folder: entry.Folder}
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

func (w *backupWriter) release() {
	a := w.applier
	if c := w.capture; c != nil {
		w.capture = nil
		c.released.Store(true)
		a.host.archive.Post(func() {
			c.rows.Close()
			if c.file != nil {
				c.file.Abort()
			}
		})
	}
}

func (w *backupWriter) beginPart(id uint64) {
	a := w.applier
	c := w.capture
	create := a.replica.CreatePart
	switch {
	case a.controlState.Backup != id || a.controlState.Ended:
	case c == nil:
		w.endPart(id, "", errNoCapture)
	case !c.begun:
		c.begun = true
		a.host.archive.Post(func() { w.createPart(c, create) })
	}
}

// ErrBackupUnknown is what GroupConfig.CreatePart returns while the node has yet to learn where a backup goes.
var ErrBackupUnknown = errors.New("its node has not received the catalog's change that began the backup")

// unknownBackupRetry is how soon CreatePart is called again after ErrBackupUnknown.
const unknownBackupRetry = 50 * time.Millisecond

// createPart runs on the archive loop. If it waits for too long, the leader ends the part as stuck.
func (w *backupWriter) createPart(c *capture, create func(id uint64) (*backup.Writer, error)) {
	if c.released.Load() {
		return
	}
	var err error
	c.file, err = create(c.backup)
	switch {
	case errors.Is(err, ErrBackupUnknown):
		w.applier.host.archive.After(unknownBackupRetry, func() { w.createPart(c, create) })
	case err != nil:
		w.endPart(c.backup, "", err)
	default:
		w.writePart(c)
	}
}

var errNoCapture = errors.New("its replica was restarted or replaced during the backup")

// writePart runs on the archive loop, a chunk at a time.
func (w *backupWriter) writePart(c *capture) {
	a := w.applier
	if c.released.Load() {
		return
	}
	folder := c.file.Folder
	chunk, last, err := c.rows.Next(min(chunkBytes/4, int(a.host.checkpointBytes.Load())))
	if err == nil {
		err = c.file.Add(chunk)
	}
	if err == nil && last {
		err = c.file.Finish()
		c.file = nil
	}
	if err != nil || last {
		w.endPart(c.backup, folder, err)
		return
	}
	a.postToControl(func(r *Replica) { r.backup.wroteAt = r.host.Runtime.Now() })
	if pacer := a.host.Store.Pacer; pacer != nil {
		pacer.YieldToLoops()
	}
	a.host.archive.Post(func() { w.writePart(c) })
}

// endPart reports the outcome to the control loop. It is safe on any loop.
func (w *backupWriter) endPart(id uint64, folder string, err error) {
	a := w.applier
	a.postToControl(func(r *Replica) {
		if id < r.backup.outcome.GetBackup() {
			return
		}
		r.backup.outcome = &record.ControlEntry{Backup: id, Ended: true, Folder: folder}
		if err != nil {
			r.logger.Error("cannot write this shard's part of a backup", "backup", id, "error", err)
			r.backup.outcome.Failure = fmt.Sprintf("node %d: %v", r.host.Self, err)
		}
	})
}
