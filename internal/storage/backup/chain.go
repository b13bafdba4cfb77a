package backup

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A shard's part of a point is a chain: a file with all its rows, and files of later changes. A restore merges them in
// one pass, so two rules keep a chain short and small, however long the cluster runs.
const (
	// mergedFiles files of changes that have been merged equally often become one. A year of points, a minute apart,
	// then needs about a hundred files at most, and writes no change more than four times.
	mergedFiles = 32
	// A chain begins anew once it is maxGrowth times as large as the store, and so mostly has rows that are gone.
	maxGrowth = 2
	// A store counts as having smallStoreBytes at least, since its size leaves out the rows in memory.
	smallStoreBytes = 4 << 20

	mergedChunkBytes = 256 << 10
)

// A Link says what a shard's next part follows, and names it.
type Link struct {
	// After is the shard's last part. It may be nil or empty.
	After        *record.Chain
	Slots        keys.Range
	Point, Nonce uint64
	Node         uint64
}

// WritePart begins to write a shard's part of a point. That takes no file if nothing has changed.
func (p Points) WritePart(link Link, rows *Capture) (*Copy, error) {
	chain := &record.Chain{Point: link.Point, FirstSlot: link.Slots.First, LastSlot: link.Slots.Last}
	c := &Copy{from: rows.next, Outcome: &record.ControlEntry{Chain: chain}}
	file := &record.ChainFile{Point: link.Point, Nonce: link.Nonce}
	earlier := link.After.GetFiles()
	var incremental bool
	var err error
	if len(earlier) > 0 && sizeOf(earlier) <= maxGrowth*max(rows.StoreBytes, smallStoreBytes) {
		incremental, err = rows.narrowToChanges(link.After.Point)
	}
	if incremental {
		var first []byte
		first, err = rows.next()
		if err == nil && !store.HasRows(first) {
			chain.Files = earlier
			return c, nil
		}
		c.from = after(first, rows.next)
		chain.Files, file.Merges = filesToKeep(earlier)
	}
	if merged := earlier[len(chain.Files):]; err == nil && incremental && len(merged) > 0 {
		var changes []store.Chunks
		c.merged, changes, err = p.openFiles(merged)
		c.from = store.MergeChanges(append(changes, c.from)).Chunks(mergedChunkBytes)
	}
	if err == nil {
		c.to, err = create(p.rows(), fileName(file), fileName(file), link.Node)
	}
	if err != nil {
		c.Abort()
		return nil, err
	}
	chain.Files = append(slices.Clip(chain.Files), file)
	return c, nil
}

// BreaksChain reports whether an error of WritePart or its Copy means that the shard's next part must not follow the last.
func BreaksChain(err error) bool {
	_, damaged := errors.AsType[damage](err)
	_, missing := errors.AsType[missingFile](err)
	return damaged || missing
}

// filesToKeep returns the files of a chain that its next one does not take in, and how often that one's changes have been merged.
func filesToKeep(files []*record.ChainFile) (kept []*record.ChainFile, merges uint32) {
	for ; ; merges++ {
		from := len(files) - (mergedFiles - 1)
		if from < 1 || files[from].Merges != merges {
			return files, merges
		}
		files = files[:from]
	}
}

func sizeOf(files []*record.ChainFile) (bytes uint64) {
	for _, file := range files {
		bytes += file.Bytes
	}
	return bytes
}

// after puts a chunk back that has been read already.
func after(first []byte, rest store.Chunks) store.Chunks {
	return func() ([]byte, error) {
		if chunk := first; chunk != nil {
			first = nil
			return chunk, nil
		}
		return rest()
	}
}

func (p Points) openFiles(files []*record.ChainFile) (readers []*Reader, chunks []store.Chunks, err error) {
	for _, file := range files {
		r, err := openLabelled(p.rows(), fileName(file), fileName(file))
		if err != nil {
			closeAll(readers)
			return nil, nil, nameIfMissing(p.rows(), fileName(file), err)
		}
		readers = append(readers, r)
		chunks = append(chunks, r.chunks())
	}
	return readers, chunks, nil
}

// A missingFile is the path of a file that a point needs.
type missingFile string

func (path missingFile) Error() string {
	return string(path) + " is missing: copy it back, or use another backup"
}

func nameIfMissing(place Place, name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return missingFile(place.Sub(name).String())
	}
	return err
}
