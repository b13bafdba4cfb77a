package scheduler

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// sweepGroupsAhead groups of sweeps last for all the batches that can be on their way.
	sweepGroupsAhead = backlogBatches * sweepsPerBatch / rowsPerRead
	// maxSweepBytes leaves most of the memory for such rows to the timers.
	maxSweepBytes = 16 << 20
	// maxSweepReads keeps the readers busy, without a long queue for the timers' reads to wait in.
	maxSweepReads = 16
	// maxFollowedBytes is the size of the largest row that is decoded only to find the next.
	maxFollowedBytes = 24 << 10
)

// A sweepReader has the rows that are about to expire read from the disk beforehand.
//
// Whatever is stored expires, so a shard that has run for longer than the retention sweeps as fast as it starts
// instances. Those rows are in no cache, and the start of each instance and the correlation buffer of each message lie at
// a random place. Without this, all requests would wait for those reads, one after another.
//
// It stays a fixed number of sweeps ahead, so it needs no pace of its own.
type sweepReader struct {
	*term.Term
	// groups have been read, or are being read, and have not been swept.
	groups  []*sweepGroup
	cursor  []byte
	pending int
	bytes   int
}

// A sweepGroup is the sweeps up to a cursor, with the rows that were read for them.
type sweepGroup struct {
	cursor []byte
	rows   [][]byte
	bytes  int
	swept  bool
}

// committed lets go of the rows that the sweeps have passed but left as they were, and reads on.
func (r *sweepReader) committed() {
	before := len(r.groups)
	for len(r.groups) > 0 && r.Shard.IsSwept(r.groups[0].cursor) {
		r.Env.Store().Release(r.groups[0].rows)
		r.groups[0].swept = true
		r.bytes -= r.groups[0].bytes
		r.groups = r.groups[1:]
	}
	if len(r.groups) < before {
		r.poll()
	}
}

func (r *sweepReader) poll() {
	horizon := r.Env.Now() + readAheadBy.Milliseconds()
	for room := maxSweepReads - r.pending; room > 0 && r.hasRoom(); room-- {
		first, cursor := r.Shard.UpcomingSweeps(r.cursor, horizon, rowsPerRead)
		if cursor == nil {
			return
		}
		g := &sweepGroup{cursor: cursor}
		r.groups = append(r.groups, g)
		r.cursor = cursor
		trails := make([]sweepTrail, len(first))
		for n, row := range first {
			trails[n] = sweepTrail{row, row}
		}
		r.follow(g, trails)
	}
}

func (r *sweepReader) hasRoom() bool {
	return len(r.groups) < sweepGroupsAhead && r.bytes < maxSweepBytes && r.Env.Store().CanKeep()
}

// A sweepTrail is the first row that a sweep reads, and the latest that it has led to.
type sweepTrail struct{ first, row []byte }

// follow reads the latest rows of some trails, and then those that they lead to. Many trails share a segment.
func (r *sweepReader) follow(g *sweepGroup, trails []sweepTrail) {
	rows := make([][]byte, len(trails))
	for n, t := range trails {
		rows[n] = t.row
	}
	slices.SortFunc(rows, bytes.Compare)
	rows = slices.CompactFunc(rows, bytes.Equal)
	g.rows = append(g.rows, rows...)
	r.read(rows, func() {
		if g.swept {
			return
		}
		for _, row := range rows {
			size := len(r.Env.Store().Kept(row))
			g.bytes += size
			r.bytes += size
		}
		further := trails[:0]
		for _, t := range trails {
			if !r.isAtHand(t.row) {
				continue
			}
			if next := r.Shard.SweptWith(t.first, t.row); next != nil {
				further = append(further, sweepTrail{t.first, next})
			}
		}
		if len(further) > 0 {
			r.follow(g, further)
		}
	})
}

// isAtHand reports whether a row can be decoded without waiting for the disk, and is small enough for that.
func (r *sweepReader) isAtHand(row []byte) bool {
	return !r.Env.Store().IsCold(row) && len(r.Env.Store().Kept(row)) <= maxFollowedBytes
}

// read leaves the followers out, since they delete a row without reading it.
func (r *sweepReader) read(rows [][]byte, done func()) {
	reading := r.Env.ReadAheadHere(rows, func() {
		r.pending--
		if !r.Ended() {
			done()
			r.poll()
		}
	})
	if reading {
		r.pending++
	} else {
		done()
	}
}
