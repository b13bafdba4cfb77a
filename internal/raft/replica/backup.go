package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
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
