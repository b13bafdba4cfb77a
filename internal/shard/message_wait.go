package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// messageWaits is the instance's side of message correlation; see mailboxTable for the protocol. It
// owns the annex rows of kind annexTook.
//
// An instance sends the mailbox a SubscriptionUpdate whenever one of its message waits opens, takes a
// message or closes. The same update serves as the answer to an offer. All updates of one wait share
// an outbox key, so each must say everything that the one which it replaces said.
type messageWaits struct {
	*state
	instances *instanceTable
	calls     *callTable
	fanouts   *signalFanouts
	outbox    *outbox
	barriers  *ackBarriers

	// answering is the offer that an instance is taking now, or nil.
	answering *offerTaking
}

// maxEarlierUpdates bounds what the opening of one wait reads and carries.
const maxEarlierUpdates = 64

// updateFor returns an envelope that names a wait to its mailbox.
func (mw *messageWaits) updateFor(inst *process.Instance, w *process.Wait) *record.Envelope {
	return &record.Envelope{
		Slot: keys.SlotOf(mw.Salt, w.CorrelationKey),
		Wait: &record.SubscriptionUpdate{
			Name:           w.Name,
			CorrelationKey: w.CorrelationKey,
			ProcessId:      w.ProcessID(),
			Subscription:   &record.Subscription{Instance: inst.Key, Wait: w.ID, OpenedAt: w.OpenedAt, TopInstance: inst.Caller.TopCall().Instance},
		},
	}
}

// updateForOpen is like updateFor, and adds what the mailbox must know of an open wait.
func (mw *messageWaits) updateForOpen(inst *process.Instance, w *process.Wait) *record.Envelope {
	update := mw.updateFor(inst, w)
	subscription := update.Wait.Subscription
	subscription.Leeway = mw.meta.Now - mw.meta.Passed
	subscription.Returns = w.Returns()
	subscription.StaysOpen = w.StaysOpen()
	subscription.FormerProcessIds = inst.FormerProcesses()
	return update
}

// open tells the mailbox of a wait that has just opened.
func (mw *messageWaits) open(inst *process.Instance, w *process.Wait) {
	if !mw.answering.defersOpening(inst, w) {
		mw.outbox.send(mw.opening(inst, w))
	}
}

func (mw *messageWaits) opening(inst *process.Instance, w *process.Wait) *record.Envelope {
	update := mw.updateForOpen(inst, w)
	update.BarrierInstance = inst.Key
	if hasOtherMessageWait(inst, w) || inst.HasLeftMessageWait() {
		update.Before = mw.earlierUpdates(inst, update)
	}
	return update
}

// hasOtherMessageWait reports whether an instance has a message wait that opened before w. For a wide
// instance it reports whether there may be one, because looking would read all its pages.
func hasOtherMessageWait(inst *process.Instance, w *process.Wait) bool {
	if inst.Breadth() > wideBreadth {
		return inst.Count(process.MessageWait) > 1
	}
	for other := range inst.Waits() {
		if other.Kind == process.MessageWait {
			return other.OpenedAt < w.OpenedAt // None is older than the first.
		}
	}
	return false
}

