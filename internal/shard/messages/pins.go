package messages

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/families"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A pin keeps messages for the waits that a suspended instance has yet to open. This file owns rows.TablePin and the annex rows of the kind rows.AnnexPinned.
//
// The problem: those waits will count as open from their causes, but a mailbox deletes a message one dedup window after its expiry.
//
// The invariant: a wait that opens later than that either finds its messages, or has a note in its journal that it may have missed some.
//
// The steps:
//
//  1. Twice in each window, a suspended instance works out the mailboxes of all its model's message waits, from its variables and from those
//     of its queued inputs, and does the same for its callers in the family. So a short suspension sends nothing.
//  2. It pins each of them for two windows. A pin only runs out, so its envelope is harmless twice and in any order.
//  3. The mailbox deletes no message that was alive at the pin's time and that the process has not had.
//  4. A pin that is a period late, as after a restore, may come after the deletion. From then on the instance's pins spare no wait the note.
//
// No other key is affected, and no sender is refused. A key that comes from a published message, a decision or a child cannot be foreseen.

// maxForeseen bounds the mailboxes of one instance, and the queued inputs that they are worked out from. maxPinsRead bounds the work of deleting a message.
const maxForeseen, maxPinsRead = 64, 64

func (mw *Waits) pinPeriod() int64 { return max(mw.Meta.Settings.DedupWindow/2, 5*state.Second) }

// PinLater is called as an instance is suspended.
func (mw *Waits) PinLater(instance uint64, suspendedAt int64) {
	mw.schedulePin(instance, suspendedAt, true)
}

// schedulePin gives the next sweep a deadline, which has passed already unless all before it were in time.
func (mw *Waits) schedulePin(instance uint64, suspendedAt int64, inTime bool) {
	deadline := suspendedAt
	if inTime {
		deadline = mw.Meta.Now + 2*mw.pinPeriod()
	}
	mw.Sweeps.At(mw.Meta.Now+mw.pinPeriod(), state.SweepSuspension, rows.Key(nil).Number(instance).Time(suspendedAt).Time(deadline))
}

// Pin is the sweep that PinLater schedules. It returns how many pins it has sent.
func (mw *Waits) Pin(argument []byte) int {
	defer mw.Instances.Release()
	i := mw.Instances.Get(rows.Number(argument))
	if i == nil || i.ShownState() != api.State_SUSPENDED || i.SuspendedAt() != int64(rows.Number(argument[8:])) {
		return 0
	}
	inTime := len(argument) == 24 && mw.Meta.Now <= int64(rows.Number(argument[16:]))
	mw.schedulePin(i.Key, i.SuspendedAt(), inTime)
	since, inputs := mw.Families.Outlook(i.Instance, maxForeseen)
	sent := mw.pinFor(i, since, inputs, inTime)
	for n := 0; n < maxCallersPinned && i.Key != i.Family() && !mw.Meter.Exhausted(); n++ {
		inputs = process.AsResultOf(i.Caller.Wait, inputs)
		i = mw.Instances.Get(i.Caller.Instance)
		if i == nil || i.State != api.State_ACTIVE {
			break
		}
		sent += mw.pinFor(i, since, inputs, inTime)
	}
	return sent
}

// maxCallersPinned bounds the instances above a suspended one whose next waits it foresees too.
const maxCallersPinned = 8

func (mw *Waits) pinFor(i *instances.Instance, since int64, inputs []process.QueuedInput, inTime bool) int {
	foreseen := mw.Runner.ForeseeMailboxes(i.Instance, mw.Meta.Now, inputs, maxForeseen)
	var pinned rows.Key
	for _, box := range foreseen {
		pinned = pinned.Number(families.ConsumerHash(box.Name, box.CorrelationKey, ""))
		mw.Outbox.Send(&record.Envelope{Slot: keys.SlotOf(mw.Salt, box.CorrelationKey), Pin: &record.Pin{
			Instance: i.Key, Name: box.Name, CorrelationKey: box.CorrelationKey, ProcessId: i.Model.ID, Since: since - since%mw.pinPeriod() - state.MaxMargin, Lasts: 4 * mw.pinPeriod(),
		}})
	}
	if !inTime {
		mw.Rows.Delete(rows.Annex(i.Key, rows.AnnexPinned))
	} else if pinned != nil {
		mw.Rows.Put(rows.Annex(i.Key, rows.AnnexPinned), pinned)
	}
	return len(foreseen)
}

// noteIfUnforeseen has the journal say so, if a new wait may have been owed a message that is deleted by now.
func (mw *Waits) noteIfUnforeseen(w *messageWait) {
	if w.Lateness <= 2*mw.pinPeriod() {
		return
	}
	own := rows.NumberValue(families.ConsumerHash(w.Name, w.CorrelationKey, ""))
	for pinned := range slices.Chunk(mw.Rows.Get(rows.Annex(w.inst.Key, rows.AnnexPinned)), len(own)) {
		if bytes.Equal(pinned, own) {
			return
		}
	}
	mw.Families.AddTask(w.inst, w.ID, &record.Input{Instance: w.inst.Key, Unforeseen: w.ID})
}

// NoteUnforeseen takes the task that noteIfUnforeseen has added. i may be nil.
func (mw *Waits) NoteUnforeseen(i *instances.Instance, wait uint64) {
	if i != nil && i.Wait(wait) != nil {
		mw.Instances.Record(i, mw.Runner.NoteMissed(i.Instance, process.Cause{Time: mw.Meta.Now}, wait))
	}
}

// OnPin stores a pin. Those of one process and time share a row.
func (mb *Mailboxes) OnPin(m *record.Envelope) {
	pin := m.Pin
	key := appendMailboxKey(nil, m.Slot, pin.Name, pin.CorrelationKey, "").Under(rows.TablePin).Time(max(0, pin.Since)).Text(pin.ProcessId)
	until := mb.Meta.Now + pin.Lasts
	mb.Rows.Put(key, rows.NumberValue(uint64(until)))
	mb.Sweeps.At(until, state.SweepPin, key)
}

// ForgetPin deletes a pin unless it has been renewed.
func (mb *Mailboxes) ForgetPin(key rows.Key) {
	if mb.hasRunOut(key) {
		mb.Rows.Delete(key)
	}
}

// hasRunOut reports whether a row holds a time that has passed.
func (mb *Mailboxes) hasRunOut(key rows.Key) bool {
	row := mb.Rows.Get(key)
	return row != nil && int64(rows.Number(row)) <= mb.Meta.Passed
}

// isPinned reports whether a suspended instance may yet come for a message. In doubt it does.
func (mb *Mailboxes) isPinned(b *mailbox, msg *record.Message) (pinned bool) {
	all := b.key.Under(rows.TablePin)
	read := 0
	mb.Rows.Scan(all, slices.Clone(all).Time(mb.expiryOf(b, msg, false)+1), func(key, _ []byte) bool {
		read++
		pinned = read == maxPinsRead || !takenBy(msg, rows.TextAt(key, len(all)+8))
		return !pinned
	})
	return pinned
}

// nameAt is where the name begins in the keys of a mailbox's rows.
const nameAt = 4

// hasPinBefore reports whether the mailbox that a row belongs to is pinned since before some time.
func (mb *Mailboxes) hasPinBefore(row rows.Key, t int64) bool {
	all := row[:rows.SkipText(row, rows.SkipText(row, nameAt))].Under(rows.TablePin)
	return len(mb.Rows.FirstKeys(all, slices.Clone(all).Time(t+1), 1)) > 0
}
