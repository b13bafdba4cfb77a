package shard

import (
	"github.com/millrace-io/millrace/internal/schema/record"
)

const (
	// shortWalk is how many letters are cheaper to walk over than to search.
	shortWalk = 32
	maxSkips  = 8
)

func letterKey(b *mailbox, position uint64) rowKey { return b.key.under(tableLetter).number(position) }

func messageIDKey(b *mailbox, id string) rowKey { return b.key.under(tableMessageID).text(id) }

func (s *Shard) letterWithID(b *mailbox, id string) *record.BufferedMessage {
	if b.Newest != nil && b.Newest.MessageId == id {
		return b.Newest
	}
	if b.Filed == 0 {
		return nil
	}
	return load[record.BufferedMessage](s.rows, messageIDKey(b, id))
}

func (s *Shard) addLetter(b *mailbox, letter *record.BufferedMessage) {
	if older := b.Newest; older != nil {
		value := s.encode(older)
		s.rows.Insert(letterKey(b, older.Position), value)
		if !older.Renewal { // The id goes on naming the message's first letter.
			s.rows.Insert(messageIDKey(b, older.MessageId), value)
		}
		b.Filed++
	}
	b.Last++
	b.Reach = max(b.Reach, letter.ExpiresAt)
	letter.Position = b.Last
	letter.Reach = b.Reach
	b.Newest = letter
}

func (s *Shard) removeLetter(b *mailbox, position uint64) {
	if b.Newest.GetPosition() == position {
		b.Newest = nil
		return
	}
	s.rows.Delete(letterKey(b, position))
	b.Filed--
}

// letters visits the letters after a position, in order.
func (s *Shard) letters(b *mailbox, afterPosition uint64, visit func(*record.BufferedMessage) bool) {
	more := true
	if b.Filed > 0 && (b.Newest == nil || afterPosition+1 < b.Newest.Position) {
		s.rows.Scan(letterKey(b, afterPosition+1), b.key.under(tableLetter).end(), func(_, value []byte) bool {
			letter := new(record.BufferedMessage)
			decode(value, letter)
			more = visit(letter)
			return more
		})
	}
	if more && b.Newest != nil && b.Newest.Position > afterPosition {
		visit(b.Newest)
	}
}

func (s *Shard) letterAfter(b *mailbox, position uint64) (first *record.BufferedMessage) {
	s.letters(b, position, func(letter *record.BufferedMessage) bool {
		first = letter
		return false
	})
	return first
}

// A claim says which letters a wait or a start may have.
type claim struct {
	// since is when it began. It has no claim to what had expired by then.
	since int64
	// holdFrom is Lane.hold_from. Those letters are not acknowledged yet, and so do not expire.
	holdFrom uint64
}

func (c claim) expiry(letter *record.BufferedMessage) int64 {
	if c.holdFrom != 0 && letter.Position >= c.holdFrom {
		return Never
	}
	return letter.ExpiresAt
}

func claimOf(l *record.Consumer, t *record.Subscription) claim {
	return claim{since: t.OpenedAt - t.Leeway, holdFrom: l.HoldFrom}
}

// skipExpired leaps from a position over letters that had all expired before
// the claim began. It returns the new position, and the latest expiry among those passed.
func (s *Shard) skipExpired(b *mailbox, position uint64, c claim) (uint64, int64) {
	expired := int64(0)
	last := b.Last
	if c.holdFrom != 0 {
		last = c.holdFrom - 1
	}
	if last <= position+shortWalk || s.letterAfter(b, position).GetReach() >= c.since {
		return position, expired
	}
	for high := last; high > position+shortWalk; {
		middle := position + (high-position)/2
		if probe := s.letterAfter(b, middle); probe != nil && probe.Position <= last && probe.Reach < c.since {
			position = probe.Position
			expired = probe.Reach
		} else {
			high = middle
		}
	}
	return position, expired
}

