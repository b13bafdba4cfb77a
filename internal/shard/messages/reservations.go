package messages

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A suspended instance keeps a reservation at a correlation buffer that it has left. This file owns the auxiliary rows
// of the kind rows.AuxReservation.
//
// The problem: a loop takes one message, and then stands at a job that is withheld. Its further messages would expire.
//
// The invariant: from leaving a wait until the next one there, or until the resumption, a parked subscription stands for
// the instance. The resumption closes that like any wait, so the messages in line begin their time to live again.
// The key is known, and the reservation stands however long a shard is down.

// ofReservation marks the wait of such a subscription.
const ofReservation = 1 << 62

// keepersOf returns the suspended instances that keep the places of a member, each until its own resumption. They are the member
// itself, and the outermost whose suspension covers it, because a loop may call a new child for each message.
func (mw *Waits) keepersOf(inst *process.Instance) (keepers []uint64) {
	if inst.ShownState() == api.State_SUSPENDED && !inst.SharesSuspension() {
		keepers = append(keepers, inst.Key)
	}
	if inst.Caller.CallTree == 0 {
		return keepers
	}
	if mw.CallTrees.IsSuspended(inst.CallTree()) {
		return append(keepers, inst.CallTree())
	}
	outermost := inst
	for outermost.Caller.Instance != inst.CallTree() && mw.CallTrees.ParentIsSuspended(outermost) {
		parent := mw.Instances.Get(outermost.Caller.Instance)
		if parent == nil { // It has been set aside.
			break
		}
		outermost = parent.Instance
	}
	if outermost.ShownState() == api.State_SUSPENDED && !slices.Contains(keepers, outermost.Key) {
		keepers = append(keepers, outermost.Key)
	}
	return keepers
}

func reservationKey(keeper uint64, name, correlationKey, processID string) rows.Key {
	return rows.Aux(keeper, rows.AuxReservation).Text(name).Text(correlationKey).Text(processID)
}

// keepReservation is called with the update about each wait that an instance has left.
func (mw *Waits) keepReservation(inst *process.Instance, left *record.SubscriptionUpdate) {
	for _, keeper := range mw.keepersOf(inst) {
		key := reservationKey(keeper, left.Name, left.CorrelationKey, left.ProcessId)
		if left.Subscription.Once && inst.StartCorrelationKey == "" || mw.Rows.Get(key) != nil {
			continue
		}
		reservation := &record.SubscriptionUpdate{Name: left.Name, CorrelationKey: left.CorrelationKey, ProcessId: left.ProcessId, Parked: true, Subscription: &record.Subscription{
			Instance: keeper, Wait: mw.NextSerial() | ofReservation, OpenedAt: mw.Meta.Now, Leeway: left.Subscription.Leeway, Returns: true,
			TopInstance: left.Subscription.TopInstance, CausedBy: left.Subscription.CausedBy,
		}}
		mw.Rows.Insert(key, mw.Encode(reservation))
		mw.sendReservation(reservation)
	}
}

func (mw *Waits) sendReservation(reservation *record.SubscriptionUpdate) {
	mw.Outbox.Send(&record.Envelope{Slot: keys.SlotOf(mw.Salt, reservation.CorrelationKey), Wait: reservation})
}

// takeReservation is called with each wait that opens. A reservation from before a migration stays with the former
// process until then, where it holds the same messages, and whose intervals the correlation buffer carries over.
func (mw *Waits) takeReservation(w *messageWait) {
	for _, keeper := range mw.keepersOf(w.inst) {
		for _, processID := range append(w.inst.FormerProcesses(), w.ProcessID()) {
			mw.releaseReservation(reservationKey(keeper, w.Name, w.CorrelationKey, processID), 0)
		}
	}
}

// releaseReservation closes a reservation, if there is one. With a time, that counts as an interval.
func (mw *Waits) releaseReservation(key rows.Key, leftAt int64) {
	if reservation := rows.Load[record.SubscriptionUpdate](mw.Rows, key); reservation != nil {
		mw.Rows.Delete(key)
		reservation.Closed = true
		reservation.LeftAt = leftAt
		mw.sendReservation(reservation)
	}
}

// ReleaseReservations closes some places of an instance that has been resumed or has ended, and reports whether that was all.
func (mw *Waits) ReleaseReservations(inst *process.Instance) (isDone bool) {
	all := rows.Aux(inst.Key, rows.AuxReservation)
	found := mw.Rows.FirstKeys(all, all.End(), state.RowsPerItem)
	for _, key := range found {
		mw.releaseReservation(key, mw.leftAt(inst))
	}
	return len(found) < state.RowsPerItem
}

// RepairReservations schedules AnnounceReservations for an instance after a loss, since a correlation buffer may have
// forgotten them.
func (mw *Waits) RepairReservations(instance uint64) {
	if all := rows.Aux(instance, rows.AuxReservation); mw.Rows.Any(all) {
		mw.Sweeps.Soon(state.SweepLostReservations, all)
	}
}

// AnnounceReservations sends some of an instance's places again, from a row on, and returns how many.
func (mw *Waits) AnnounceReservations(from rows.Key) int {
	found := mw.Rows.FirstKeys(from, rows.Aux(keys.FromAge(from[1:]), rows.AuxReservation).End(), state.RowsPerItem)
	for _, key := range found {
		mw.sendReservation(rows.Load[record.SubscriptionUpdate](mw.Rows, key))
	}
	if len(found) == state.RowsPerItem {
		mw.Sweeps.Soon(state.SweepLostReservations, rows.After(found[len(found)-1]))
	}
	return len(found)
}

// A place is offered nothing, so its correlation buffer would never find out that its instance has lost it, or has been
// erased or set aside. So the correlation buffer asks, each time that the place has stood for as long again, and at
// least each day.
const firstReview, longestReview = 60 * 60 * state.Second, 24 * 60 * 60 * state.Second

// scheduleReview is told of each subscription that is parked or found to be so.
func (mb *CorrelationBuffers) scheduleReview(reservation *record.SubscriptionUpdate) {
	if t := reservation.Subscription; t.Wait&ofReservation != 0 {
		mb.Sweeps.At(mb.Meta.Now+min(max(firstReview, mb.Meta.Now-t.OpenedAt), longestReview), state.SweepReservation, mb.Encode(reservation))
	}
}

// ReviewReservation asks the instance of a place that still stands about it.
func (mb *CorrelationBuffers) ReviewReservation(encoded []byte) {
	if mb.ReviewSubscription(encoded) {
		mb.scheduleReview(rows.Parse[record.SubscriptionUpdate](encoded))
	}
}

// isKeptReservation reports whether the review of a subscription concerns a place that stands.
func (mw *Waits) isKeptReservation(o *record.DeliveryAttempt) bool {
	t := o.Subscription
	return t.Wait&ofReservation != 0 && SameWait(rows.Load[record.SubscriptionUpdate](mw.Rows, reservationKey(t.Instance, o.Name, o.CorrelationKey, o.ProcessId)).GetSubscription(), t)
}
