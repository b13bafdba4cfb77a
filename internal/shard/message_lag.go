package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The problem: a message's time to live is judged against the moment that a wait opened. But an
// instance opens its next wait only after it has taken the last message, which takes a round trip if
// the key is on another shard, and much longer in an outage. Messages would then expire that the
// instance takes if it shares a shard with the key.
//
// The invariant: the time that a message spends between shards does not count against the messages
// behind it. The time that the instance spends on its own work, such as a job or a timer, does count,
// because nobody waits meanwhile. A wait is never dated before an input that did not depend on the late
// message, because that input may be what decided when the wait opened.
//
// The steps:
//
//  1. An offer says since when its message has been available.
//  2. Without lag, the message would have been taken at that time or when the wait's claim began,
//     whichever is later. It does not count as taken before the instance's last step would have run.
//     The instance records how much later it really takes it. That is its lag at this mailbox.
//  3. The instance's next waits at this mailbox are dated back by the lag. The journal shows that date
//     as the due time of MESSAGE_WAIT_OPENED, and the mailbox knows the wait by it.
//  4. The lag lasts through the steps that continue work which was set up after the message; see
//     process.Origin. Any other step ends it, and so does a message from another mailbox.
//
// Since the claim in step 2 is itself dated back, the lag adds up while the instance works through a
// backlog. It falls to one round trip as soon as the instance has caught up.
//
// A model in which no message wait can follow the taking of a message pays for none of this.

func lagKey(instance uint64) rows.Key { return annex(instance, annexLag) }

// lagAt returns an instance's lag at a mailbox. It has none at any but the last that it took a message from.
func lagAt(lag *record.InstanceLag, name, correlationKey string) int64 {
	if lag.Name != name || lag.CorrelationKey != correlationKey {
		return 0
	}
	return lag.Lag
}

// availableAt returns when a message took its place in the buffer, or zero if the subscription has no
// use for that.
func availableAt(t *record.Subscription, buffered *record.BufferedMessage, msg *record.Message) int64 {
	switch {
	case !t.MeasuresLag:
		return 0
	case buffered.Renewal:
		return msg.RenewedAt
	default:
		return msg.PublishedAt
	}
}

// claimSince returns the earliest expiry to which the offer's wait, or one that the run has opened, has
// a claim. Doubt about the time goes in the wait's favour.
func (a *offerTaking) claimSince(w *process.Wait) int64 {
	if t := a.offer.Subscription; w.ID == t.Wait {
		return t.OpenedAt - t.Leeway
	}
	return w.ClaimsFrom() - (a.waits.meta.Now - a.waits.meta.Passed)
}

// measureLag is called just before a wait takes a message.
func (a *offerTaking) measureLag(w *process.Wait, availableAt int64) {
	if !a.instance.Model.RepeatsMessageWaits {
		return
	}
	meta := a.waits.meta
	next := &record.InstanceLag{Name: a.offer.Name, CorrelationKey: a.offer.CorrelationKey, Version: a.instance.Version, LastStepAt: meta.Now}
	last := rows.Load[record.InstanceLag](a.waits.rows, lagKey(a.instance.Key))
	if availableAt != 0 && last != nil {
		onItsWay := meta.Passed - max(a.claimSince(w), availableAt)
		lastStepDueAt := last.LastStepAt - lagAt(last, next.Name, next.CorrelationKey)
		next.Lag = max(0, min(onItsWay, meta.Now-lastStepDueAt))
	}
	a.waits.rows.Put(lagKey(a.instance.Key), a.waits.encode(next))
}

// MessageLag implements process.Host.
func (ph *processHost) MessageLag(inst *process.Instance, origin process.Origin, name, correlationKey string) int64 {
	lag := rows.Load[record.InstanceLag](ph.rows, lagKey(inst.Key))
	if lag == nil || !origin.After(lag.Version) {
		return 0
	}
	return lagAt(lag, name, correlationKey)
}

// StepEnded implements process.Host. The row is kept only while the instance lags or waits for a message.
func (ph *processHost) StepEnded(inst *process.Instance, origin process.Origin) {
	last := rows.Load[record.InstanceLag](ph.rows, lagKey(inst.Key))
	next := &record.InstanceLag{}
	if last.GetLag() > 0 && origin.After(last.Version) && inst.State == api.State_ACTIVE {
		next = last
	}
	next.LastStepAt = ph.meta.Now
	if next.Lag > 0 || inst.Awaits(process.MessageWait) {
		ph.rows.Put(lagKey(inst.Key), ph.encode(next))
	} else if last != nil {
		ph.rows.Delete(lagKey(inst.Key))
	}
}
