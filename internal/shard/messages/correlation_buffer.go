// Package messages correlates messages with waits. CorrelationBuffers is the side of the correlation key's shard, and
// Waits is the side of the instance.
package messages

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/platform/reuse"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/keptid"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/starts"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// CorrelationBuffers is the correlation key's side of message correlation, and Waits is the instance's side.
// It owns rows.TableMessage, rows.TableBuffer, rows.TableMessageID, rows.TableBuffered, rows.TableMessageSubscription, rows.TableLastTaken
// and rows.TableIntervals.
//
// The problem: a message and the wait for it can come in either order, and the waiting instance can
// be on any shard. They meet in a correlation buffer. There is one for each name and correlation key, in the
// slot of that key. A correlation buffer keeps messages in order of arrival, and has one consumer for each
// process, which queues that process's subscriptions by the time they opened.
//
// The invariant: a message reaches at most one instance of each process, and an instance takes the
// messages of a correlation buffer in order.
//
// The steps:
//
//  1. publish stores the message and adds it to the correlation buffer's buffer (buffered_messages.go).
//  2. An instance that opens a message wait sends a SubscriptionUpdate, and the consumer queues it.
//  3. When a consumer has both a message and a subscription, advance sends a delivery attempt
//     (delivery_attempt.go).
//  4. The instance takes the message in its turn, if its wait is still open. Either way it answers with another
//     SubscriptionUpdate, and the consumer goes on to its next attempt.
//  5. A consumer with nothing to offer lets a message start an instance, if the process has a start
//     event for it and the instance that it last started has ended.
//
// A consumer has one attempt in flight at a time, apart from those of pipelining.go. One attempt can carry many
// messages instead. ttl_extension.go keeps the messages alive that are in line for an instance which comes back.
type CorrelationBuffers struct {
	*state.State
	Models      *instances.Models
	Instances   *instances.Table
	KeptIDs     *keptid.Table
	Starts      *starts.Table
	StartEvents *starts.Events
	Outbox      *outbox.Outbox

	buffers   reuse.Values[buffer]
	published reuse.Values[record.Message]
	// short and shortNewest are the memory of encodeBuffer.
	short       record.CorrelationBuffer
	shortNewest record.BufferedMessage
	// delayed is the memory of Delays.
	delayed record.Message
	// freeingKey is set while the end of an instance lets the next message start one.
	freeingKey bool
}

// A correlation buffer is the decoded row of one name and correlation key. Changes to it are lost unless it is
// saved.
type buffer struct {
	record.CorrelationBuffer
	key                  rows.Key
	name, correlationKey string
	stored               bool
	memory               *record.Scratch
	// published is the newest message, while it is being published and equals its row. It saves a read.
	published *record.Message
	// keyRoom and consumerRoom are the memory of a usual key, and of a short list of consumers.
	keyRoom      [96]byte
	consumerRoom [2]*record.Consumer
}

// Load reads a correlation buffer, or makes an empty one. The result is valid until the next command. A message
// without a correlation key has a correlation buffer of its own, named by its id, unless it was referred; see
// starts.go.
func (mb *CorrelationBuffers) Load(slot uint32, name, correlationKey, messageID string) *buffer {
	b := mb.buffers.Zero(mb.Turn)
	b.Consumers = b.consumerRoom[:0]
	b.key = appendBufferKey(b.keyRoom[:0], slot, name, correlationKey, messageID)
	b.memory = &mb.Scratch
	b.name = name
	b.correlationKey = correlationKey
	row := mb.Rows.Get(b.key)
	rows.Check(mb.DecodeBuffer(row, &b.CorrelationBuffer))
	if only := b.Newest; only != nil && b.Last == 0 { // This undoes encodeBuffer, except for the message's id; see newestID.
		b.Newest = nil
		b.append(only)
	}
	b.stored = row != nil
	mb.prolongRefusals(b, mb.Meta.Now)
	return b
}

// loadFor loads the correlation buffer of a stored message.
func (mb *CorrelationBuffers) loadFor(key uint64, msg *record.Message) *buffer {
	if msg.Referred {
		return mb.Load(keys.Slot(key), msg.Name, "", "")
	}
	return mb.Load(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId)
}

