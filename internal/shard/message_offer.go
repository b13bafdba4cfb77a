package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An instance that loops on one correlation key must not pay a round trip between two shards for each
// message. It must also take the messages in order, which several offers in flight at once could not
// ensure. So one offer carries a run of messages:
//
//  1. The mailbox offers its next message to its first subscription. If that wait stays open, or may
//     be followed at once by another, the offer also carries the next messages, in order.
//  2. The wait takes the first. For as long as the instance is then waiting at the same mailbox
//     again, it takes the next, in a step of its own. The mailbox never learns of the waits in
//     between.
//  3. The answer lists what was taken, which is always the beginning of the run, and names the wait
//     with which the instance has come back. The rest of the run is offered again.
//
// The length of a run follows what the last one delivered, so that little is sent in vain to an
// instance that could come back but does not.
const (
	maxFollowing      = 511
	maxFollowingBytes = 256 << 10
	followingGrowth   = 4
	// maxRunWork leaves most of a batch to the other commands of the commit.
	maxRunWork = process.BatchWork / 6
)

// offer sends a message, and perhaps those after it, to a subscription.
func (mb *mailboxTable) offer(b *mailbox, consumer *record.Consumer, next match) {
	t := next.subscription
	buffered := next.buffered
	msg := next.message
	if consumer.OfferedTo != nil {
		panic(fmt.Sprintf("shard: message %d is offered to %q while message %d still is", buffered.Message, consumer.ProcessId, consumer.OfferedMessage))
	}
	consumer.OfferedTo = t
	consumer.OfferedMessage = buffered.Message
	consumer.OfferedPosition = buffered.Position
	consumer.OfferedAfterLoss = mb.latestLoss()
	m := &record.Envelope{Slot: keys.Slot(t.Instance), Variables: msg.Variables, Offer: &record.Offer{
		Name: b.name, CorrelationKey: b.correlationKey, ProcessId: consumer.ProcessId,
		Subscription: t, Message: buffered.Message, MessageId: msg.MessageId, Position: buffered.Position, TimeToLive: buffered.TimeToLive,
	}}
	m.Offer.AfterLoss = mb.latestLoss()
	m.Offer.NothingOwed = !mayOweAcknowledged(consumer)
	if t.Returns || t.StaysOpen {
		mb.addFollowing(b, consumer, m)
	}
	// After a loss, this replaces the same offer. That may have had a longer run, which the instance may have taken.
	replacedLast := b.shortenAwaitedOffer(t, buffered.Position, 0)
	if consumer.BarrierFrom != 0 || b.AwaitsOffers {
		b.awaitOffer(m.Offer, replacedLast)
	}
	mb.outbox.send(m)
}

// addFollowing adds to an offer the messages after its first. It leaves one for each other
// subscription in the queue.
func (mb *mailboxTable) addFollowing(b *mailbox, consumer *record.Consumer, m *record.Envelope) {
	o := m.Offer
	behind := b.Last - o.Position
	if behind <= consumer.Queued {
		return
	}
	limit := int(min(behind-consumer.Queued, maxFollowing, followingGrowth*uint64(consumer.LastFollowing+1)))
	c := mb.claimOf(b, consumer, o.Subscription)
	size := 0
	mb.scanBuffer(b, o.Position, func(buffered *record.BufferedMessage) bool {
		if !c.covers(buffered) || buffered.Renewal && carries(o, buffered.Message) {
			return false
		}
		msg := mb.messageOf(b, buffered)
		size += len(msg.Variables)
		if !c.wants(msg) || size > maxFollowingBytes {
			return false
		}
		o.Following = append(o.Following, &record.FollowingMessage{
			Message: buffered.Message, MessageId: msg.MessageId, Position: buffered.Position, TimeToLive: buffered.TimeToLive,
		})
		m.FollowingVariables = append(m.FollowingVariables, msg.Variables)
		return len(o.Following) < limit
	})
}

func carries(o *record.Offer, message uint64) bool {
	return o.Message == message || slices.ContainsFunc(o.Following, func(f *record.FollowingMessage) bool { return f.Message == message })
}

