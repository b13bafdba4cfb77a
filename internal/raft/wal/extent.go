package wal

import (
	"slices"
	"sort"
)

// Deleting segments.
//
// The problem: the writer deletes files that the lanes read, and none of them may wait for another.
//
// The invariant: no lane uses a position before its keepsFrom, and the log holds every segment from the least of those on.
//
// The steps:
//
//  1. When the log has outgrown SpareBytes from a lane's keepsFrom on, and the lane needs nothing in that segment, its groups forget
//     their entries there. It then raises keepsFrom.
//  2. The next batch deletes the segments that all lanes have given up, unless a group without a lane has entries there.
//  3. A lane that takes such a group lowers its keepsFrom again. The log's lock orders that with step 2.

// An extent says which files the log has. One that has been published never changes.
type extent struct {
	segments []*segment // oldest first; batches go to the last
	// end is the position after the last written batch. Positions count bytes across segments, and mean nothing after Close.
	end int64
}

func (l *Log) publish() { l.published.Store(new(l.extent)) }

// countUpTo returns how many segments begin at a position or before it.
func (e *extent) countUpTo(position int64) int {
	return sort.Search(len(e.segments), func(i int) bool { return e.segments[i].start > position })
}

func (e *extent) segmentAt(position int64) *segment { return e.segments[e.countUpTo(position)-1] }

func (e *extent) newestNumber() uint64 {
	if len(e.segments) == 0 {
		return 0
	}
	return e.segments[len(e.segments)-1].number
}

// Bytes is the size of the written batches that the log still holds.
func (l *Log) Bytes() int64 {
	held := l.published.Load()
	if len(held.segments) == 0 {
		return 0
	}
	return held.end - held.segments[0].start
}

// SpareBytes returns that option.
func (l *Log) SpareBytes() int64 { return l.options.SpareBytes }

// LimitSpare lowers the size up to which released entries are kept in all lanes, until RestoreSpare is called. It never raises it.
func (l *Lane) LimitSpare(bytes int64) {
	l.mu.Lock()
	l.forgone.Store(max(l.forgone.Load(), l.options.SpareBytes-bytes))
	l.mu.Unlock()
	l.askToGiveUp()
}

// RestoreSpare goes back to keeping SpareBytes.
func (l *Log) RestoreSpare() { l.forgone.Store(0) }

// isExcess reports whether a segment is to go once its entries are released.
func (l *Log) isExcess(held *extent, s *segment) bool {
	return held.end-s.start > l.options.SpareBytes-l.forgone.Load() || l.mustDelete(s)
}

// excessEnd returns the position before which everything would be deleted, if it were all released.
func (l *Log) excessEnd() int64 {
	held := l.published.Load()
	for i, s := range held.segments {
		if !l.isExcess(held, s) || i == len(held.segments)-1 {
			return s.start
		}
	}
	return 0
}

// nextToGiveUp returns the end of the oldest segment that the lane keeps, and whether it can do without that one.
func (l *Lane) nextToGiveUp(held *extent) (end int64, can bool) {
	next := held.countUpTo(l.keepsFrom.Load())
	if next == len(held.segments) || !l.isExcess(held, held.segments[next-1]) {
		return 0, false
	}
	end = held.segments[next].start
	isUsed := l.reading != nil && l.reading.slots[0].position < end || len(l.unfinished) > 0 && l.unfinished[0].notBefore < end
	return end, !isUsed && !slices.ContainsFunc(l.own, func(g *Group) bool { return g.needsBefore(end) })
}

func (l *Lane) askToGiveUp() {
	if !l.pending {
		_, l.pending = l.nextToGiveUp(l.published.Load())
	}
}

func (l *Lane) giveUpReleased(held *extent) {
	for end, can := l.nextToGiveUp(held); can; end, can = l.nextToGiveUp(held) {
		for _, g := range l.own {
			g.forget(g.countBefore(end))
		}
		l.keepsFrom.Store(end)
	}
}

// dropGivenUp takes the segments that nobody keeps out of the log, and returns them for a batch to delete. It needs mu.
func (l *Log) dropGivenUp() (dropped []*segment) {
	for len(l.segments) > 1 && !l.isKeptBefore(l.segments[1].start) {
		dropped = append(dropped, l.segments[0])
		l.segments = l.segments[1:]
		l.publish()
	}
	return dropped
}

func (l *Log) isKeptBefore(position int64) bool {
	return slices.ContainsFunc(l.lanes, func(lane *Lane) bool { return lane.keepsFrom.Load() < position }) ||
		slices.ContainsFunc(l.groups, func(g *Group) bool { return g.lane == nil && g.needsBefore(position) })
}
