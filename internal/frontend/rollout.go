package frontend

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
// logged its message and signal start events, and the end of the timer start events that it deletes;
// shard/starts/events.go explains why.
//
// A shard that does not answer cannot be left out. It may be alive beyond a partition, where it
// must go on taking messages, because it cannot tell that from a catalog that is down.
//
// A rolloutWait belongs to the control loop.
type rolloutWait struct {
	core *core
	// query is an empty update, and progress finds the answer in its ack.
	query    *record.Command
	progress func(*record.Ack) *record.StartEventsProgress
	version  uint64
	deadline time.Duration
	// pending counts the calls of await whose slots have neither confirmed nor timed out.
	pending int
	// behind has the shards that timed out.
	behind []uint64
	done   func(behind []uint64)
}

// AwaitRollout calls done once all the rollout's shards have confirmed it, or at the deadline with those
// that have not. A nil rollout has no shards. It runs on the control loop.
func (f *Frontend) AwaitRollout(rollout *record.Rollout, deadline time.Duration, done func(behind []uint64)) {
	w := &rolloutWait{
		core: f.core, query: &record.Command{StartEvents: new(record.StartEvents)}, progress: (*record.Ack).GetStartEvents,
		version: rollout.GetCatalogVersion(), deadline: deadline, pending: 1, done: done,
	}
	if rollout.GetAllSlots() {
		w.await(allSlots)
	}
	for _, slot := range rollout.GetSlots() {
		w.await(keys.Range{First: slot, Last: slot})
	}
	w.finishOne()
}

// AwaitLossRepair is like AwaitRollout, for all shards to have registered in the signals' directories since a loss.
func (f *Frontend) AwaitLossRepair(version uint64, deadline time.Duration, done func(behind []uint64)) {
	w := &rolloutWait{
		core: f.core, query: &record.Command{Losses: new(record.Losses)}, progress: (*record.Ack).GetLossRepair,
		version: version, deadline: deadline, pending: 1, done: done,
	}
	w.await(allSlots)
	w.finishOne()
}

func (w *rolloutWait) await(slots keys.Range) {
	w.pending++
	w.core.askOwners(slots, func(part keys.Range, answered func(rest uint32)) { w.ask(part, firstRolloutPause, answered) }, w.finishOne)
}

// ask logs an empty update, whose ack says how far the shard is. The commit also prompts the
// leader to look at its node's cache of the catalog.
func (w *rolloutWait) ask(slots keys.Range, pause time.Duration, answered func(rest uint32)) {
	req := &router.Request{To: router.Slot(slots.First), Body: wire.Marshal(w.query), Deadline: w.deadline}
	again := func() { w.core.Loop.After(pause, func() { w.ask(slots, min(2*pause, maxRolloutPause), answered) }) }
	req.OnAnswer = func(reply *wire.Reply) {
		if progress := w.progress(reply.Ack); progress != nil && progress.CatalogVersion >= w.version {
			answered(progress.LastSlot + 1)
		} else {
			again()
		}
	}
	req.OnFailure = func(failure router.Failure) {
		if failure.Cause == router.NoReply {
			w.behind = append(w.behind, req.Group())
			answered(slots.Last + 1)
		} else {
			again()
		}
	}
	w.core.Router.Send(req)
}

func (w *rolloutWait) finishOne() {
	w.pending--
	if w.pending == 0 {
		slices.Sort(w.behind)
		w.done(slices.Compact(w.behind))
	}
}
