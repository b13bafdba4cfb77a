package engine

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A shard that lacks a deployment's start events is asked again after a pause, which doubles each time.
const firstRolloutPause, maxRolloutPause = 25 * time.Millisecond, 400 * time.Millisecond

// A rolloutWait holds back the reply to a deployment or a deletion until the shards concerned have
// logged its message and signal start events; shard/start_events.go explains why.
//
// A shard that does not answer cannot be left out. It may be alive beyond a partition, where it
// must go on taking messages, because it cannot tell that from a catalog that is down.
//
// A rolloutWait belongs to the control loop.
type rolloutWait struct {
	core *core
	// query is an empty update, and progress finds the answer in its receipt.
	query    *record.Command
	progress func(*record.Receipt) *record.StartEventsProgress
	version  uint64
	deadline time.Duration
	// pending counts the ranges of slots that have neither confirmed nor timed out.
	pending int
	// behind has the shards that timed out.
	behind []uint64
	done   func(behind []uint64)
}

// awaitRollout calls done once all the rollout's shards have confirmed it, or at the deadline with those
// that have not. A nil rollout has no shards.
func (c *core) awaitRollout(rollout *record.Rollout, deadline time.Duration, done func(behind []uint64)) {
	w := &rolloutWait{
		core: c, query: &record.Command{StartEvents: new(record.StartEvents)}, progress: (*record.Receipt).GetStartEvents,
		version: rollout.GetCatalogVersion(), deadline: deadline, pending: 1, done: done,
	}
	if rollout.GetAllSlots() {
		w.askOwners(allSlots)
	}
	for _, slot := range rollout.GetSlots() {
		w.askOwners(keys.Range{First: slot, Last: slot})
	}
	w.finishOne()
}

// awaitLossRepair is like awaitRollout, for all shards to have registered in the signals' directories since a loss.
func (c *core) awaitLossRepair(version uint64, deadline time.Duration, done func(behind []uint64)) {
	w := &rolloutWait{
		core: c, query: &record.Command{Losses: new(record.Losses)}, progress: (*record.Receipt).GetLossRepair,
		version: version, deadline: deadline, pending: 1, done: done,
	}
	w.askOwners(allSlots)
	w.finishOne()
}

// askOwners asks each shard that owns some of the slots, as far as this node knows.
func (w *rolloutWait) askOwners(slots keys.Range) {
	for slots.First <= slots.Last {
		last := min(slots.Last, w.core.catalog.Map().Owner(slots.First).LastSlot)
		w.pending++
		w.ask(keys.Range{First: slots.First, Last: last}, firstRolloutPause)
		slots.First = last + 1
	}
}

// ask logs an empty update, whose receipt says how far the shard is. The commit also prompts the
// leader to look at its node's cache of the catalog.
func (w *rolloutWait) ask(slots keys.Range, pause time.Duration) {
	req := &router.Request{To: router.Slot(slots.First), Body: marshal(w.query), Deadline: w.deadline}
	req.Done = func(reply *wire.Reply) {
		progress := w.progress(reply.GetReceipt())
		switch {
		case reply == nil:
			w.behind = append(w.behind, req.Group())
			w.finishOne()
		case progress == nil, progress.CatalogVersion < w.version: // A refusal has none.
			w.core.loop.After(pause, func() { w.ask(slots, min(2*pause, maxRolloutPause)) })
		default:
			// The shard may have split, and then it speaks only for the first of these slots.
			w.askOwners(keys.Range{First: progress.LastSlot + 1, Last: slots.Last})
			w.finishOne()
		}
	}
	w.core.router.Send(req)
}

func (w *rolloutWait) finishOne() {
	w.pending--
	if w.pending == 0 {
		slices.Sort(w.behind)
		w.done(slices.Compact(w.behind))
	}
}
