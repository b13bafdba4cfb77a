package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// Keeping a loop's senders to its pace.
//
// The problem: the messages in line for a loop do not expire, so a sender that is faster than the loop could
// lengthen the line without end. But the sender may be the worker for whose job the loop is waiting,
// and nothing tells it from any other. If that were refused for good, the loop would never come back.
//
// The rule: a publication is refused if the loop, at its pace, would not reach it within its time to live. The line
// may be twice as long for each half of that time for which the loop has been away. So it is bounded for any loop
// that keeps coming back within that time.
//
// Nothing is refused for a loop that stays away for longer, now or as a rule. Either it is waiting for the
// sender, or its line is meant to expire, which refusals would prevent.
const (
	// leastLine is a line that is never too long. The pace of so few turns says little.
	leastLine = 16
	// maxLineSearch bounds the search for that many messages which have not expired.
	maxLineSearch = 512
	// A turn makes up one part in turnsAveraged of the pace.
	turnsAveraged = 8

	microsecondsPerMillisecond = 1000
)

// notePace is told that a process has taken some messages, and that more are in line.
func notePace(consumer *record.Consumer, leftAt int64, taken int) {
	if consumer.TookAt != 0 {
		turn := max(0, leftAt-consumer.TookAt) * microsecondsPerMillisecond / int64(taken)
		average := cmp.Or(consumer.Turn, turn)
		consumer.Turn = average + (turn-average)/turnsAveraged
	}
	consumer.TookAt = max(consumer.TookAt, leftAt)
}

// acknowledgedInLine counts the messages that a consumer has yet to be offered, apart from those whose senders are still waiting for it.
func (b *mailbox) acknowledgedInLine(consumer *record.Consumer) int64 {
	last := b.Last
	if consumer.HeldFrom != 0 {
		last = consumer.HeldFrom - 1
	}
	return int64(last) - int64(max(consumer.Cursor, consumer.OfferedPosition))
}

// overdueConsumer returns a consumer whose line is too long for a new message with some time to live, or nil.
func (mb *mailboxTable) overdueConsumer(b *mailbox, timeToLive int64) *record.Consumer {
	for _, consumer := range b.Consumers {
		line := b.acknowledgedInLine(consumer)
		if consumer.ReturnedAt == 0 || line < leastLine {
			continue
		}
		// A short-lived message is not refused for a line that is in no hurry, nor for one that is gone before it could be retried.
		life := max(timeToLive, mb.bufferedAfter(b, consumer.Cursor).GetTimeToLive())
		horizon := max(life, api.RetryAfter.Milliseconds())
		// This goes by departures alone, so that refusals cannot prolong themselves.
		away := max(0, mb.meta.Now-consumer.ReturnedAt)
		if max(away, consumer.Turn/microsecondsPerMillisecond) > life {
			continue
		}
		line >>= 2 * away / horizon
		if line >= leastLine && line*consumer.Turn/microsecondsPerMillisecond >= horizon && mb.hasLiveLine(b, consumer) {
			return consumer
		}
	}
	return nil
}

// hasLiveLine reports whether leastLine messages at the head of a consumer's line have not expired. Its cursor
// passes the others only when it comes to them.
func (mb *mailboxTable) hasLiveLine(b *mailbox, consumer *record.Consumer) bool {
	var live, searched int
	mb.scanBuffer(b, consumer.Cursor, func(buffered *record.BufferedMessage) bool {
		searched++
		if extendedExpiry(consumer, buffered) > mb.meta.Now {
			live++
		}
		return live < leastLine && searched < maxLineSearch
	})
	return live == leastLine
}
