// Package wal keeps the Raft logs of all of a node's groups in shared, append-only segment files,
// so that one write serves them all, whichever loops they run on. A write has five steps:
//
//  1. Groups stage changes, with Group.Append and the like.
//  2. Lane.Submit queues everything that one loop's groups have staged, as a Part.
//  3. Log.Take gathers the queued parts into a Batch. Batch.Write makes it durable, and updates the high-water mark (see mark.go).
//  4. Lane.Finish makes a part visible to its groups' readers.
//  5. Log.WriteCommitRecords records that batches have been durable (see commit_record.go and external_record.go). The next
//     batch need not wait for that.
//
// At most one batch is outstanding, and a crash keeps a batch wholly or not at all. A Lane and its groups belong to one goroutine,
// which never waits for the disk once the log is open. Step 3 belongs to another, the writer, and step 5 to a third.
// The package has no goroutine, clock or randomness of its own.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/lane"
)

const (
	defaultSegmentBytes = 16 << 20
	defaultSpareBytes   = 256 << 20

	// cachedSegments is how much of the log's end stays in memory, in segments.
	cachedSegments = 2
	// cachedEntries bounds each group's share of that cache, for entries so small that their Go
	// objects are larger than their bytes on disk.
	cachedEntries = 4096
)

// Options say where a log lives and how much it keeps.
type Options struct {
	FS vfs.FS
	// Dir is the log's own folder. A damaged log is moved to Dir + ".damaged", in place of the one before.
	// A log that the disk cannot read may be sound, so it gets a folder of its own.
	Dir string
	// MarkFS and MarkPath place the high-water mark, which must not be copied or
	// restored together with Dir.
	MarkFS   vfs.FS
	MarkPath string
	// ExternalFS and ExternalPath, if set, place the external commit records, which outlive a reboot and
	// should not be restored together with Dir either.
	ExternalFS   vfs.FS
	ExternalPath string
	// ExternalAttests declares that the external commit records are never set back; see attestation.go.
	ExternalAttests bool
	// NeedsExternalRecord, if set, selects the groups that count as rolled back when they have no external commit record.
	NeedsExternalRecord func(group uint64) bool
	// OnlyCopy says that no other node has these groups. Open then fails if the disk cannot read the log,
	// because that may pass.
	OnlyCopy bool
	// Lanes is the number of loops that use the log; one by default. It may differ at each Open.
	Lanes int
	// Nonce must be drawn at random for each Open.
	Nonce uint64
	// SegmentBytes is the size at which a new file is begun; 16 MiB by default.
	SegmentBytes int64
	// SpareBytes is the size up to which released entries are kept for followers
	// that lag; 256 MiB by default.
	SpareBytes int64
	Logger     *slog.Logger
}

// A Log holds the entries and hard states of a node's Raft groups. Its methods are safe on any goroutine, unless they say otherwise.
type Log struct {
	options    Options
	damaged    bool
	intact     bool
	rolledBack bool
	// moved says that the log was last used on another machine; see machine_id.go.
	moved bool
	lanes []*Lane

	// published is the writer's extent, as the others see it.
	published atomic.Pointer[extent]
	// forgone is how much less than SpareBytes the log keeps for now.
	forgone atomic.Int64
	// carriedTo is roughly the position at which the entries that were last carried forward end.
	carriedTo atomic.Int64
	// damagedSegment is the number of the newest segment in which a check has found damage, or zero.
	damagedSegment atomic.Uint64

	// mu is never held while the disk is used. It also guards Group.lane.
	mu     sync.Mutex
	groups []*Group // by id
	queued []*Part
	// silent counts the lanes that have yet to submit their first part.
	silent int

	// These belong to the writer. Nothing has been written since Open while isFresh is set.
	extent
	isFresh bool
	// chain is the last written batch's chain value, or zero in a blank log.
	chain uint64
	// standings are those that the last batch has left.
	standings   standings
	outstanding *Batch
	mark        mark
	// newest writes the last segment.
	newest syncedFile
	buffer []byte

	// These belong to WriteCommitRecords.
	commitRecord commitRecordFile
	external     externalFile
	machine      machineID
}

// Damaged reports whether Open set a damaged log aside and started blank.
func (l *Log) Damaged() bool { return l.damaged }