// nextForWait returns the oldest message that the lane's process has not taken
// and that had not expired when a wait opened. It moves the cursor over the
// letters before that, so that a deep buffer is walked only once.
func (s *Shard) nextForWait(b *mailbox, l *record.Consumer, c claim) (*record.BufferedMessage, *record.Message) {
	// A wait that was slow to arrive may have a claim to letters that a later one skipped.
	l.Cursor, l.Skips = rewound(l, c.since)
	return s.walk(b, l.Cursor, c,
		func(msg *record.Message) bool { return !takenBy(msg, l.ProcessId) },
		func(position uint64, expiredAt int64) {
			if expiredAt != 0 {
				noteSkip(l, expiredAt)
			}
			l.Cursor = position
		})
}

// noteSkip keeps a mark for each of the last few seconds in which skipped letters
// expired, so that a wait which is a little late goes back only a little.
func noteSkip(l *record.Consumer, expiredAt int64) {
	if n := len(l.Skips); n > 0 && expiredAt/second <= l.Skips[n-1].Until/second {
		l.Skips[n-1].Until = max(l.Skips[n-1].Until, expiredAt)
		return
	}
	l.Skips = append(l.Skips, &record.Skip{After: l.Cursor, Until: expiredAt})
	if len(l.Skips) > maxSkips {
		l.Skips[1].After = l.Skips[0].After
		l.Skips = l.Skips[1:]
	}
}

// rewound returns a lane's cursor and skips from before it skipped a letter that was alive at since.
func rewound(l *record.Consumer, since int64) (uint64, []*record.Skip) {
	for n, skip := range l.Skips {
		if since <= skip.Until {
			return skip.After, l.Skips[:n]
		}
	}
	return l.Cursor, l.Skips
}

// nextForStart has a cursor of its own: a letter that was too old for a wait may
// still start an instance, and one that cannot may still go to a wait.
func (s *Shard) nextForStart(b *mailbox, l *record.Consumer) (*record.BufferedMessage, *record.Message) {
	settled, _ := rewound(l, l.VacantSince)
	l.StartCursor = max(l.StartCursor, settled)
	return s.walk(b, l.StartCursor, claim{since: l.VacantSince},
		func(msg *record.Message) bool {
			return !takenBy(msg, l.ProcessId) && s.startedBy(msg, l.ProcessId) != nil
		},
		func(position uint64, _ int64) { l.StartCursor = position })
}

// walk finds the first letter after a position that is claimed and wanted.
// It reports how far it has passed, and the expiry of what it passed as expired.
func (s *Shard) walk(b *mailbox, position uint64, c claim, want func(*record.Message) bool,
	passed func(position uint64, expiredAt int64)) (found *record.BufferedMessage, msg *record.Message) {
	if to, expiredAt := s.skipExpired(b, position, c); to > position {
		passed(to, expiredAt)
		position = to
	}
	s.letters(b, position, func(letter *record.BufferedMessage) bool {
		if c.expiry(letter) < c.since {
			passed(letter.Position, letter.ExpiresAt)
		} else {
			msg = s.messageOf(b, letter)
			if want(msg) {
				found = letter
			} else {
				passed(letter.Position, 0)
			}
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
	for _, l := range b.Consumers {
		if l.OfferedTo != nil && l.OfferedPosition <= msg.Position {
			return true
		}
	}
	return false
}

// forgetMessage deletes a message and its id, unless it may yet be taken. It reports false
// if it is to be tried again soon.
func (s *Shard) forgetMessage(key uint64) bool {
	msg := s.message(key)
	if keptUntil := msg.ExpiresAt + s.meta.Settings.DedupWindow; msg.FirstPosition != 0 && keptUntil > s.meta.Passed {
		s.sweepAt(keptUntil, sweepMessage, numberValue(key)) // It was renewed after this sweep was listed.
		return true
	}
	b := s.mailboxOf(key, msg)
	if b.offering(msg) || b.StartsDue {
		return false
	}
	if msg.FirstPosition != 0 || b.Newest.GetMessage() != key {
		s.rows.Delete(messageIDKey(b, msg.MessageId))
	}
	if msg.FirstPosition != 0 {
		s.removeLetter(b, msg.FirstPosition)
	}
	s.removeLetter(b, msg.Position)
	s.rows.Delete(in(tableMessage).key(key))
	s.saveMailbox(b)
	return true
}
