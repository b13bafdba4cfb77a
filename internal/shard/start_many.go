package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// One message or signal can start any number of processes, each with its own copy of the variables.
// The starts that do not fit an entry's budget are recorded in the mailbox's or the broadcast's row,
// and a sweep that is due at once goes on with them. So they happen even if the client gives up. The
// request is answered only when all have happened, and each repeat of it goes on with them too.
// While the disk is nearly full, the remaining starts wait.

// advanceConsumers advances all consumers of a mailbox, as far as the meter allows. message is any
// message of the mailbox, by which a sweep can find it again.
func (mb *mailboxTable) advanceConsumers(b *mailbox, message uint64) {
	b.StartsDue = false
	for _, consumer := range b.Consumers {
		if consumer.Startable && mb.meter.Exhausted() {
			mb.putOffStarts(b, message)
		} else {
			mb.advance(b, consumer)
		}
	}
}

// putOffStarts leaves the rest of a mailbox's starts to a sweep, which finds the mailbox by one of its messages.
func (mb *mailboxTable) putOffStarts(b *mailbox, message uint64) {
	if !b.StartsDue {
		b.StartsDue = true
		mb.sweeps.soon(sweepMessageStarts, rows.NumberValue(message))
	}
}

// continueMessageStarts goes on with the starts of a message's mailbox, and reports whether they are done.
func (mb *mailboxTable) continueMessageStarts(message uint64) bool {
	msg := mb.message(message)
	if msg == nil {
		return true
	}
	b := mb.loadFor(message, msg)
	mb.continueStarts(b, message)
	return !b.StartsDue
}

// continueStarts goes on with the starts that a mailbox has put off, if any. While the disk is nearly full it
// advances only the processes that have a subscription, because their live instances must go on.
func (mb *mailboxTable) continueStarts(b *mailbox, message uint64) {
	switch {
	case !b.StartsDue:
		return
	case !mb.meta.DiskNearlyFull:
		mb.advanceConsumers(b, message)
	default:
		for _, consumer := range b.Consumers {
			if consumer.First != nil && !mb.meter.Exhausted() {
				mb.advance(b, consumer)
			}
		}
	}
	mb.save(b)
}

// startBySignal starts instances on the shard of the signal's name, and returns the broadcast's row.
func (sd *signalDirectory) startBySignal(key uint64, op *record.BroadcastRequest, definitions []uint64) *record.Broadcast {
	// This shard's own fan-out begins first, so that a new instance which goes on to wait for the name is
	// not owed the signal that started it.
	sd.deliverLocal()
	b := sd.broadcastRow(key)
	b.StartsDue = false
	b.Unstarted = definitions
	b.StartVariables = op.Variables
	b = sd.runSignalStarts(key, b)
	if len(b.Unstarted) > 0 {
		sd.sweeps.soon(sweepSignalStarts, rows.NumberValue(key))
	}
	return b
}

// continueSignalStarts starts as many of a broadcast's unstarted processes as the meter allows,
// and returns its row as that is afterwards. b may be nil.
func (sd *signalDirectory) continueSignalStarts(key uint64, b *record.Broadcast) *record.Broadcast {
	if len(b.GetUnstarted()) == 0 || sd.meta.DiskNearlyFull {
		return b
	}
	return sd.runSignalStarts(key, b)
}

// runSignalStarts is like continueSignalStarts, but writes the row even if it can start nothing.
func (sd *signalDirectory) runSignalStarts(key uint64, b *record.Broadcast) *record.Broadcast {
	if len(b.Unstarted) == 0 {
		return b
	}
	for len(b.Unstarted) > 0 && sd.mayStartMore() {
		b.Started = append(b.Started, sd.startOne(key, b, b.Unstarted[0]))
		b.Unstarted = b.Unstarted[1:]
		b.Delivered++
		sd.instances.release()
	}
	if len(b.Unstarted) == 0 {
		b.StartVariables = nil
		sd.effects.Released = append(sd.effects.Released, key)
	}
	sd.rows.Put(rows.In(tableBroadcast).Key(key), sd.encode(b))
	sd.deliverLocal()
	return sd.broadcastRow(key)
}

// startOne starts an instance for a signal, and returns its key. A split can part the two, so the
// instance has a hold of its own, for which the signal's waits by a Settle.
func (sd *signalDirectory) startOne(key uint64, b *record.Broadcast, definition uint64) uint64 {
	slot := sd.starts.anySlot()
	i := sd.instances.blank(slot, sd.models.process(definition))
	c := causeOfBroadcast(b)
	sd.rows.Insert(annex(i.Key, annexStartedBy), rows.NumberValue(uint64(c.thrown.with(b.Name))))
	if c.late {
		sd.rows.Insert(signalMarkKey(i.Key, b.Name), sd.moment().place())
	}
	hold := holdOfStart(i.Key)
	if len(c.holds) > 0 {
		c.holds = []uint64{hold}
	}
	sd.causedBy(c, func() {
		step := sd.runner.StartBySignal(i.Instance, definition, process.Cause{Time: sd.meta.Now, RequestID: b.RequestId}, key, b.Name, b.StartVariables)
		sd.starts.createWithoutRequest(i, step)
	})
	if sd.holds.counts(hold) {
		sd.outbox.sendFor(cause{holds: b.Cause.Holds}, &record.Envelope{Slot: slot, Settle: &record.Settle{Hold: hold, Serial: sd.nextSerial()}})
	}
	return i.Key
}
