package shard

import (
	"github.com/millrace-io/millrace/internal/process"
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
// because nobody waits meanwhile.
//
// The steps:
//
//  1. An offer says since when its message has been available.
//  2. Without lag, the message would have been taken at that time or when the wait's claim began,
//     whichever is later. The instance records how much later it really takes it. That is its lag at
//     this mailbox.
//  3. The instance's next waits at this mailbox are dated back by the lag. The journal shows that date
//     as the due time of MESSAGE_WAIT_OPENED, and the mailbox knows the wait by it.
//
// Since the claim in step 2 is itself dated back, the lag adds up while the instance works through a
// backlog. It falls to one round trip as soon as the instance has caught up.
//
// A model in which no message wait can follow the taking of a message pays for none of this.

func lagKey(instance uint64, name, correlationKey string) rows.Key {
	return annex(instance, annexLag).Text(name).Text(correlationKey)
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
	if availableAt != 0 {
		a.lag = max(0, a.waits.meta.Passed-max(a.claimSince(w), availableAt))
	}
}

// saveLag keeps the lag for the waits that open after the run.
func (a *offerTaking) saveLag() {
	if !a.instance.Model.RepeatsMessageWaits {
		return
	}
	key := lagKey(a.instance.Key, a.offer.Name, a.offer.CorrelationKey)
	if a.lag > 0 {
		a.waits.rows.Put(key, rows.NumberValue(uint64(a.lag)))
	} else if a.waits.rows.Get(key) != nil {
		a.waits.rows.Delete(key)
	}
}

// MessageLag implements process.Host.
func (ph *processHost) MessageLag(inst *process.Instance, name, correlationKey string) int64 {
	if a := ph.messageWaits.answering; a != nil && a.instance.Key == inst.Key && a.offer.Name == name && a.offer.CorrelationKey == correlationKey {
		return a.lag
	}
	if row := ph.rows.Get(lagKey(inst.Key, name, correlationKey)); row != nil {
		return int64(rows.Number(row))
	}
	return 0
}
