package wal

import "fmt"

// keptBufferBytes keeps one huge batch from holding its buffer for ever.
const keptBufferBytes = 4 << 20

// A Batch is what was staged between two calls of Take: one record in a segment.
type Batch struct {
	log     *Log
	changes []*change

	segment      *segment
	opensSegment bool
	start        int64
	previous     uint64
	// oldest is the first segment needed once this batch is durable; dropped are
	// the ones before it that still have to be deleted.
	oldest  uint64
	dropped []*segment

	// proven lists the groups proven after the batch, stillProven those proven
	// both before and after. Both are sorted.
	proven, stillProven []uint64
	revokes             bool

	// Set by Write.
	written bool
	end     int64
	chain   uint64
}

func (b *Batch) addProof(g *Group) {
	if g.staged.proven {
		b.proven = append(b.proven, g.id)
	}
	if g.proven && g.staged.proven {
		b.stillProven = append(b.stillProven, g.id)
	}
	b.revokes = b.revokes || g.proven && !g.staged.proven
}

// Write makes the batch durable, and may run on any goroutine.
//
// After an error it can be called again. Every attempt writes all the bytes anew,
// because a failed fsync leaves pages that look clean and are not on the disk.
func (b *Batch) Write() error {
	// The old mark goes on matching until the new one is written, so it must not
	// vouch for a group of which this batch may erase entries.
	if b.revokes {
		if err := b.log.mark.write(b.previous, b.stillProven); err != nil {
			return err
		}
	}
	if err := b.store(); err != nil {
		return fmt.Errorf("write the Raft log in %s; check the disk and its free space: %w", b.log.options.Dir, err)
	}
	for _, c := range b.changes {
		if c.promises {
			b.log.mark.noteMovedOn(c.group)
		}
	}
	if err := b.log.mark.write(b.chain, b.proven); err != nil {
		return err
	}
	for _, s := range b.dropped {
		if err := s.retire(b.log.options); err != nil {
			b.log.options.Logger.Warn("an old Raft log segment stays until the next start", "error", err)
		}
	}
	b.written = true
	b.dropped = nil
	return nil
}

func (b *Batch) store() error {
	data := b.encode(b.log.buffer[:0])
	if cap(data) <= keptBufferBytes {
		b.log.buffer = data
	}
	b.end = b.start + int64(len(data))
	if b.opensSegment {
		return b.segment.create(b.log.options, data)
	}
	return b.segment.writeSynced(data, b.start-b.segment.start)
}

// encode returns the bytes that belong at b.start, and notes the chain value and
// where each entry lies.
func (b *Batch) encode(data []byte) []byte {
	if b.opensSegment {
		data = appendSegmentHeader(data, b.segment.salt)
	}
	at := len(data)
	data = append(data, make([]byte, recordHeaderBytes)...)
	for _, c := range b.changes {
		data = c.appendTo(data, b.start)
	}
	r := newRecord(data[at+recordHeaderBytes:], b.oldest, b.previous, b.log.options.Nonce)
	b.segment.putHeader(data[at:], b.start-b.segment.start+int64(at), r)
	b.chain = r.chain
	return data
}
