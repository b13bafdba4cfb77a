package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Collecting missed signals.
//
// The problem: no reply is held for a late wait, so a client may send its signal before it has opened.
//
// The invariant: such a wait gets the signals that its shard has logged since its input came. From the time before that,
// back to its effective time, it gets only those for which a reply was held. Any other could be the one that caused it.
//
// The steps:
//
//  1. A shard retains the signals that it is sent, and the shard of a name retains them all (signal_retained.go).
//  2. A late wait that counts from before its shard registered is pending. The shard registers again, and the receipts
//     bring the earlier signals, in pages. Meanwhile the wait's family takes no input.
//  3. As the wait opens, the first signal that it has missed joins its instance's backlog, and the instance's mark moves past them all.
//  4. Each of those adds the next in its turn. So a wait costs one row, however many it has missed.

// pastPageBytes bounds a page of signals, apart from its last.
const pastPageBytes = 256 << 10

func (sw *signalWaits) retain(in *record.SignalInput) {
	if in.Held {
		sw.retained.add(retainedHeld, in)
	} else {
		sw.retained.add(retainedUnheld, in)
	}
}

// retainSent keeps a signal that this shard has just been sent, for its late waits.
func (sw *signalWaits) retainSent(in *record.SignalInput) {
	sw.retain(in)
	if interest := sw.interest(in.Signal.Name); interest != nil && (interest.LastSignalAt < in.At || interest.FirstSignalAt == 0) {
		interest.FirstSignalAt = cmp.Or(interest.FirstSignalAt, in.At)
		interest.LastSignalAt = in.At
		sw.saveInterest(in.Signal.Name, interest)
	}
}

// listPast returns the receipt for a registration. If that has a late cause, it has the signals since then that are not on their
// way to its sender. Their times are converted back as the cause's was, so that none seems to have come before it.
func (sd *signalDirectory) listPast(m *record.Envelope) *record.Receipt {
	if !m.Cause.GetLate() {
		return nil
	}
	u := m.Interest
	from := retainedOf(retainedAtOrigin, u.Name).Time(sd.cause.from)
	if u.ContinuesAfter != nil {
		from = rows.After(u.ContinuesAfter)
	}
	page := new(record.PastSignals)
	size := 0
	sd.rows.Scan(from, retainedOf(retainedAtOrigin, u.Name).End(), func(key, value []byte) bool {
		in := rows.Parse[record.SignalInput](value)
		in.At -= m.ClockOffset
		page.Signals = append(page.Signals, in)
		size += len(key) + len(value)
		if size >= pastPageBytes {
			page.ContinuesAfter = bytes.Clone(key)
		}
		return page.ContinuesAfter == nil
	})
	page.Signals = slices.DeleteFunc(page.Signals, func(in *record.SignalInput) bool {
		return slices.ContainsFunc(sd.broadcastRow(in.Signal.Key).GetDelivering(), func(span *record.Span) bool {
			return span.First <= u.LastSlot && u.FirstSlot <= span.Last
		})
	})
	return &record.Receipt{Past: page}
}

// retainPast retains the signals of a receipt that this shard has not seen.
func (sw *signalWaits) retainPast(receipt *record.Receipt) {
	for _, in := range receipt.GetPast().GetSignals() {
		signal := in.Signal
		row := seenSignalKey(signal.Name, signal.RequestId)
		if rows.Load[record.SeenSignal](sw.rows, row).GetKey() >= signal.Key {
			continue
		}
		sw.rows.Put(row, sw.encode(&record.SeenSignal{Key: signal.Key, Fingerprint: signal.Fingerprint, At: sw.meta.Now}))
		sw.fanouts.onResultConfirmed(&record.FanoutResult{Signal: signal.Key, Name: signal.Name, RequestId: signal.RequestId})
		if !sw.Slots.Contains(keys.Slot(signal.Key)) {
			in.Serial = sw.nextSerial()
			if first := sw.interest(signal.Name).FirstSignalAt; first != 0 {
				in.At = min(in.At, first-1) // Whatever the clocks say, it came before any that was sent here.
			}
		}
		in.At = min(in.At, sw.meta.Now)
		// The effective time is rounded early, or a wait behind the signal could miss a message.
		in.From = min(in.From-receipt.ClockOffset-receipt.ClockDoubt, in.At)
		sw.retain(in)
	}
}

