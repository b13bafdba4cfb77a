package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// signalWaits keeps the subscriptions of this shard's instances to signals, and the shard's own
// entries in the names' directories. It owns tableSignalSubscription and tableInterest.
//
// The problem: a broadcast goes only to the shards in the directory, and the directory is on another
// shard.
//
// The invariant: a wait counts as open only while the directory lists this shard.
//
// The steps:
//
//  1. A wait's subscription is a row on its instance's shard. Its value begins with the shard's serial when
//     the wait opened or last took a signal. It is owed exactly the signals that were logged after
//     that.
//  2. The first wait for a name makes the shard record an interest and send an InterestUpdate. Until
//     that is confirmed, waits for the name are pending, and their serial is zero.
//  3. The confirmation begins a fan-out that opens the pending waits. Later waits open at once.
//  4. Some time after a wait has closed, a sweep reviews the interest, and withdraws it if no
//     subscription is left.
type signalWaits struct {
	*state
	fanouts *signalFanouts
	outbox  *outbox
	sweeps  *sweepQueue

	// interests caches the rows of tableInterest, including their absence.
	interests map[string]*record.Interest
}

const (
	// A shard stays in a directory for interestLinger after a subscription has closed, so that a name in
	// steady use is registered only once. The time doubles whenever a review finds other subscriptions,
	// which makes the reviews of a popular name rare.
	interestLinger, maxDoublings = 15 * second, 5
	// cachedInterests bounds the cache of interest rows.
	cachedInterests = 4096
)

func signalSubscriptionKey(instance uint64, w *process.Wait) rows.Key {
	return rows.In(tableSignalSubscription).Text(w.Name).Key(instance).Number(w.ID)
}

// interest returns the shard's interest in a name, or nil.
func (sw *signalWaits) interest(name string) *record.Interest {
	interest, ok := sw.interests[name]
	if !ok {
		if len(sw.interests) >= cachedInterests {
			clear(sw.interests)
		}
		interest = rows.Parse[record.Interest](sw.rows.Unmetered.Get(rows.In(tableInterest).Text(name)))
		sw.interests[name] = interest
	}
	return interest
}

func (sw *signalWaits) saveInterest(name string, interest *record.Interest) {
	sw.interests[name] = interest
	sw.rows.Put(rows.In(tableInterest).Text(name), sw.encode(interest))
}

// open writes the subscription of a new wait, and registers the shard's interest if it is the first.
func (sw *signalWaits) open(inst *process.Instance, w *process.Wait) {
	seen := sw.meta.Serial
	if w.Pending {
		seen = 0
	}
	sw.rows.Insert(signalSubscriptionKey(inst.Key, w), subscriptionValue(inst, seen))
	if interest := sw.interest(w.Name); interest == nil {
		epoch := sw.nextSerial()
		sw.saveInterest(w.Name, &record.Interest{Epoch: epoch})
		sw.register(w.Name, sw.interest(w.Name), epoch)
	}
	sw.noteSubscription(inst.Key, w, 1)
}

func (sw *signalWaits) close(inst *process.Instance, w *process.Wait) {
	sw.rows.Delete(signalSubscriptionKey(inst.Key, w))
	sw.scheduleReview(w.Name, sw.interest(w.Name))
	sw.noteSubscription(inst.Key, w, -1)
}

func (sw *signalWaits) scheduleReview(name string, interest *record.Interest) {
	if !interest.ReviewDue {
		interest.ReviewDue = true
		sw.saveInterest(name, interest)
		sw.sweeps.at(sw.meta.Now+interestLinger<<interest.Doublings, sweepInterest, []byte(name))
	}
}

// onInterestConfirmed begins to open the pending waits for a name. It
// ignores a registration that a later one has replaced.
func (sw *signalWaits) onInterestConfirmed(update *record.InterestUpdate) {
	interest := sw.interest(update.Name)
	if interest.GetEpoch() != update.Epoch {
		return
	}
	interest.Listening = true
	sw.recountIfDrifted(update.Name, interest)
	sw.saveInterest(update.Name, interest)
	sw.fanouts.begin(&record.Fanout{Name: update.Name})
}

// reviewInterest withdraws from a name's directory if no subscription is left.
func (sw *signalWaits) reviewInterest(name string) {
	if sw.rows.Any(rows.In(tableSignalSubscription).Text(name)) {
		interest := sw.interest(name)
		interest.ReviewDue = false
		interest.Doublings = min(interest.Doublings+1, maxDoublings)
		sw.saveInterest(name, interest)
		return
	}
	delete(sw.interests, name)
	sw.rows.Delete(rows.In(tableInterest).Text(name))
	sw.withdraw(name)
}

// register puts this shard's slots in a name's directory.
func (sw *signalWaits) register(name string, interest *record.Interest, epoch uint64) {
	sw.sendUpdate(&record.InterestUpdate{
		Name: name, Epoch: epoch, Subscribers: interest.Subscribers, Listening: interest.Listening,
	})
}

// withdraw takes this shard's slots out of a name's directory.
func (sw *signalWaits) withdraw(name string) {
	sw.sendUpdate(&record.InterestUpdate{Name: name, Epoch: sw.nextSerial(), Withdrawn: true})
}

func (sw *signalWaits) sendUpdate(update *record.InterestUpdate) {
	update.FirstSlot = sw.Slots.First
	update.LastSlot = sw.Slots.Last
	sw.outbox.send(&record.Envelope{Slot: keys.SlotOf(sw.Salt, update.Name), Interest: update})
}

// dropSubscriptions deletes some subscriptions of an instance that has been set aside, and reports whether that was all.
func (sw *signalWaits) dropSubscriptions(name string, instance uint64) bool {
	prefix := rows.In(tableSignalSubscription).Text(name).Key(instance)
	found := sw.rows.FirstKeys(prefix, prefix.End(), rowsPerItem)
	for _, key := range found {
		sw.rows.Delete(key)
	}
	sw.scheduleReview(name, sw.interest(name))
	return len(found) < rowsPerItem
}