// Save writes a correlation buffer's row, or deletes it if the correlation buffer has nothing left to remember.
func (mb *CorrelationBuffers) Save(b *buffer) {
	mb.sendWithheld(b)
	if b.Newest == nil && b.OlderCount == 0 {
		b.Consumers = slices.DeleteFunc(b.Consumers, func(consumer *record.Consumer) bool {
			return consumer.First == nil && consumer.Started == 0 && consumer.Parked == 0
		})
	}
	switch empty := b.Newest == nil && b.OlderCount == 0 && len(b.Consumers) == 0; {
	case !empty && b.stored:
		mb.Rows.Put(b.key, mb.encodeBuffer(b))
	case !empty:
		mb.Rows.Insert(b.key, mb.encodeBuffer(b))
	case b.stored:
		mb.Rows.Delete(b.key)
	}
}

// encodeBuffer leaves out of a correlation buffer with one message all that follows from that message. Most correlation
// buffers never get another, and their rows are keyed by hash, so every compaction copies them.
func (mb *CorrelationBuffers) encodeBuffer(b *buffer) []byte {
	only := b.Newest
	if b.Last != 1 || only == nil || only.Message != b.FirstMessage {
		return mb.Encode(b)
	}
	mb.shortNewest = record.BufferedMessage{Message: only.Message, Fingerprint: only.Fingerprint, ExpiresAt: only.ExpiresAt, TimeToLive: only.TimeToLive, StoredSerial: only.StoredSerial}
	mb.short = record.CorrelationBuffer{Newest: &mb.shortNewest, Consumers: b.Consumers, StartsDue: b.StartsDue}
	return mb.Encode(&mb.short)
}

// Consumer returns the consumer of a process, which it adds if there is none.
func (b *buffer) Consumer(processID string) *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.ProcessId == processID {
			return consumer
		}
	}
	added := b.memory.Consumers.Zero(b.memory.Turn)
	added.ProcessId = processID
	b.Consumers = append(b.Consumers, added)
	return added
}

// Message returns a stored message, or nil.
func (mb *CorrelationBuffers) Message(key uint64) *record.Message {
	return rows.Load[record.Message](mb.Rows, rows.In(rows.TableMessage).Key(key))
}

func (mb *CorrelationBuffers) messageOf(b *buffer, buffered *record.BufferedMessage) *record.Message {
	if b.published != nil && buffered == b.Newest {
		return b.published
	}
	return mb.Message(buffered.Message)
}

// Publish applies a Publish request. The request id is the message's id, so a repeat finds the first
// message.
func (mb *CorrelationBuffers) Publish(cmd *record.Command, op *api.Publish) state.Result {
	id := cmd.Request.RequestId
	bufferID := id
	if cmd.Referred {
		bufferID = ""
	}
	b := mb.Load(cmd.Slot, op.Name, op.CorrelationKey, bufferID)
	if mb.needsReconciliation(b, cmd, op) {
		return untilReconciled
	}
	first := mb.bufferedWithID(b, id)
	if refusal, isRefused := mb.outOfReach(cmd, op, first); isRefused {
		return refusal
	}
	if first != nil {
		if first.Fingerprint != cmd.Fingerprint {
			return state.Reused(id)
		}
		if mb.mustCheckTakers(first.Message) {
			return state.Result{Key: first.Message, Barrier: first.Message, Provisional: true}
		}
		if op.NeedsReceiver && !mb.hasReceiver(b, cmd.Definitions) && mb.withdraw(b, first.Message) {
			return noReceiver
		}
		return mb.publishAgain(cmd, b, first)
	}
	if result, known := mb.keptAnswer(cmd, op); known {
		return result
	}
	if op.CorrelationKey == "" && !cmd.Referred && mb.refer(cmd, op, b) {
		return state.Result{Ack: &record.Ack{Referred: true}}
	}
	if cmd.Deleted {
		return state.Refuse(api.Code_NOT_FOUND, "a process definition that the message is to start has been deleted, or has no start event for it: name another version")
	}
	survivors := mb.survivorsOf(cmd, op)
	if op.NeedsReceiver && survivors == nil && !mb.hasReceiver(b, cmd.Definitions) {
		return noReceiver
	}
	if mb.Meta.DiskNearlyFull && !mb.hasReceiver(b, cmd.Definitions) && !mb.reserveForMessage(op) {
		mb.noteRefusal(b)
		return state.RefuseForDisk("and no instance waits for this message")
	}
	if mb.cannotTime(op) {
		return mb.refuseForTime(b)
	}
	if consumer := b.congestedConsumer(); consumer != nil {
		mb.noteRefusal(b)
		return state.NoRoom(api.Reason_RECEIVER_BEHIND,
			"%d messages of this name and correlation key are already waiting to be taken by process %q; nothing was stored, try again later", MaxDelayedAcks, consumer.ProcessId)
	}
	if consumer := mb.overdueConsumer(b, op.TimeToLive); consumer != nil {
		mb.noteRefusal(b)
		return state.NoRoom(api.Reason_RECEIVER_BEHIND,
			"process %q is %d messages of this name and correlation key behind, and would not reach this one within its time to live; "+
				"nothing was stored, try again later", consumer.ProcessId, b.acknowledgedInLine(consumer))
	}

	mb.noteAcceptance(b)
	key := mb.NewKey(cmd.Slot)
	mb.Outbox.Barriers.Begin(key)
	msg := mb.published.New(mb.Turn, record.Message{
		Name: op.Name, CorrelationKey: op.CorrelationKey, MessageId: id, Variables: op.Content(),
		PublishedAt: mb.Meta.Now, ExpiresAt: mb.Meta.Now + op.TimeToLive, Position: b.Last + 1, Starts: cmd.Definitions, Referred: cmd.Referred,
	})
	msg.Deliveries = survivors
	msg.CheckedAfterLoss = mb.LatestLoss()
	msg.NeedsReceiver = op.NeedsReceiver
	msg.Momentary = mb.ClockMayStand && op.TimeToLive == 0
	mb.Rows.Insert(rows.In(rows.TableMessage).Key(key), mb.Encode(msg))
	mb.Sweeps.At(msg.ExpiresAt+mb.Meta.Settings.DedupWindow, state.SweepMessage, rows.NumberValue(key))
	buffered := mb.Buffered.New(mb.Turn, record.BufferedMessage{Message: key, Fingerprint: cmd.Fingerprint, MessageId: id})
	mb.enqueue(b, buffered, msg, op.TimeToLive)
	return mb.publicationResult(b, buffered)
}

