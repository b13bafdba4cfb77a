package wal

import (
	"fmt"
	"slices"
)

// keptBufferBytes is the largest buffer that is reused, so that one huge batch does not hold on to
// its memory for ever.
const keptBufferBytes = 4 << 20

// A Batch is what was submitted between two calls of Take. It is stored as one record in a segment.
type Batch struct {
	// Parts has each lane's in their order.
	Parts []*Part

	log     *Log
	changes []*change
	// bytes is the size of the record, without any groups that it only restates.
	bytes int64

	segment      *segment
	opensSegment bool
	start        int64
	previous     uint64
	// oldest is the first segment that is needed once this batch is durable. dropped has the
	// segments before it that are still to be deleted.
	oldest  uint64
	dropped []*segment

	// after are the standings after the batch, and kept those from before that last throughout it.
	// revokes says that some group stops being verified, or loses its floor.
	after, kept standings
	revokes     bool

	// These are set by Write.
	end   int64
	chain uint64
}

// standings are what the mark says of the groups. Their lists are shared, and so are never changed in place.
type standings struct {
	// verified is sorted.
	verified []uint64
	floors   []groupFloor
}

func (s standings) verifies(group uint64) bool {
	_, found := slices.BinarySearch(s.verified, group)
	return found
}

func (s *standings) setVerified(group uint64, verified bool) {
	switch at, was := slices.BinarySearch(s.verified, group); {
	case verified && !was:
		s.verified = slices.Concat(s.verified[:at], []uint64{group}, s.verified[at:])
	case was && !verified:
		s.verified = slices.Concat(s.verified[:at], s.verified[at+1:])
	}
}

func (s *standings) setFloor(group uint64, floor Floor) {
	s.floors = slices.DeleteFunc(slices.Clone(s.floors), func(f groupFloor) bool { return f.group == group })
	if floor.Known {
		s.floors = append(s.floors, groupFloor{group, floor})
	}
}

func (b *Batch) add(p *Part) {
	p.start = b.start
	b.bytes += p.bytes
	b.changes = append(b.changes, p.changes...)
	for _, c := range p.changes {
		c.owner.stored = stored{hard: c.hard, recovery: c.recovery, common: c.common, last: c.last(), changedBy: b.start + 1}
	}
	for _, s := range p.standings {
		id := s.group.id
		losesFloor := floorOf(b.after.floors, id).Known && !s.floor.Known
		b.revokes = b.revokes || !s.verified && (b.after.verifies(id) || losesFloor)
		b.after.setVerified(id, s.verified)
		b.after.setFloor(id, s.floor)
		if !s.verified {
			b.kept.setVerified(id, false)
		}
		if !s.floor.Known {
			b.kept.setFloor(id, Floor{})
		}
	}
}

// stored is what the writer knows of a group, so that it can restate the group without waiting for its lane.
type stored struct {
	hard     hardState
	recovery Recovery
	common   uint64
	last     entryID
	// changedBy is one more than the start of the last batch that had a change from the lane, or zero.
	changedBy int64
}

// restate adds a change without entries for each group that has none in the batch.
func (b *Batch) restate(groups []*Group) {
	for _, g := range groups {
		if s := &g.stored; s.changedBy <= b.start {
			b.changes = append(b.changes, &change{group: g.id, hard: s.hard, recovery: s.recovery, common: s.common, after: s.last})
		}
	}
}

// Write makes the batch durable, and is for the writer.
//
// After an error it can be called again. Every attempt writes all the bytes anew,
// because a failed fsync leaves pages that look clean and are not on the disk.
func (b *Batch) Write() error {
	if b != b.log.outstanding {
		panic(fmt.Sprintf("wal: the batch at position %d has been written already", b.start))
	}
	// The old mark keeps matching the log until the new one is written. So a group whose entries
	// this batch may erase must be taken out of it first.
	if b.revokes {
		if err := b.log.mark.write(b.previous, b.kept.verified, b.kept.floors); err != nil {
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
	if err := b.log.mark.write(b.chain, b.after.verified, b.after.floors); err != nil {
		return err
	}
	for _, s := range b.dropped {
		if err := s.retire(b.log.options); err != nil {
			b.log.options.Logger.Warn("an old Raft log segment stays until the next start", "error", err)
		}
	}
	b.dropped = nil
	for _, p := range b.Parts {
		p.written = true
	}
	b.log.advance(b)
	return nil
}

func (l *Log) cannotWrite(cause error) error {
	return fmt.Errorf("write the Raft log in %s; check the disk and its free space: %w", l.options.Dir, cause)
}

func (b *Batch) store() error {
	w := &b.log.newest
	if b.opensSegment {
		return b.segment.create(b.log.options, w, b.encodeInBuffer())
	}
	offset := b.start - b.segment.start
	data := w.room(offset, b.bytes)
	if data != nil {
		data = b.encode(data)
	} else {
		data = b.encodeInBuffer()
	}
	// The batch may still fit where the zeros do not.
	if zeros := b.segment.zerosAhead(b.log.options, offset, int64(len(data))); zeros > 0 && w.write(data, offset, zeros) == nil {
		return nil
	}
	return w.write(data, offset, 0)
}

func (b *Batch) encodeInBuffer() []byte {
	data := b.encode(b.log.buffer[:0])
	if cap(data) <= keptBufferBytes {
		b.log.buffer = data
	}
	return data
}

// encode returns the bytes that belong at b.start. It records the batch's end, its chain value and the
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
	b.end = b.start + int64(len(data))
	return data
}
