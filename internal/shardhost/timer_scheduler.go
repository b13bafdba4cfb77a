package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// A batch is one Work command. It ends at these counts, or when it has cost the slice of flow.Pace.
	timersPerBatch, deliveriesPerBatch, sweepsPerBatch = 512, 256, 256
	// A flow with a backlog keeps so many batches on their way, which is more than the scheduler's window holds.
	backlogBatches = 24
	// A backlog is no burst until so many batches in a row have left work behind. Fewer follow any hiccup.
	burstAfter = 4
)

var sweepFlow = flow.ID{Class: flow.Background}

// A timerScheduler proposes the shard's own work: due timers, deliveries of signals, and sweeps.
//
// Replicas must fire the same timers at the same place in the log, so none fires a timer by its own clock.
// The leader proposes a Work command (a batch), which only says how much may be done. Each replica that
// applies it fires the timers that are due by the entry's timestamp.
//
// Each process's timers are a flow of their own. This type only keeps batches on their way for every
// flow that has work. Package flow decides when each is logged.
type timerScheduler struct {
	*leaderState
	// busy has the flows with batches on their way.
	busy map[flow.ID]*batches
	// rescheduling says that a change of timer start events is on its way.
	rescheduling bool
	// alarm is the time for which a wake-up is set, in Unix milliseconds, or shard.Never.
	alarm int64
	// restUntil is back-pressure from the disk: nothing is proposed before it.
	restUntil time.Duration
	// bursts counts the busy flows that are working off a burst.
	bursts int
}

// batches describes one flow's.
type batches struct {
	inFlight int
	// behind counts the batches in a row that have left work, and cost is that of the last of them.
	behind int
	cost   flow.Work
	// firstLateness is how late the next timer was after the first of those batches, in milliseconds.
	firstLateness int64
	// burst says that the backlog is deliveries, or timers that have fallen further behind since.
	// Timers that were merely held up are no burst, because they catch up.
	burst bool
}

func newTimerScheduler(l *leaderState) *timerScheduler {
	return &timerScheduler{leaderState: l, busy: map[flow.ID]*batches{}, alarm: shard.Never}
}

// poll proposes batches for the work that is due, and sets an alarm for the rest.
func (t *timerScheduler) poll() {
	if t.rescheduling || t.Runtime.Now() < t.restUntil {
		return
	}
	// Changes of timer start events go first, so that no timer starts a version that this node knows to be
	// replaced.
	if schedules := t.newSchedules(); schedules != nil {
		t.rescheduling = true
		t.propose(&record.Command{Schedules: schedules}, func(bool) { t.rescheduling = false })
		return
	}
	now := t.env.Now()
	pace := t.env.Pace()
	for _, q := range t.shard.TimerQueues() {
		if q.Next > now {
			t.setAlarm(q.Next, now)
			continue
		}
		ticket := flow.Ticket{Flow: flow.ID{Class: flow.Due, Source: q.Process}, Late: now-q.Next > flow.MaxLateness.Milliseconds()}
		t.topUp(ticket, &record.Work{
			Timers: timersPerBatch, Process: q.Process, TimersFrom: min(q.Next, t.shard.Passed()), PostponeStarts: t.env.NearlyFull(),
			Slice: int64(pace.Slice), DeliverySpeed: int64(pace.Deliveries),
		})
	}
	backlog := t.shard.Backlog()
	// A signal with large variables can fill memory faster than checkpoints empty it. A tick will look again.
	if backlog.Delivering && !t.env.BackedUp() {
		t.topUp(flow.Ticket{Flow: flow.Deliveries}, &record.Work{Deliveries: deliveriesPerBatch, Slice: int64(pace.Slice), DeliverySpeed: int64(pace.Deliveries)})
	}
	if backlog.NextSweep <= now {
		t.topUp(flow.Ticket{Flow: sweepFlow}, &record.Work{Sweeps: sweepsPerBatch})
	} else {
		t.setAlarm(backlog.NextSweep, now)
	}
}

// topUp keeps one batch on its way for a flow, or several if it has a backlog.
func (t *timerScheduler) topUp(ticket flow.Ticket, batch *record.Work) {
	state := t.busy[ticket.Flow]
	if state == nil {
		state = new(batches)
		t.busy[ticket.Flow] = state
	}
	wanted := min(1+state.behind*2, backlogBatches)
	if state.behind > 0 {
		// The last batch may have been cheap by chance, and the next ones may each take a whole slice.
		ticket.Cost = max(state.cost, flow.Work(batch.Slice))
	}
	for state.inFlight < wanted {
		state.inFlight++
		t.proposeAs(ticket, &record.Command{Work: batch}, func(applied bool) {
			state.inFlight--
			if applied {
				t.poll()
			}
			if state.inFlight == 0 {
				t.caughtUp(state)
				delete(t.busy, ticket.Flow)
			}
		})
	}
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

// applied notes what a batch has cost, and whether it has left work behind.
func (t *timerScheduler) applied(batch *record.Work, cost shard.Cost) {
	if cost.Written >= shard.Budget.Written/burstAfter && t.env.BackedUp() {
		// Batches like this one would fill the memory faster than checkpoints empty it.
		t.restUntil = t.Runtime.Now() + tick
	}
	id := flowOf(batch)
	left := t.shard.Backlog().NextSweep < t.shard.Passed()
	var lateness int64
	switch {
	case batch.Timers > 0:
		// An instance that has paused is due again at once, so it is not late and no reason to hurry.
		lateness = t.shard.Passed() - min(t.shard.NextTimer(batch.Process), t.shard.Passed())
		left = lateness > 0
	case batch.Deliveries > 0:
		left = t.shard.Backlog().Delivering
	}
	state := t.busy[id]
	switch {
	case state == nil: // An earlier leader proposed it.
	case left:
		t.fellBehind(id, state, lateness)
		state.cost = max(1, flow.Work(cost.Work))
	default:
		t.caughtUp(state)
	}
	if t.bursts > 0 {
		t.env.ReportBurst()
	}
}

func flowOf(batch *record.Work) flow.ID {
	switch {
	case batch.Timers > 0:
		return flow.ID{Class: flow.Due, Source: batch.Process}
	case batch.Deliveries > 0:
		return flow.Deliveries
	default:
		return sweepFlow
	}
}

// fellBehind records that a batch has left work behind.
func (t *timerScheduler) fellBehind(id flow.ID, state *batches, lateness int64) {
	if state.behind == 0 {
		state.firstLateness = lateness
	}
	state.behind++
	growing := id == flow.Deliveries || lateness > state.firstLateness
	if !state.burst && state.behind >= burstAfter && growing {
		state.burst = true
		t.bursts++
	}
}

func (t *timerScheduler) caughtUp(state *batches) {
	if state.burst {
		t.bursts--
	}
	state.burst = false
	state.behind = 0
}

// isOfBurst reports whether a batch belongs to a flow that is working off a burst.
func (t *timerScheduler) isOfBurst(batch *record.Work) bool {
	state := t.busy[flowOf(batch)]
	return state != nil && state.burst
}
