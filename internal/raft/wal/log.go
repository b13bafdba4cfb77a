// Package wal keeps the Raft logs of all of a node's groups in shared, append-only segment files,
// so that one write serves them all. A write has five steps:
//
//  1. Groups stage changes, with Group.Append and the like.
//  2. Log.Take gathers everything staged into a Batch.
//  3. Batch.Write makes the batch durable, and updates the high-water mark (see mark.go).
//  4. Log.Finish makes it visible to the groups' readers.
//  5. Log.TakeReceipts and Receipts.Write record that it has been durable (see receipt.go and lasting.go). The next
//     batch need not wait for that.
//
// At most one batch is outstanding, and a crash keeps a batch wholly or not at all. Everything but
// Batch.Write, Receipts.Write and Read.Run must be called on one goroutine, which never waits for the disk
// once the log is open. The package has no goroutine, clock or randomness of its own.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	// LastingFS and LastingPath, if set, place the lasting receipts, which outlive a reboot and
	// should not be restored together with Dir either.
	LastingFS   vfs.FS
	LastingPath string
	// LastingVouches declares that the lasting receipts are never set back; see voucher.go.
	LastingVouches bool
	// OnlyCopy says that no other node has these groups. Open then fails if the disk cannot read the log,
	// because that may pass.
	OnlyCopy bool
	// Nonce must be drawn at random for each Open.
	Nonce uint64
	// SegmentBytes is the size at which a new file is begun; 16 MiB by default.
	SegmentBytes int64
	// SpareBytes is the size up to which released entries are kept for followers
	// that lag; 256 MiB by default.
	SpareBytes int64
	Logger     *slog.Logger
}

// A Log holds the entries and hard states of a node's Raft groups.
type Log struct {
	options    Options
	damaged    bool
	intact     bool
	rolledBack bool
	// forgone is how much less than SpareBytes the log keeps for now.
	forgone int64

	groups   []*Group   // by id
	segments []*segment // oldest first; batches go to the last
	// end is the position after the last finished batch. Positions count bytes
	// across segments, and mean nothing after Close.
	end int64
	// chain is the last finished batch's chain value, or zero in a blank log.
	chain uint64
	// carriedTo is roughly the position at which the entries that were last carried forward end.
	carriedTo int64
	// damagedSegment is the number of the newest segment in which a check has found damage, or zero.
	damagedSegment uint64

	// readers lists the group of each staged read, oldest first, and reading is the outstanding read.
	readers []*Group
	reading *Read
	// carryWaits says that the entries of a stuck group are being read, in order to be carried forward.
	carryWaits bool

	pending     bool
	outstanding *Batch
	// mark, newest and buffer belong to the outstanding batch while there is one. newest writes the last segment.
	mark   mark
	newest syncedFile
	buffer []byte
	// unreceipted has the finished batches that TakeReceipts has yet to take. The two files belong to what it took last.
	unreceipted []*Batch
	receipt     receiptFile
	lasting     lastingFile
}

// Damaged reports whether Open set a damaged log aside and started blank.
func (l *Log) Damaged() bool { return l.damaged }

// Intact reports whether the mark showed, at Open, that this log is the one that was last open
// here. Only Group.Verified says that no earlier Open found otherwise.
func (l *Log) Intact() bool { return l.intact }

// RolledBack reports whether the mark or the receipt showed, at Open, that this log is not the one
// that was last open here: it is an older copy, or has lost its end.
func (l *Log) RolledBack() bool { return l.rolledBack }

// MarkID identifies the high-water mark. It changes whenever the mark is lost, and is never zero.
func (l *Log) MarkID() uint32 { return l.mark.id }

// Group returns a group's log, which is blank if the id is new.
func (l *Log) Group(id uint64) *Group {
	i, found := slices.BinarySearchFunc(l.groups, id, func(g *Group, id uint64) int {
		return cmp.Compare(g.id, id)
	})
	if !found {
		l.groups = slices.Insert(l.groups, i, &Group{log: l, id: id})
	}
	return l.groups[i]
}

// Groups returns the ids of the groups that the log has heard of.
func (l *Log) Groups() (ids []uint64) {
	for _, g := range l.groups {
		ids = append(ids, g.id)
	}
	return ids
}

// Forget removes a group that has durably been made Blank, so that new segments do not restate it.
func (l *Log) Forget(id uint64) {
	l.groups = slices.DeleteFunc(l.groups, func(g *Group) bool { return g.id == id })
}

// Pending reports whether something is staged that needs a batch.
func (l *Log) Pending() bool { return l.pending }

// RequestBatch makes the log pending, even if nothing is staged.
func (l *Log) RequestBatch() { l.pending = true }

