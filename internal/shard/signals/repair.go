package signals

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The repair after a split.
//
// Most rows only need to be hidden from the other successor; see shard/split_ownership.go. But both
// successors keep the fan-outs and the interests of the old shard, and those speak of slots that they
// no longer have. Each successor repairs the fan-outs in its first commit, so that only one of them
// reports the count so far, and the interests in sweeps after that.

// RepairAfterSplit repairs the fan-outs, and schedules the review of the interests.
func (sf *Fanouts) RepairAfterSplit() {
	for _, f := range sf.open().all() {
		if !sf.Slots.Contains(f.Slot) {
			f.Slot = sf.Slots.First
			f.Reached = 0
			sf.open().touch(f)
		}
		if f.Walked && f.barriers == 0 {
			sf.end(f)
		}
	}
	sf.Sweeps.At(sf.Meta.Passed-state.Second, state.SweepInherited, rows.In(rows.TableInterest))

}

// ReviewInherited goes through some interests from a key on, and returns how many. Where the shard
// has subscriptions, it registers again under its own slots. The other interests are scheduled for
// withdrawal.
func (sw *Waits) ReviewInherited(from rows.Key) int {
	found := sw.Rows.FirstKeys(bytes.Clone(from), rows.In(rows.TableInterest).End(), state.RowsPerItem)
	for _, key := range found {
		name := rows.TextAt(key, 1)
		interest := sw.interest(name)
		if !sw.Rows.Any(rows.In(rows.TableSignalSubscription).Text(name)) {
			sw.scheduleReview(name, interest)
			continue
		}
		// About half of the last count were the other successor's.
		interest.Subscriptions = interest.Subscriptions / 2
		interest.Subscribers = interest.Subscribers / 2
		sw.register(name, interest, nil)
	}
	if len(found) == state.RowsPerItem {
		sw.Sweeps.At(sw.Meta.Passed-state.Second, state.SweepInherited, rows.After(found[len(found)-1]))
	}
	return len(found)
}

// BeginRepair schedules RegisterAgain after a loss.
func (sw *Waits) BeginRepair() {
	sw.Sweeps.Soon(state.SweepLostInterests, sw.LossCursor(0, rows.In(rows.TableInterest)))
}

// RegisterAgain registers some interests from a cursor on, and returns how many it has looked at. It comes back to
// the same ones until their directories have confirmed them.
func (sw *Waits) RegisterAgain(cursor []byte) int {
	_, from, current := sw.ReadLossCursor(cursor)
	if !current {
		return 0
	}
	found := sw.Rows.FirstKeys(from, rows.In(rows.TableInterest).End(), state.RowsPerItem)
	confirmed := true
	for _, key := range found {
		confirmed = sw.registerOnce(rows.TextAt(key, 1)) && confirmed
	}
	switch {
	case !confirmed:
		sw.Sweeps.At(sw.Meta.Now, state.SweepLostInterests, sw.LossCursor(0, from))
	case len(found) == state.RowsPerItem:
		sw.Sweeps.Soon(state.SweepLostInterests, sw.LossCursor(0, rows.After(found[len(found)-1])))
	default:
		sw.Meta.Losses.Registered = sw.LatestLoss()
	}
	return len(found)
}

// registerOnce registers an interest unless that has been done since the latest loss, and reports whether it is confirmed.
func (sw *Waits) registerOnce(name string) bool {
	interest := sw.interest(name)
	if interest.RegisteredAfterLoss == sw.LatestLoss() {
		update := &record.Envelope{Slot: keys.SlotOf(sw.Salt, name), Interest: &record.InterestUpdate{Name: name, FirstSlot: sw.Slots.First}}
		return sw.Outbox.Pending(update) == nil
	}
	interest.RegisteredAfterLoss = sw.LatestLoss()
	sw.register(name, interest, nil)
	return false
}

// remindAfterLoss takes the repeat of a signal that was sent before a loss. It sends the signal again to the shards that owe
// their results, and to the lost slots that it had reached. Each delivers it if it has no record of it.
func (sd *Directory) remindAfterLoss(key uint64, b *record.Broadcast, op *record.BroadcastRequest) {
	if b.AfterLoss == sd.LatestLoss() {
		return
	}
	b.AfterLoss = sd.LatestLoss()
	for _, lost := range sd.Meta.Losses.Lost {
		for _, reach := range b.Reaches {
			reopen(b, max(lost.First, reach.FirstSlot), min(lost.Last, reach.LastSlot))
		}
	}
	if len(b.Delivering) == 0 {
		sd.Rows.Put(rows.In(rows.TableBroadcast).Key(key), sd.Encode(b))
		return
	}
	b.Shards = max(b.Shards, uint32(len(b.Delivering)))
	b.Variables = op.Variables
	reminder := signalOf(key, op, b)
	reminder.Reminder = true
	for _, span := range b.Delivering {
		if sd.Outbox.Pending(signalEnvelope(reminder, span, nil)) == nil {
			span.HasEnded = false
			sd.sendToSpans(b, reminder, keys.Range{First: span.First, Last: span.First})
		}
	}
	sd.saveBroadcast(key, b)
}

// reopen adds the slots from first to last to those that are delivering, as far as they are not.
func reopen(b *record.Broadcast, first, last uint32) {
	for at := 0; first <= last; at++ {
		if at == len(b.Delivering) || first < b.Delivering[at].First {
			gap := &record.Span{First: first, Last: last, Counted: true}
			if at < len(b.Delivering) {
				gap.Last = min(last, b.Delivering[at].First-1)
			}
			b.Delivering = slices.Insert(b.Delivering, at, gap)
		}
		first = max(first, b.Delivering[at].Last+1)
	}
}

// hasLost reports whether the shard has no record of a signal, and is too early to have deleted one. seen may be nil.
func (sf *Fanouts) hasLost(signal *record.Signal, seen *record.SeenSignal) bool {
	return seen.GetKey() < signal.Key && sf.Meta.Passed < max(sf.DedupEnd(signal.SentAt, signal.SentAt), signal.SentAt+outbox.MinSeenFor)
}

// repeatsLostSignal reports whether a signal is one that this shard has seen under an earlier key, and that the name's shard
// has lost since. Only a loss leaves so wide a gap between two keys. seen may be nil.
func (sf *Fanouts) repeatsLostSignal(signal *record.Signal, seen *record.SeenSignal) bool {
	return seen != nil && seen.Fingerprint == signal.Fingerprint && sf.Meta.Passed < sf.DedupEnd(seen.At, seen.At) &&
		keys.Block(signal.Key) > keys.Block(seen.Key)+state.LossBlockGap/2
}

// adopt makes the delivery of a lost signal count as that of its repeat.
func (sf *Fanouts) adopt(signal *record.Signal, seen *record.SeenSignal) {
	seen.Key = signal.Key
	sf.Rows.Put(SeenSignalKey(signal.Name, signal.RequestId), sf.Encode(seen))
	if !sf.open().giveKey(signal) {
		sf.Outbox.Send(sf.resultEnvelope(signal, 0))
	}
}

// reportAgain answers a reminder, unless the result is still to come. The count has been lost with the first answer.
func (sf *Fanouts) reportAgain(signal *record.Signal) {
	if m := sf.resultEnvelope(signal, 0); !sf.IsUnfinished(signal.Key) && sf.Outbox.Pending(m) == nil {
		sf.Outbox.Send(m)
	}
}
