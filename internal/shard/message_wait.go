package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// messageWaits is the instance's side of message correlation; see mailboxTable for the protocol. It
// owns the annex rows of the kinds annexWait and annexMissed.
//
// An instance sends the mailbox a SubscriptionUpdate whenever one of its message waits opens, takes a
// message or closes. The same update serves as the answer to an offer. All updates of one wait share
// an outbox key, so each must say everything that the one which it replaces said.
type messageWaits struct {
	*state
	instances *instanceTable
	families  *familyTable
	outbox    *outbox

	// answering is the offer that an instance is taking now, or nil.
	answering *offerTaking
}

// maxEarlierUpdates bounds what the opening of one wait reads and carries.
const maxEarlierUpdates = 64

// A messageWait is a wait and its record. Changes to that are lost unless it is saved.
type messageWait struct {
	*process.Wait
	record.WaitRecord
	inst   *process.Instance
	stored bool
	// cause is set where the wait has just opened, or is taking an offer.
	cause cause
}

func waitKey(instance, wait uint64) rows.Key { return annex(instance, annexWait).Number(wait) }

func (mw *messageWaits) load(inst *process.Instance, wait *process.Wait) *messageWait {
	row := mw.rows.Get(waitKey(inst.Key, wait.ID))
	w := &messageWait{Wait: wait, inst: inst, stored: row != nil}
	rows.Decode(row, w)
	return w
}

func (mw *messageWaits) save(w *messageWait) {
	if w.stored || w.SizeVT() > 0 {
		mw.rows.Put(waitKey(w.inst.Key, w.ID), mw.encode(w))
		w.stored = true
	}
}

func (mw *messageWaits) deleteRecord(w *messageWait) {
	if w.stored {
		mw.rows.Delete(waitKey(w.inst.Key, w.ID))
	}
}

// update returns an envelope that tells the mailbox all that it must know of a wait.
func (mw *messageWaits) update(w *messageWait) *record.Envelope {
	return &record.Envelope{Slot: keys.SlotOf(mw.Salt, w.CorrelationKey), Wait: &record.SubscriptionUpdate{
		Name: w.Name, CorrelationKey: w.CorrelationKey, ProcessId: w.ProcessID(),
		Took: w.Took, TookFollowing: w.TookFollowing, TookThrough: w.TookThrough, DeclinedBefore: w.DeclinedBefore, Parked: w.Parked,
		Subscription: &record.Subscription{
			Instance: w.inst.Key, Wait: w.ID, OpenedAt: w.OpenedAt, TopInstance: w.inst.Caller.TopCall().Instance,
			Leeway: mw.meta.Now - mw.meta.Passed, Lateness: w.Lateness, Away: w.Away, Epoch: w.Epoch,
			Returns: w.Returns(), StaysOpen: w.StaysOpen(), FormerProcessIds: w.inst.FormerProcesses(),
		},
	}}
}

// opening is like update, for a wait that the mailbox may not have heard of.
func (mw *messageWaits) opening(w *messageWait) *record.Envelope {
	update := mw.update(w)
	if hasOtherMessageWait(w.inst, w.Wait) || w.inst.HasLeftMessageWait() {
		update.Before = mw.earlierUpdates(w.inst, update)
	}
	return update
}

// openingOf returns an update without what its wait took, which a mailbox needs before it queues the wait.
func openingOf(u *record.SubscriptionUpdate) *record.SubscriptionUpdate {
	return &record.SubscriptionUpdate{Name: u.Name, CorrelationKey: u.CorrelationKey, ProcessId: u.ProcessId, Subscription: u.Subscription, Parked: u.Parked}
}

// ask sends an update, and leaves its wait unconfirmed until a receipt says that nothing is owed to it.
func (mw *messageWaits) ask(w *messageWait, update *record.Envelope, c cause) {
	update.Wait.AskingFamily = w.inst.Family()
	mw.outbox.sendFor(cause{holds: mw.families.ask(w.inst, w.Path, w.ID, c).holds}, update)
}

