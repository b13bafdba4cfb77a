package signals

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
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

// remindAfterLoss asks the shards that have logged a signal for their results, if a loss has been accepted since it was sent.
func (sd *Directory) remindAfterLoss(key uint64, b *record.Broadcast) {
	if b.AfterLoss == sd.LatestLoss() || b.Unlogged > 0 {
		return
	}
	b.AfterLoss = sd.LatestLoss()
	sd.sendToSpans(b, &record.Signal{Key: key, Name: b.Name, RequestId: b.RequestId, Reminder: true}, keys.Range{Last: keys.Slots - 1})
	sd.saveBroadcast(key, b)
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
