package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// mailboxTable is the mailbox's side of message correlation, and messageWaits is the instance's side.
// It owns tableMessage, tableMailbox, tableMessageID, tableBuffered, tableMessageSubscription, tableLastTaken
// and tableStays.
//
// The problem: a message and the wait for it can come in either order, and the waiting instance can
// be on any shard. They meet in a mailbox. There is one for each name and correlation key, in the
// slot of that key. A mailbox buffers messages in order of arrival, and has one consumer for each
// process, which queues that process's subscriptions by the time they opened.
//
// The invariant: a message reaches at most one instance of each process, and an instance takes the
// messages of a mailbox in order.
//
// The steps:
//
//  1. publish stores the message and adds it to the mailbox's buffer (message_buffer.go).
//  2. An instance that opens a message wait sends a SubscriptionUpdate, and the consumer queues it.
//  3. When a consumer has both a message and a subscription, advance sends an offer
//     (message_offer.go).
//  4. The instance takes the message in its turn, if its wait is still open. Either way it answers with another
//     SubscriptionUpdate, and the consumer goes on to its next offer.
//  5. A consumer with nothing to offer lets a message start an instance, if the process has a start
//     event for it and the instance that it last started has ended.
//
// A consumer has one offer in flight at a time. With more, a message whose subscription had closed
// could go on to an instance that has already taken a later one. One offer can carry many messages
// instead. message_extension.go keeps the messages alive that are in line for an instance which comes back.
type mailboxTable struct {
	*state
	models      *modelTable
	instances   *instanceTable
	keptIDs     *keptIDs
	starts      *startTable
	startEvents *startEventTable
	outbox      *outbox

	pool mailboxPool
	// freeingKey is set while the end of an instance lets the next message start one.
	freeingKey bool
}

// A mailbox is the decoded row of one name and correlation key. Changes to it are lost unless it is
// saved.
type mailbox struct {
	record.Mailbox
	key                  rows.Key
	name, correlationKey string
	stored               bool
	// published is the newest message, while it is being published and equals its row. It saves a read.
	published *record.Message
}

// mailboxPool is the memory of the few mailboxes that a command uses. The next command
// finds it in the processor's cache.
type mailboxPool struct {
	boxes [4]mailbox
	used  int
}

func (r *mailboxPool) blank() *mailbox {
	if r.used == len(r.boxes) {
		return new(mailbox)
	}
	b := &r.boxes[r.used]
	*b = mailbox{Mailbox: record.Mailbox{Consumers: b.Consumers[:0]}, key: b.key[:0]}
	r.used++
	return b
}

// load reads a mailbox, or makes an empty one. The result is valid until the next command. A message
// without a correlation key has a mailbox of its own, named by its id, unless it was referred; see
// message_keyless.go.
func (mb *mailboxTable) load(slot uint32, name, correlationKey, messageID string) *mailbox {
	b := mb.pool.blank()
	b.key = append(b.key, tableMailbox).Slot(slot).Text(name).Text(correlationKey)
	b.name = name
	b.correlationKey = correlationKey
	if correlationKey == "" && messageID != "" {
		b.key = b.key.Text(messageID)
	}
	row := mb.rows.Get(b.key)
	rows.Decode(row, b)
	b.stored = row != nil
	mb.prolongRefusals(b, mb.meta.Now)
	return b
}

// release ends the use of all mailboxes.
func (mb *mailboxTable) release() { mb.pool.used = 0 }

// loadFor loads the mailbox of a stored message.
func (mb *mailboxTable) loadFor(key uint64, msg *record.Message) *mailbox {
	if msg.Referred {
		return mb.load(keys.Slot(key), msg.Name, "", "")
	}
	return mb.load(keys.Slot(key), msg.Name, msg.CorrelationKey, msg.MessageId)
}