// confirm ends what ask began. It returns nil if the wait was confirmed already.
func (mw *messageWaits) confirm(w *messageWait) *record.Unconfirmed {
	return mw.families.answer(w.inst.Family(), w.Path, w.inst.Key, w.ID, nil)
}

// onAnswer applies the receipt of an update that asks.
func (mw *messageWaits) onAnswer(update *record.SubscriptionUpdate, receipt *record.Receipt) {
	t := update.Subscription
	path := rows.Load[record.WaitRecord](mw.rows, waitKey(t.Instance, t.Wait)).GetPath()
	mw.families.answer(update.AskingFamily, path, t.Instance, t.Wait, receipt)
}

// missedKey is where a family keeps the claim of a wait that an input has passed, and so closed before it was confirmed.
// The messages that were owed to that wait stay owed to the family's next one.
func missedKey(inst *process.Instance, w *process.Wait) rows.Key {
	return annex(inst.Family(), annexMissed).Text(w.Name).Text(w.CorrelationKey)
}

// newWait returns the record of a wait that the running step has opened.
func (mw *messageWaits) newWait(inst *process.Instance, wait *process.Wait) *messageWait {
	w := &messageWait{Wait: wait, inst: inst, cause: mw.cause}
	w.Path = []byte(inst.PathOf(wait))
	w.Lateness = wait.OpenedAt - mw.cause.from
	w.Parked = inst.Suspended()
	if !inst.HasLeftMessageWait() && inst.Caller.Family == 0 {
		return w
	}
	if missed := rows.Load[record.Stay](mw.rows, missedKey(inst, wait)); missed != nil {
		w.Lateness = max(w.Lateness, wait.OpenedAt-missed.Since)
		w.Away = &record.Stay{Since: missed.Until, Until: mw.cause.from - (mw.meta.Now - mw.meta.Passed)}
	}
	return w
}

// open tells the mailbox of a wait that has just opened.
func (mw *messageWaits) open(inst *process.Instance, wait *process.Wait) {
	w := mw.newWait(inst, wait)
	if w.Away != nil {
		mw.rows.Delete(missedKey(inst, wait))
	}
	mw.save(w)
	switch {
	case w.Parked:
		mw.outbox.send(mw.opening(w))
	case !mw.answering.defersOpening(w):
		mw.ask(w, mw.opening(w), mw.cause)
	}
}

// suspend parks an unconfirmed wait of an instance that has been suspended. Any other is parked when it gets an offer.
func (mw *messageWaits) suspend(inst *process.Instance, wait *process.Wait) {
	if w := mw.load(inst, wait); mw.confirm(w) != nil {
		mw.park(w)
	}
}

func (mw *messageWaits) park(w *messageWait) {
	w.Parked = true
	w.Epoch++
	mw.save(w)
	mw.outbox.send(mw.update(w))
}

// resume announces a wait again if it is parked.
func (mw *messageWaits) resume(inst *process.Instance, wait *process.Wait) {
	if w := mw.load(inst, wait); w.Parked {
		w.Parked = false
		w.Epoch++
		mw.save(w)
		mw.ask(w, mw.opening(w), mw.cause)
	}
}

// hasOtherMessageWait reports whether an instance has a message wait that opened before w. For a wide
// instance it reports whether there may be one, because looking would read all its pages.
func hasOtherMessageWait(inst *process.Instance, w *process.Wait) bool {
	if inst.Breadth() > wideBreadth {
		return inst.Count(process.MessageWait) > 1
	}
	for other := range inst.Waits() {
		if other.Kind == process.MessageWait {
			if other == w || isAheadOf(inst, other, w) {
				return other != w
			}
		}
	}
	return false
}

// isAheadOf reports whether a wait, which may be nil, should reach its mailbox no later than w. Of those that open
// together, the first is to take the next message. A wide instance could have too many for that.
func isAheadOf(inst *process.Instance, other, w *process.Wait) bool {
	if other == nil || other.ID >= w.ID {
		return false
	}
	return other.OpenedAt < w.OpenedAt || other.Name == w.Name && other.CorrelationKey == w.CorrelationKey && inst.Breadth() <= wideBreadth
}

