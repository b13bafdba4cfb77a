// Package scheduler has a leader do the work that no request prompts: due timers, deliveries of signals, and sweeps.
//
// A Scheduler proposes that work in batches. So that a batch does not stall the apply loop, a ReadAhead fetches its rows
// from the disk beforehand, and the Parsers parse its costly models on other loops.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/admission"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// A batch is one Work command. It ends at these counts, or when it has cost the slice of flow.Pace.
	timersPerBatch, deliveriesPerBatch, sweepsPerBatch = 512, 256, 256
	// A flow with a backlog keeps so many batches on their way, which is more than the scheduler's window holds.
	backlogBatches = 24
	// In one of so many batches the paused instances go first, so that timers which never catch up do not starve them.
	pausedFirstEvery = 8
	// A backlog is no burst until so many batches in a row have left work behind. Fewer follow any hiccup.
	burstAfter = 4
	// A leader has catchUpTime for the timers that an outage has made late, before those get starts refused.
	// A term may outlast an outage, so a pause of minOutage between two commits counts as one too.
	catchUpTime, minOutage = time.Second, 2 * time.Second
	// Steps that were postponed givesWayAfter ago have missed their 5 s. They no longer go before requests that can still be in time.
	givesWayAfter = 4500 * time.Millisecond
	// A poll looks at every queue of timers. With more than fewQueues, commits therefore prompt one only after
	// pausePerQueue for each, which keeps polling to a small share of the loop.
	fewQueues, pausePerQueue = 256, 4 * time.Microsecond
)

// The sweeps are two flows, since only expiry can wait.
var taskFlow, expiryFlow = flow.ID{Class: flow.Background}, flow.ID{Class: flow.Background, Source: 2}

// A Scheduler proposes the shard's own work: due timers, deliveries of signals, and sweeps.
//
// Replicas must fire the same timers at the same place in the log, so none fires a timer by its own clock.
// The leader proposes a Work command (a batch), which only says how much may be done. Each replica that
// applies it fires the timers that are due by the entry's timestamp.
//
// Each process's timers are one flow, however many versions it has. This type only keeps batches on their way
// for every flow that has work. Package flow decides when each is logged.
type Scheduler struct {
	*term.Term
	schedules scheduleSync
	parses    parseQueue
	// busy has the flows with batches on their way.
	busy map[flow.ID]*batches
	// drained has the flows whose last batch has been answered since the last poll.
	drained []flow.ID
	// alarm is for the next poll that neither a commit nor a tick will bring about.
	alarm  *loop.Alarm
	writes writeThrottle
	// bursts counts the busy flows that are working off a burst.
	bursts int
	// committedAt is the time of the last commit, and resumedAt that of the first since an outage. Both begin with the term.
	committedAt, resumedAt time.Duration
	jumps                  clockJumps
	// polledAt is the time of the last poll, and forgetsAfter is for Work.ForgetsAfter.
	polledAt     time.Duration
	forgetsAfter int64
}

// batches describes one flow's.
type batches struct {
	inFlight, proposed int
	// behind counts the batches in a row that have left work, and cost is that of the last of them.
	behind int
	cost   flow.Work
	// firstLateness is how late the next timer was after the first of those batches, in milliseconds.
	firstLateness int64
	// burst says that the backlog is deliveries, or timers that have fallen further behind since.
	// Timers that were merely held up are no burst, because they catch up.
	burst bool
}

// New returns the Scheduler of a term. If parsers is nil, models are parsed on the apply loop.
func New(l *term.Term, classifier *admission.Classifier, parsers *Parsers) *Scheduler {
	now := l.Runtime.Now()
	t := &Scheduler{Term: l, busy: map[flow.ID]*batches{}, writes: newWriteThrottle(), committedAt: now, resumedAt: now, polledAt: now}
	t.schedules = scheduleSync{leader: l, timers: t}
	t.parses = parseQueue{Term: l, timers: t, classifier: classifier, parsers: parsers}
	t.parses.awaited = map[flow.ID]*awaitedModel{}
	t.parses.taken = map[flow.ID]int{}
	t.alarm = loop.NewAlarm(l.Runtime, l.Loop, func() {
		if !l.Ended() {
			t.poll()
		}
	})
	return t
}

