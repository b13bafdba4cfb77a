package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Room for compactions.
//
// The problem: a compaction frees its inputs only at its end, and Pebble never takes less than a whole file with all that
// lies beneath it. One small file of tombstones can lie above most of a store, so that its compaction needs as much again.
//
// The invariant: a compaction writes only under a claim on the node's free space.
//
// The steps:
//
//  1. A compaction claims the size of its inputs as it begins.
//  2. If that is refused, it fails at its first write. The files above its last level are then cut at some of
//     that level's boundaries, which writes no row. So the next compactions are smaller, and each frees its inputs.
//  3. One that cannot be made smaller borrows from the reserve.
type compactionRoom struct {
	disk *disk

	mu sync.Mutex
	// claim is that of the running compaction, whose id is job. It is nil if that has been refused.
	claim *folder.Claim
	job   int
	// cuts are the keys after which the files of a refused compaction are to be cut.
	cuts [][]byte
	// indivisible says that the last cuts have changed nothing.
	indivisible bool
}

const (
	// A compaction is cut into about so many pieces at a time, unless its last level has no more than smallestPiece.
	piecesPerCut, smallestPiece = 8, maxPartBytes * 3 / 2

	compactionWrites vfs.DiskWriteCategory = "pebble-compaction"
)

var errTooLarge = errors.New("the compaction is larger than the disk's room")

func (r *compactionRoom) onBegin(info pebble.CompactionInfo) {
	if info.Reason == "delete-only" { // These write nothing, and run beside the others.
		return
	}
	var inputs, lastLevel int64
	for _, level := range info.Input {
		lastLevel = 0
		for _, file := range level.Tables {
			lastLevel += int64(file.Size)
		}
		inputs += lastLevel
	}
	claim, err := r.disk.space.Claim(inputs, folder.Spare)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cuts = nil
	if err != nil && lastLevel > smallestPiece && !r.indivisible {
		r.cuts = boundaries(info.Input[len(info.Input)-1].Tables, lastLevel/piecesPerCut)
	}
	if err != nil && r.cuts == nil {
		claim = r.disk.space.Borrow()
	}
	r.claim = claim
	r.job = info.JobID
	r.indivisible = false
}

// boundaries returns the last keys of some of a level's files, which are at least so many bytes apart.
func boundaries(files []pebble.TableInfo, apart int64) (keys [][]byte) {
	since := int64(0)
	for _, file := range files[:len(files)-1] {
		since += int64(file.Size)
		if since >= apart && file.Largest.UserKey[0] < lastTable {
			keys = append(keys, bytes.Clone(file.Largest.UserKey))
			since = 0
		}
	}
	return keys
}

func (r *compactionRoom) onEnd(info pebble.CompactionInfo) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if info.JobID == r.job && r.claim != nil {
		r.claim.Release()
	}
}

// create begins an output of the running compaction.
func (r *compactionRoom) create(name string) (vfs.File, error) {
	r.mu.Lock()
	claim := r.claim
	r.mu.Unlock()
	if claim == nil {
		return nil, errTooLarge
	}
	return claimedFS{r.disk.fs, claim}.Create(name, compactionWrites)
}

// onRefused is called under Pebble's lock, with compactions paused.
func (r *compactionRoom) onRefused() {
	r.mu.Lock()
	cuts := r.cuts
	r.mu.Unlock()
	d := r.disk
	go d.use(func() error { // After an error, compactions stay paused until Store.Health resumes them.
		divided, err := d.cutAfter(cuts)
		r.mu.Lock()
		r.indivisible = !divided
		r.mu.Unlock()
		if err == nil {
			d.compactions.resume(false)
		}
		return err
	})
}

// cutAfter divides the files that reach across some keys, and reports whether there were any.
func (d *disk) cutAfter(keys [][]byte) (divided bool, err error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return false, err
	}
	files := slices.Concat(levels...)
	for _, key := range keys {
		next := append(slices.Clip(key), 0)
		across := func(f pebble.SSTableInfo) bool {
			return bytes.Compare(f.Smallest.UserKey, key) <= 0 && bytes.Compare(next, f.Largest.UserKey) < 0
		}
		if !slices.ContainsFunc(files, across) {
			continue
		}
		cut, err := d.cutAt(next)
		if err != nil {
			return divided, err
		}
		divided = divided || cut
	}
	return divided, nil
}

// cutAt has Pebble remove one key from all files, unless that is a row's. Each of them then counts as two.
func (d *disk) cutAt(key []byte) (cut bool, err error) {
	d.ingesting.Lock() // No checkpoint may add the row meanwhile.
	defer d.ingesting.Unlock()
	_, row, err := d.db.Get(key)
	if err == nil {
		return false, row.Close()
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return false, d.fail(err)
	}
	err = d.db.Excise(context.Background(), pebble.KeyRange{Start: key, End: append(slices.Clip(key), 0)})
	return err == nil, errors.Join(err, d.failure())
}

// claimedFS writes new files under a claim.
type claimedFS struct {
	vfs.FS
	claim *folder.Claim
}

func (f claimedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return f.claim.Meter(file), nil
}