// earlierUpdates returns the unconfirmed openings and departures of an instance's earlier waits at the
// mailbox of a new one, which are sent along with it. If an opening arrived after the new wait had taken a
// message, it could claim an older message that had expired in between, and the instance would get the
// two out of order. A departure would come too late to extend that older message.
func (mw *messageWaits) earlierUpdates(inst *process.Instance, m *record.Envelope) (earlier []*record.SubscriptionUpdate) {
	visited := mw.outbox.visitUpdates(m.Slot, m.Wait.Subscription.Instance, maxEarlierUpdates, func(pending *record.Envelope) {
		switch w := pending.Wait; {
		case w.Name != m.Wait.Name || w.CorrelationKey != m.Wait.CorrelationKey:
		case w.LeftAt != 0:
			w.Successor = nil // It may have closed too, and would be queued again whenever this is sent.
			earlier = append(earlier, w)
		case opens(w) && isAheadOf(inst, inst.Wait(w.Subscription.Wait), inst.Wait(m.Wait.Subscription.Wait)):
			earlier = append(earlier, w)
		}
	})
	if visited == maxEarlierUpdates {
		// The departures that were not read are unknown, and doubt goes in the messages' favour.
		for _, w := range slices.Backward(earlier) {
			if w.LeftAt != 0 {
				w.LeftAt = mw.meta.Now
				break
			}
		}
	}
	return earlier
}

// opens reports whether an update queues its wait, because that has just opened or is no longer parked.
func opens(update *record.SubscriptionUpdate) bool {
	return update != nil && !update.Closed && (update.Took == 0 || update.Subscription.Epoch > 0)
}

// close tells the mailbox of a wait that has just closed.
func (mw *messageWaits) close(inst *process.Instance, wait *process.Wait) {
	if mw.answering.absorbsClosing(inst, wait) {
		return
	}
	w := mw.load(inst, wait)
	closing := mw.update(w)
	if u := mw.forget(w, closing.Wait); hasPassed(mw.cause, u) && closing.Wait.LeftAt != 0 {
		mw.rows.Put(missedKey(inst, wait), mw.encode(&record.Stay{Since: claimedSince(closing.Wait.Subscription), Until: mw.meta.Now}))
	}
	mw.nameSuccessor(closing, inst, wait)
	mw.outbox.send(closing)
}

// forget deletes the rows of a wait that has closed, and makes an update say so. It returns what confirm does.
func (mw *messageWaits) forget(w *messageWait, update *record.SubscriptionUpdate) *record.Unconfirmed {
	update.Closed = true
	update.LeftAt = mw.leftAt(w.inst)
	mw.deleteRecord(w)
	return mw.confirm(w)
}

// reportStay tells the mailbox of a wait that opened and closed in one step. The instance has come back, so
// the messages that are in line for it are extended.
func (mw *messageWaits) reportStay(inst *process.Instance, w *process.Wait) {
	if mw.leftAt(inst) == 0 {
		return
	}
	served := &messageWait{Wait: w, inst: inst}
	served.Lateness = w.OpenedAt - mw.cause.from
	update := mw.update(served)
	update.Wait.Closed = true
	update.Wait.LeftAt = mw.meta.Now
	mw.outbox.send(update)
}

// leftAt returns SubscriptionUpdate.left_at for a wait that has just closed. Any active instance may come
// back, whatever its model says, because an operator can move it. A child's parent may call another.
func (mw *messageWaits) leftAt(inst *process.Instance) int64 {
	if inst.State == api.State_ACTIVE || inst.Caller.Instance != 0 {
		return mw.meta.Now
	}
	return 0
}