// save writes a mailbox's row, or deletes it if the mailbox has nothing left to remember.
func (mb *mailboxTable) save(b *mailbox) {
	if b.Newest == nil && b.OlderCount == 0 {
		b.Consumers = slices.DeleteFunc(b.Consumers, func(consumer *record.Consumer) bool {
			return consumer.First == nil && consumer.Started == 0 && consumer.Parked == 0
		})
	}
	switch empty := b.Newest == nil && b.OlderCount == 0 && len(b.Consumers) == 0; {
	case !empty && b.stored:
		mb.rows.Put(b.key, mb.encode(b))
	case !empty:
		mb.rows.Insert(b.key, mb.encode(b))
	case b.stored:
		mb.rows.Delete(b.key)
	}
}

// consumer returns the consumer of a process, which it adds if there is none.
func (b *mailbox) consumer(processID string) *record.Consumer {
	for _, consumer := range b.Consumers {
		if consumer.ProcessId == processID {
			return consumer
		}
	}
	b.Consumers = append(b.Consumers, &record.Consumer{ProcessId: processID})
	return b.Consumers[len(b.Consumers)-1]
}

// message returns a stored message, or nil.
func (mb *mailboxTable) message(key uint64) *record.Message {
	return rows.Load[record.Message](mb.rows, rows.In(tableMessage).Key(key))
}

func (mb *mailboxTable) messageOf(b *mailbox, buffered *record.BufferedMessage) *record.Message {
	if b.published != nil && buffered == b.Newest {
		return b.published
	}
	return mb.message(buffered.Message)
}