// cannotTime reports whether nobody can say when a message would expire. By the cluster's time, a leap would shorten its life.
// By the shard's clocks, it would live too long if those are wrong.
func (mb *CorrelationBuffers) cannotTime(op *api.Publish) bool {
	return mb.TimeMayLeap && op.TimeToLive > 0
}

func (mb *CorrelationBuffers) refuseForTime(b *buffer) state.Result {
	mb.noteRefusal(b)
	return state.NoRoom(api.Reason_TIME_AHEAD,
		"this shard's clocks have jumped ahead, and a time to live cannot be set until the catalog says whether they are right; try again later")
}

// keptAnswer returns the reply to the repeat of a message that has been deleted, and reports whether its id is still known.
func (mb *CorrelationBuffers) keptAnswer(cmd *record.Command, op *api.Publish) (_ state.Result, known bool) {
	id := cmd.Request.RequestId
	return mb.KeptIDs.Answer(mb.KeptIDs.OfMessage(cmd.Slot, op.Name, op.CorrelationKey, id), id, cmd.Fingerprint)
}

var noReceiver = state.Refuse(api.Code_NOT_FOUND, "no instance waits for a message of this name and correlation key, and it can start none: publish it to have it kept")

// withdraw deletes a message that needs a receiver and has lost it, so that no wait can take it any more
// and its sender can be refused. It reports false if the message has been taken, or may be on its way.
func (mb *CorrelationBuffers) withdraw(b *buffer, key uint64) bool {
	msg := mb.Message(key)
	return len(msg.Deliveries) == 0 && mb.deleteUnlessInFlight(b, key, msg)
}

// WouldStart reports whether publishing a message with a correlation key would create an instance now. It would not
// if it is a repeat, or if each process that it can start has an instance that waits for it or that its key has started.
func (mb *CorrelationBuffers) WouldStart(cmd *record.Command, op *api.Publish) bool {
	mb.Turn++
	b := mb.Load(cmd.Slot, op.Name, op.CorrelationKey, "")
	if _, known := mb.keptAnswer(cmd, op); known || mb.bufferedWithID(b, cmd.Request.RequestId) != nil {
		return false
	}
	starts := op.Starts
	if len(starts) == 0 {
		starts = mb.StartEvents.LookUp(false, op.Name)
	}
	return slices.ContainsFunc(starts, func(definition uint64) bool {
		if !mb.Models.HasLogged(definition) {
			return true // Its process is unknown here.
		}
		consumer := b.Consumer(mb.Models.Definition(definition).ProcessId)
		return consumer.First == nil && consumer.Started == 0
	})
}

