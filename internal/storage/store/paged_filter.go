package store

import (
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// filterPageBytes is how much of a filter one checksum covers. So the checksums take a 256th of the filter's size.
const filterPageBytes = 16 * lineBytes

type filterPage [filterPageBytes]byte

// A pagedFilter queries a filter in its file, one page at a time, which the operating system mostly has in its cache.
// Pebble would read all of the filter, which is up to a thousand times as much.
//
// The file has one checksum for the whole filter. So those of the pages are made from a copy that has passed it.
type pagedFilter struct {
	offset int64
	bytes  int
	sums   []uint32
	// file is nil until the next query.
	file vfs.File
}

func newPagedFilter(f filter, offset int64) *pagedFilter {
	p := &pagedFilter{offset: offset, bytes: len(f), sums: make([]uint32, 0, len(f)/filterPageBytes+1)}
	for page := range slices.Chunk(f, filterPageBytes) {
		p.sums = append(p.sums, crc32.Checksum(page, castagnoli))
	}
	return p
}

// mayHave is true also if the page cannot be read or is damaged. Pebble is then asked, and reports that.
func (p *pagedFilter) mayHave(key fingerprint, buffer *filterPage) bool {
	at := key.lineAt(p.bytes)
	number := at / filterPageBytes
	start := number * filterPageBytes
	page := buffer[:min(filterPageBytes, p.bytes-start)]
	if _, err := p.file.ReadAt(page, p.offset+int64(start)); err != nil || crc32.Checksum(page, castagnoli) != p.sums[number] {
		return true
	}
	return (*line)(page[at-start:]).has(key)
}

func (p *pagedFilter) close() {
	_ = p.file.Close() // It was only read.
	p.file = nil
}