// publish applies a Publish request. The request id is the message's id, so a repeat finds the first
// message.
func (mb *mailboxTable) publish(cmd *record.Command, op *api.Publish) Result {
	id := cmd.Request.RequestId
	boxID := id
	if cmd.Referred {
		boxID = ""
	}
	b := mb.load(cmd.Slot, op.Name, op.CorrelationKey, boxID)
	if first := mb.bufferedWithID(b, id); first != nil {
		if first.Fingerprint != cmd.Fingerprint {
			return reused(id)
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
		return Result{Receipt: &record.Receipt{Referred: true}}
	}
	if op.NeedsReceiver && !mb.hasReceiver(b, cmd.Definitions) {
		return noReceiver
	}
	if mb.meta.DiskNearlyFull && !mb.hasReceiver(b, cmd.Definitions) && !mb.reserveForMessage(op) {
		mb.noteRefusal(b)
		return refuseForDisk("and no instance waits for this message")
	}
	if consumer := b.congestedConsumer(); consumer != nil {
		mb.noteRefusal(b)
		return refuse(api.Code_RESOURCE_EXHAUSTED,
			"%d messages of this name and correlation key are already waiting to be taken by process %q; nothing was stored, try again later", maxDelayedAcks, consumer.ProcessId)
	}
	if consumer := mb.overdueConsumer(b, op.TimeToLive); consumer != nil {
		mb.noteRefusal(b)
		return refuse(api.Code_RESOURCE_EXHAUSTED,
			"process %q is %d messages of this name and correlation key behind, and would not reach this one within its time to live; "+
				"nothing was stored, try again later", consumer.ProcessId, b.acknowledgedInLine(consumer))
	}

	mb.noteAcceptance(b)
	key := mb.newKey(cmd.Slot)
	msg := &record.Message{
		Name: op.Name, CorrelationKey: op.CorrelationKey, MessageId: id, Variables: op.Variables,
		PublishedAt: mb.meta.Now, ExpiresAt: mb.meta.Now + op.TimeToLive, Position: b.Last + 1, Starts: cmd.Definitions, Referred: cmd.Referred,
	}
	msg.NeedsReceiver = op.NeedsReceiver
	msg.Momentary = mb.ClockMayStand && op.TimeToLive == 0
	mb.rows.Insert(rows.In(tableMessage).Key(key), mb.encode(msg))
	mb.sweeps.at(msg.ExpiresAt+mb.meta.Settings.DedupWindow, sweepMessage, rows.NumberValue(key))
	mb.enqueue(b, &record.BufferedMessage{Message: key, Fingerprint: cmd.Fingerprint, MessageId: id}, msg, op.TimeToLive)
	return mb.publicationResult(b, key)
}

// keptAnswer returns the reply to the repeat of a message that has been deleted, and reports whether its id is still known.
func (mb *mailboxTable) keptAnswer(cmd *record.Command, op *api.Publish) (_ Result, known bool) {
	id := cmd.Request.RequestId
	return mb.keptIDs.answer(keptMessageKey(cmd.Slot, op.Name, op.CorrelationKey, id), id, cmd.Fingerprint)
}

var noReceiver = refuse(api.Code_NOT_FOUND, "no instance waits for a message of this name and correlation key, and it can start none: publish it to have it kept")

// withdraw deletes a message that needs a receiver and has lost it, so that no wait can take it any more
// and its sender can be refused. It reports false if the message has been taken, or may be on its way.
func (mb *mailboxTable) withdraw(b *mailbox, key uint64) bool {
	msg := mb.message(key)
	return len(msg.Deliveries) == 0 && mb.deleteUnlessOffered(b, key, msg)
}

// wouldStart reports whether publishing a message with a correlation key would create an instance now. It would not
// if it is a repeat, or if each process that it can start has an instance that waits for it or that its key has started.
func (mb *mailboxTable) wouldStart(cmd *record.Command, op *api.Publish) bool {
	mb.release()
	b := mb.load(cmd.Slot, op.Name, op.CorrelationKey, "")
	if _, known := mb.keptAnswer(cmd, op); known || mb.bufferedWithID(b, cmd.Request.RequestId) != nil {
		return false
	}
	return slices.ContainsFunc(mb.startEvents.lookUp(false, op.Name), func(definition uint64) bool {
		consumer := b.consumer(mb.models.Definition(definition).ProcessId)
		return consumer.First == nil && consumer.Started == 0
	})
}

// hasReceiver reports whether a mailbox has a subscription, or one of some definitions is free to start.
func (mb *mailboxTable) hasReceiver(b *mailbox, starts []uint64) bool {
	subscribed := func(consumer *record.Consumer) bool { return consumer.First != nil }
	free := func(definition uint64) bool {
		return b.consumer(mb.models.Definition(definition).ProcessId).Started == 0
	}
	return slices.ContainsFunc(b.Consumers, subscribed) || slices.ContainsFunc(starts, free)
}

// publishAgain answers a repeat, which renews a message that has expired without being taken. Whether one that may be
// on offer has been taken is not known until that offer is answered, so the repeat waits for that.
func (mb *mailboxTable) publishAgain(cmd *record.Command, b *mailbox, known *record.BufferedMessage) Result {
	if msg := mb.expiredUntaken(known); msg != nil {
		if consumer := b.offerer(msg); consumer != nil {
			return mb.awaitAnswer(b, consumer, known.Message)
		}
		// A message that a loop has extended has not expired, and keeps its one place in the line.
		if isPast(msg, mb.expiryOf(b, msg), mb.meta.Now) || !b.hasLoop() {
			mb.renew(cmd, b, known, msg)
		}
	}
	return mb.publicationResult(b, known.Message)
}

// awaitAnswer has the publication of a message repeated once a consumer's offer has been answered.
func (mb *mailboxTable) awaitAnswer(b *mailbox, consumer *record.Consumer, key uint64) Result {
	consumer.OfferAwaited = true
	mb.save(b)
	return Result{Key: key, Hold: consumer.OfferedMessage, Provisional: true}
}

// expiredUntaken returns a buffered message if its own time to live is over and no delivery of it is known, or else nil.
func (mb *mailboxTable) expiredUntaken(known *record.BufferedMessage) *record.Message {
	if known.ExpiresAt >= mb.meta.Now && !mb.ClockMayStand {
		return nil
	}
	if msg := mb.message(known.Message); isPast(msg, msg.ExpiresAt, mb.meta.Now) && len(msg.Deliveries) == 0 {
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
func (mb *mailboxTable) renew(cmd *record.Command, b *mailbox, known *record.BufferedMessage, msg *record.Message) {
	if msg.FirstPosition == 0 {
		msg.FirstPosition = msg.Position
	} else {
		mb.removeBuffered(b, msg.Position)
	}
	msg.Position = b.Last + 1
	timeToLive := cmd.Request.GetPublish().TimeToLive
	msg.ExpiresAt = mb.meta.Now + timeToLive
	msg.Starts = cmd.Definitions
	mb.rows.Put(rows.In(tableMessage).Key(known.Message), mb.encode(msg))
	mb.enqueue(b, &record.BufferedMessage{Message: known.Message, Fingerprint: known.Fingerprint, MessageId: msg.MessageId, Renewal: true}, msg, timeToLive)
}

// enqueue adds a stored message to the end of its mailbox, and lets each consumer act on it.
func (mb *mailboxTable) enqueue(b *mailbox, buffered *record.BufferedMessage, msg *record.Message, timeToLive int64) {
	buffered.ExpiresAt = msg.ExpiresAt
	buffered.TimeToLive = timeToLive
	mb.addBuffered(b, buffered)
	b.published = msg
	for _, definition := range msg.Starts {
		if consumer := b.consumer(mb.models.Definition(definition).ProcessId); !consumer.Startable {
			consumer.Startable = true
			consumer.StartCursor = b.Last - 1
		}
	}
	for _, consumer := range b.Consumers {
		if consumer.HeldFrom == 0 && consumer.First != nil {
			consumer.HeldFrom = buffered.Position
		}
	}
	mb.advanceConsumers(b, buffered.Message)
	mb.save(b)
}

// onSubscriptionUpdate applies what an instance says about one of its waits, which may be the answer
// to an offer. The updates of earlier waits that were sent along with it go first.
func (mb *mailboxTable) onSubscriptionUpdate(m *record.Envelope, clockUnchecked bool) Result {
	update := onOwnClock(m.Wait, m.ClockOffset)
	b := mb.load(m.Slot, update.Name, update.CorrelationKey, "")
	consumer := b.consumer(update.ProcessId)
	if clockUnchecked && opens(update) && mb.mayHaveExpiredFor(b, consumer) {
		return Result{Receipt: &record.Receipt{AskAgain: true}}
	}
	for _, earlier := range m.Before {
		its := b.consumer(earlier.ProcessId)
		mb.applyUpdate(b, its, onOwnClock(earlier, m.ClockOffset))
		if its != consumer { // A migration has moved the instance to another process.
			mb.advance(b, its)
		}
	}
	mb.applyUpdate(b, consumer, update)
	mb.advance(b, consumer)
	mb.save(b)
	if !update.Closed && b.awaitsFormerAnswer(update.Subscription) {
		return putOff
	}
	return Result{Receipt: mb.receiptFor(b, update)}
}

// mayHaveExpiredFor reports whether a message that a process has not taken may have expired. Only then
// do the clocks decide what a new wait takes.
func (mb *mailboxTable) mayHaveExpiredFor(b *mailbox, consumer *record.Consumer) bool {
	switch next := consumer.Cursor + 1; {
	case len(consumer.Skips) > 0:
		return true
	case next > b.Last || isHeld(consumer, next):
		return false
	default:
		return b.Newest.GetPosition() != next || b.Newest.ExpiresAt < mb.meta.Now
	}
}

// onOwnClock converts the times of an update from another shard. That of a wait's opening also names the wait, so its leeway changes instead.
func onOwnClock(update *record.SubscriptionUpdate, offset int64) *record.SubscriptionUpdate {
	if offset == 0 {
		return update
	}
	update = proto.CloneOf(update)
	if update.LeftAt != 0 {
		update.LeftAt += offset
	}
	for _, t := range []*record.Subscription{update.Subscription, update.Successor} {
		if t != nil {
			t.Leeway -= offset
		}
		if away := t.GetAway(); away != nil {
			away.Since += offset
			away.Until += offset
		}
	}
	return update
}

// applyUpdate changes a consumer's offer, stays and queue. The consumer must be advanced afterwards.
func (mb *mailboxTable) applyUpdate(b *mailbox, consumer *record.Consumer, update *record.SubscriptionUpdate) {
	answersOffer := sameWait(consumer.OfferedTo, update.Subscription) &&
		(update.Closed || update.Took == consumer.OfferedMessage || update.DeclinedBefore > consumer.OfferSerial)
	if answersOffer {
		mb.endOffer(b, consumer, update)
	}
	mb.noteDeparture(b, consumer, update, answersOffer)
	mb.placeSubscription(b, consumer, update)
	switch {
	case update.Successor == nil:
	case update.SuccessorProcessId != "" && update.SuccessorProcessId != consumer.ProcessId:
		mb.handOver(b, consumer, b.consumer(update.SuccessorProcessId), update.Successor)
	case update.SuccessorProcessId != "" || answersOffer:
		mb.addSubscription(b, consumer, update.Successor, nil)
	}
}

// placeSubscription queues, parks or removes the subscription of an update.
func (mb *mailboxTable) placeSubscription(b *mailbox, consumer *record.Consumer, update *record.SubscriptionUpdate) {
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
		parked := cmp.Or(known, mb.received(b, t))
		parked.Epoch = t.Epoch
		mb.park(b, consumer, parked)
	default:
		mb.removeSubscription(b, consumer, t)
		mb.unpark(b, consumer, t)
		mb.addSubscription(b, consumer, t, known)
	}
}

// endOffer records which messages of the consumer's offer were taken, if any.
func (mb *mailboxTable) endOffer(b *mailbox, consumer *record.Consumer, answer *record.SubscriptionUpdate) {
	if answer.Took == consumer.OfferedMessage {
		mb.markTaken(consumer, consumer.OfferedPosition, consumer.OfferedMessage, answer.Subscription.Instance)
		for _, key := range answer.TookFollowing {
			mb.recordDelivery(consumer, key, answer.Subscription.Instance)
		}
		mb.effects.Released = append(mb.effects.Released, answer.TookFollowing...)
		consumer.LastFollowing = uint32(len(answer.TookFollowing))
		mb.noteTaken(b, consumer, answer.Subscription.Instance, answer.TookThrough)
	}
	mb.effects.Released = append(mb.effects.Released, consumer.OfferedMessage)
	consumer.OfferedTo = nil
	consumer.OfferedMessage = 0
	consumer.OfferedPosition = 0
	consumer.OfferedThrough = 0
	consumer.OfferSerial = 0
	consumer.OfferedAfterLoss = 0
	consumer.OfferAwaited = false
}

// advance offers the consumer's next message to its first subscription that may take it. If there is nothing to offer,
// it lets messages start instances.
func (mb *mailboxTable) advance(b *mailbox, consumer *record.Consumer) {
	if consumer.Cursor > b.Last {
		panic(fmt.Sprintf("shard: the cursor of %q is at %d, but mailbox %q/%q ends at %d", consumer.ProcessId, consumer.Cursor, b.name, b.correlationKey, b.Last))
	}
	if consumer.HeldFrom != 0 && consumer.First == nil {
		mb.releasePublications(b, consumer)
	}
	if consumer.OfferedTo != nil {
		mb.offerAgainAfterLoss(b, consumer)
		return
	}
	consumer.Searching = false
	if consumer.First != nil {
		if m := mb.nextMatch(b, consumer); m.buffered != nil {
			mb.offer(b, consumer, m)
			return
		}
	}
	if consumer.HeldFrom != 0 && consumer.Cursor < b.Last && !consumer.Searching {
		mb.releasePublications(b, consumer) // Its waits have overtaken the messages that are left.
	}
	consumer.HeldFrom = 0 // The process has taken all that it may of the messages whose acknowledgements were delayed.
	if consumer.Startable {
		mb.startInstances(b, consumer)
	}
}

// startInstances lets buffered messages start instances of the consumer's process. A correlation key
// has one active instance at a time. Without a key, every message starts one.
func (mb *mailboxTable) startInstances(b *mailbox, consumer *record.Consumer) {
	for first := true; consumer.Started == 0; first = false {
		buffered, msg := mb.nextForStart(b, consumer)
		if buffered == nil || b.correlationKey != "" && mb.isReservedFor(b, consumer, msg) {
			return
		}
		if !first && !mb.mayStartMore() {
			mb.putOffStarts(b, buffered.Message)
			return
		}
		var instance uint64
		mb.causedBy(mb.causeOfStart(consumer, buffered), func() { instance = mb.startInstance(b, consumer, buffered, msg) })
		mb.markTaken(consumer, buffered.Position, buffered.Message, instance)
		b.published = nil
		if b.correlationKey != "" {
			consumer.Started = instance
		}
	}
}

// causeOfStart returns the cause of the instance that a message starts. Its publication waits for that, or else
// whatever has ended the instance before it.
func (mb *mailboxTable) causeOfStart(consumer *record.Consumer, buffered *record.BufferedMessage) cause {
	c := mb.heldBy(buffered.Message)
	if mb.freeingKey {
		c = mb.cause
	}
	c.from = max(storedAt(buffered), consumer.StartedEndedAt)
	c.late = c.late || c.from < mb.meta.Now
	return c
}

// startedBy returns the version of a process that a message can start, or nil.
func (mb *mailboxTable) startedBy(msg *record.Message, processID string) *model {
	for _, definition := range msg.Starts {
		if mb.models.Definition(definition).ProcessId == processID {
			return mb.models.process(definition)
		}
	}
	return nil
}

// markTaken records a delivery, and moves the consumer's cursor if the message was the next after it.
func (mb *mailboxTable) markTaken(consumer *record.Consumer, position, key, instance uint64) {
	mb.recordDelivery(consumer, key, instance)
	if position == consumer.Cursor+1 {
		consumer.Cursor = position
	}
}

// recordDelivery adds a delivery to a message's row without decoding the row.
func (mb *mailboxTable) recordDelivery(consumer *record.Consumer, key, instance uint64) {
	// Two encoded messages, one after the other, decode as one.
	delivery, err := (&record.Message{Deliveries: []*api.Delivery{{ProcessId: consumer.ProcessId, InstanceKey: instance}}}).MarshalVT()
	rows.Check(err)
	row := rows.In(tableMessage).Key(key)
	stored := mb.rows.Get(row)
	if stored == nil && mb.latestLoss() != 0 {
		return // The answer is to a run that this shard has lost.
	}
	mb.encoded = append(append(mb.encoded[:0], stored...), delivery...)
	mb.rows.Put(row, mb.encoded)
}

// reportStartedInstanceEnded tells the mailbox that started an instance that the instance has ended.
// It sends an envelope, because that mailbox may be loaded and half changed by the caller that is
// running the instance.
func (mb *mailboxTable) reportStartedInstanceEnded(i *instance) {
	if i.StartCorrelationKey != "" {
		mb.outbox.follow(&record.Envelope{Slot: keys.Slot(i.Key), StartedInstanceEnded: &record.StartedInstanceEnded{
			Name: i.StartMessage, CorrelationKey: i.StartCorrelationKey, ProcessId: i.ModelAt(1).ID, Instance: i.Key, Since: mb.cause.from,
		}})
	}
}

// onStartedInstanceEnded lets the next buffered message start an instance.
func (mb *mailboxTable) onStartedInstanceEnded(m *record.Envelope) {
	v := m.StartedInstanceEnded
	b := mb.load(m.Slot, v.Name, v.CorrelationKey, "")
	consumer := b.consumer(v.ProcessId)
	if consumer.Started != v.Instance {
		return
	}
	consumer.Started = 0
	consumer.StartedEndedAt = v.Since
	consumer.StartedEndedAfter = mb.lastBeforeClaim(b)
	mb.freeingKey = true
	mb.advance(b, consumer)
	mb.freeingKey = false
	mb.save(b)
}

func messageSubscriptionKey(b *mailbox, consumer *record.Consumer, t *record.Subscription) rows.Key {
	return appendPlace(b.key.Under(tableMessageSubscription).Text(consumer.ProcessId), t)
}

// appendPlace appends the fields by which subscriptions are ordered in their queue.
func appendPlace(key rows.Key, t *record.Subscription) rows.Key {
	return key.Time(t.OpenedAt - t.Lateness).Key(t.Instance).Number(t.Wait)
}

func (mb *mailboxTable) isSubscribed(b *mailbox, consumer *record.Consumer, t *record.Subscription) bool {
	return mb.findSubscription(b, consumer, t) != nil
}

// findSubscription returns a subscription as the consumer has it queued, or nil.
func (mb *mailboxTable) findSubscription(b *mailbox, consumer *record.Consumer, t *record.Subscription) *record.Subscription {
	if sameWait(consumer.First, t) {
		return consumer.First
	}
	if consumer.Queued == 0 {
		return nil
	}
	return rows.Load[record.Subscription](mb.rows, messageSubscriptionKey(b, consumer, t))
}

// received returns what the mailbox keeps of a subscription that it has just heard of.
func (mb *mailboxTable) received(b *mailbox, t *record.Subscription) *record.Subscription {
	return &record.Subscription{
		Instance: t.Instance, Wait: t.Wait, OpenedAt: t.OpenedAt, Lateness: t.Lateness, Away: t.Away, Epoch: t.Epoch, TopInstance: t.TopInstance,
		Returns: t.Returns, StaysOpen: t.StaysOpen, QueuedAfter: mb.lastBeforeClaim(b),
		Leeway: max(t.Leeway, t.OpenedAt-mb.meta.Now), // However the two shards' clocks differ, the wait is open by now.
	}
}

// addSubscription queues a subscription by the time from which it counts as open. The first in the queue then has a
// claim to every message that a later one has a claim to, apart from extensions. known is what the mailbox had of it in an earlier epoch, or nil.
func (mb *mailboxTable) addSubscription(b *mailbox, consumer *record.Consumer, received, known *record.Subscription) {
	if mb.isSubscribed(b, consumer, received) || mb.parked(b, consumer, received) != nil || b.awaitsFormerAnswer(received) {
		return
	}
	t := cmp.Or(known, mb.received(b, received))
	t.Epoch = received.Epoch
	mb.carryOver(b, consumer, t, received.FormerProcessIds)
	if consumer.First == nil {
		consumer.First = t
		return
	}
	key := messageSubscriptionKey(b, consumer, t)
	if firstKey := messageSubscriptionKey(b, consumer, consumer.First); bytes.Compare(key, firstKey) < 0 {
		consumer.First, t, key = t, consumer.First, firstKey
	}
	mb.rows.Insert(key, mb.encode(t))
	consumer.Queued++
	includeInSearch(consumer, t)
}

// removeSubscription takes a subscription out of the queue, if it is there.
func (mb *mailboxTable) removeSubscription(b *mailbox, consumer *record.Consumer, t *record.Subscription) {
	known := mb.findSubscription(b, consumer, t)
	if known == nil {
		return
	}
	if known == consumer.First && consumer.Queued == 0 {
		consumer.First = nil
		return
	}
	key := messageSubscriptionKey(b, consumer, known)
	if known == consumer.First {
		key = mb.rows.FirstKeys(key, b.key.Under(tableMessageSubscription).Text(consumer.ProcessId).End(), 1)[0]
		consumer.First = rows.Load[record.Subscription](mb.rows, key)
	}
	mb.rows.Delete(key)
	consumer.Queued--
}
