package shard

import (
	"cmp"
	"encoding/binary"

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
//  1. A wait's subscription is a row on its instance's shard. Its value is the shard's serial when the wait
//     opened, a hash of its process's id, and its cause if that is late and still matters.
//  2. The first wait for a name makes the shard record an interest and send an InterestUpdate. Until
//     that is confirmed, waits for the name are pending, and their serial is zero.
//  3. The confirmation begins a fan-out that opens the pending waits. Later waits open at once, unless they
//     are late and count from before that; see signal_missed.go.
//  4. Some time after a wait has closed, a sweep reviews the interest, and withdraws it if no
//     subscription is left.
type signalWaits struct {
	*state
	fanouts  *signalFanouts
	retained *retainedSignals
	families *familyTable
	outbox   *outbox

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
		if sw.interests == nil || len(sw.interests) >= cachedInterests {
			sw.interests = map[string]*record.Interest{}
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

// covers reports whether a wait with some cause can open without asking the shard of its name.
func (sw *signalWaits) covers(name string, c cause) bool {
	interest := sw.interest(name)
	return interest.GetListening() && (!c.late || max(c.from, sw.meta.Now-retainFor) >= interest.CoveredFrom)
}

// open writes the subscription of a new wait. If that is pending, it sees to it that the name's shard is asked.
func (sw *signalWaits) open(inst *process.Instance, w *process.Wait) {
	sw.subscribe(inst, w)
	if w.Pending {
		c := sw.cause
		interest := cmp.Or(sw.interest(w.Name), new(record.Interest))
		wantsMore := c.late && (interest.WantedFrom == 0 || c.from < interest.WantedFrom)
		if wantsMore {
			interest.WantedFrom = c.from
		}
		if wantsMore || interest.Epoch == 0 {
			sw.register(w.Name, interest, nil)
		}
		sw.families.awaitAnswer(inst, w, c.late)
	}
	sw.noteSubscription(inst.Key, w, 1)
}

// causeAt is where the cause begins in the row of a subscription.
const causeAt = 12

// subscribe writes the row of a wait under the present cause.
func (sw *signalWaits) subscribe(inst *process.Instance, w *process.Wait) {
	opened := sw.meta.Serial
	if w.Pending {
		opened = 0
	} else if inst == sw.fanouts.catchingUp { // The instance stays owed what it has yet to be given.
		opened = sw.beforeOwed(sw.fanouts.ungiven, w.Name).serial
	}
	row := binary.BigEndian.AppendUint32(rows.NumberValue(opened), processHash(inst))
	if sw.cause.late && (w.Pending || sw.cause.from < w.OpenedAt) {
		row = append(row, sw.encode(sw.cause.released().record())...)
	}
	sw.rows.Insert(signalSubscriptionKey(inst.Key, w), row)
	if sw.cause.late && !w.Pending {
		sw.collectMissed(inst, w)
	}
}

// causeOf returns the cause of a wait, without its holds.
func (sw *signalWaits) causeOf(instance uint64, w *process.Wait) cause {
	if row := sw.rows.Get(signalSubscriptionKey(instance, w)); len(row) > causeAt {
		return causeOf(rows.Parse[record.Cause](row[causeAt:]))
	}
	return cause{from: w.OpenedAt}
}

func (sw *signalWaits) close(inst *process.Instance, w *process.Wait) {
	sw.rows.Delete(signalSubscriptionKey(inst.Key, w))
	if w.Pending {
		sw.families.answered(inst, w)
	}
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
func (sw *signalWaits) onInterestConfirmed(update *record.InterestUpdate, receipt *record.Receipt) {
	interest := sw.interest(update.Name)
	if interest.GetEpoch() != update.Epoch || interest.Listening && interest.WantedFrom == 0 {
		return
	}
	sw.retainPast(receipt)
	if after := receipt.GetPast().GetContinuesAfter(); after != nil {
		sw.register(update.Name, interest, after)
		return
	}
	interest.Listening = true
	interest.CoveredFrom = cmp.Or(interest.WantedFrom, sw.meta.Now+1)
	interest.WantedFrom = 0
	interest.LastSignalAt = sw.meta.Now // Some may be retained from the time of an earlier interest.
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

// register puts this shard's slots in a name's directory, asks for a page of the signals that are wanted, and saves the interest.
func (sw *signalWaits) register(name string, interest *record.Interest, continuesAfter []byte) {
	interest.Epoch = sw.nextSerial()
	sw.saveInterest(name, interest)
	update := &record.InterestUpdate{Name: name, Epoch: interest.Epoch, Subscribers: interest.Subscribers, ContinuesAfter: continuesAfter}
	sw.sendUpdate(cause{from: interest.WantedFrom, late: interest.WantedFrom != 0}, update)
}

// withdraw takes this shard's slots out of a name's directory.
func (sw *signalWaits) withdraw(name string) {
	sw.sendUpdate(cause{}, &record.InterestUpdate{Name: name, Epoch: sw.nextSerial(), Withdrawn: true})
}

func (sw *signalWaits) sendUpdate(c cause, update *record.InterestUpdate) {
	update.FirstSlot = sw.Slots.First
	update.LastSlot = sw.Slots.Last
	sw.outbox.sendFor(c, &record.Envelope{Slot: keys.SlotOf(sw.Salt, update.Name), Interest: update})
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