// nameSuccessor adds to a wait's closing the wait that has taken its place, if any. The mailbox then never
// sees the instance absent, and goes on holding the messages that were on their way to the first.
func (mw *messageWaits) nameSuccessor(closing *record.Envelope, inst *process.Instance, closed *process.Wait) {
	w := mw.runner.Successor(closed)
	if w == nil || inst.Suspended() || mw.answering.concerns(inst, w) { // The answer to an offer names its own successor.
		return
	}
	opening := mw.opening(mw.newWait(inst, w))
	closing.Before = opening.Before
	closing.Wait.SuccessorProcessId = w.ProcessID()
	closing.Wait.Successor = opening.Wait.Subscription
}

// answerForClosedWait answers an offer to a wait that is gone. The update about its closing says what
// it took, which nothing else here remembers. So while that update is unconfirmed, it is the answer.
// It is sent again, because it may have arrived before the offer was made.
func (mw *messageWaits) answerForClosedWait(o *record.Offer) {
	subscription := o.Subscription
	for _, m := range mw.outbox.local {
		if w := m.GetWait(); w.GetClosed() && sameWait(w.Subscription, subscription) {
			return
		}
	}
	answer := &record.Envelope{Slot: keys.SlotOf(mw.Salt, o.CorrelationKey), Wait: &record.SubscriptionUpdate{
		Name: o.Name, CorrelationKey: o.CorrelationKey, ProcessId: o.ProcessId, Subscription: subscription, Closed: true,
	}}
	switch pending := mw.outbox.pending(answer); {
	case !sameWait(pending.GetWait().GetSubscription(), subscription):
		// After a loss, a later wait may have the same id or get it. This gives the answer an outbox key of its own.
		answer.Wait.AfterLoss = max(o.AfterLoss, mw.latestLoss())
	case pending.Wait.Closed:
		answer.Wait = pending.Wait
		answer.Before = pending.Before
	default:
		// Its instance has been set aside. This update would queue the wait again each time that it is sent.
		mw.outbox.remove(OutboxKey(pending), pending)
		mw.onAnswer(pending.Wait, nil)
	}
	mw.replaceCarriedOpenings(answer)
	mw.outbox.send(answer)
}

// replaceCarriedOpenings puts a wait's closing in the place of its opening, where the unconfirmed updates of later waits
// carry that. They would queue the wait again each time that they are sent, and a few such waits could take turns for ever.
func (mw *messageWaits) replaceCarriedOpenings(closing *record.Envelope) {
	t := closing.Wait.Subscription
	isItsOpening := func(u *record.SubscriptionUpdate) bool { return opens(u) && sameWait(u.Subscription, t) }
	var carriers []*record.Envelope
	mw.outbox.visitUpdates(closing.Slot, t.Instance, maxEarlierUpdates, func(pending *record.Envelope) {
		if n := slices.IndexFunc(pending.Before, isItsOpening); n >= 0 {
			pending.Before[n] = proto.CloneOf(closing.Wait)
			pending.Before[n].Successor = nil // As in earlierUpdates.
			carriers = append(carriers, pending)
		}
	})
	for _, m := range carriers {
		mw.outbox.rewrite(m)
	}
}

// sameWait compares the times too, because an instance that has lost writes gives out its ids again.
func sameWait(a, b *record.Subscription) bool {
	return a != nil && b != nil && a.Instance == b.Instance && a.Wait == b.Wait && a.OpenedAt == b.OpenedAt
}

// hasPassed reports whether a cause's input has gone on without regard to a wait, whose row may be nil: because it
// was impatient, or was for another item of a multi-instance.
func hasPassed(c cause, u *record.Unconfirmed) bool {
	return u != nil && (c.hurried || u.Owed == nil && causeOf(u.Cause).arrival != c.arrival)
}

// took returns the message that an open wait took last, or zero.
func (mw *messageWaits) took(instance, wait uint64) uint64 {
	return rows.Load[record.WaitRecord](mw.rows, waitKey(instance, wait)).GetTook()
}

// isParked reports whether the mailbox has been told that a wait is parked.
func (mw *messageWaits) isParked(inst *process.Instance, w *process.Wait) bool {
	return mw.load(inst, w).Parked
}
