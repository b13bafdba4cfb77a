package shard

import (
	"github.com/millrace-io/millrace/internal/keys"
	"github.com/millrace-io/millrace/internal/record"
)

// shortWalk is how many letters are cheaper to walk over than to search.
const shortWalk = 32

func letterKey(b *mailbox, position uint64) rowKey { return b.key.under(tableLetter).number(position) }

func messageIDKey(b *mailbox, id string) rowKey { return b.key.under(tableMessageID).text(id) }

func (s *Shard) letterWithID(b *mailbox, id string) *record.Letter {
	if b.Newest != nil && b.Newest.MessageId == id {
		return b.Newest
	}
	if b.Filed == 0 {
		return nil
	}
	return load[record.Letter](s.rows, messageIDKey(b, id))
}

func (s *Shard) addLetter(b *mailbox, letter *record.Letter) {
	if older := b.Newest; older != nil {
		value := encode(older)
		s.rows.Insert(letterKey(b, older.Position), value)
		s.rows.Insert(messageIDKey(b, older.MessageId), value)
		b.Filed++
	}
	b.Last++
	b.Reach = max(b.Reach, letter.ExpiresAt)
	letter.Position, letter.Reach = b.Last, b.Reach
	b.Newest = letter
}

// letters visits the letters after a position, in order.
func (s *Shard) letters(b *mailbox, afterPosition uint64, visit func(*record.Letter) bool) {
	more := true
	if b.Filed > 0 && (b.Newest == nil || afterPosition+1 < b.Newest.Position) {
		s.rows.Scan(letterKey(b, afterPosition+1), b.key.under(tableLetter).end(), func(_, value []byte) bool {
			letter := new(record.Letter)
			decode(value, letter)
			more = visit(letter)
			return more
		})
	}
	if more && b.Newest != nil && b.Newest.Position > afterPosition {
		visit(b.Newest)
	}
}

func (s *Shard) letterAfter(b *mailbox, position uint64) (first *record.Letter) {
	s.letters(b, position, func(letter *record.Letter) bool {
		first = letter
		return false
	})
	return first
}

// skipExpired leaps from a position over letters that had all expired before
// since. It returns the new position, and the latest expiry among those passed.
func (s *Shard) skipExpired(b *mailbox, position uint64, since int64) (uint64, int64) {
	expired := int64(0)
	if b.Last <= position+shortWalk || s.letterAfter(b, position).GetReach() >= since {
		return position, expired
	}
	for high := b.Last; high > position+shortWalk; {
		middle := position + (high-position)/2
		if probe := s.letterAfter(b, middle); probe != nil && probe.Reach < since {
			position, expired = probe.Position, probe.Reach
		} else {
			high = middle
		}
	}
	return position, expired
}

// nextForWait returns the oldest message that the lane's process has not taken
// and that had not expired when a wait opened.
func (s *Shard) nextForWait(b *mailbox, l *record.Lane, since int64) (*record.Letter, *record.Message) {
	if since <= l.SkippedUntil {
		// The wait was slow to arrive, and has a claim to letters that a later one
		// skipped. It walks from there, with a cursor of its own.
		l = &record.Lane{ProcessId: l.ProcessId, Cursor: l.SkippedAfter}
	}
	return s.walk(b, l, since, func(*record.Message) bool { return true })
}

func (s *Shard) nextForStart(b *mailbox, l *record.Lane) (*record.Letter, *record.Message) {
	return s.walk(b, l, l.VacantSince, func(msg *record.Message) bool { return s.startedBy(msg, l.ProcessId) != nil })
}

// walk finds the first letter after the lane's cursor that is untaken, alive at
// since and wanted. It moves the cursor over those that are taken or expired, so
// that a deep buffer is walked only once.
func (s *Shard) walk(b *mailbox, l *record.Lane, since int64, want func(*record.Message) bool) (found *record.Letter, msg *record.Message) {
	skip := func(to uint64, expiredAt int64) {
		if l.SkippedUntil == 0 {
			l.SkippedAfter = l.Cursor
		}
		l.Cursor, l.SkippedUntil = to, max(l.SkippedUntil, expiredAt)
	}
	if to, expiredAt := s.skipExpired(b, l.Cursor, since); to > l.Cursor {
		skip(to, expiredAt)
	}
	atCursor := true
	s.letters(b, l.Cursor, func(letter *record.Letter) bool {
		if letter.ExpiresAt < since {
			if atCursor {
				skip(letter.Position, letter.ExpiresAt)
			}
			return true
		}
		switch msg = s.message(letter.Message); {
		case takenBy(msg, l.ProcessId):
			if atCursor {
				l.Cursor = letter.Position
			}
		case want(msg):
			found = letter
		default:
			atCursor = false
		}
		return found == nil
	})
	return found, msg
}

func takenBy(msg *record.Message, processID string) bool {
	for _, d := range msg.Deliveries {
		if d.ProcessId == processID {
			return true
		}
	}
	return false
}

// offering reports whether a message is on offer, or in line behind one that is.
func (b *mailbox) offering(msg *record.Message) bool {
	for _, l := range b.Lanes {
		if l.OfferedTo != nil && l.OfferedPosition <= msg.Position {
			return true
		}
	}
	return false
}

// forgetMessage deletes a message and its id, unless it may yet be taken.
func (s *Shard) forgetMessage(key uint64) bool {
	msg := s.message(key)
	b := s.mailbox(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId)
	if b.offering(msg) {
		return false
	}
	if b.Newest.GetMessage() == key {
		b.Newest = nil
	} else {
		s.rows.Delete(letterKey(b, msg.Position))
		s.rows.Delete(messageIDKey(b, msg.MessageId))
		b.Filed--
	}
	s.rows.Delete(in(tableMessage).key(key))
	s.saveMailbox(b)
	return true
}
