package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A receiver passes each envelope that arrives, and each confirmation of one that was sent, to the part
// that it concerns. It keeps nothing between commits: every part recognizes a repeat by its own rows.
type inbox struct {
	*Shard
	// unsettled has the local envelopes that it has received, and that may have to be sent again or be followed by a Settle.
	unsettled []unsettledEnvelope
	// localQuota is how many more local envelopes the current commit may receive.
	localQuota int
}

// receive applies an envelope. cmd is the command that brought it, with the resource that its binding
// names. It is nil for a local envelope.
func (ib *inbox) receive(m *record.Envelope, cmd *record.Command) (result Result) {
	if !ib.addresseeIsCaughtUp(m) {
		return putOff
	}
	c := ib.outbox.arrivedWith(m)
	ib.causedBy(c, func() { result = ib.passOn(m, cmd) })
	switch {
	case m.Settle != nil:
		result.Hold = m.Settle.Hold
		ib.meter.ChargeWork(1) // The leader takes a command without a cost for one that was put off, and would never learn how cheap it is.
	case len(c.holds) == 0 || m.Wait != nil: // A family's rest depends on a mailbox's answer, so that never waits.
		result.Hold = 0
	case result.Hold == 0:
		result.Hold = c.holds[0]
	}
	return result
}

// passOn gives an envelope to the part that it concerns.
func (ib *inbox) passOn(m *record.Envelope, cmd *record.Command) (result Result) {
	switch {
	case m.Wait != nil:
		for _, earlier := range m.Before {
			ib.mailboxes.suspectStale(earlier)
		}
		result = ib.mailboxes.onSubscriptionUpdate(m, cmd.GetClockUnchecked())
	case m.Offer != nil:
		result = ib.messageWaits.onOffer(m)
	case m.StartedInstanceEnded != nil:
		ib.mailboxes.onStartedInstanceEnded(m)
	case m.InstanceQuery != nil:
		result.Receipt = ib.instances.answerQuery(m.InstanceQuery)
		if m.InstanceQuery.Reach == nil {
			result.Receipt.KeptUntil = max(result.Receipt.KeptUntil, ib.mailboxes.startingUntil(m.InstanceQuery.Instance))
		}
	case m.Interest != nil:
		ib.directory.onInterestUpdate(m.Interest)
		result.Receipt = ib.directory.listPast(m)
	case m.Signal != nil:
		result.Receipt = ib.directory.onSignal(m)
	case m.BroadcastRequest != nil:
		result = ib.directory.onBroadcastRequest(m, cmd)
	case m.FanoutResult != nil:
		ib.directory.onFanoutResult(m.FanoutResult)
	case m.Call != nil:
		result = ib.calls.onCall(m, cmd.GetDefinitions())
	case m.Child.GetReport() != 0:
		ib.calls.onIncidentReport(m.Child)
	case m.Child != nil:
		result = ib.calls.onChildUpdate(m)
	case m.Throw != nil:
		result = ib.calls.onThrow(m)
	case m.Erasure != nil:
		ib.eraser.onErasure(m.Erasure)
	case m.MessageStart != nil:
		result = ib.mailboxes.onMessageStart(m)
	}
	return result
}

// addresseeIsCaughtUp delivers the signals that are owed to the instance which an envelope may move,
// as far as the meter allows. It reports whether the envelope can be received now.
func (ib *inbox) addresseeIsCaughtUp(m *record.Envelope) bool {
	if !ib.fanouts.delivering() {
		return true
	}
	var key uint64
	switch {
	case m.Offer != nil:
		key = m.Offer.Subscription.Instance
	case m.Child != nil:
		key = m.Child.Caller.Instance
	case m.Throw.GetTo() != nil:
		key = m.Throw.To.Instance
	case m.Throw != nil:
		key = cmp.Or(m.Throw.Orphan, m.Throw.Thrower)
	case m.Call.GetCancelled():
		key = ib.calls.childOf(m)
	}
	if key == 0 {
		return true
	}
	i := ib.instances.get(key)
	return i == nil || ib.fanouts.catchUp(i)
}

// onConfirmed tells the part that sent an envelope that the receiver has committed it.
func (ib *inbox) onConfirmed(m *record.Envelope, receipt *record.Receipt) {
	switch {
	case m.Wait.GetAskingFamily() != 0:
		ib.messageWaits.onAnswer(m.Wait, receipt)
	case m.BroadcastRequest != nil:
		ib.directory.confirmThrow(m)
	case m.InstanceQuery != nil && hasAsked(m.InstanceQuery):
		ib.eraser.onQueryConfirmed(m.InstanceQuery, receipt.GetKeptUntil())
	case m.InstanceQuery != nil:
		ib.keptIDs.onQueryConfirmed(m.InstanceQuery, receipt)
	case m.Interest != nil:
		ib.signalWaits.onInterestConfirmed(m.Interest, receipt)
	case m.Signal != nil:
		ib.directory.onSignalConfirmed(m, receipt)
	case m.FanoutResult != nil && !m.FanoutResult.Collected:
		ib.fanouts.onResultConfirmed(m.FanoutResult)
	case m.Child != nil:
		ib.calls.onChildUpdateConfirmed(m.Child)
	case m.Call != nil:
		ib.calls.onCallConfirmed(m, receipt)
	case m.MessageStart != nil:
		ib.mailboxes.onStartConfirmed(m.MessageStart, receipt.GetStarted())
	}
}