// dueWork is a flow that has work, and wants more batches.
type dueWork struct {
	flow flow.ID
	// queues has the timer queues that are due, if it is a flow of timers.
	queues []shard.TimerQueue
}

// Committed is called after each commit, which may have made work due.
func (t *Scheduler) Committed() {
	now := t.Runtime.Now()
	if now-t.committedAt > minOutage {
		t.resumedAt = now
	}
	t.committedAt = now
	if pause := t.pause(); pause > 0 {
		t.alarm.Within(pause)
	} else {
		t.poll()
	}
}

// Tick looks for the work that no commit has prompted.
func (t *Scheduler) Tick(now time.Duration) {
	t.writes.expire(now)
	t.poll()
}

// Applied learns from a batch's result what it has cost, and whether it has stopped at a model that is not parsed.
func (t *Scheduler) Applied(batch *record.Work, result *shard.Result) {
	t.noteCost(batch, result.Cost)
	if result.Unparsed != 0 {
		t.parses.request(t.flowOf(batch), result.Unparsed)
	}
}

// pause returns how long a poll that is called for should wait.
func (t *Scheduler) pause() time.Duration {
	return time.Duration(max(0, len(t.Shard.TimerQueues())-fewQueues)) * pausePerQueue
}

// poll proposes batches for the work that is due, and sets the alarm for the rest.
func (t *Scheduler) poll() {
	t.schedules.poll()
	now := t.Env.Now()
	t.jumps.observe(now, t.Runtime.Now())
	t.noticeStandstill(now)
	due, next := t.findDue(now)
	slices.SortStableFunc(due, func(a, b dueWork) int { return cmp.Compare(t.writes.lastTurn(a.flow), t.writes.lastTurn(b.flow)) })
	for _, work := range due {
		t.topUp(work, now)
	}
	for _, id := range t.drained {
		if state := t.busy[id]; state != nil && state.inFlight == 0 {
			t.caughtUp(state)
			delete(t.busy, id)
		}
	}
	t.drained = t.drained[:0]
	// For anything later, the next tick is soon enough.
	if next != shard.Never && next-now <= term.Tick.Milliseconds() {
		t.alarm.Within(max(time.Duration(next-now)*time.Millisecond, t.pause()))
	}
}

// noticeStandstill takes a long pause between two polls for an outage, since every tick has one.
func (t *Scheduler) noticeStandstill(now int64) {
	previous := t.polledAt
	t.polledAt = t.Runtime.Now()
	t.forgetsAfter = max(t.forgetsAfter, t.Shard.EndOfGrace(now, (t.polledAt-previous).Milliseconds()))
}

// findDue also returns when the first work is due that is not due yet.
func (t *Scheduler) findDue(now int64) (due []dueWork, next int64) {
	next = shard.Never
	places := map[flow.ID]int{}
	for _, q := range t.Shard.TimerQueues() {
		if at := t.firesAt(q); at > now {
			next = min(next, at)
			continue
		}
		id := t.timerFlow(q.Definition())
		if state := t.busy[id]; state != nil && !state.wantsMore() {
			continue
		}
		at, found := places[id]
		if !found {
			at = len(due)
			places[id] = at
			due = append(due, dueWork{flow: id})
		}
		due[at].queues = append(due[at].queues, q)
	}
	pending := t.Shard.Pending()
	if pending.Delivering {
		due = append(due, dueWork{flow: flow.Deliveries})
	}
	sweep := func(id flow.ID, at int64) {
		if at <= now {
			due = append(due, dueWork{flow: id})
		} else {
			next = min(next, at)
		}
	}
	sweep(taskFlow, pending.NextTask)
	sweep(expiryFlow, pending.NextExpiry)
	return due, next
}

// firesAt returns when a queue's first row is due. A timer must be so by the replicas' wall clocks too.
func (t *Scheduler) firesAt(q shard.TimerQueue) int64 {
	if q.OfPauses() || q.Next == shard.Never {
		return q.Next
	}
	return q.Next - min(0, t.Env.WallOffset())
}

