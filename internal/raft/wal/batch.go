package wal

import "fmt"

// keptBufferBytes is the largest buffer that is reused, so that one huge batch does not hold on to
// its memory for ever.
const keptBufferBytes = 4 << 20

// A Batch is what was staged between two calls of Take. It is stored as one record in a segment.
type Batch struct {
	log     *Log
	changes []*change

	segment      *segment
	opensSegment bool
	start        int64
	previous     uint64
	// oldest is the first segment that is needed once this batch is durable. dropped has the
	// segments before it that are still to be deleted.
	oldest  uint64
	dropped []*segment

	// verified lists the groups that are verified after the batch, and stillVerified those that are
	// verified both before and after. Both are sorted. floors and keptFloors are the like for the groups that
	// have a floor. revokes says that some group stops being verified, or loses its floor.
	verified, stillVerified []uint64
	floors, keptFloors      []groupFloor
	revokes                 bool

	// These are set by Write.
	written bool
	end     int64
	chain   uint64
}

func (b *Batch) addVerification(g *Group) {
	if g.staged.verified {
		b.verified = append(b.verified, g.id)
	}
	if g.verified && g.staged.verified {
		b.stillVerified = append(b.stillVerified, g.id)
	}
	if g.staged.floor.Known {
		b.floors = append(b.floors, groupFloor{g.id, g.staged.floor})
	}
	if g.floor.Known && g.staged.floor.Known {
		b.keptFloors = append(b.keptFloors, groupFloor{g.id, g.floor})
	}
	b.revokes = b.revokes || g.verified && !g.staged.verified || g.floor.Known && !g.staged.floor.Known && !g.staged.verified
}

// Write makes the batch durable, and may run on any goroutine.
//
// After an error it can be called again. Every attempt writes all the bytes anew,
// because a failed fsync leaves pages that look clean and are not on the disk.
func (b *Batch) Write() error {
	// The old mark keeps matching the log until the new one is written. So a group whose entries
	// this batch may erase must be taken out of it first.
	if b.revokes {
		if err := b.log.mark.write(b.previous, b.stillVerified, b.keptFloors); err != nil {
			return err
		}
	}
	if err := b.store(); err != nil {
		return b.log.cannotWrite(err)
	}
	for _, c := range b.changes {
		if c.promises {
			b.log.mark.recordMovedOn(c.group)
		}
	}
	if err := b.log.mark.write(b.chain, b.verified, b.floors); err != nil {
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

func (l *Log) cannotWrite(cause error) error {
	return fmt.Errorf("write the Raft log in %s; check the disk and its free space: %w", l.options.Dir, cause)
}

// Bytes returns what a batch that has been written has added to the log.
func (b *Batch) Bytes() int64 { return b.end - b.start }

func (b *Batch) store() error {
	data := b.encode(b.log.buffer[:0])
	if cap(data) <= keptBufferBytes {
		b.log.buffer = data
	}
	b.end = b.start + int64(len(data))
	w := &b.log.newest
	if b.opensSegment {
		return b.segment.create(b.log.options, w, data)
	}
	offset := b.start - b.segment.start
	// The batch may still fit where the zeros do not.
	if zeros := b.segment.zerosAhead(b.log.options, offset, int64(len(data))); zeros > 0 && w.write(data, offset, zeros) == nil {
		return nil
	}
	return w.write(data, offset, 0)
}

// encode returns the bytes that belong at b.start. It records the batch's chain value and the
// position of each entry.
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
