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

// A filter is a Bloom filter of a file's keys. A key sets one bit in each of the eight
// words of one cache line. Unlike Pebble's own it is asked with a hash, so a key is hashed
// once for all files, and without a branch, so the processor waits for several at a time.
type filter []byte

const (
	lineBytes = 64
	// keysPerLine gives a key 16 bits, and lets one absent key in a thousand pass. A
	// look-up asks a dozen filters, and each wrong answer may be a read from the disk.
	keysPerLine = 32
)

// A fingerprint is what filters know of a key. It is stored, so it must never change.
type fingerprint uint64

func fingerprintOf(key []byte) fingerprint { return fingerprint(xxhash.Sum64(key)) }

// places returns the key's line, and six bits for each word of that.
func (f filter) places(p fingerprint) (line *[lineBytes]byte, places uint64) {
	number, _ := bits.Mul64(uint64(p), uint64(len(f)/lineBytes))
	return (*[lineBytes]byte)(f[number*lineBytes:]), uint64(p) * 0x9E3779B97F4A7C15 >> 16
}

func (f filter) add(p fingerprint) {
	line, places := f.places(p)
	for word := 0; word < lineBytes; word, places = word+8, places>>6 {
		line[word+int(places>>3&7)] |= 1 << (places & 7)
	}
}

// mayHave says yes to all keys if the filter is empty.
func (f filter) mayHave(p fingerprint) bool {
	if len(f) < lineBytes {
		return true
	}
	line, places := f.places(p)
	all := uint64(1)
	for word := 0; word < lineBytes; word, places = word+8, places>>6 {
		all &= binary.LittleEndian.Uint64(line[word:]) >> (places & 63)
	}
	return all != 0
}

// filterPolicy has Pebble put a filter in each file, and ask it.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "millrace.lines1" }

func (filterPolicy) MayContain(_ pebble.FilterType, stored, key []byte) bool {
	return filter(stored).mayHave(fingerprintOf(key))
}

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return new(filterWriter) }

type filterWriter struct{ prints []fingerprint }

func (w *filterWriter) AddKey(key []byte) { w.prints = append(w.prints, fingerprintOf(key)) }

func (w *filterWriter) Finish(dst []byte) []byte {
	at := len(dst)
	dst = append(dst, make([]byte, (len(w.prints)/keysPerLine+1)*lineBytes)...)
	for _, p := range w.prints {
		filter(dst[at:]).add(p)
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
