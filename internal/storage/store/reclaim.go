package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
)

// A reclaimer gives the space of deleted rows back to the file system.
//
// The problem: a tombstone frees nothing until a compaction brings it together with its row. Pebble
// compacts in response to new writes, and tombstones are small. A store that is idle, or that refuses
// starts because its disk is nearly full, would keep a deleted journal of any size for ever.
//
// The invariant: the reclaimer asks only for the compaction of ranges that seem to be at least half
// garbage, and only once they add up to reclaimBytes. So it causes little writing for what it frees.
//
// The steps:
//
//  1. A checkpoint divides its tombstones into runs of neighbours.
//  2. For each run, it reads some of the deleted rows to estimate their size.
//  3. Once the checkpoint is durable, the runs that are mostly garbage join a list.
//  4. When the list is large enough, a goroutine has Pebble compact its ranges.
//
// The list is only in memory. After a restart, its garbage waits for the regular compactions.
type reclaimer struct {
	disk *disk
	// closing ends the wait for a compaction that has not begun.
	closing context.Context
	close   context.CancelFunc

	mu      sync.Mutex
	pending []garbageRange
	running bool
}

const (
	tombstonesPerRun, samplesPerRun = 256, 4
	// A run with less garbage than minRunBytes is left to the regular compactions.
	minRunBytes = 32 << 10
	// A run with less garbage than largeRunBytes is not halved, and only one part in smallRunDiscount of it counts. Such runs come
	// steadily while rows expire, and each compaction also rewrites the file at their end.
	largeRunBytes, smallRunDiscount = 256 << 10, 8
	reclaimBytes                    = 16 << 20
)

// A garbageRange is the keys from first to last, inclusive, and the bytes for which they count.
type garbageRange struct {
	first, last []byte
	bytes       uint64
}

func newReclaimer(d *disk) *reclaimer {
	r := &reclaimer{disk: d}
	r.closing, r.close = context.WithCancel(context.Background())
	return r
}

// HasDeletions reports whether the next checkpoint may free some space.
func (s *Store) HasDeletions() bool {
	return slices.ContainsFunc(s.active.tables[:], func(t *table) bool { return t != nil && t.tombstones > 0 })
}

// A garbageSearch looks at the tombstones of one table in a checkpoint. It is zero for a table that has none.
type garbageSearch struct {
	files  *fileSet
	levels []sublevel
}

// findGarbage appends the ranges that some sorted rows are about to turn into garbage.
func (r garbageSearch) findGarbage(found []garbageRange, t *table, rows []entry) []garbageRange {
	if r.files == nil {
		return found
	}
	var run [][]byte
	for _, c := range t.layer.arena.cells(rows, false) {
		if c.value() == nil {
			run = append(run, c.key())
		}
		if len(run) == tombstonesPerRun {
			found = r.examine(found, run)
			run = run[:0]
		}
	}
	return r.examine(found, run)
}

// examine appends the range of a run if it is mostly garbage. A run of large rows that has live rows
// between them is halved until they are left out. An error only leaves the garbage to a later compaction.
func (r garbageSearch) examine(found []garbageRange, run [][]byte) []garbageRange {
	if len(run) == 0 {
		return found
	}
	garbage := r.estimateGarbage(run)
	if garbage < minRunBytes {
		return found
	}
	first := run[0]
	last := run[len(run)-1]
	covered, err := r.files.disk.db.EstimateDiskUsage(first, last)
	switch {
	case err != nil || covered < minRunBytes:
		return found
	case 2*garbage >= covered || len(run) == 1:
		counted := min(garbage, covered)
		if counted < largeRunBytes {
			counted /= smallRunDiscount
		}
		return append(found, garbageRange{bytes.Clone(first), bytes.Clone(last), counted})
	case garbage < largeRunBytes:
		return found
	default:
		return r.examine(r.examine(found, run[:len(run)/2]), run[len(run)/2:])
	}
}

// estimateGarbage estimates from a few samples how many bytes the rows at some keys have on the disk.
func (r garbageSearch) estimateGarbage(run [][]byte) uint64 {
	samples := min(len(run), samplesPerRun)
	sampled := 0
	for n := range samples {
		_, _ = r.files.read(r.levels, run[n*len(run)/samples], waiting, func(value []byte) { sampled += len(value) })
	}
	return uint64(sampled * len(run) / samples)
}

// add takes the garbage of a checkpoint that is durable, and begins a compaction if one is worthwhile.
func (r *reclaimer) add(found []garbageRange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending = append(r.pending, found...)
	if !r.running && r.worthwhile() {
		r.running = true
		go r.run()
	}
}

func (r *reclaimer) isRunning() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running
}

// worthwhile needs mu.
func (r *reclaimer) worthwhile() bool {
	total := uint64(0)
	for _, g := range r.pending {
		total += g.bytes
	}
	return total >= reclaimBytes
}

// take returns the ranges to compact next, or nil to end the goroutine.
func (r *reclaimer) take() []garbageRange {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.worthwhile() || r.disk.failure() != nil {
		r.running = false
		return nil
	}
	taken := r.pending
	r.pending = nil
	return taken
}

// run compacts the pending ranges. After an error, such as a full disk, Pebble holds the next attempt back
// until Store.Health resumes compactions.
func (r *reclaimer) run() {
	for ranges := r.take(); ranges != nil; ranges = r.take() {
		if err := r.disk.use(func() error { return r.compact(ranges) }); err != nil {
			r.disk.compactions.pause()
			r.add(ranges)
		}
	}
}

// compact joins the ranges that have little between them, because each compaction rewrites whole files.
func (r *reclaimer) compact(ranges []garbageRange) error {
	slices.SortFunc(ranges, func(a, b garbageRange) int { return bytes.Compare(a.first, b.first) })
	joined := ranges[0]
	for _, next := range ranges[1:] {
		if r.near(joined.last, next.first) {
			joined.last = slices.MaxFunc([][]byte{joined.last, next.last}, bytes.Compare)
			continue
		}
		if err := r.compactRange(joined); err != nil {
			return err
		}
		joined = next
	}
	return r.compactRange(joined)
}

func (r *reclaimer) near(last, first []byte) bool {
	if bytes.Compare(last, first) >= 0 {
		return true
	}
	between, err := r.disk.db.EstimateDiskUsage(last, first)
	return err == nil && between <= maxPartBytes
}

func (r *reclaimer) compactRange(g garbageRange) error {
	return r.disk.db.Compact(r.closing, g.first, append(slices.Clip(g.last), 0), false)
}
