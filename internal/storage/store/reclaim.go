package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/millrace-io/millrace/internal/storage/folder"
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
//  4. When the list is large enough, a goroutine has Pebble compact its ranges, in pieces that fit on the disk.
//
// The list is only in memory. So after a restart the reclaimer goes by Pebble's rougher estimates of what each file's tombstones
// delete. It does that on a crowded disk too, where less garbage is worth a compaction; see survey.
type reclaimer struct {
	disk *disk
	// closing ends the wait for a compaction that has not begun.
	closing context.Context
	close   context.CancelFunc

	mu      sync.Mutex
	pending []garbageRange
	running bool
	// ticks counts the calls of tick.
	ticks int
	// pinned is the size of the files that have been replaced, but are still being read.
	pinned int64
}

const (
	tombstonesPerRun, samplesPerRun = 256, 4
	// A run with less garbage than minRunBytes is left to the regular compactions.
	minRunBytes = 32 << 10
	// A run with less garbage than largeRunBytes is not halved, and only one part in smallRunDiscount of it counts. Such runs come
	// steadily while rows expire, and each compaction also rewrites the file at their end.
	largeRunBytes, smallRunDiscount = 256 << 10, 8
	reclaimBytes                    = 16 << 20

	// The files are surveyed every surveyEvery ticks: for the first surveysAfterOpening times, and while the disk is crowded.
	surveyEvery, surveysAfterOpening = 5, 12
	// A disk is crowded if less than one part in crowdedShare is free. A range is then compacted for one part in thinGarbage of it.
	crowdedShare, thinGarbage = 4, 8
	// piecesInRoom leaves most of the disk's room to the node's other stores.
	piecesInRoom = 8
)

// A garbageRange is the keys from first to last, inclusive, and the bytes for which they count.
type garbageRange struct {
	first, last []byte
	bytes       uint64
	// If it is not zero, the range is left alone when its files turn out to be larger than worthUpTo.
	worthUpTo uint64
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
	// wasSmall says that the last run had too little garbage to matter.
	wasSmall bool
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
func (r *garbageSearch) examine(found []garbageRange, run [][]byte) []garbageRange {
	if len(run) == 0 {
		return found
	}
	// Most tables have only small rows, and each sample is a read of the disk.
	if r.wasSmall && r.estimateGarbage(run, 1) < minRunBytes {
		return found
	}
	garbage := r.estimateGarbage(run, samplesPerRun)
	r.wasSmall = garbage < minRunBytes && len(run) == tombstonesPerRun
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
		return append(found, garbageRange{first: bytes.Clone(first), last: bytes.Clone(last), bytes: counted})
	case garbage < largeRunBytes:
		return found
	default:
		return r.examine(r.examine(found, run[:len(run)/2]), run[len(run)/2:])
	}
}

// estimateGarbage estimates from a few samples how many bytes the rows at some keys have on the disk.
func (r *garbageSearch) estimateGarbage(run [][]byte, samples int) uint64 {
	samples = min(len(run), samples)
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

// tick goes on with what has waited for room, and looks for more.
func (r *reclaimer) tick(m *pebble.Metrics) {
	usage := r.disk.space.Latest()
	crowded := usage.Free < usage.Total/crowdedShare
	r.mu.Lock()
	r.ticks++
	r.pinned = int64(m.Table.ZombieSize)
	due := r.ticks%surveyEvery == 0 && (crowded || r.ticks <= surveyEvery*surveysAfterOpening) && !r.running && !r.worthwhile()
	r.mu.Unlock()
	var found []garbageRange
	if due {
		found = r.survey(crowded)
	}
	r.add(found)
}

// survey returns the ranges of the files whose tombstones delete much, if that is worthwhile in all.
func (r *reclaimer) survey(crowded bool) (found []garbageRange) {
	levels, err := r.disk.db.SSTables()
	if err != nil {
		return nil
	}
	share := uint64(4) // Pebble counts the tombstones among the rows, so a range that is half garbage seems a third.
	if crowded {
		share = thinGarbage
	}
	total := uint64(0)
	for _, file := range slices.Concat(levels[:len(levels)-1]...) {
		if garbage := file.TableStats.PointDeletionsBytesEstimate; garbage >= largeRunBytes {
			found = append(found, garbageRange{first: file.Smallest.UserKey, last: file.Largest.UserKey, bytes: garbage})
			total += garbage
		}
	}
	if total < reclaimBytes {
		return nil
	}
	// The files of several checkpoints may lie above the same rows.
	found = join(found, func(last, first []byte) bool { return bytes.Compare(last, first) >= 0 })
	for i := range found {
		found[i].worthUpTo = found[i].bytes * share
	}
	return found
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
		err := r.disk.use(func() (err error) {
			ranges, err = r.compact(ranges)
			return err
		})
		if err != nil && !errors.Is(err, errTooLarge) {
			r.disk.compactions.pause()
		}
		if ranges == nil {
			continue
		}
		ranges[0].bytes = reclaimBytes // What has been begun is finished.
		r.mu.Lock()
		r.pending = append(r.pending, ranges...)
		rests := err == nil
		r.running = !rests
		r.mu.Unlock()
		if rests {
			return
		}
	}
}