// Bytes is the size of the finished batches that the log still holds.
func (l *Log) Bytes() int64 {
	if len(l.segments) == 0 {
		return 0
	}
	return l.end - l.segments[0].start
}

// Take gathers everything staged. The batch must be finished before the next is
// taken; staging may go on meanwhile.
func (l *Log) Take() *Batch {
	if l.outstanding != nil {
		panic(fmt.Sprintf("wal: Take called before the batch at position %d was finished", l.outstanding.start))
	}
	b := &Batch{log: l, previous: l.chain, start: l.end}
	if l.carryWaits {
		l.carryForward()
	}
	b.segment, b.opensSegment = l.segmentFor(l.stagedBytes())
	if b.opensSegment {
		l.carryForward()
	}
	for _, g := range l.groups {
		// A segment's first batch restates every group, so that replay can begin there.
		if b.opensSegment || g.changed() {
			b.changes = append(b.changes, g.takeChange())
		}
		b.addVerification(g)
	}
	b.dropped = l.dropReleased()
	b.oldest = b.segment.number
	if len(l.segments) > 0 {
		b.oldest = l.segments[0].number
	}
	l.pending = false
	l.outstanding = b
	return b
}

func (l *Log) stagedBytes() int64 {
	size := int64(recordHeaderBytes)
	for _, g := range l.groups {
		if g.changed() {
			size += changeBytes(g.staged.entries)
		}
	}
	return size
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

// dropReleased forgets the oldest segments, as far as no group needs them, and returns them. This
// happens before the batch deletes them, so that readers never touch files which another goroutine
// owns.
func (l *Log) dropReleased() []*segment {
	var dropped []*segment
	for l.canDropOldest() {
		for _, g := range l.groups {
			g.forget(g.countBefore(l.segments[1].start))
		}
		dropped = append(dropped, l.segments[0])
		l.segments = l.segments[1:]
	}
	return dropped
}

// SpareBytes returns that option.
func (l *Log) SpareBytes() int64 { return l.options.SpareBytes }

func (l *Log) spareBytes() int64 { return l.options.SpareBytes - l.forgone }

// LimitSpare lowers the size up to which released entries are kept, until RestoreSpare is called. It never raises it.
func (l *Log) LimitSpare(bytes int64) {
	l.forgone = max(l.forgone, l.options.SpareBytes-bytes)
	l.pending = l.pending || l.canDropOldest()
}

// RestoreSpare goes back to keeping SpareBytes.
func (l *Log) RestoreSpare() { l.forgone = 0 }

func (l *Log) canDropOldest() bool {
	return len(l.segments) > 1 && (l.Bytes() > l.spareBytes() || l.HasDamagedSegment()) &&
		!slices.ContainsFunc(l.groups, func(g *Group) bool { return g.needsBefore(l.segments[1].start) })
}

// excessEnd returns the position before which dropReleased would drop everything, if it were all
// released.
func (l *Log) excessEnd() int64 {
	for i, s := range l.segments {
		if l.end-s.start <= l.spareBytes() && !l.mustDelete(s) || i == len(l.segments)-1 {
			return s.start
		}
	}
	return 0
}

func (l *Log) segmentAt(position int64) *segment {
	after := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > position })
	return l.segments[after-1]
}

// Finish makes a batch visible once its Write has succeeded.
func (l *Log) Finish(b *Batch) {
	if b != l.outstanding || !b.written {
		panic(fmt.Sprintf("wal: finishing the batch at position %d: outstanding %t, written %t",
			b.start, b == l.outstanding, b.written))
	}
	if b.start != l.end || b.previous != l.chain {
		panic(fmt.Sprintf("wal: a batch follows position %d and chain %x, but the log ends at %d with chain %x",
			b.start, b.previous, l.end, l.chain))
	}
	if b.opensSegment {
		l.segments = append(l.segments, b.segment)
	}
	l.end = b.end
	l.chain = b.chain
	l.outstanding = nil
	l.unreceipted = append(l.unreceipted, b)
	for _, c := range b.changes {
		l.Group(c.group).apply(c)
	}
	for _, g := range l.groups {
		_, g.verified = slices.BinarySearch(b.verified, g.id)
		g.floor = floorOf(b.floors, g.id)
		g.evictBefore(b.start - cachedSegments*l.options.SegmentBytes)
	}
}

// Close closes the files and discards what is only staged. No Write may be running.
func (l *Log) Close() error {
	open := l.segments
	if b := l.outstanding; b != nil {
		open = slices.Concat(open, b.dropped, []*segment{b.segment})
	}
	err := errors.Join(l.mark.close(), l.newest.close(), l.receipt.close(), l.lasting.close())
	for _, s := range open {
		err = errors.Join(err, s.close())
	}
	return err
}
