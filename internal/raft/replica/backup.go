package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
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
//
// Full backups and the points of the continuous backup are numbered apart, and each series takes these steps by itself.

// A Series is one kind of backup.
type Series int

// The series.
const (
	FullBackups Series = iota
	Points
	seriesCount
)

// in returns the series' fields of a control entry or state, or nil.
func (s Series) in(entry *record.ControlEntry) *record.ControlEntry {
	if s == Points {
		return entry.GetPoint()
	}
	return entry
}

// entryWith is the reverse of in.
func (s Series) entryWith(fields *record.ControlEntry) *record.ControlEntry {
	if s == Points {
		return &record.ControlEntry{Point: fields}
	}
	return fields
}

func (s Series) latest(m *mesh.Mesh) uint64 {
	if s == Points {
		return m.Points().Latest
	}
	return m.LatestBackup()
}

// A PartOrder asks for a group's part of a backup.
type PartOrder struct {
	Series Series
	Backup uint64
	Rows   *backup.Capture
	// After is the group's last part of a point, and Nonce a random number.
	After *record.Chain
	Nonce uint64
}

// ErrBackupUnknown is what GroupConfig.WritePart returns while the node has yet to learn where a backup goes.
var ErrBackupUnknown = errors.New("its node has not received the catalog's change that began the backup")

const (
	// stuckWriteAfter is how long the writing of a part may make no progress, as on a network disk that hangs.
	stuckWriteAfter = time.Minute
	// Points follow each other without end, so a move waits only so long for one. The point then fails.
	moveWaitsForPoint   = 30 * time.Second
	coresPerArchiveLoop = 4
)

// backupProgress is what the control loop knows about one series in its replica.
type backupProgress struct {
	// barrierAt is when the last barrier was applied, and wroteAt when the last chunk was written.
	barrierAt, wroteAt time.Duration
	// outcome has the fields of the control entry that says how the writing ended.
	outcome *record.ControlEntry
}

// proposeBackupBarriers does so if this node has heard of backups that the log has no barrier for.
// It reports whether commands may be proposed now.
func (rn *raftNode) proposeBackupBarriers() bool {
	return rn.replica.WritePart == nil || rn.proposeBackupBarrier(FullBackups) && rn.proposeBackupBarrier(Points)
}

func (rn *raftNode) proposeBackupBarrier(s Series) bool {
	proposed := &rn.leadership.control.backups[s]
	barrier := s.latest(rn.host.Mesh)
	if barrier <= max(s.in(rn.replica.controlState).GetBackup(), proposed.barrier) {
		return true
	}
	fields := &record.ControlEntry{Backup: barrier}
	if s == Points {
		now, known := rn.replica.readClock()
		if !known {
			return false
		}
		fields.Earliest = now.Earliest
		fields.Latest = now.Latest
	}
	if rn.proposeControlEntry(s.entryWith(fields)) {
		proposed.barrier = barrier
	}
	return proposed.barrier == barrier
}

// owesBackupPart reports whether the group must not be sealed yet, because its successors would have no capture.
func (r *Replica) owesBackupPart() bool {
	for s := range seriesCount {
		logged := s.in(r.controlState)
		isWriting := logged.GetBackup() != 0 && !logged.Ended && (s != Points || r.host.Runtime.Now() < r.backups[s].barrierAt+moveWaitsForPoint)
		if r.WritePart != nil && (isWriting || s.latest(r.host.Mesh) > logged.GetBackup()) {
			return true
		}
	}
	return false
}

