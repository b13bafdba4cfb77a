package store

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"io"
)

// Chunks returns the next chunk of an export, or io.EOF after the last.
type Chunks func() ([]byte, error)

// Chunks returns the export's chunks, of the size that Next would.
func (e *Export) Chunks(maxBytes int) Chunks {
	return func() ([]byte, error) {
		if e.ended {
			return nil, io.EOF
		}
		chunk, _, err := e.Next(maxBytes)
		return chunk, err
	}
}

// A ChunkOrder checks that some chunks are all those of one export, in order.
type ChunkOrder struct {
	count uint32
	last  chunkHeader
}

// Add takes the next chunk.
func (o *ChunkOrder) Add(chunk []byte) error {
	h, _, err := openChunk(chunk)
	if err == nil {
		err = h.checkPlace(o.count, o.last.at)
	}
	o.count++
	o.last = h
	return err
}

// End returns an error unless the last chunk has come.
func (o *ChunkOrder) End() error {
	if !o.last.last {
		return fmt.Errorf("chunk %d is missing", o.count)
	}
	return nil
}

// checkPlace returns an error unless a chunk follows so many others, of the export at some position.
func (h chunkHeader) checkPlace(count uint32, at Position) error {
	if h.number != count || count > 0 && h.at != at {
		return fmt.Errorf("got chunk %d of %v, not chunk %d of %v", h.number, h.at, count, at)
	}
	return nil
}

// HasRows reports whether a chunk has any. Only the chunk of an empty export has none.
func HasRows(chunk []byte) bool { return len(chunk) > chunkHeaderBytes }

// Merge returns the rows of an export after some exports of changes, oldest first. It leaves out those that keeps refuses.
func Merge(base Chunks, changes []Chunks, keeps func(key, value []byte) bool) *Export {
	return &Export{rows: &mergedRows{latest{unread: readChunks(append([]Chunks{base}, changes...))}, keeps}}
}

// MergeChanges returns one export of changes that does what several do, oldest first.
func MergeChanges(changes []Chunks) *Export {
	return &Export{rows: &latest{unread: readChunks(changes)}}
}

func readChunks(exports []Chunks) (sources []sequence) {
	for _, next := range exports {
		sources = append(sources, &fieldPairs{more: func() (rows []byte, err error) {
			chunk, err := next()
			if err == nil {
				_, rows, err = openChunk(chunk)
			}
			return rows, err
		}})
	}
	return sources
}

// fieldPairs yields the keys and values in a series of buffers, which it keeps.
type fieldPairs struct {
	more       func() ([]byte, error)
	rest       []byte
	key, value []byte
}

func (p *fieldPairs) row() (key, value []byte, err error) {
	for p.key == nil && len(p.rest) == 0 {
		p.rest, err = p.more()
		if err == io.EOF {
			return nil, nil, nil
		} else if err != nil {
			return nil, nil, err
		}
	}
	if p.key == nil {
		p.key, p.rest = cutField(p.rest)
		p.value, p.rest = cutField(p.rest)
	}
	if p.value == nil || len(p.key) == 0 {
		return nil, nil, errors.New("a chunk ends within a row")
	}
	return p.key, p.value, nil
}

func (p *fieldPairs) next() { p.key = nil }

// latest merges sequences. Of the rows with one key, it yields that of the last sequence. Their keys must stay valid.
type latest struct {
	// unread has the sequences until the first row is asked for.
	unread []sequence
	heads  heads
	err    error
}

// A sourceHead is the next row of a sequence.
type sourceHead struct {
	key, value []byte
	source     sequence
	rank       int
}

type heads []*sourceHead

func (h heads) Len() int      { return len(h) }
func (h heads) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)   { *h = append(*h, x.(*sourceHead)) }

func (h *heads) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h heads) Less(i, j int) bool {
	order := bytes.Compare(h[i].key, h[j].key)
	return order < 0 || order == 0 && h[i].rank > h[j].rank
}

func (l *latest) row() (key, value []byte, err error) {
	for rank, source := range l.unread {
		if h := (&sourceHead{source: source, rank: rank}); l.load(h) {
			heap.Push(&l.heads, h)
		}
	}
	l.unread = nil
	if l.err != nil || len(l.heads) == 0 {
		return nil, nil, l.err
	}
	return l.heads[0].key, l.heads[0].value, nil
}

// load reports whether the head's sequence has another row.
func (l *latest) load(h *sourceHead) bool {
	if l.err == nil {
		h.key, h.value, l.err = h.source.row()
	}
	return l.err == nil && h.key != nil
}

func (l *latest) next() {
	for key := l.heads[0].key; len(l.heads) > 0 && bytes.Equal(l.heads[0].key, key); {
		l.heads[0].source.next()
		if l.load(l.heads[0]) {
			heap.Fix(&l.heads, 0)
		} else {
			heap.Pop(&l.heads)
		}
	}
}

// mergedRows yields the rows that result from a sequence of rows, which comes first, and sequences of changes.
type mergedRows struct {
	latest
	keeps func(key, value []byte) bool
}

func (m *mergedRows) row() (key, value []byte, err error) {
	for ; ; m.next() {
		key, value, err = m.latest.row()
		if key == nil || err != nil {
			return nil, nil, err
		}
		if m.heads[0].rank > 0 {
			if len(value) == 0 {
				continue
			}
			value = value[1:]
		}
		if m.keeps(key, value) {
			return key, value, nil
		}
	}
}
