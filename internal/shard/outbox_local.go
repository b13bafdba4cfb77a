package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file receives the envelopes that a shard sends to itself, within the command that sent them.

// An unsettledEnvelope is a local one whose receipt is not known until what follows from it has been done too.
type unsettledEnvelope struct {
	*record.Envelope
	// hold is the receiver's, or zero for an update whose wait is owed a message.
	hold uint64
}

// deliverLocal receives the local envelopes and advances the families that have changed, until neither leads to more.
// It must be called only while no instance or mailbox is half changed.
func (ob *outbox) deliverLocal() {
	since := ob.runner.Work()
	for len(ob.local) > 0 || len(ob.families.due) > 0 {
		ob.receiveLocal(since)
		ob.families.advanceDue(since)
	}
}

func (ob *outbox) receiveLocal(since int) {
	for len(ob.local) > 0 {
		m := ob.local[0]
		ob.local = ob.local[1:]
		if m.Wait != nil {
			ob.dropEarlierUpdate(m.Wait.Subscription)
		}
		// A signal costs little until it is delivered, and must arrive before the instances that it starts.
		if m.Signal == nil && (ob.localQuota == 0 || ob.batchSpent(since)) {
			ob.persistLocal(m)
			continue
		}
		ob.localQuota = max(0, ob.localQuota-1-len(m.FollowingVariables))
		ob.confirmLocal(m, ob.inbox.receive(m, nil))
		ob.instances.cache.release()
	}
}

// dropEarlierUpdate lets a wait's update replace one that is to be sent again, as it would in the outbox.
func (ob *outbox) dropEarlierUpdate(t *record.Subscription) {
	if n := slices.IndexFunc(ob.unsettled, func(u unsettledEnvelope) bool { return sameWait(u.Wait.GetSubscription(), t) }); n >= 0 {
		ob.holds.remove(ob.unsettled[n].Cause.GetHolds())
		ob.unsettled = slices.Delete(ob.unsettled, n, n+1)
	}
}

func (ob *outbox) confirmLocal(m *record.Envelope, result Result) {
	if result.Provisional || result.Receipt.GetAskAgain() {
		ob.persistLocal(m)
		return
	}
	ob.inbox.onConfirmed(m, result.Receipt)
	if result.Hold != 0 || result.Receipt.GetOwed() != nil {
		ob.unsettled = append(ob.unsettled, unsettledEnvelope{m, result.Hold})
	} else {
		ob.holds.remove(m.Cause.GetHolds())
	}
}

// finishLocal ends a command. It does all that the command has led to on this shard, as far as the budget allows,
// and leaves the rest to the outbox.
func (ob *outbox) finishLocal() {
	for more := true; more; {
		ob.deliverLocal()
		ob.holds.save()
		more = len(ob.local) > 0 || ob.settleLocal()
	}
	for _, u := range ob.unsettled {
		if u.Wait != nil {
			ob.persist(u.Envelope)
		}
		ob.settleLater(u.Envelope, u.hold)
		ob.holds.remove(u.Cause.GetHolds())
	}
	ob.unsettled = nil
	ob.holds.save()
}

// settleLocal drops the local envelopes that what followed them has settled, and reports whether there were any.
func (ob *outbox) settleLocal() (settled bool) {
	for n, u := range slices.Backward(ob.unsettled) {
		if u.Wait != nil {
			receipt := ob.mailboxes.receiptFor(ob.mailboxes.load(u.Slot, u.Wait.Name, u.Wait.CorrelationKey, ""), u.Wait)
			if receipt != nil {
				continue
			}
			ob.inbox.onConfirmed(u.Envelope, nil)
		} else if ob.holds.stands(u.hold, nil) {
			continue
		}
		ob.holds.remove(u.Cause.GetHolds())
		ob.unsettled = slices.Delete(ob.unsettled, n, n+1)
		settled = true
	}
	return settled
}