// hasReceiver reports whether a correlation buffer has a subscription, or one of some definitions is free to start.
func (mb *CorrelationBuffers) hasReceiver(b *buffer, starts []uint64) bool {
	subscribed := func(consumer *record.Consumer) bool { return consumer.First != nil }
	free := func(definition uint64) bool {
		return b.Consumer(mb.Models.Definition(definition).ProcessId).Started == 0
	}
	return slices.ContainsFunc(b.Consumers, subscribed) || slices.ContainsFunc(starts, free)
}

// publishAgain answers a repeat, which renews a message that has expired without being taken. Whether one that may be
// in flight has been taken is not known until that attempt is answered, so the repeat waits for that.
//
// An attempt that its sender has given up can arrive at any time, and must not bring the message to a later wait. So a
// renewal names the position at which the message has expired, and moves it. Any other repeat is only told that position.
// A late attempt has either named none, or one that the acknowledged attempt has used up.
func (mb *CorrelationBuffers) publishAgain(cmd *record.Command, b *buffer, known *record.BufferedMessage) state.Result {
	op := cmd.Request.GetPublish()
	msg := mb.toRenew(known)
	if msg == nil || !msg.LostByTaker && !mayRenew(op, msg) {
		return mb.publicationResult(b, known)
	}
	if consumer := b.attemptingConsumer(msg); consumer != nil {
		return mb.awaitAnswer(b, consumer, known.Message)
	}
	isNamed := op.Renews == msg.Position
	switch {
	case !isNamed && !msg.LostByTaker && !isPast(msg, mb.expiryOf(b, msg, false), mb.Meta.Now) && b.hasLoop():
		// A message that a loop has extended has not expired, and keeps its one place in the line.
		return mb.publicationResult(b, known)
	case mb.cannotTime(op):
		refusal := mb.refuseForTime(b)
		refusal.Ack = &record.Ack{RefusesRepeat: true}
		return refusal
	case !isNamed:
		return state.Result{Key: known.Message, ExpiredPosition: msg.Position}
	}
	mb.renew(cmd, b, known, msg)
	return mb.publicationResult(b, b.Newest)
}

// awaitAnswer has the publication of a message repeated once a consumer's attempt has been answered.
func (mb *CorrelationBuffers) awaitAnswer(b *buffer, consumer *record.Consumer, key uint64) state.Result {
	consumer.AttemptAwaited = true
	mb.Effects.Changed = append(mb.Effects.Changed, consumer.AttemptMessage)
	mb.Save(b)
	return state.Result{Key: key, Barrier: consumer.AttemptMessage, Provisional: true}
}

// toRenew returns a buffered message if a taker has lost it, or if its own time to live is over and no delivery of it is known. Otherwise it returns nil.
func (mb *CorrelationBuffers) toRenew(known *record.BufferedMessage) *record.Message {
	if known.ExpiresAt >= mb.Meta.Now && !mb.ClockMayStand && mb.LatestLoss() == 0 {
		return nil
	}
	if msg := mb.Message(known.Message); msg.LostByTaker || isPast(msg, msg.ExpiresAt, mb.Meta.Now) && len(msg.Deliveries) == 0 {
		return msg
	}
	return nil
}

// isPast reports whether a message that expires at some time has expired.
func isPast(msg *record.Message, expiry, now int64) bool { return msg.Momentary || expiry < now }

// renew gives a new time to live to a message.
//
// The consumers' cursors may have passed its place in the buffer, so it gets a second place at the
// end. It keeps the first too, so that a wait which opened in time, but whose subscription arrives
// late, gets it in the original order. A consumer skips whichever place it comes to second, because
// the message's row says which processes have taken it.
func (mb *CorrelationBuffers) renew(cmd *record.Command, b *buffer, known *record.BufferedMessage, msg *record.Message) {
	mb.moveToEnd(b, msg)
	timeToLive := cmd.Request.GetPublish().TimeToLive
	msg.ExpiresAt = mb.Meta.Now + timeToLive
	msg.Starts = cmd.Definitions
	msg.LostByTaker = false
	mb.Rows.Put(rows.In(rows.TableMessage).Key(known.Message), mb.Encode(msg))
	mb.enqueue(b, &record.BufferedMessage{Message: known.Message, Fingerprint: known.Fingerprint, MessageId: msg.MessageId, Renewal: true}, msg, timeToLive)
}

