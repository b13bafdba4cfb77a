package store

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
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

// lineAt returns where the key's line begins in a filter of that size.
func (p fingerprint) lineAt(filterBytes int) int {
	number, _ := bits.Mul64(uint64(p), uint64(filterBytes/lineBytes))
	return int(number) * lineBytes
}

func (f filter) lineOf(p fingerprint) *line { return (*line)(f[p.lineAt(len(f)):]) }

func (l *line) add(p fingerprint) {
	for word, places := 0, p.places(); word < lineBytes; word, places = word+8, places>>6 {
		l[word+int(places>>3&7)] |= 1 << (places & 7)
	}
}

// has reports whether the line may have a key. It tests four words before it branches, since
// few lines pass that test and the processor can predict it.
func (l *line) has(p fingerprint) bool {
	places := p.places()
	bit := func(word int) uint64 { return binary.LittleEndian.Uint64(l[8*word:]) >> (places >> (6 * word) & 63) }
	return bit(0)&bit(1)&bit(2)&bit(3)&1 != 0 && bit(4)&bit(5)&bit(6)&bit(7)&1 != 0
}

// filterPolicy makes Pebble write a filter into each file, and query it.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "millrace.lines1" }

func (filterPolicy) MayContain(_ pebble.FilterType, stored, key []byte) bool {
	p := fingerprintOf(key)
	return len(stored) < lineBytes || filter(stored).lineOf(p).has(p)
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
