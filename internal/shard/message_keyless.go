package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A message without a correlation key goes to the slot of its id, so that the instances which such
// messages start spread over all shards. But waits for the empty key are all in the slot of that key.
// So a message that starts nothing, or whose name some deployed process also waits for, is referred:
// the receiving node is told to publish it again in the slot of the empty key. A catch whose name
// is an expression counts as waiting for every name that begins like it.
//
// That mailbox decides what a referred message starts, but the instances still start in the slot of the id. A
// MessageStart takes the message there, and a kept id recognizes its repeats.
//
// A deployment can change whether a repeat would be referred. So every attempt begins at the slot of
// the id, which remembers what happened to the first.

// referralSlack is more than can pass between a referral and the publication that follows it.
const referralSlack = 60 * second

// refer reports whether a message that its own mailbox does not have is to be referred, and remembers
// a referral.
func (mb *mailboxTable) refer(cmd *record.Command, op *api.Publish, own *mailbox) bool {
	key := messageIDKey(own, cmd.Request.RequestId)
	row := mb.rows.Get(key)
	if row == nil && len(cmd.Definitions) > 0 && !mb.startEvents.caught(op.Name) {
		return false
	}
	until := mb.meta.Now + op.TimeToLive + mb.meta.Settings.DedupWindow + referralSlack
	if row == nil || until > int64(rows.Number(row)) {
		mb.rows.Put(key, rows.NumberValue(uint64(until)))
		mb.sweeps.at(until, sweepReferral, key)
	}
	return true
}

func (mb *mailboxTable) forgetReferral(key rows.Key) {
	if row := mb.rows.Get(key); row != nil && int64(rows.Number(row)) <= mb.meta.Passed {
		mb.rows.Delete(key)
	}
}

// Referred returns the command that follows a publication's referral.
func Referred(cmd *record.Command, salt keys.Salt) *record.Command {
	return &record.Command{Request: cmd.Request, Fingerprint: cmd.Fingerprint, Slot: keys.SlotOf(salt, ""), Referred: true}
}

// startInstance lets a message start a consumer's process. It returns the instance, or zero if another shard has yet to name that.
func (mb *mailboxTable) startInstance(b *mailbox, consumer *record.Consumer, buffered *record.BufferedMessage, msg *record.Message) uint64 {
	m := mb.startedBy(msg, consumer.ProcessId)
	if msg.Referred && !mb.mayOvertake(b, consumer, buffered.Position) {
		envelope := &record.Envelope{Slot: keys.SlotOf(mb.Salt, msg.MessageId), MessageStart: &record.MessageStart{
			Key: buffered.Message, Definition: m.definition.Key, Message: &record.Message{Name: msg.Name, MessageId: msg.MessageId, Variables: msg.Variables},
		}}
		if !mb.Slots.Contains(envelope.Slot) {
			envelope.Binding = &record.Binding{Kind: record.Binding_KNOWN}
		}
		mb.outbox.sendFor(mb.cause, envelope)
		return 0
	}
	i := mb.starts.startByMessage(keys.Slot(buffered.Message), m, buffered.Message, msg)
	if b.correlationKey != "" || msg.Referred { // Otherwise no wait can come to this mailbox.
		mb.noteStarted(b, consumer, i.Key, buffered.Position)
	}
	return i.Key
}

// mayOvertake reports whether a message before a position may still be waiting for a consumer. The new instance must
// not take that one, so the mailbox has to know the instance before its first wait, and starts it itself.
func (mb *mailboxTable) mayOvertake(b *mailbox, consumer *record.Consumer, position uint64) bool {
	if consumer.Cursor+1 < position && !takenBy(mb.message(mb.bufferedAfter(b, position-2).Message), consumer.ProcessId) {
		consumer.OvertakesUntil = mb.meta.Now + b.LongestLife
	}
	return mb.meta.Now <= consumer.OvertakesUntil
}

// onMessageStart starts the instance of a referred message, once.
func (mb *mailboxTable) onMessageStart(m *record.Envelope) Result {
	start := m.MessageStart
	row := ofStart(m.Slot, start)
	id := rows.Load[record.KeptID](mb.rows, row)
	if id == nil {
		i := mb.starts.startByMessage(m.Slot, mb.models.process(start.Definition), start.Key, start.Message)
		// The row lasts until the message's shard says that this envelope is confirmed; see startingUntil.
		id = &record.KeptID{Key: i.Key, Instances: []uint64{start.Key}}
		mb.keptIDs.keep(row, id, mb.meta.Now+minSeenFor)
	}
	return Result{Receipt: &record.Receipt{Started: id.Key}}
}

// onStartConfirmed completes the delivery of a referred message with the instance that it has started.
func (mb *mailboxTable) onStartConfirmed(start *record.MessageStart, instance uint64) {
	msg := mb.message(start.Key)
	processID := mb.models.Definition(start.Definition).ProcessId
	if at := slices.IndexFunc(msg.GetDeliveries(), func(d *api.Delivery) bool { return d.ProcessId == processID }); at >= 0 {
		msg.Deliveries[at].InstanceKey = instance
		mb.rows.Put(rows.In(tableMessage).Key(start.Key), mb.encode(msg))
	}
}

// isStarting reports whether a delivery still waits for the receipt of its MessageStart.
func isStarting(d *api.Delivery) bool { return d.InstanceKey == 0 }

// startingUntil answers an InstanceQuery that names a message: when to ask again, or zero if no MessageStart of it is unconfirmed.
func (mb *mailboxTable) startingUntil(key uint64) int64 {
	if keys.Slot(key) == keys.SlotOf(mb.Salt, "") && slices.ContainsFunc(mb.message(key).GetDeliveries(), isStarting) {
		return mb.meta.Now + minSeenFor
	}
	return 0
}
