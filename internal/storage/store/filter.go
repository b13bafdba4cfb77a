package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A filter is a Bloom filter of a file's keys. A key sets one bit in each of the eight words of one
// cache line. Unlike Pebble's own filter it is queried with a hash, so a key is hashed once for all
// files, and their filters are queried together.
type filter []byte

const (
	lineBytes = 64
	// keysPerLine gives each key 16 bits, for one false positive in a thousand. A look-up queries a
	// dozen filters, and each false positive may cost a read from the disk.
	keysPerLine = 32
)

// A fingerprint is the hash of a key. Stored filters depend on it, so it must never change.
type fingerprint uint64

func fingerprintOf(key []byte) fingerprint { return fingerprint(xxhash.Sum64(key)) }

// places returns six bits for each word of the key's line, which select a bit in that word.
func (p fingerprint) places() uint64 { return uint64(p) * 0x9E3779B97F4A7C15 >> 16 }

type line [lineBytes]byte

func (f filter) lineOf(p fingerprint) *line {
	number, _ := bits.Mul64(uint64(p), uint64(len(f)/lineBytes))
	return (*line)(f[number*lineBytes:])
}

func (l *line) add(p fingerprint) {
	for word, places := 0, p.places(); word < lineBytes; word, places = word+8, places>>6 {
		l[word+int(places>>3&7)] |= 1 << (places & 7)
	}
}

// maxLines is more than there are levels and sublevels before starts are refused.
const maxLines = 32

// anyHas reports whether any of up to maxLines lines may have a key. It goes through them word by
// word, so that the processor fetches them all at once.
func anyHas(lines []*line, p fingerprint) bool {
	left := ^uint32(0)
	for word, places := 0, p.places(); word < lineBytes && left != 0; word, places = word+8, places>>6 {
		have := uint32(0)
		for _, l := range lines {
			have = have<<1 | uint32(binary.LittleEndian.Uint64(l[word:])>>(places&63)&1)
		}
		left &= have
	}
	return left != 0
}

// filterPolicy makes Pebble write a filter into each file, and query it.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "millrace.lines1" }

func (filterPolicy) MayContain(_ pebble.FilterType, stored, key []byte) bool {
	p := fingerprintOf(key)
	return len(stored) < lineBytes || anyHas([]*line{filter(stored).lineOf(p)}, p)
}

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return new(filterWriter) }

type filterWriter struct{ prints []fingerprint }

func (w *filterWriter) AddKey(key []byte) {
	if len(w.prints) == cap(w.prints) {
		w.prints = slices.Grow(w.prints, len(w.prints)+1) // Doubling leaves less garbage than append's own growth.
	}
	w.prints = append(w.prints, fingerprintOf(key))
}

func (w *filterWriter) Finish(dst []byte) []byte {
	at := len(dst)
	dst = append(dst, make([]byte, (len(w.prints)/keysPerLine+1)*lineBytes)...)
	for _, p := range w.prints {
		filter(dst[at:]).lineOf(p).add(p)
	}
	w.prints = w.prints[:0]
	return dst
}

// readFilter returns a copy of a sorted file's filter, which has passed its checksum.
func readFilter(fs vfs.FS, path string) (f filter, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	place, ok := layout.FilterByName("fullfilter." + filterPolicy{}.Name())
	if !ok {
		return nil, fmt.Errorf("%s has no filter", path)
	}
	stored, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, place, blockkind.Filter,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer stored.Release()
	return slices.Clone(stored.BlockData()), nil
}
