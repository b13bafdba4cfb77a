package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Most rows need nothing but to be hidden from the other parts of a split; see parting.go.
// What all the parts keep, each puts right here, in its first commit and in sweeps after it.
type splitRepair struct {
	*state
	signalWaits *signalWaits
	fanouts     *signalFanouts
	outbox      *outbox
	sweeps      *sweepQueue
}

func (s *state) width() uint32 { return s.Slots.Last - s.Slots.First + 1 }

// needed reports whether the shard has fewer slots than at its last commit.
func (sr *splitRepair) needed() bool { return sr.meta.Width != sr.width() }

func (sr *splitRepair) begin() {
	sr.meta.Width = sr.width()
	// A wait's closing may have come by local mail from what is now another shard.
	sr.meta.ClosedThrough = max(sr.meta.ClosedThrough, sr.meta.Now)
	for _, f := range slices.Clone(sr.fanouts.open.all()) {
		if !sr.Slots.Contains(f.Slot) {
			f.Slot = sr.Slots.First
			f.Reached = 0
			f.changed = true
		}
		if f.Walked && !sr.rows.Any(fanoutBarrierKey(f)) {
			sr.fanouts.end(f)
		}
	}
	sr.sweeps.at(sr.meta.Passed-second, sweepInherited, rows.In(tableInterest))
	sr.outbox.deliverLocal()
}

// reviewInherited goes through the interests from a key on. It lists the shard under its
// own slots for those that it has subscribers of, and has the others withdrawn.
func (sr *splitRepair) reviewInherited(from rows.Key) int {
	found := sr.rows.FirstKeys(bytes.Clone(from), rows.In(tableInterest).End(), rowsPerItem)
	for _, key := range found {
		name := rows.TextAt(key, 1)
		interest := sr.signalWaits.interest(name)
		if !sr.rows.Any(rows.In(tableSignalSubscription).Text(name)) {
			sr.signalWaits.scheduleReview(name, interest)
			continue
		}
		// The new mail may replace the registration that the waits are held for.
		epoch := sr.nextSerial()
		if !interest.Listening {
			interest.Epoch = epoch
			sr.signalWaits.saveInterest(name, interest)
		}
		sr.outbox.send(sr.signalWaits.interestEnvelope(name, epoch, false))
	}
	if len(found) == rowsPerItem {
		sr.sweeps.at(sr.meta.Passed-second, sweepInherited, rows.After(found[len(found)-1]))
	}
	return len(found)
}