// moveToEnd gives a message the next position as its second, at which the caller must then buffer it.
func (mb *CorrelationBuffers) moveToEnd(b *buffer, msg *record.Message) {
	if msg.FirstPosition == 0 {
		msg.FirstPosition = msg.Position
	} else {
		mb.removeBuffered(b, msg.Position)
	}
	msg.Position = b.Last + 1
}

// enqueue adds a stored message to the end of its correlation buffer, and lets each consumer act on it.
func (mb *CorrelationBuffers) enqueue(b *buffer, buffered *record.BufferedMessage, msg *record.Message, timeToLive int64) {
	buffered.ExpiresAt = msg.ExpiresAt
	buffered.TimeToLive = timeToLive
	if mb.ClockMayStand {
		buffered.StoredSerial = mb.NextSerial()
	}
	mb.addBuffered(b, buffered)
	b.published = msg
	for _, definition := range msg.Starts {
		if consumer := b.Consumer(mb.Models.Definition(definition).ProcessId); !consumer.Startable {
			consumer.Startable = true
			consumer.StartCursor = b.Last - 1
		}
	}
	for _, consumer := range b.Consumers {
		if consumer.AckDelayedFrom == 0 && consumer.First != nil {
			consumer.AckDelayedFrom = buffered.Position
		}
	}
	mb.advanceConsumers(b, buffered.Message)
	mb.Save(b)
}

// OnSubscriptionUpdate applies what an instance says about one of its waits, which may be the answer
// to a delivery attempt. The updates of earlier waits that were sent along with it go first.
func (mb *CorrelationBuffers) OnSubscriptionUpdate(m *record.Envelope) state.Result {
	update := m.Wait
	b := mb.Load(m.Slot, update.Name, update.CorrelationKey, "")
	consumer := b.Consumer(update.ProcessId)
	if mb.mayLackDelivery(b, consumer) {
		return askAfterReconciliation
	}
	for _, earlier := range m.Before {
		its := b.Consumer(earlier.ProcessId)
		mb.applyUpdate(b, its, earlier)
		if its != consumer { // A migration has moved the instance to another process.
			mb.advance(b, its)
		}
	}
	mb.applyUpdate(b, consumer, update)
	mb.advance(b, consumer)
	mb.Save(b)
	if !update.Closed && b.awaitsFormerAnswer(update.Subscription) {
		return state.PutOff
	}
	return state.Result{Ack: mb.ackFor(b, update)}
}

// applyUpdate changes a consumer's attempt, intervals and queue. The consumer must be advanced afterwards.
func (mb *CorrelationBuffers) applyUpdate(b *buffer, consumer *record.Consumer, update *record.SubscriptionUpdate) {
	mb.notePassed(b, consumer, update)
	answersAttempt := mb.endAnsweredAttempt(b, consumer, update)
	mb.noteDeparture(b, consumer, update, answersAttempt)
	mb.placeSubscription(b, consumer, update)
	switch {
	case update.Successor == nil:
	case update.SuccessorProcessId != "" && update.SuccessorProcessId != consumer.ProcessId:
		mb.handOver(b, consumer, b.Consumer(update.SuccessorProcessId), update.Successor)
	case update.SuccessorProcessId != "" || answersAttempt:
		mb.addSubscription(b, consumer, update.Successor, nil)
	}
}

// placeSubscription queues, parks or removes the subscription of an update.
func (mb *CorrelationBuffers) placeSubscription(b *buffer, consumer *record.Consumer, update *record.SubscriptionUpdate) {
	t := update.Subscription
	if update.Closed {
		mb.removeSubscription(b, consumer, t)
		mb.unpark(b, consumer, t)
		return
	}
	switch known := cmp.Or(mb.findSubscription(b, consumer, t), mb.parked(b, consumer, t)); {
	case known == nil && update.Took != 0: // The wait's closing has overtaken this answer.
	case known != nil && known.Epoch >= t.Epoch:
	case update.Parked:
		mb.removeSubscription(b, consumer, t)
		parked := cmp.Or(known, mb.received(t))
		parked.Epoch = t.Epoch
		mb.park(b, consumer, parked)
		mb.scheduleReview(update)
	default:
		mb.removeSubscription(b, consumer, t)
		mb.unpark(b, consumer, t)
		mb.addSubscription(b, consumer, t, known)
	}
}

