package store

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
)

// An arena holds a layer's rows in a few large arrays. They have no pointers for the garbage
// collector to follow. Marking a million small rows would otherwise take a fifth of a second from
// requests in every cycle.
//
// A row is a header, its key and its value, in a cell of one of a few sizes. A cell that is freed
// is reused for the next row of its size.
type arena struct {
	chunks [][]byte
	// open is the number of the chunk from which new cells are allocated.
	open int
	// free has the freed cells, by size class.
	free  [][]rowID
	bytes int
}

// A rowID is a chunk's number and an offset in it. Zero means no row.
type rowID uint32

const (
	cellAlign = 16
	placeBits = 16
	maxChunk  = cellAlign << placeBits
	minChunk  = 4 << 10
	maxChunks = 1<<(32-placeBits) - 1

	// The header is the lengths of the cell, of the key and of the value, and flags.
	headerBytes = 4 + 4 + 4 + 1
	flagsAt     = headerBytes - 1

	tombstone = 1 << 0
	// fresh says that nothing below this layer has the row.
	fresh = 1 << 1
	// unlisted says that the row has yet to be inserted in its table's order.
	unlisted = 1 << 2
	// vacant says that the cell has been freed.
	vacant = 1 << 3
)

// cellSize rounds up by at most an eighth.
func cellSize(key, value []byte) int {
	need := headerBytes + len(key) + len(value)
	step := max(cellAlign, 1<<bits.Len(uint(need))>>4)
	return (need + step - 1) &^ (step - 1)
}

// classOf returns the size class of a cell. There are eight classes for each doubling.
func classOf(size int) int {
	shift := max(0, bits.Len(uint(size/cellAlign))-4)
	return 8*shift + size/cellAlign>>shift
}

// A cell is a row's bytes, and whatever follows them.
type cell []byte

func (a *arena) cell(id rowID) cell {
	return a.chunks[id>>placeBits-1][int(id&(1<<placeBits-1))*cellAlign:]
}

// prefetchRows is how many rows are prefetched at once.
const prefetchRows = 32

// prefetch makes the processor load the starts of some rows into its cache together. Read one by
// one, each would be a cache miss to wait for.
func (a *arena) prefetch(rows []entry) {
	sum := byte(0)
	for _, e := range rows {
		sum += a.cell(e.row)[0]
	}
	runtime.KeepAlive(sum)
}

func (c cell) size() int { return int(binary.LittleEndian.Uint32(c)) }

func (c cell) key() []byte {
	end := headerBytes + binary.LittleEndian.Uint32(c[4:])
	return c[headerBytes:end:end]
}

// value returns nil for a tombstone.
func (c cell) value() []byte {
	if c[flagsAt]&tombstone != 0 {
		return nil
	}
	from := headerBytes + binary.LittleEndian.Uint32(c[4:])
	end := from + binary.LittleEndian.Uint32(c[8:])
	return c[from:end:end]
}

func (c cell) setValue(value []byte) {
	c[flagsAt] &^= tombstone
	if value == nil {
		c[flagsAt] |= tombstone
	}
	binary.LittleEndian.PutUint32(c[8:], uint32(len(value)))
	copy(c[headerBytes+len(c.key()):], value)
}

func (a *arena) add(key, value []byte, flags byte) rowID {
	size := cellSize(key, value)
	id := a.allocate(size)
	c := a.cell(id)
	binary.LittleEndian.PutUint32(c, uint32(size))
	binary.LittleEndian.PutUint32(c[4:], uint32(len(key)))
	c[flagsAt] = flags
	copy(c[headerBytes:], key)
	c.setValue(value)
	return id
}

func (a *arena) allocate(size int) rowID {
	if class := classOf(size); class < len(a.free) && len(a.free[class]) > 0 {
		spare := a.free[class]
		a.free[class] = spare[:len(spare)-1]
		return spare[len(spare)-1]
	}
	if len(a.chunks) == maxChunks {
		panic(fmt.Sprintf("store: %d bytes of rows have gathered without a checkpoint", a.bytes))
	}
	a.bytes += size
	if size > maxChunk/8 {
		a.chunks = append(a.chunks, make([]byte, size))
		return rowID(len(a.chunks) << placeBits)
	}
	if a.open == 0 || cap(a.chunks[a.open-1])-len(a.chunks[a.open-1]) < size {
		a.chunks = append(a.chunks, make([]byte, 0, max(size, min(max(minChunk, a.bytes), maxChunk))))
		a.open = len(a.chunks)
	}
	chunk := a.chunks[a.open-1]
	a.chunks[a.open-1] = chunk[:len(chunk)+size]
	return rowID(a.open<<placeBits | len(chunk)/cellAlign)
}

func (a *arena) release(id rowID) {
	c := a.cell(id)
	c[flagsAt] = vacant
	class := classOf(c.size())
	for len(a.free) <= class {
		a.free = append(a.free, nil)
	}
	a.free[class] = append(a.free[class], id)
}

// clone returns a read-only copy, which later writes do not affect.
func (a *arena) clone() arena {
	chunks := make([][]byte, len(a.chunks))
	for i, chunk := range a.chunks {
		chunks[i] = slices.Clone(chunk)
	}
	return arena{chunks: chunks}
}