func (t *Scheduler) timerFlow(definition uint64) flow.ID {
	return flow.ID{Class: flow.Due, Source: t.ProcessOf(definition)}
}

// batchFor returns the command that does some of a flow's work.
func (t *Scheduler) batchFor(work dueWork, now int64) (flow.Ticket, *record.Work) {
	ticket := flow.Ticket{Flow: work.flow}
	if work.flow != flow.Deliveries {
		ticket.Tenant = term.TenantIn(work.flow.Source)
	}
	switch work.flow {
	case taskFlow:
		return ticket, &record.Work{Sweeps: sweepsPerBatch, TasksOnly: true, ForgetsAfter: t.forgetsAfter}
	case expiryFlow:
		return ticket, &record.Work{Sweeps: t.expiryPace(now).size, ForgetsAfter: t.forgetsAfter}
	}
	pace := t.Env.Pace()
	batch := &record.Work{Slice: int64(pace.Slice), DeliverySpeed: int64(pace.Deliveries)}
	if work.flow == flow.Deliveries {
		batch.Deliveries = deliveriesPerBatch
		return ticket, batch
	}
	slices.SortStableFunc(work.queues, byUrgency)
	first := work.queues[0]
	ticket.Late = !first.OfPauses() && now-max(t.firesAt(first), t.jumps.landedAt) > flow.MaxLateness.Milliseconds() && t.hadTimeToCatchUp()
	if pace.RequestsBehind && first.OfPauses() && now-first.Next > givesWayAfter.Milliseconds() {
		ticket.Flow.Class = flow.Overdue
	}
	batch.Timers = timersPerBatch
	batch.Process = first.Definition()
	batch.TimersFrom = t.Shard.Passed()
	batch.PostponeStarts = t.Env.NearlyFull() || !t.Node.Settled() || t.schedules.changes(t.Node.ProcessID(batch.Process))
	named := map[uint64]bool{batch.Process: true}
	for _, q := range work.queues {
		batch.TimersFrom = min(batch.TimersFrom, t.Shard.NextTimer(q.Definition()))
		if !named[q.Definition()] && len(named) < timersPerBatch {
			named[q.Definition()] = true
			batch.OtherVersions = append(batch.OtherVersions, q.Definition())
		}
	}
	return ticket, batch
}

// hadTimeToCatchUp goes by commits and not by the clock, because no timer fires while the shard stands still.
func (t *Scheduler) hadTimeToCatchUp() bool {
	return t.committedAt-t.resumedAt > catchUpTime && t.Runtime.Now()-t.committedAt <= minOutage
}

// byUrgency puts timers before pauses, and then the oldest first.
func byUrgency(a, b shard.TimerQueue) int {
	switch {
	case a.OfPauses() == b.OfPauses():
		return cmp.Compare(a.Next, b.Next)
	case a.OfPauses():
		return 1
	default:
		return -1
	}
}

// wantsMore keeps one batch on its way for a flow, or several if it has a backlog.
func (b *batches) wantsMore() bool { return b.inFlight < min(1+b.behind*2, backlogBatches) }

// topUp proposes as many batches as a flow wants and may have.
func (t *Scheduler) topUp(work dueWork, now int64) {
	state := t.busy[work.flow]
	if state == nil {
		state = new(batches)
	}
	most := backlogBatches
	if work.flow == expiryFlow {
		most = t.expiryPace(now).batches
	}
	for state.wantsMore() && state.inFlight < most && !t.parses.holdsUp(work.flow) {
		release, withSteps := t.writes.admit(work.flow, t.Env.BackedUp(), t.Runtime.Now())
		if !withSteps {
			if !t.goesOnLightly(work, now) {
				return // A tick will look again.
			}
			release = func() {}
		}
		ticket, batch := t.batchFor(work, now)
		batch.WithoutSteps = !withSteps && batch.Timers > 0
		batch.Frugal = !withSteps && batch.Deliveries > 0
		if state.behind > 0 {
			// The last batch may have been cheap by chance, and the next ones may each take a whole slice.
			ticket.Cost = max(state.cost, flow.Work(batch.Slice))
		}
		parsed, releaseModel := t.parses.take(work.flow)
		batch.Parsed = parsed
		batch.LeavesParsing = t.parses.parsers != nil
		state.proposed++
		batch.PausedFirst = batch.Timers > 0 && (state.proposed%pausedFirstEvery == 0 || parsed != 0 && t.parses.isTurnOfPauses(work.flow))
		t.busy[work.flow] = state
		state.inFlight++
		t.ProposeAs(ticket, &record.Command{Work: batch}, func(applied bool) {
			release()
			releaseModel()
			state.inFlight--
			if state.inFlight == 0 {
				t.drained = append(t.drained, work.flow)
			}
			if applied {
				t.alarm.Within(t.pause()) // The replies of one entry share a poll.
			}
		})
	}
}