// compact returns the ranges that are left. On a disk without room it stops after each piece, since readers hold on to
// the replaced files until the next tick. It does nothing while an export holds on to them.
func (r *reclaimer) compact(ranges []garbageRange) (left []garbageRange, err error) {
	left = join(slices.DeleteFunc(ranges, r.isTooThin), r.near) // Each compaction rewrites whole files.
	for done := 0; len(left) > 0; done++ {
		r.disk.space.Measure()
		room := r.disk.space.Room(folder.Spare)
		r.mu.Lock()
		pinned := r.pinned
		r.mu.Unlock()
		if room < smallestPiece && (done > 0 || pinned > smallestPiece) {
			return left, nil
		}
		g := &left[0]
		last, err := r.endOfPiece(*g, max(maxPartBytes, room/piecesInRoom))
		next := append(slices.Clip(last), 0)
		if err == nil {
			err = r.disk.db.Compact(r.closing, g.first, next, false)
		}
		if err != nil {
			return left, err
		}
		g.first = append(next, 0)
		if bytes.Compare(g.first, g.last) > 0 {
			left = left[1:]
		}
	}
	return nil, nil
}

func (r *reclaimer) isTooThin(g garbageRange) bool {
	if g.worthUpTo == 0 {
		return false
	}
	covered, err := r.disk.db.EstimateDiskUsage(g.first, g.last)
	return err != nil || covered > g.worthUpTo
}

// endOfPiece returns the last key of a range's first files, which have about so many bytes.
func (r *reclaimer) endOfPiece(g garbageRange, size int64) ([]byte, error) {
	levels, err := r.disk.db.SSTables(pebble.WithKeyRangeFilter(g.first, append(slices.Clip(g.last), 0)))
	files := slices.Concat(levels...)
	slices.SortFunc(files, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	for _, file := range files {
		size -= int64(file.Size)
		if last := file.Largest.UserKey; size < maxPartBytes/2 && bytes.Compare(g.first, last) <= 0 && bytes.Compare(last, g.last) < 0 {
			return last, err
		}
	}
	return g.last, err
}

// join sorts ranges, and makes one of those that are near each other.
func join(ranges []garbageRange, near func(last, first []byte) bool) (joined []garbageRange) {
	slices.SortFunc(ranges, func(a, b garbageRange) int { return bytes.Compare(a.first, b.first) })
	for _, next := range ranges {
		if len(joined) == 0 || !near(joined[len(joined)-1].last, next.first) {
			joined = append(joined, garbageRange{first: next.first})
		}
		g := &joined[len(joined)-1]
		g.last = slices.MaxFunc([][]byte{g.last, next.last}, bytes.Compare)
		g.bytes += next.bytes
	}
	return joined
}

func (r *reclaimer) near(last, first []byte) bool {
	if bytes.Compare(last, first) >= 0 {
		return true
	}
	between, err := r.disk.db.EstimateDiskUsage(last, first)
	return err == nil && between <= maxPartBytes
}