// Intact reports whether the mark showed, at Open, that this log is the one that was last open
// here. Only Group.Verified says that no earlier Open found otherwise.
func (l *Log) Intact() bool { return l.intact }

// RolledBack reports whether the mark or the commit record showed, at Open, that this log is not the one
// that was last open here: it is an older copy, or has lost its end.
func (l *Log) RolledBack() bool { return l.rolledBack }

// MarkID identifies the high-water mark. It changes whenever the mark is lost, and is never zero.
func (l *Log) MarkID() uint32 { return l.mark.id }

// Lanes returns the number of lanes.
func (l *Log) Lanes() int { return len(l.lanes) }

// Lane returns one loop's handle, which is always the same.
func (l *Log) Lane(id lane.ID) *Lane { return l.lanes[id] }

func findGroup(groups []*Group, id uint64) (at int, found bool) {
	return slices.BinarySearchFunc(groups, id, func(g *Group, id uint64) int { return cmp.Compare(g.id, id) })
}

// group returns a group's log, which is blank if the id is new. Once the log is open, it needs mu.
func (l *Log) group(id uint64) *Group {
	at, found := findGroup(l.groups, id)
	if !found {
		l.groups = slices.Insert(l.groups, at, &Group{id: id})
	}
	return l.groups[at]
}

// Groups returns the ids of the groups that the log has heard of, in all lanes or in none.
func (l *Log) Groups() (ids []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.groups {
		ids = append(ids, g.id)
	}
	return ids
}

// RecordRollbacks changes the recovery state of each group that is RolledBack. It must be called before any lane is used.
// The first batch stores the new states, also of groups that no lane has asked for, and the log shows the rollback until then.
func (l *Log) RecordRollbacks(update func(Recovery) Recovery) {
	for _, g := range l.groups {
		if g.rolledBack {
			g.staged.recovery = update(g.staged.recovery)
			g.stored.recovery = g.staged.recovery
		}
	}
}

// Take gathers the queued parts, or returns nil if there are none. It is for the writer, which must have written the last batch.
//
// The first batch replaces the evidence that the log was rolled back or lost. So it waits for a part from every lane,
// which has what that lane concludes from the evidence.
func (l *Log) Take() *Batch {
	if l.outstanding != nil {
		panic(fmt.Sprintf("wal: Take called before the batch at position %d was written", l.outstanding.start))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued) == 0 || l.silent > 0 {
		return nil
	}
	b := &Batch{log: l, Parts: l.queued, bytes: recordHeaderBytes, previous: l.chain, start: l.end, after: l.standings, kept: l.standings}
	l.queued = nil
	for _, p := range b.Parts {
		b.add(p)
	}
	b.segment, b.opensSegment = l.segmentFor(b.bytes)
	// A segment's first batch has every group, so that replay can begin there.
	if b.opensSegment || l.isFresh && (l.rolledBack || l.moved) {
		b.restate(l.groups)
	}
	b.dropped = l.dropGivenUp()
	b.oldest = b.segment.number
	if len(l.segments) > 0 {
		b.oldest = l.segments[0].number
	}
	l.isFresh = false
	l.outstanding = b
	return b
}

func (l *Log) segmentFor(size int64) (s *segment, isNew bool) {
	if len(l.segments) == 0 {
		return newSegment(1, l.end, l.options.Nonce), true
	}
	last := l.segments[len(l.segments)-1]
	if l.end-last.start+size > l.options.SegmentBytes || l.mustDelete(last) {
		return newSegment(last.number+1, l.end, l.options.Nonce), true
	}
	return last, false
}

// advance makes a batch that has been written the end of the log.
func (l *Log) advance(b *Batch) {
	if b.opensSegment {
		l.segments = append(l.segments, b.segment)
	}
	l.end = b.end
	l.chain = b.chain
	l.standings = b.after
	l.outstanding = nil
	l.publish()
}

// Close closes the files and discards what is only staged. No other goroutine may be using the log.
func (l *Log) Close() error {
	open := l.segments
	if b := l.outstanding; b != nil {
		open = slices.Concat(open, b.dropped, []*segment{b.segment})
	}
	err := errors.Join(l.mark.close(), l.newest.close(), l.commitRecord.close(), l.external.close())
	for _, s := range open {
		err = errors.Join(err, s.close())
	}
	return err
}
