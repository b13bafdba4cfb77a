package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The repair after a split.
//
// Most rows only need to be hidden from the other successor; see shard/split_ownership.go. But both
// successors keep the fan-outs and the interests of the old shard, and those speak of slots that they
// no longer have. Each successor repairs the fan-outs in its first commit, so that only one of them
// reports the count so far, and the interests in sweeps after that.

// repairAfterSplit repairs the fan-outs, and schedules the review of the interests.
func (sf *signalFanouts) repairAfterSplit() {
	for _, f := range sf.open().all() {
		if !sf.Slots.Contains(f.Slot) {
			f.Slot = sf.Slots.First
			f.Reached = 0
			sf.open().touch(f)
		}
		if f.Walked && f.holds == 0 {
			sf.end(f)
		}
	}
	sf.sweeps.at(sf.meta.Passed-second, sweepInherited, rows.In(tableInterest))

}

// reviewInherited goes through some interests from a key on, and returns how many. Where the shard
// has subscriptions, it registers again under its own slots. The other interests are scheduled for
// withdrawal.
func (sw *signalWaits) reviewInherited(from rows.Key) int {
	found := sw.rows.FirstKeys(bytes.Clone(from), rows.In(tableInterest).End(), rowsPerItem)
	for _, key := range found {
		name := rows.TextAt(key, 1)
		interest := sw.interest(name)
		if !sw.rows.Any(rows.In(tableSignalSubscription).Text(name)) {
			sw.scheduleReview(name, interest)
			continue
		}
		// About half of the last count were the other successor's.
		interest.Subscriptions = interest.Subscriptions / 2
		interest.Subscribers = interest.Subscribers / 2
		sw.register(name, interest, nil)
	}
	if len(found) == rowsPerItem {
		sw.sweeps.at(sw.meta.Passed-second, sweepInherited, rows.After(found[len(found)-1]))
	}
	return len(found)
}