// goesOnLightly reports whether a flow that may not have a whole batch has timers that cannot wait for its trial, or signals
// that are cheap to copy. All signals are one flow, so the subscribers of one must not make the others wait for the disk.
func (t *Scheduler) goesOnLightly(work dueWork, now int64) bool {
	if work.flow == flow.Deliveries {
		return t.Shard.OwesSmallSignals()
	}
	if !t.writes.awaitsTrial(work.flow) {
		return false
	}
	dueBy := now - maxWaitForTrial.Milliseconds()
	if t.writes.postponesTrial(work.flow, t.Env.BackedUp(), t.Runtime.Now()) {
		dueBy = now
	}
	return slices.ContainsFunc(work.queues, func(q shard.TimerQueue) bool { return !q.OfPauses() && q.Next <= dueBy })
}

// noteCost notes what a batch has cost, and whether it has left work behind.
func (t *Scheduler) noteCost(batch *record.Work, cost shard.Cost) {
	id := t.flowOf(batch)
	if !batch.Frugal && (isHeavy(cost) || !t.leftStepsOut(batch, cost)) {
		t.writes.observe(id, cost, t.Runtime.Now())
	}
	left := t.Shard.Pending().NextExpiry < t.Shard.Passed()
	var lateness int64
	switch {
	case batch.Timers > 0:
		// An instance that has paused is due again at once, so it is not late and no reason to hurry.
		next := min(t.Shard.NextTimer(batch.Process), t.Shard.TimersPassed())
		for _, version := range batch.OtherVersions {
			next = min(next, t.Shard.NextTimer(version))
		}
		lateness = t.Shard.TimersPassed() - next
		left = lateness > 0
	case batch.Deliveries > 0:
		left = t.Shard.Pending().Delivering
	case batch.TasksOnly:
		left = t.Shard.Pending().NextTask < t.Shard.Passed()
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
		t.Env.ReportBurst()
	}
}

// leftStepsOut reports whether the batch that has just been applied cannot show that its flow is light. That is also so if it
// did nothing although there is work, because it came too soon for that, or after others had used up the entry's budget.
func (t *Scheduler) leftStepsOut(batch *record.Work, cost shard.Cost) bool {
	hasWork := t.Shard.HasPaused(batch.Process) || t.Shard.NextTimer(batch.Process) <= t.Shard.TimersPassed()
	return batch.WithoutSteps || t.Shard.PostponedSteps() || cost.Written == 0 && hasWork
}

func (t *Scheduler) flowOf(batch *record.Work) flow.ID {
	switch {
	case batch.Timers > 0:
		return t.timerFlow(batch.Process)
	case batch.Deliveries > 0:
		return flow.Deliveries
	case batch.TasksOnly:
		return taskFlow
	default:
		return expiryFlow
	}
}

// fellBehind records that a batch has left work behind.
func (t *Scheduler) fellBehind(id flow.ID, state *batches, lateness int64) {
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

func (t *Scheduler) caughtUp(state *batches) {
	if state.burst {
		t.bursts--
	}
	state.burst = false
	state.behind = 0
}

// IsOfBurst reports whether a batch belongs to a flow that is working off a burst.
func (t *Scheduler) IsOfBurst(batch *record.Work) bool {
	state := t.busy[t.flowOf(batch)]
	return state != nil && state.burst
}
