package shardhost

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// A spot check is followed by a rest of spotRest times its length. A screen is wary for waryFor after it has found a large write.
	spotRest, waryFor = 100, 2 * time.Second
	// While it is wary, it takes up to half of the time, in stretches of screenFor.
	screenFor = 10 * time.Millisecond
	// A large value goes into the journal and into a snapshot.
	copiesOfLargeValue = 2
)

// A writeScreen finds the light flows that are about to turn heavy.
//
// The problem: a light flow gets its batch at once, and a batch cannot be taken back. Hundreds of them can write more than the memory holds.
//
// So while many flows are busy, the leader now and then fires a light flow's next timer in a copy. If that writes much, the flow has to
// pass a trial again, and for a while no light flow gets a batch without that check.
type writeScreen struct {
	nextAt, waryUntil time.Duration
}

// screen reports false if a flow has to wait for its check.
func (t *timerScheduler) screen(work dueWork) bool {
	s := &t.screening
	began := t.Runtime.Now()
	_, isLight := t.writes.trial.light[work.flow]
	at := slices.IndexFunc(work.queues, func(q shard.TimerQueue) bool { return !q.OfPauses() })
	switch {
	case !isLight || at < 0 || len(t.busy)+len(t.writes.heavy) < firstTrials || t.shard.CachedModel(work.queues[at].Process) == nil:
		return true
	case began < s.nextAt && began < s.waryUntil:
		t.alarm.Within(s.nextAt - began)
		return false
	case began < s.nextAt:
		return true
	}
	var cost shard.Cost
	cost.Written = copiesOfLargeValue * t.shard.RehearseFirst(work.queues[at], func(step int) bool {
		if t.OnWork != nil {
			t.OnWork(flow.Work(step))
		}
		cost.Work += step
		return cost.Work < process.BatchWork
	})
	now := t.Runtime.Now()
	if isHeavy(cost) {
		t.writes.trial.observe(work.flow, false, now)
		s.waryUntil = now + waryFor
	}
	if now < s.waryUntil {
		s.nextAt = max(s.nextAt, began-screenFor) + 2*(now-began)
	} else {
		s.nextAt = now + spotRest*(now-began)
	}
	return true
}