// endAttempt records which messages of a delivery attempt were taken, if any.
func (mb *CorrelationBuffers) endAttempt(b *buffer, consumer *record.Consumer, o *record.PipelinedAttempt, answer *record.SubscriptionUpdate) {
	if answer.Took == o.Message {
		mb.markTaken(consumer, o.Position, o.Message, answer.Subscription.Instance)
		for _, key := range answer.TookFollowing {
			mb.recordDelivery(consumer.ProcessId, key, answer.Subscription.Instance)
		}
		mb.Effects.Released = append(mb.Effects.Released, answer.TookFollowing...)
		consumer.LastFollowing = uint32(len(answer.TookFollowing))
		if !answer.LeftForSibling {
			mb.noteTaken(b, consumer, answer.Subscription.Instance, answer.TookThrough)
		}
	} else if consumer.PipelinedThrough != 0 {
		consumer.LeftBehind = true
	}
	mb.Effects.Released = append(mb.Effects.Released, o.Message)
}

// advance offers the consumer's next message to its first subscription that may take it. If there is nothing to offer,
// it lets messages start instances.
func (mb *CorrelationBuffers) advance(b *buffer, consumer *record.Consumer) {
	if consumer.Cursor > b.Last {
		panic(fmt.Sprintf("shard: the cursor of %q is at %d, but correlation buffer %q/%q ends at %d", consumer.ProcessId, consumer.Cursor, b.name, b.correlationKey, b.Last))
	}
	if consumer.AckDelayedFrom != 0 && consumer.First == nil {
		mb.releasePublications(b, consumer)
	}
	if consumer.AttemptTo != nil {
		mb.repeatAttemptAfterLoss(b, consumer)
		mb.pipelineAttempts(b, consumer)
		return
	}
	consumer.Searching = false
	consumer.LeftBehind = false
	if consumer.First != nil {
		if m := mb.nextMatch(b, consumer); m.buffered != nil {
			mb.attempt(b, consumer, m)
			mb.pipelineAttempts(b, consumer)
			return
		}
	}
	if consumer.AckDelayedFrom != 0 && consumer.Cursor < b.Last && !consumer.Searching {
		mb.releasePublications(b, consumer) // Its waits have overtaken the messages that are left.
	}
	consumer.AckDelayedFrom = 0 // The process has taken all that it may of the messages whose acknowledgements were delayed.
	if consumer.Startable {
		mb.startInstances(b, consumer)
	}
}

// markTaken records a delivery, and moves the consumer's cursor if the message was the next after it.
func (mb *CorrelationBuffers) markTaken(consumer *record.Consumer, position, key, instance uint64) {
	mb.recordDelivery(consumer.ProcessId, key, instance)
	if position == consumer.Cursor+1 {
		consumer.Cursor = position
	}
}

// recordDelivery adds a delivery to a message's row without decoding the row.
func (mb *CorrelationBuffers) recordDelivery(processID string, key, instance uint64) {
	// Two encoded messages, one after the other, decode as one.
	delivery, err := (&record.Message{Deliveries: []*api.Delivery{{ProcessId: processID, InstanceKey: instance}}}).MarshalVT()
	rows.Check(err)
	row := rows.In(rows.TableMessage).Key(key)
	stored := mb.Rows.Get(row)
	if mb.LatestLoss() != 0 && (stored == nil || takenBy(rows.Parse[record.Message](stored), processID)) {
		return // The answer is to a run that this shard has lost, or the delivery has been restored from a journal.
	}
	mb.Encoded = append(append(mb.Encoded[:0], stored...), delivery...)
	mb.Rows.Put(row, mb.Encoded)
}

func appendBufferKey(dst rows.Key, slot uint32, name, correlationKey, messageID string) rows.Key {
	key := append(dst, rows.TableBuffer).Slot(slot).Text(name).Text(correlationKey)
	if correlationKey == "" && messageID != "" {
		return key.Text(messageID)
	}
	return key
}

// BufferKey returns the key of the correlation buffer for the messages with a correlation key.
func BufferKey(slot uint32, name, correlationKey string) rows.Key {
	return appendBufferKey(make(rows.Key, 0, 128), slot, name, correlationKey, "")
}

// RowKey returns the key of a message's row.
func RowKey(message uint64) rows.Key { return rows.In(rows.TableMessage).Key(message) }

// BufferRow returns the key of the correlation buffer that a message was sent to, or nil if the message is gone.
func (mb *CorrelationBuffers) BufferRow(message uint64) rows.Key {
	msg := mb.Message(message)
	if msg == nil {
		return nil
	}
	return appendBufferKey(nil, keys.Slot(message), msg.Name, msg.CorrelationKey, msg.MessageId)
}
