package shardhost

import (
	"bytes"
	"slices"
)

const (
	// sweepGroupsAhead groups of sweeps last for all the batches that can be on their way.
	sweepGroupsAhead = backlogBatches * sweepsPerBatch / rowsPerRead
	// maxSweepBytes leaves most of the memory for such rows to the timers.
	maxSweepBytes = 16 << 20
	// maxSweepReads keeps the readers busy, without a long queue for the timers' reads to wait in.
	maxSweepReads = 16
	// maxFollowedBytes is the size of the largest row that is decoded only to find the next.
	maxFollowedBytes = 16 << 10
)

// A sweepReader has the rows that are about to expire read from the disk beforehand.
//
// Whatever is stored expires, so a shard that has run for longer than the retention sweeps as fast as it starts
// instances. Those rows are in no cache, and the start of each instance and the mailbox of each message lie at
// a random place. Without this, all requests would wait for those reads, one after another.
//
// It stays a fixed number of sweeps ahead, so it needs no pace of its own.
type sweepReader struct {
	*leaderState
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
}

// committed lets go of the rows that the sweeps have passed but left as they were, and reads on.
func (r *sweepReader) committed() {
	before := len(r.groups)
	for len(r.groups) > 0 && r.shard.IsSwept(r.groups[0].cursor) {
		r.env.Store().Release(r.groups[0].rows)
		r.groups[0].rows = nil
		r.bytes -= r.groups[0].bytes
		r.groups = r.groups[1:]
	}
	if len(r.groups) < before {
		r.poll()
	}
}

func (r *sweepReader) poll() {
	horizon := r.env.Now() + readAheadBy.Milliseconds()
	for room := maxSweepReads - r.pending; room > 0 && r.hasRoom(); room-- {
		first, cursor := r.shard.UpcomingSweeps(r.cursor, horizon, rowsPerRead)
		if cursor == nil {
			return
		}
		g := &sweepGroup{cursor: cursor, rows: first}
		r.groups = append(r.groups, g)
		r.cursor = cursor
		r.read(first, func() { r.readFurther(g) })
	}
}

func (r *sweepReader) hasRoom() bool {
	return len(r.groups) < sweepGroupsAhead && r.bytes < maxSweepBytes && r.env.Store().CanKeep()
}

// readFurther reads the rows that a group's first rows lead to.
func (r *sweepReader) readFurther(g *sweepGroup) {
	var further [][]byte
	for _, row := range g.rows {
		size := len(r.env.Store().Kept(row))
		g.bytes += size
		r.bytes += size
		if size == 0 || size > maxFollowedBytes {
			continue
		}
		if next := r.shard.SweptWith(row); next != nil {
			further = append(further, next)
		}
	}
	g.rows = append(g.rows, further...)
	r.read(further, func() {})
}

// read leaves the followers out, since they delete a row without reading it.
func (r *sweepReader) read(rows [][]byte, done func()) {
	slices.SortFunc(rows, bytes.Compare)
	reading := r.env.ReadAheadHere(rows, func() {
		r.pending--
		if !r.ended {
			done()
			r.poll()
		}
	})
	if reading {
		r.pending++
	}
}