// tickBackup has the leader's part written, and logs the outcome.
func (rn *raftNode) tickBackup(s Series) {
	logged := s.in(rn.replica.controlState)
	id := logged.GetBackup()
	now := rn.host.Runtime.Now()
	a := rn.replica.applier
	progress := &rn.replica.backups[s]
	proposed := &rn.leadership.control.backups[s]
	switch {
	case id == 0 || logged.Ended || proposed.ended == id:
	case progress.outcome.GetBackup() == id:
		if rn.proposeControlEntry(s.entryWith(progress.outcome)) {
			proposed.ended = id
		}
	case proposed.asked != id:
		proposed.asked = id
		progress.wroteAt = now
		nonce := rn.host.Rand.Uint64()
		a.Post(func() { a.backups[s].beginPart(id, nonce) })
	case now-progress.wroteAt > stuckWriteAfter:
		a.backups[s].endPart(id, nil, fmt.Errorf("its writing has been stuck for %s", stuckWriteAfter))
	}
}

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

// A restored group is like a successor whose parent is a file of a backup. A replica reads that
// file if its node has it, and otherwise fetches a snapshot from a replica that did.

// restoredPosition is where the log of a restored group begins.
var restoredPosition = store.Position{Index: 1, Term: 1}

const retryRestoreAfter = 10 * time.Second

// A restorer fills an uninitialized replica from a backup. It belongs to the control loop. It never
// works at the same time as the snapshotFetcher, because both stage their rows in the same place.
type restorer struct {
	replica *Replica
	// attempt is nil unless the file is being read.
	attempt *restoreAttempt
	retryAt time.Duration
	// trouble is empty, or says after a colon why the last attempt failed.
	trouble string
}

// A restoreAttempt belongs to the apply loop, which has nothing else to do yet. So a node loads all its replicas at once.
type restoreAttempt struct {
	// generation is the replica's when the attempt began.
	generation uint64
	file       *backup.Rows
	staged     *store.Import
}

func (s *restorer) active() bool { return s.attempt != nil }

func (s *restorer) tick() {
	r := s.replica
	h := r.host
	if r.Origin.OpenPart == nil || !r.uninitialized() || r.node == nil || s.active() || r.fetcher.active() || h.Runtime.Now() < s.retryAt {
		return
	}
	r.logger.Info("reading its rows from the backup")
	attempt := &restoreAttempt{generation: r.lifecycle.generation}
	open := r.Origin.OpenPart
	take := r.Origin.TakePart
	s.attempt = attempt
	r.applyLoop.Post(func() {
		var err error
		if take != nil {
			attempt.staged, err = take(r.dir, restoredPosition)
		}
		if attempt.staged != nil || err != nil {
			h.Loop.Post(func() { s.finish(attempt, err) })
			return
		}
		attempt.file, err = open()
		if err == nil {
			attempt.staged, err = store.NewImport(r.dir, h.Store)
		}
		s.read(attempt, err)
	})
}

// read runs on the apply loop, a chunk at a time, until there is an error or the file ends.
func (s *restorer) read(attempt *restoreAttempt, err error) {
	h := s.replica.host
	if err == nil {
		var chunk []byte
		chunk, err = attempt.file.Next()
		if err == nil {
			err = attempt.staged.Add(chunk)
		}
	}
	if err == nil {
		s.replica.applyLoop.Post(func() { s.read(attempt, nil) })
		return
	}
	if err == io.EOF {
		attempt.file.Close()
		attempt.file = nil
		err = attempt.staged.Finish(restoredPosition)
	}
	if err != nil {
		attempt.abort()
	}
	h.Loop.Post(func() { s.finish(attempt, err) })
}

func (a *restoreAttempt) abort() {
	if a.file != nil {
		a.file.Close()
		a.file = nil
	}
	if a.staged != nil {
		a.staged.Abort()
	}
}

func (s *restorer) finish(attempt *restoreAttempt, err error) {
	r := s.replica
	s.attempt = nil
	if err != nil {
		r.logger.Error("cannot restore this replica; trying again, unless another has been restored", "error", err)
		s.trouble = ": " + err.Error()
		s.retryAt = r.host.Runtime.Now() + retryRestoreAfter
	} else if r.lifecycle.accepts(attempt.generation) {
		r.install(attempt.staged)
	}
}