// onOffer lets an instance take what it can of an offer, and answers.
func (mw *messageWaits) onOffer(m *record.Envelope) {
	o := m.Offer
	update := &record.SubscriptionUpdate{Name: o.Name, CorrelationKey: o.CorrelationKey, ProcessId: o.ProcessId, Subscription: o.Subscription}
	answer := &record.Envelope{Slot: keys.SlotOf(mw.Salt, o.CorrelationKey), Wait: update}
	i := mw.instances.get(o.Subscription.Instance)
	if i != nil {
		mw.fanouts.deliverOwed(i)
		mw.calls.timeOutIfDue(i, nil)
		// If earlier paths are about to end the wait's scope, the message must pass to the next taker.
		if w := i.Wait(o.Subscription.Wait); awaitsOffer(w, o) {
			mw.fanouts.runPathsBefore(i, w)
		}
	}
	if i == nil || !awaitsOffer(i.Wait(o.Subscription.Wait), o) {
		mw.answerForClosedWait(o, answer)
		return
	}
	// An offer without a message ends here too.
	earlier := mw.took(i.Key, o.Subscription.Wait)
	if mw.isRepeat(i, o, earlier) {
		return
	}
	// The mailbox drops such a wait as if it had closed. The message stays in line for the next taker.
	if i.IsClosedToPublications(i.Wait(o.Subscription.Wait)) {
		update.LeftAt = cmp.Or(earlier.GetLeftAt(), mw.leftAt(i.Instance))
		declined := cmp.Or(earlier, new(record.SubscriptionUpdate))
		declined.LeftAt = update.LeftAt
		mw.rows.Put(tookKey(i.Key, o.Subscription.Wait), mw.encode(declined))
		mw.answerForClosedWait(o, answer)
		return
	}

	if mw.answering != nil {
		panic(fmt.Sprintf("shard: instance %d is offered a message while instance %d is taking one", i.Key, mw.answering.instance.Key))
	}
	mw.barriers.continueFromOpening(answer)
	a := &offerTaking{waits: mw, instance: i, offer: o}
	mw.answering = a
	lastStep := a.takeRun(m)
	mw.answering = nil

	for n, w := range a.opened {
		opening := mw.opening(i.Instance, w)
		if n == 0 && !slices.ContainsFunc(opening.Before, opens) {
			update.Successor = opening.Wait.Subscription
			if o.NothingOwed {
				// The mailbox goes on holding publications for this instance, so a busy loop need not block its barrier.
				opening.BarrierInstance = 0
			}
		}
		mw.outbox.send(opening)
	}
	copyTook(update, &a.took)
	if w := i.Wait(o.Subscription.Wait); w != nil {
		if !o.NothingOwed {
			answer.BarrierInstance = i.Key // The answer replaces the opening, and more messages may be owed.
		}
		if o.AfterLoss < mw.latestLoss() {
			// The mailbox may have dropped the wait since it made the offer, and this answer replaces the wait's announcement.
			answer.Before = []*record.SubscriptionUpdate{mw.updateForOpen(i.Instance, w).Wait}
		}
		a.took.NothingOwed = o.NothingOwed
		a.took.AfterLoss = o.AfterLoss
		mw.rows.Put(tookKey(i.Key, w.ID), mw.encode(&a.took))
	} else {
		update.Closed = true
		update.LeftAt = mw.leftAt(i.Instance)
		if earlier != nil {
			mw.rows.Delete(tookKey(i.Key, o.Subscription.Wait))
		}
	}
	mw.outbox.send(answer)
	mw.instances.record(i, lastStep)
}

// openingOfSuccessor returns the update which says that the wait named in Successor has opened.
func openingOfSuccessor(answer *record.SubscriptionUpdate) *record.SubscriptionUpdate {
	processID := cmp.Or(answer.SuccessorProcessId, answer.ProcessId)
	return &record.SubscriptionUpdate{Name: answer.Name, CorrelationKey: answer.CorrelationKey, ProcessId: processID, Subscription: answer.Successor}
}

// An offerTaking is an instance taking the messages of one offer.
type offerTaking struct {
	waits    *messageWaits
	instance *instance
	offer    *record.Offer
	// opened holds the waits at the offer's mailbox that the run's steps have opened, and that are still
	// open, oldest first. The mailbox has not been told of them.
	opened []*process.Wait
	// took has the fields of the answer that say what was taken.
	took record.SubscriptionUpdate
}

// takeRun takes as many of the offer's messages as it can. It records all its steps but the last,
// which it returns.
func (a *offerTaking) takeRun(m *record.Envelope) (lastStep []byte) {
	o := a.offer
	since := a.waits.runner.Work()
	step := a.take(o.Subscription.Wait, o.MessageId, process.Message{Key: o.Message, TimeToLive: o.TimeToLive, Variables: m.Variables})
	a.took.Took = o.Message
	a.took.TookThrough = o.Position
	for n, next := range o.Following {
		w := a.nextWait()
		if w == nil || a.waits.runner.Work()-since >= maxRunWork || a.waits.meter.Exhausted() {
			break
		}
		a.waits.instances.record(a.instance, step)
		step = a.take(w.ID, next.MessageId, process.Message{Key: next.Message, TimeToLive: next.TimeToLive, Variables: m.FollowingVariables[n]})
		a.took.TookFollowing = append(a.took.TookFollowing, next.Message)
		a.took.TookThrough = next.Position
	}
	return step
}

func (a *offerTaking) take(waitID uint64, messageID string, m process.Message) (step []byte) {
	m.Name = a.offer.Name
	m.CorrelationKey = a.offer.CorrelationKey
	return a.waits.runner.Correlate(a.instance.Instance, process.Cause{Time: a.waits.meta.Now, RequestID: messageID}, waitID, m)
}

// nextWait returns the wait that can take the next message of the run, or nil.
func (a *offerTaking) nextWait() *process.Wait {
	if w := a.instance.Wait(a.offer.Subscription.Wait); w != nil {
		return w // The mailbox has judged its claim.
	}
	// A wait that has just opened has a claim to all that the last one had, because no time lies between them.
	if len(a.opened) == 0 || a.instance.IsClosedToPublications(a.opened[0]) {
		return nil
	}
	return a.opened[0]
}

// concerns reports whether a wait is one of the taking instance, at the offer's mailbox. a may be nil.
func (a *offerTaking) concerns(inst *process.Instance, w *process.Wait) bool {
	return a != nil && inst.Key == a.instance.Key && w.Name == a.offer.Name && w.CorrelationKey == a.offer.CorrelationKey
}

// defersOpening reports whether the opening of a wait is kept back, because the wait may yet take a
// message of the run. a may be nil.
func (a *offerTaking) defersOpening(inst *process.Instance, w *process.Wait) bool {
	if !a.concerns(inst, w) {
		return false
	}
	a.opened = append(a.opened, w)
	return true
}

// absorbsClosing reports whether a wait's closing needs no update of its own, because the answer will
// tell of it or because its opening was kept back. a may be nil.
func (a *offerTaking) absorbsClosing(inst *process.Instance, w *process.Wait) bool {
	if a == nil || inst.Key != a.instance.Key {
		return false
	}
	if n := slices.Index(a.opened, w); n >= 0 {
		a.opened = slices.Delete(a.opened, n, n+1)
		return true
	}
	return w.ID == a.offer.Subscription.Wait
}
