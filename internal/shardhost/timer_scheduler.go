package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// A batch is one Work command, and takes a few milliseconds.
	timersPerBatch, deliveriesPerBatch, sweepsPerBatch = 512, 256, 256
	// A burst of timers is worked off in groups of batches that grow by at most maxGrowth at a time. Faster
	// growth would hold up requests whenever a garbage collection falls into a large group.
	maxGrowth, maxBatches = 3, 16
	// A group of batches may run twice as long as it waited to be applied, within these bounds, since requests
	// wait behind it. Both bounds rise to double as the timers fall urgentAfter behind.
	shortestGroup, longestGroup = 30 * time.Millisecond, 70 * time.Millisecond
	urgentAfter                 = 2 * time.Second
	// Sweeps fall due a second's worth at a time, and can wait this many milliseconds.
	maxSweepDelay = 2000
)

// A timerScheduler proposes the shard's own work: due timers, deliveries of signals, and sweeps.
//
// Replicas must fire the same timers at the same place in the log, so none fires a timer by its own clock.
// The leader proposes a Work command (a batch), which only says how much may be done. Each replica that
// applies it fires the timers that are due by the entry's timestamp.
//
// Only one group of batches is in flight at a time, so that requests are logged between groups. A group is
// sized by measured time, since a count that suits one machine or model starves another.
type timerScheduler struct {
	*leaderState
	// inFlight says that a group of batches has been proposed and not yet applied.
	inFlight bool
	// alarm is the time for which a wake-up is set, in Unix milliseconds, or shard.Never.
	alarm int64
	// restUntil is back-pressure: nothing is proposed before it.
	restUntil time.Duration
	// batches is the size of the next group.
	batches int

	// These measure the group in flight: when it was proposed, how long it has run, and what it wrote.
	proposed time.Duration
	ran      time.Duration
	cost     shard.Cost
	// left is the work that remained after its latest batch.
	left leftover

	// behind is what the group before left. Groups have left urgent work since behindSince.
	behind      leftover
	behindSince time.Duration
	// bursting is set when deliveries are left over or the timers fall further behind, and is cleared when all
	// is done. Timers that a long queue has merely delayed are no burst.
	bursting bool
}

// leftover is the work that was still due after a batch.
type leftover struct {
	// lateness is that of the first timer, in milliseconds. An instance that has paused is
	// due again at once, so it is not late and no reason to hurry.
	lateness           int64
	deliveries, sweeps bool
}

func (l leftover) urgent() bool { return l.lateness > 0 || l.deliveries }

// poll proposes the next group of batches if work is due, and otherwise sets an alarm.
func (t *timerScheduler) poll() {
	if t.inFlight || t.Runtime.Now() < t.restUntil {
		return
	}
	// Changes of timer start events go first, so that no timer starts a version that this node knows to be
	// replaced.
	if schedules := t.newSchedules(); schedules != nil {
		t.proposeLast(&record.Command{Schedules: schedules}, func() {})
		return
	}
	backlog := t.shard.Backlog()
	now := t.env.Now()
	// A signal with large variables can fill memory faster than checkpoints empty it.
	// A tick will look again.
	delivering := backlog.Delivering && !t.env.BackedUp()
	if due := min(backlog.NextTimer, backlog.NextSweep); !delivering && due > now {
		t.behind = leftover{}
		t.bursting = false
		t.setAlarm(due, now)
		return
	}
	batch := &record.Work{Timers: timersPerBatch, PostponeStarts: t.env.NearlyFull()}
	if delivering {
		batch.Deliveries = deliveriesPerBatch
	}
	if t.left.sweeps && !t.left.urgent() {
		batch.Sweeps = sweepsPerBatch
	}
	t.proposed = t.Runtime.Now()
	t.ran = 0
	t.cost = shard.Cost{}
	for range t.batches - 1 {
		t.propose(&record.Command{Work: batch}, func(bool) {})
	}
	batch.Sweeps = sweepsPerBatch
	t.proposeLast(&record.Command{Work: batch}, t.resize)
}

// setAlarm calls poll at the due time. It does nothing if a later tick can still set the alarm.
func (t *timerScheduler) setAlarm(due, now int64) {
	if due < t.alarm && due-now <= tick.Milliseconds() {
		t.alarm = due
		t.after(time.Duration(due-now)*time.Millisecond, func() {
			t.alarm = shard.Never
			t.poll()
		})
	}
}

// proposeLast proposes the last command of a group, and polls again once that is applied.
func (t *timerScheduler) proposeLast(cmd *record.Command, applied func()) {
	t.inFlight = true
	t.propose(cmd, func(ok bool) {
		t.inFlight = false
		if ok {
			applied()
			t.poll()
		}
	})
}

// apply runs one batch and measures it.
func (t *timerScheduler) apply(at replica.Stamp, cmd *record.Command) shard.Result {
	began := t.Runtime.Now()
	result := t.shard.Apply(cmd)
	t.ran += t.Runtime.Now() - began
	t.cost = t.cost.Plus(result.Cost)
	if t.cost.Written >= shard.Budget.Written && t.env.BackedUp() {
		// Groups like this one would fill the memory faster than checkpoints empty it.
		t.restUntil = began + tick
	}
	backlog := t.shard.Backlog()
	t.left = leftover{
		lateness:   max(0, at.Earliest-backlog.NextTimer),
		deliveries: backlog.Delivering && cmd.Work.Deliveries > 0,
		sweeps:     backlog.NextSweep < at.Earliest-maxSweepDelay,
	}
	return result
}

// resize chooses the size of the next group from how the last one went.
func (t *timerScheduler) resize() {
	now := t.Runtime.Now()
	if !t.left.urgent() || !t.behind.urgent() {
		t.bursting = false
		t.behindSince = t.proposed
	}
	if t.left.deliveries || t.behind.urgent() && t.left.lateness > t.behind.lateness {
		t.bursting = true
	}
	t.behind = t.left
	if t.bursting {
		t.env.ReportBurst()
	}
	if t.left.urgent() || t.left.sweeps {
		t.batches = nextBatchCount(t.batches, t.ran, now-t.proposed-t.ran, now-t.behindSince)
	} else {
		t.batches = max(1, t.batches*3/4)
	}
}

// nextBatchCount returns the size of the next group, given the size of the last, how long that ran, how
// long it waited to be applied, and how long the timers have been behind.
func nextBatchCount(batches int, ran, waited, behind time.Duration) int {
	allowed := min(max(2*waited, shortestGroup), longestGroup)
	allowed += allowed * min(behind, urgentAfter) / urgentAfter
	fitting := int(allowed * time.Duration(batches) / max(ran, 1))
	return max(1, min(fitting, batches+maxGrowth, maxBatches))
}
