package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Only the end of the log is cached. Older entries are needed after a restart, and by replicas that
// lag. The goroutine that asks for them must not wait for the disk, so a read has steps like a write:
//
//  1. Group.Entries finds that an entry is not in memory. It returns none, and stages a read.
//  2. Lane.TakeRead returns a staged read.
//  3. Read.Run reads the entries.
//  4. Lane.FinishRead keeps them in memory, for the caller to ask again.
//
// Each lane has at most one read outstanding. It may run on any goroutine, since the lane keeps its segments meanwhile.

const (
	// readAheadBytes is how much is read at once, unless more was asked for.
	readAheadBytes = 4 << 20
	// keptReads bounds the reads that a group keeps in memory. It serves the apply loop, two followers and
	// a few observers.
	keptReads = 6
)

// A Read is a run of one group's entries on their way from the disk.
type Read struct {
	group    *Group
	first    uint64
	slots    []slot
	segments []*segment

	// These are set by Run. err is about the entry after the last of entries.
	entries []*raftpb.Entry
	err     error

	// idle says that no entry has been asked for since the last DropIdleReads.
	idle bool
}

// stagedRead asks for the entries from an index on, as many as fit in some bytes.
type stagedRead struct{ first, bytes uint64 }

func (g *Group) stageRead(first, bytes uint64) {
	isStaged := slices.ContainsFunc(g.stagedReads, func(r stagedRead) bool { return r.first == first })
	if !isStaged && len(g.stagedReads) < keptReads {
		g.stagedReads = append(g.stagedReads, stagedRead{first, max(bytes, readAheadBytes)})
		g.lane.readers = append(g.lane.readers, g)
	}
}

// TakeRead returns the oldest staged read. It returns nil if there is none, or one is outstanding.
func (l *Lane) TakeRead() *Read {
	for l.reading == nil && len(l.readers) > 0 {
		g := l.readers[0]
		staged := g.stagedReads[0]
		l.readers = l.readers[1:]
		g.stagedReads = g.stagedReads[1:]
		if g.holds(staged.first) && g.inMemory(staged.first) == nil {
			l.reading = g.newRead(staged)
			return l.reading
		}
	}
	return nil
}

func (g *Group) newRead(staged stagedRead) *Read {
	r := &Read{group: g, first: staged.first}
	held := g.lane.published.Load()
	var bytes uint64
	for _, s := range g.slots[staged.first-g.base.index-1 : len(g.slots)-len(g.cached)] {
		bytes += uint64(s.size)
		if bytes > staged.bytes && len(r.slots) > 0 {
			break
		}
		r.slots = append(r.slots, s)
		r.segments = append(r.segments, held.segmentAt(s.position))
	}
	return r
}

// Run reads the entries, up to the first that cannot be read.
func (r *Read) Run() {
	for i, s := range r.slots {
		entry, err := r.segments[i].readEntry(s, r.first+uint64(i))
		if err != nil {
			r.err = err
			return
		}
		r.entries = append(r.entries, entry)
	}
}

// FinishRead makes the entries of a read available. If one could not be read, the group drops it and
// those before it, so that a follower gets a snapshot instead. See Group.Err.
func (l *Lane) FinishRead(r *Read) {
	if r != l.reading {
		panic("wal: finishing a read that is not outstanding")
	}
	l.reading = nil
	g := r.group
	if failed := r.first + uint64(len(r.entries)); r.err != nil && r.covers(failed) {
		g.lose(failed, r.err)
		return
	}
	g.reads = append(g.reads, r)
	if len(g.reads) > keptReads {
		g.reads = slices.Delete(g.reads, 0, 1)
	}
}

// covers reports whether the read was for the entry that the group now holds at an index. The entry
// may have been replaced meanwhile, but no position is ever used twice.
func (r *Read) covers(index uint64) bool {
	g := r.group
	inRange := r.first <= index && index < r.first+uint64(len(r.slots))
	return inRange && g.holds(index) && g.slots[index-g.base.index-1] == r.slots[index-r.first]
}

func (g *Group) holds(index uint64) bool { return g.base.index < index && index <= g.last() }

// inMemory returns an entry that the group holds, or nil if it is only on the disk.
func (g *Group) inMemory(index uint64) *raftpb.Entry {
	if fromEnd := int(g.last() - index); fromEnd < len(g.cached) {
		return g.cached[len(g.cached)-1-fromEnd]
	}
	for _, r := range g.reads {
		if r.covers(index) && index-r.first < uint64(len(r.entries)) {
			r.idle = false
			return r.entries[index-r.first]
		}
	}
	return nil
}

// DropIdleReads frees the reads that have not been used since its last call.
func (l *Lane) DropIdleReads() {
	for _, g := range l.own {
		g.reads = slices.DeleteFunc(g.reads, func(r *Read) bool { return r.idle })
		for _, r := range g.reads {
			r.idle = true
		}
	}
}
