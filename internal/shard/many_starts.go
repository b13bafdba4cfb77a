package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// One message or signal can start any number of processes, each with its own copy of the
// variables. The starts that do not fit an entry's budget are noted in the mailbox's or the
// broadcast's row, and a sweep that is due at once goes on with them. So they happen even if
// the client gives up. The request is answered only when all have happened, and each repeat of
// it goes on with them too.

// advanceLanes advances all lanes of a mailbox, as far as the meter allows. The message is any
// that the mailbox has.
func (s *Shard) advanceLanes(b *mailbox, message uint64) {
	wasDue := b.StartsDue
	b.StartsDue = false
	for _, l := range b.Consumers {
		if l.Startable && s.meter.exhausted() {
			b.StartsDue = true
		} else {
			s.advance(b, l)
		}
	}
	if b.StartsDue && !wasDue {
		s.sweepSoon(sweepMessageStarts, numberValue(message))
	}
}

// continueMessageStarts goes on with the starts of a message's mailbox, and reports whether they are done.
func (s *Shard) continueMessageStarts(message uint64) bool {
	msg := s.message(message)
	if msg == nil {
		return true
	}
	b := s.mailboxOf(message, msg)
	if b.StartsDue {
		s.advanceLanes(b, message)
		s.saveMailbox(b)
	}
	return !b.StartsDue
}

// startBySignal starts instances on the shard of the signal's name, and returns the broadcast's row.
func (s *Shard) startBySignal(key uint64, op *record.BroadcastRequest, definitions []uint64) *record.Broadcast {
	// This shard's own subscribers are settled first, so that an instance which goes
	// on to wait for the name is not owed the signal that started it.
	s.localQuota += len(s.localMail)
	s.deliverLocalMail()
	b := s.broadcastRow(key)
	b.StartsDue = false
	b.Unstarted = definitions
	b.StartVariables = op.Variables
	b = s.continueSignalStarts(key, b)
	if len(b.Unstarted) > 0 {
		s.sweepSoon(sweepSignalStarts, numberValue(key))
	}
	return b
}

// continueSignalStarts starts as many of a broadcast's unstarted processes as the meter allows,
// and returns its row as that is afterwards. b may be nil.
func (s *Shard) continueSignalStarts(key uint64, b *record.Broadcast) *record.Broadcast {
	if len(b.GetUnstarted()) == 0 {
		return b
	}
	cause := process.Cause{Time: s.meta.Now, RequestID: b.RequestId}
	for len(b.Unstarted) > 0 && !s.meter.exhausted() {
		definition := b.Unstarted[0]
		i := s.newInstance(s.anySlot(), s.model(definition))
		s.createUnasked(i, s.runner.StartBySignal(i.Instance, definition, cause, key, b.Name, b.StartVariables))
		b.Unstarted = b.Unstarted[1:]
		b.Started = append(b.Started, i.Key)
		b.Delivered++
		s.instances.release()
	}
	if len(b.Unstarted) == 0 {
		b.StartVariables = nil
	}
	s.rows.Put(in(tableBroadcast).key(key), s.encode(b))
	s.deliverLocalMail()
	return s.broadcastRow(key)
}
