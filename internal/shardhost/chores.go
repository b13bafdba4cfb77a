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
	// A round that leaves work behind is followed by one with a few more batches. To trust one
	// quick round with more would be to hold up the requests when the collector joins the next.
	roundGrowth, maxBatches = 3, 16
	// A round may take twice as long as it waited for its turn, within these bounds, since
	// requests wait for it. Both rise to double as it falls urgentAfter behind.
	shortestRound, longestRound = 30 * time.Millisecond, 70 * time.Millisecond
	urgentAfter                 = 2 * time.Second
	// Sweeps fall due a second's worth at a time, and can wait this many milliseconds.
	sweepPatience = 2000
)

// chores logs the shard's own work: timers, deliveries and sweeps. It goes in rounds, one
// at a time, so that requests get their turn between them. A round is sized by the clock,
// since a count that suits one machine, model or length of queue starves another.
type chores struct {
	*leaderState
	// working says that a round is under way, and alarm when one is next due.
	working bool
	alarm   int64
	// restUntil is back-pressure: no round is proposed before it, and a tick looks again.
	restUntil time.Duration
	// batches is the size of the next round.
	batches int

	// The round under way: when it was proposed, and how long it has run.
	proposed time.Duration
	ran      time.Duration
	cost     shard.Cost
	// What its latest batch left behind.
	left leftover

	// behind is what the round before left. Rounds have left urgent work since behindSince.
	behind      leftover
	behindSince time.Duration
	// bursting holds from when deliveries are left, or a larger round gains nothing on the
	// timers, until all is done. Timers that a long queue has merely held up are no burst.
	bursting bool
}

type leftover struct {
	// lateness is that of the first timer, in milliseconds. An instance that has paused is
	// due again at once, so it is not late and no reason to hurry.
	lateness           int64
	deliveries, sweeps bool
}

func (l leftover) urgent() bool { return l.lateness > 0 || l.deliveries }

// work proposes the next round if one is due, or sets an alarm for it.
func (c *chores) work() {
	if c.working || c.Runtime.Now() < c.restUntil {
		return
	}
	// These go first, so that no timer fires of a version that this node knows to be replaced.
	if schedules := c.newSchedules(); schedules != nil {
		c.finishWith(&record.Command{Schedules: schedules}, func() {})
		return
	}
	backlog := c.shard.Backlog()
	now := c.seat.Now()
	// A signal with large variables can fill memory faster than checkpoints empty it.
	// A tick will look again.
	delivering := backlog.Delivering && !c.seat.BackedUp()
	if due := min(backlog.NextTimer, backlog.NextSweep); !delivering && due > now {
		c.behind = leftover{}
		c.bursting = false
		c.setAlarm(due, now)
		return
	}
	batch := &record.Work{Timers: timersPerBatch, PostponeStarts: c.seat.NearlyFull()}
	if delivering {
		batch.Deliveries = deliveriesPerBatch
	}
	if c.left.sweeps && !c.left.urgent() {
		batch.Sweeps = sweepsPerBatch
	}
	c.proposed = c.Runtime.Now()
	c.ran = 0
	c.cost = shard.Cost{}
	for range c.batches - 1 {
		c.propose(&record.Command{Work: batch}, func(bool) {})
	}
	batch.Sweeps = sweepsPerBatch
	c.finishWith(&record.Command{Work: batch}, c.resize)
}

// setAlarm leaves what is further off than a tick to that tick.
func (c *chores) setAlarm(due, now int64) {
	if due < c.alarm && due-now <= tick.Milliseconds() {
		c.alarm = due
		c.after(time.Duration(due-now)*time.Millisecond, func() {
			c.alarm = shard.Never
			c.work()
		})
	}
}

func (c *chores) finishWith(cmd *record.Command, applied func()) {
	c.working = true
	c.propose(cmd, func(ok bool) {
		c.working = false
		if ok {
			applied()
			c.work()
		}
	})
}

// apply runs one batch of the round.
func (c *chores) apply(at replica.Stamp, cmd *record.Command) shard.Result {
	began := c.Runtime.Now()
	result := c.shard.Apply(cmd)
	c.ran += c.Runtime.Now() - began
	c.cost = c.cost.Plus(result.Cost)
	if c.cost.Written >= shard.Budget.Written && c.seat.BackedUp() {
		// Rounds like this one would fill the memory faster than checkpoints empty it.
		c.restUntil = began + tick
	}
	backlog := c.shard.Backlog()
	c.left = leftover{
		lateness:   max(0, at.Earliest-backlog.NextTimer),
		deliveries: backlog.Delivering && cmd.Work.Deliveries > 0,
		sweeps:     backlog.NextSweep < at.Earliest-sweepPatience,
	}
	return result
}

// resize chooses the size of the next round from how the last one went.
func (c *chores) resize() {
	now := c.Runtime.Now()
	if !c.left.urgent() || !c.behind.urgent() {
		c.bursting = false
		c.behindSince = c.proposed
	}
	if c.left.deliveries || c.behind.urgent() && c.left.lateness > c.behind.lateness {
		c.bursting = true
	}
	c.behind = c.left
	if c.bursting {
		c.seat.ReportBurst()
	}
	if c.left.urgent() || c.left.sweeps {
		c.batches = nextRound(c.batches, c.ran, now-c.proposed-c.ran, now-c.behindSince)
	} else {
		c.batches = max(1, c.batches*3/4)
	}
}

// nextRound returns how many batches are to follow some that ran and waited for so long.
func nextRound(batches int, ran, waited, behind time.Duration) int {
	allowed := min(max(2*waited, shortestRound), longestRound)
	allowed += allowed * min(behind, urgentAfter) / urgentAfter
	fitting := int(allowed * time.Duration(batches) / max(ran, 1))
	return max(1, min(fitting, batches+roundGrowth, maxBatches))
}
