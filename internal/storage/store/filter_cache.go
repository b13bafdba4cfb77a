package store

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// One read in sampledReads counts the filters that have spared it a search.
	sampledReads = 32
	// A paged filter is considered for the memory again after so many counted uses.
	usesPerReview = 8
	// All counts are halved whenever they average more than meanUses, so old uses fade.
	meanUses = 64
)

// A filterCache decides which filters of a node's stores are in memory, and which are paged. It is safe on any goroutine.
//
// A few filters answer nearly all misses: those of the tables that a leader checks for each new id. Others were loaded for
// one stray read, or by a replica that no longer leads. So it keeps those that are used most often for their size.
type filterCache struct {
	// budget is how many more bytes may be in memory.
	budget atomic.Int64

	mu sync.Mutex
	// files have a filter that is in memory or paged.
	files []*sortedFile
}

func (p fingerprint) isSampled() bool { return p%sampledReads == 0 }

func (f *sortedFile) usesPerByte(bytes int) float64 { return float64(f.uses.Load()) / float64(bytes) }

// admit gives a file the filter that has just been read, and pages that unless it is worth its memory.
func (c *filterCache) admit(f *sortedFile, loaded *loadedFilter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch former := f.filter.Load(); {
	case former == nil:
		f.uses.Store(usesPerReview)
		c.files = append(c.files, f)
	case former.whole != nil:
		return
	}
	victims, fits := c.makeRoom(f, len(loaded.whole))
	if !fits {
		f.filter.Store(loaded.paged())
		return
	}
	for _, victim := range victims {
		evicted := victim.filter.Load()
		victim.filter.Store(evicted.paged())
		c.budget.Add(int64(len(evicted.whole)))
	}
	f.filter.Store(loaded)
	c.budget.Add(-int64(len(loaded.whole)))
}

// wouldAdmit reports whether a paged filter is worth reading again.
func (c *filterCache) wouldAdmit(f *sortedFile, bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, fits := c.makeRoom(f, bytes)
	return fits
}

// makeRoom returns the files whose filters would have to be paged for that of another. They are the least useful
// ones, and less than half as useful as that, so that no two take turns. It needs mu.
func (c *filterCache) makeRoom(f *sortedFile, bytes int) (victims []*sortedFile, fits bool) {
	lacking := int64(bytes) - c.budget.Load()
	if bytes == 0 || lacking <= 0 {
		return nil, true
	}
	c.fade()
	type candidate struct {
		file        *sortedFile
		bytes       int
		usesPerByte float64
	}
	var candidates []candidate
	limit := f.usesPerByte(bytes) / 2
	for _, other := range c.files {
		if size := len(other.filter.Load().inMemory()); size > 0 && other.usesPerByte(size) < limit {
			candidates = append(candidates, candidate{other, size, other.usesPerByte(size)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.usesPerByte, b.usesPerByte) })
	for _, victim := range candidates {
		victims = append(victims, victim.file)
		lacking -= int64(victim.bytes)
		if lacking <= 0 {
			return victims, true
		}
	}
	return nil, false
}

// fade needs mu.
func (c *filterCache) fade() {
	total := uint64(0)
	for _, f := range c.files {
		total += f.uses.Load()
	}
	halvings := bits.Len64(total / uint64(meanUses*max(1, len(c.files))))
	for i := 0; i < len(c.files) && halvings > 0; i++ {
		c.files[i].uses.Store(c.files[i].uses.Load() >> halvings)
	}
}

// remove frees the filters of files that are no longer in use. No further one may be admitted for them.
func (c *filterCache) remove(files map[*sortedFile]bool) {
	if len(files) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files = slices.DeleteFunc(c.files, func(f *sortedFile) bool { return files[f] })
	for f := range files {
		c.budget.Add(int64(len(f.filter.Load().whole)))
	}
}
