package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The envelopes that a shard sends to itself are received within the command that sent them.

// localEnvelopesPerCommit ends a chain of envelopes that a shard sends to itself, as when an instance
// loops through a deep buffer. The rest go through the outbox.
const localEnvelopesPerCommit = 4096

// An unsettledEnvelope is a local one whose receipt is not known until what follows from it has been done too.
type unsettledEnvelope struct {
	*record.Envelope
	// hold is the receiver's, or zero for an update whose wait is owed a message.
	hold uint64
}

// deliverLocal receives the local envelopes and advances the families that have changed, until neither leads to more.
// It must be called only while no instance or mailbox is half changed.
func (ib *inbox) deliverLocal() {
	since := ib.runner.Work()
	for len(ib.outbox.local) > 0 || ib.families.hasDue() {
		ib.receiveLocal(since)
		ib.families.advanceDue(since)
	}
}

func (ib *inbox) receiveLocal(since int) {
	for len(ib.outbox.local) > 0 {
		m := ib.outbox.local[0]
		ib.outbox.local = ib.outbox.local[1:]
		if m.Wait != nil {
			ib.dropEarlierUpdate(m.Wait.Subscription)
		}
		// A signal costs little until it is delivered, and must arrive before the instances that it starts.
		if m.Signal == nil && (ib.localQuota == 0 || ib.batchSpent(since)) {
			ib.outbox.persistLocal(m)
			continue
		}
		ib.localQuota = max(0, ib.localQuota-1-len(m.FollowingVariables))
		ib.confirmLocal(m, ib.receive(m, nil))
		ib.instances.release()
	}
}

// dropEarlierUpdate lets a wait's update replace one that is to be sent again, as it would in the outbox.
func (ib *inbox) dropEarlierUpdate(t *record.Subscription) {
	if n := slices.IndexFunc(ib.unsettled, func(u unsettledEnvelope) bool { return sameWait(u.Wait.GetSubscription(), t) }); n >= 0 {
		ib.holds.remove(ib.unsettled[n].Cause.GetHolds())
		ib.unsettled = slices.Delete(ib.unsettled, n, n+1)
	}
}

func (ib *inbox) confirmLocal(m *record.Envelope, result Result) {
	if result.Provisional || result.Receipt.GetAskAgain() {
		ib.outbox.persistLocal(m)
		return
	}
	ib.onConfirmed(m, result.Receipt)
	if result.Hold != 0 || result.Receipt.GetOwed() != nil {
		ib.unsettled = append(ib.unsettled, unsettledEnvelope{m, result.Hold})
	} else {
		ib.holds.remove(m.Cause.GetHolds())
	}
}

// finishLocal ends a command. It does all that the command has led to on this shard, as far as the budget allows,
// and leaves the rest to the outbox.
func (ib *inbox) finishLocal() {
	for more := true; more; {
		ib.deliverLocal()
		ib.holds.save()
		more = len(ib.outbox.local) > 0 || ib.settleLocal()
	}
	for _, u := range ib.unsettled {
		if u.Wait != nil {
			ib.outbox.persist(u.Envelope)
		}
		ib.outbox.settleLater(u.Envelope, u.hold)
		ib.holds.remove(u.Cause.GetHolds())
	}
	ib.unsettled = nil
	ib.holds.save()
}

// settleLocal drops the local envelopes that what followed them has settled, and reports whether there were any.
func (ib *inbox) settleLocal() (settled bool) {
	for n, u := range slices.Backward(ib.unsettled) {
		if u.Wait != nil {
			if ib.mailboxes.owes(u.Envelope) {
				continue
			}
			ib.onConfirmed(u.Envelope, nil)
		} else if ib.HoldStands(u.hold) {
			continue
		}
		ib.holds.remove(u.Cause.GetHolds())
		ib.unsettled = slices.Delete(ib.unsettled, n, n+1)
		settled = true
	}
	return settled
}
