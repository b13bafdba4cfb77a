package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// splitRepair adjusts a shard's state after a split.
//
// Most rows only need to be hidden from the other successor; see split_ownership.go. But both
// successors keep the fan-outs and the interests of the old shard, and those speak of slots that they
// no longer have. Each successor notices by Meta.width that it has fewer slots than before. It
// repairs the fan-outs in its first commit, so that only one of them reports the count so far, and
// the interests in sweeps after that.
type splitRepair struct {
	*state
	signalWaits *signalWaits
	fanouts     *signalFanouts
	outbox      *outbox
	sweeps      *sweepQueue
}

// width returns how many slots the shard has.
func (s *state) width() uint32 { return s.Slots.Last - s.Slots.First + 1 }

// needed reports whether the shard has fewer slots than at its last commit.
func (sr *splitRepair) needed() bool { return sr.meta.Width != sr.width() }

// begin repairs the fan-outs, and schedules the review of the interests.
func (sr *splitRepair) begin() {
	sr.meta.Width = sr.width()
	// A wait's closing may have been a local envelope from what is now another shard.
	sr.meta.ClosedThrough = max(sr.meta.ClosedThrough, sr.meta.Now)
	for _, f := range sr.fanouts.open().all() {
		if !sr.Slots.Contains(f.Slot) {
			f.Slot = sr.Slots.First
			f.Reached = 0
			sr.fanouts.open().touch(f)
		}
		if f.Walked && f.holds == 0 {
			sr.fanouts.end(f)
		}
	}
	sr.sweeps.at(sr.meta.Passed-second, sweepInherited, rows.In(tableInterest))
	sr.outbox.deliverLocal()
}

// reviewInherited goes through some interests from a key on, and returns how many. Where the shard
// has subscriptions, it registers again under its own slots. The other interests are scheduled for
// withdrawal.
func (sr *splitRepair) reviewInherited(from rows.Key) int {
	found := sr.rows.FirstKeys(bytes.Clone(from), rows.In(tableInterest).End(), rowsPerItem)
	for _, key := range found {
		name := rows.TextAt(key, 1)
		interest := sr.signalWaits.interest(name)
		if !sr.rows.Any(rows.In(tableSignalSubscription).Text(name)) {
			sr.signalWaits.scheduleReview(name, interest)
			continue
		}
		// About half of the last count were the other successor's.
		interest.Subscriptions = interest.Subscriptions / 2
		interest.Subscribers = interest.Subscribers / 2
		sr.signalWaits.register(name, interest, nil)
	}
	if len(found) == rowsPerItem {
		sr.sweeps.at(sr.meta.Passed-second, sweepInherited, rows.After(found[len(found)-1]))
	}
	return len(found)
}