// collectMissed is called under the cause of a late wait that has just opened.
func (sw *signalWaits) collectMissed(inst *process.Instance, w *process.Wait) {
	c := sw.cause
	if sw.interest(w.Name).LastSignalAt < c.from {
		return
	}
	had := later(sw.signalMark(inst.Key, w.Name), moment{at: sw.meta.Now - retainFor})
	unheldAfter := later(c.arrival, moment{at: c.from})
	heldAfter := unheldAfter
	if c.from < c.arrival.at {
		heldAfter = moment{c.from, math.MaxInt64}
	}
	missed := &record.MissedSignals{HeldAfter: later(had, heldAfter).place(), UnheldAfter: later(had, unheldAfter).place(), Through: sw.moment().place()}
	first := sw.retained.first(w.Name, missed)
	if first != nil && len(sw.fanouts.open().ofName(w.Name)) > 0 {
		// What a fan-out owes the instance is left to that, so that its reply waits.
		through := sw.beforeOwed(sw.fanouts.owedTo(inst), w.Name)
		missed.Through = through.place()
		first = sw.retained.first(w.Name, missed)
		key := signalSubscriptionKey(inst.Key, w)
		sw.rows.Put(key, append(rows.NumberValue(through.serial), sw.rows.Get(key)[8:]...))
	}
	if first != nil {
		sw.rows.Put(signalMarkKey(inst.Key, w.Name), missed.Through)
		sw.collect(inst, first, missed)
	}
}

// collect adds the first of some missed signals to an instance's backlog.
func (sw *signalWaits) collect(inst *process.Instance, first *record.SignalInput, missed *record.MissedSignals) {
	at := moment{first.At, first.Serial}
	missed.HeldAfter = at.place()
	missed.UnheldAfter = later(momentAt(missed.UnheldAfter), at).place()
	first.Missed = missed
	first.Serial = 0 // No fan-out is to count it.
	c := cause{from: first.From, late: true, arrival: at, thrown: sw.cause.thrown}
	sw.families.collect(inst, &record.Input{At: at.at, Serial: at.serial, Signal: first, Cause: c.record()})
}

// takeCollected is called in the turn of a missed signal. i may be nil.
func (sf *signalFanouts) takeCollected(i *instance, in *record.SignalInput, reaches bool) {
	missed := in.Missed
	in.Missed = nil
	if i == nil || i.State != api.State_ACTIVE {
		return
	}
	if next := sf.retained.first(in.Signal.Name, missed); next != nil {
		sf.signalWaits.collect(i.Instance, next, missed)
	}
	if reaches && !api.IsThrownSignalID(in.Signal.RequestId) {
		slot := keys.Slot(i.Key)
		block := keys.Block(i.Key)
		sf.outbox.send(&record.Envelope{Slot: keys.Slot(in.Signal.Key), FanoutResult: &record.FanoutResult{
			Signal: in.Signal.Key, Collected: true, Reach: &record.Reach{FirstSlot: slot, LastSlot: slot, Oldest: block, Newest: block},
		}})
	}
}

// noteCollected keeps a signal's id for an instance that has collected it. b may be nil. The
// instance is counted only while the list of reaches can still tell a repeat of the envelope.
func (sd *signalDirectory) noteCollected(r *record.FanoutResult, b *record.Broadcast) {
	isSame := func(known *record.Reach) bool {
		return known.FirstSlot == r.Reach.FirstSlot && known.Newest == r.Reach.Newest
	}
	if b == nil || slices.ContainsFunc(b.Reaches, isSame) {
		return
	}
	if len(b.Reaches) < maxReaches {
		b.Delivered++
	}
	b.Reaches = addReach(b.Reaches, r.Reach)
	sd.rows.Put(rows.In(tableBroadcast).Key(r.Signal), sd.encode(b))
}