// earlierUpdates returns the unconfirmed openings and departures of an instance's earlier waits at the
// mailbox of a new one, which are sent along with it. If an opening arrived after the new wait had taken a
// message, it could claim an older message that had expired in between, and the instance would get the
// two out of order. A departure would come too late to extend that older message.
func (mw *messageWaits) earlierUpdates(inst *process.Instance, m *record.Envelope) (earlier []*record.SubscriptionUpdate) {
	prefix := rows.In(tableOutbox).Slot(m.Slot).Kind(outboxSubscriptionUpdate).Number(m.Wait.Subscription.Instance)
	visited := 0
	mw.rows.Scan(prefix, prefix.End(), func(_, value []byte) bool {
		var pending record.Envelope
		rows.Decode(value, &pending)
		switch w := pending.Wait; {
		case w.Name != m.Wait.Name || w.CorrelationKey != m.Wait.CorrelationKey:
		case w.LeftAt != 0:
			w.Successor = nil // It may have closed too, and would be queued again whenever this is sent.
			earlier = append(earlier, w)
		case opens(w) && w.Subscription.OpenedAt < m.Wait.Subscription.OpenedAt && inst.Wait(w.Subscription.Wait) != nil:
			earlier = append(earlier, w)
		}
		visited++
		return visited < maxEarlierUpdates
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

// opens reports whether an update is that of a wait's opening.
func opens(update *record.SubscriptionUpdate) bool {
	return update != nil && !update.Closed && update.Took == 0
}

// close tells the mailbox of a wait that has just closed.
func (mw *messageWaits) close(inst *process.Instance, w *process.Wait) {
	if mw.answering.absorbsClosing(inst, w) {
		return
	}
	update := mw.updateFor(inst, w)
	update.Wait.Closed = true
	took := mw.took(inst.Key, w.ID)
	// A wait that has declined an offer left then. A later time would revive the messages that have expired since.
	update.Wait.LeftAt = cmp.Or(took.GetLeftAt(), mw.leftAt(inst))
	if copyTook(update.Wait, took) {
		mw.rows.Delete(tookKey(inst.Key, w.ID))
	}
	mw.nameSuccessor(update, inst, w)
	mw.outbox.send(update)
}

// reportStay tells the mailbox of a wait that opened and closed in one step. The instance has come back, so
// the messages that are in line for it are extended.
func (mw *messageWaits) reportStay(inst *process.Instance, w *process.Wait) {
	if mw.leftAt(inst) == 0 {
		return
	}
	update := mw.updateFor(inst, w)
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
	if w == nil || mw.answering.concerns(inst, w) { // The answer to an offer names its own successor.
		return
	}
	opening := mw.opening(inst, w)
	closing.Before = opening.Before
	closing.Wait.SuccessorProcessId = w.ProcessID()
	closing.Wait.Successor = opening.Wait.Subscription
}

func tookKey(instance, wait uint64) rows.Key { return annex(instance, annexTook).Number(wait) }

// took returns what a wait that stayed open took from the last offer that it accepted, or nil. For a wait that is closed to
// publications and has declined an offer, LeftAt says when it first did.
func (mw *messageWaits) took(instance, wait uint64) *record.SubscriptionUpdate {
	return rows.Load[record.SubscriptionUpdate](mw.rows, tookKey(instance, wait))
}

// copyTook copies the fields that say what a wait took, and reports whether there were any.
func copyTook(to, from *record.SubscriptionUpdate) bool {
	if from == nil {
		return false
	}
	to.Took = from.Took
	to.TookFollowing = from.TookFollowing
	to.TookThrough = from.TookThrough
	return true
}

// answerForClosedWait answers an offer to a wait that is gone. The update about its closing says what
// it took, which nothing else here remembers. So while that update is unconfirmed, it is the answer.
// It is sent again, because it may have arrived before the offer was made.
func (mw *messageWaits) answerForClosedWait(o *record.Offer, answer *record.Envelope) {
	subscription := answer.Wait.Subscription
	for _, m := range mw.outbox.local {
		if w := m.GetWait(); w.GetClosed() && sameWait(w.Subscription, subscription) {
			return
		}
	}
	answer.Wait.Closed = true
	key := OutboxKey(answer)
	switch pending := rows.Load[record.Envelope](mw.rows, key); {
	case !sameWait(pending.GetWait().GetSubscription(), subscription):
		// After a loss, a later wait may have the same id or get it. This gives the answer an outbox key of its own.
		answer.Wait.AfterLoss = max(o.AfterLoss, mw.latestLoss())
	case pending.Wait.Closed:
		answer.Wait = pending.Wait
		answer.Before = pending.Before
	default:
		// The closing was a local envelope, and so did not replace this older update in the outbox. That
		// would queue the wait again each time that it is sent.
		mw.outbox.remove(key, pending)
	}
	mw.replaceCarriedOpenings(answer)
	mw.outbox.send(answer)
}

// replaceCarriedOpenings puts a wait's closing in the place of its opening, where the unconfirmed updates of later waits
// carry that. They would queue the wait again each time that they are sent, and a few such waits could take turns for ever.
func (mw *messageWaits) replaceCarriedOpenings(closing *record.Envelope) {
	t := closing.Wait.Subscription
	isItsOpening := func(u *record.SubscriptionUpdate) bool { return opens(u) && sameWait(u.Subscription, t) }
	updates := rows.In(tableOutbox).Slot(closing.Slot).Kind(outboxSubscriptionUpdate).Number(t.Instance)
	var carriers []*record.Envelope
	visited := 0
	mw.rows.Scan(updates, updates.End(), func(_, value []byte) bool {
		pending := new(record.Envelope)
		rows.Decode(value, pending)
		if n := slices.IndexFunc(pending.Before, isItsOpening); n >= 0 {
			pending.Before[n] = proto.CloneOf(closing.Wait)
			pending.Before[n].Successor = nil // As in earlierUpdates.
			carriers = append(carriers, pending)
		}
		visited++
		return visited < maxEarlierUpdates
	})
	for _, m := range carriers {
		mw.rows.Put(OutboxKey(m), mw.encode(m))
	}
}

// sameWait compares the times too, because an instance that has lost writes gives out its ids again.
func sameWait(a, b *record.Subscription) bool {
	return a != nil && b != nil && a.Instance == b.Instance && a.Wait == b.Wait && a.OpenedAt == b.OpenedAt
}
