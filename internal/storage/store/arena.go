package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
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

	// The header is the lengths of the cell, of the key and of the value, the number of a recorder's note, the time of
	// the row's arrival, its slot in its table's order, the class of its lifespan, and flags.
	headerBytes = 4 + 4 + 4 + 4 + 4 + 4 + 1 + 1
	bornAt      = 16
	pageSlotAt  = bornAt + 4
	lifespanAt  = pageSlotAt + 4
	flagsAt     = headerBytes - 1

	tombstone = 1 << 0
	// fresh says that nothing below this layer has the row.
	fresh = 1 << 1
	// unlisted says that the row has yet to be inserted in its table's order.
	unlisted = 1 << 2
	// vacant says that the cell has been freed.
	vacant = 1 << 3
	// older says that the row has not been written since the store's latest mark, and purged that Purge has deleted it.
	older, purged = 1 << 4, 1 << 5
	// passed says whether a pass has visited the cell, by being equal to the layer's.
	passed = 1 << 6
	// unwritten says that the row has been retained, and that its table on the disk does not have it. Unlike a fresh row it
	// may be in the layer below, so deleting it leaves a tombstone while there is one. But no checkpoint writes that.
	unwritten = 1 << 7
)

// cellSize rounds up by at most an eighth.
func cellSize(need int) int {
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

const (
	// fetchAhead is how many rows before its use a row is fetched.
	fetchAhead = 8
	// maxFetched is how much of a row is fetched. The processor itself reads ahead in a longer one.
	maxFetched = 2 << 10
)

// fetch has the processor fetch a row's header, and some bytes of its key and value.
func (a *arena) fetch(id rowID, bytes int) {
	c := a.cell(id)
	cpucache.FetchBytes(c[:min(len(c), headerBytes+bytes, maxFetched)])
}

// cells yields the cells of some entries, and fetches ahead either their heads or the whole rows.
func (a *arena) cells(rows []entry, whole bool) iter.Seq2[int, cell] {
	return func(yield func(int, cell) bool) {
		for i := range rows {
			if next := i + 2*fetchAhead; next < len(rows) {
				a.fetch(rows[next].row, 1+headBytes)
			}
			if next := i + fetchAhead; whole && next < len(rows) {
				c := a.cell(rows[next].row)
				a.fetch(rows[next].row, len(c.key())+len(c.value()))
			}
			if !yield(i, a.cell(rows[i].row)) {
				return
			}
		}
	}
}

func (c cell) note() uint32          { return binary.LittleEndian.Uint32(c[12:]) }
func (c cell) setNote(number uint32) { binary.LittleEndian.PutUint32(c[12:], number) }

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

func (c cell) deletesFromDisk() bool { return c[flagsAt]&(tombstone|unwritten) == tombstone }

// setValue makes the value its first kept bytes, followed by head and rest.
func (c cell) setValue(kept int, head, rest []byte) {
	c[flagsAt] &^= tombstone | older | purged
	binary.LittleEndian.PutUint32(c[8:], uint32(kept+len(head)+len(rest)))
	value := c[headerBytes+len(c.key())+kept:]
	copy(value[copy(value, head):], rest)
}

// add returns a new cell of at least the needed size, with a tombstone for a key.
func (a *arena) add(key []byte, need int, flags byte) (rowID, cell) {
	size := cellSize(need)
	id := a.allocate(size)
	c := a.cell(id)
	binary.LittleEndian.PutUint32(c, uint32(size))
	binary.LittleEndian.PutUint32(c[4:], uint32(len(key)))
	c[flagsAt] = flags | tombstone
	copy(c[headerBytes:], key)
	return id, c
}

// allocate also has the processor fetch the memory that later calls will return.
func (a *arena) allocate(size int) rowID {
	if class := classOf(size); class < len(a.free) && len(a.free[class]) > 0 {
		spare := a.free[class]
		a.free[class] = spare[:len(spare)-1]
		if len(spare) > 1 {
			a.fetch(spare[len(spare)-2], size)
		}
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
	if ahead := len(chunk) + maxFetched; ahead+size <= cap(chunk) {
		cpucache.FetchBytes(chunk[ahead : ahead+size])
	}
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

// A cellWalk has the parts of an arena's chunks that it has yet to reach.
type cellWalk [][]byte

// next returns the next cell, which may be vacant.
func (w *cellWalk) next() cell {
	chunks := *w
	c := cell(chunks[0])
	chunks[0] = c[c.size():]
	if len(chunks[0]) > maxFetched {
		cpucache.FetchBytes(c[maxFetched:][:min(c.size(), maxFetched)])
	} else if len(chunks[0]) == 0 {
		*w = chunks[1:]
	}
	return c
}
