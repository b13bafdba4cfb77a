package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// tick is how often a leader looks for work that no commit has prompted, and for waits that have timed
	// out.
	tick = 250 * time.Millisecond
)

// leaderState is what a Host keeps during one term as leader. It is dropped when the term ends.
type leaderState struct {
	*Host
	ended bool

	// proposingLosses says that news of accepted losses is on its way into the log.
	proposingLosses bool

	barriers       ackBarriers
	timers         *timerScheduler
	admission      *timerAdmission
	schedules      *scheduleSync
	outbox         *outboxSender
	jobs           *jobLeaser
	versionWaiters *versionWaiters
	reads          *readScheduler
	endWaiters     *endWaiters
	batches        *batchRunner
	census         *queueCensus
	readAhead      *readAhead
	parses         *parseQueue

	startEvents *startEventSync
	bindings    *bindingResolver
	disk        *diskReporter
}

func newLeaderState(s *Host) *leaderState {
	l := &leaderState{Host: s, barriers: ackBarriers{held: map[uint64][]heldReply{}}}
	l.schedules = &scheduleSync{leader: l}
	l.timers = newTimerScheduler(l)
	l.parses = &parseQueue{leaderState: l, awaited: map[flow.ID]*awaitedModel{}, taken: map[flow.ID]int{}}
	l.admission = newTimerAdmission(l)
	l.outbox = newOutboxSender(l)
	l.jobs = newJobLeaser(l)
	l.versionWaiters = &versionWaiters{leaderState: l}
	l.reads = newReadScheduler(l)
	l.endWaiters = &endWaiters{leaderState: l, waiting: map[uint64][]endWaiter{}}
	l.census = &queueCensus{leader: l, counts: map[string]*queueCount{}}
	l.readAhead = newReadAhead(l)
	l.batches = &batchRunner{leader: l}
	l.startEvents = &startEventSync{leader: l}
	l.bindings = &bindingResolver{leader: l, busy: map[string]bool{}}
	l.disk = &diskReporter{leader: l}
	l.tick()
	return l
}

// end answers all callers that still wait, so that they try the next leader.
func (l *leaderState) end() {
	l.ended = true
	l.gate.clear()
	l.barriers.dropAll()
	l.jobs.end()
	l.Counters.setQueues(l.ID, nil)
	l.versionWaiters.end()
	l.reads.end()
	l.endWaiters.end()
}

// after runs f on the loop, unless the term has ended by then.
func (l *leaderState) after(d time.Duration, f func()) {
	l.loop.After(d, func() {
		if !l.ended {
			f()
		}
	})
}

// propose logs a command. done is told whether it was applied, but is not called once the term has ended.
func (l *leaderState) propose(cmd *record.Command, done func(ok bool)) {
	l.proposeAs(flow.Ticket{Flow: flow.Own}, cmd, done)
}

func (l *leaderState) proposeAs(ticket flow.Ticket, cmd *record.Command, done func(ok bool)) {
	command, _ := cmd.MarshalVT()
	l.env.Propose(ticket, command, func(r *wire.Reply) {
		if !l.ended {
			done(r.Status == wire.Reply_DONE)
		}
	})
}

func (l *leaderState) tick() {
	now := l.Runtime.Now()
	l.barriers.expire(now)
	l.disk.poll()
	l.pollLosses()
	l.startEvents.poll()
	l.bindings.poll()
	l.timers.writes.expire(now)
	l.timers.poll()
	l.admission.tick(now)
	l.readAhead.tick()
	l.outbox.tick()
	l.jobs.expire(now)
	l.jobs.reviewTypes(now)
	l.versionWaiters.expire(now)
	l.endWaiters.expire(now)
	l.batches.poll()
	l.census.tick(now)
	l.after(tick, l.tick)
}

// committed answers the callers of one applied entry, and acts on the entry's effects.
func (l *leaderState) committed(at replica.Stamp, results []shard.Result, replies []replica.Reply, effects *shard.Effects) {
	held := 0
	for i, reply := range replies {
		r := results[i]
		if r.ListsTakers {
			reply = l.withTakers(r.Key, reply)
		}
		switch {
		case r.PutOff && l.env.BackedUp():
			// The command ran out of its budget of writes. Its repeat may write as much again, so the reply is delayed
			// to let checkpoints catch up.
			l.loop.After(tick, func() { reply(replyTo(r)) })
		case r.Barrier == 0 || !l.shard.HasBarrierAt(r.Barrier, r.Depth):
			// A barrier can be raised and released within one commit.
			reply(replyTo(r))
		case r.SkipBarrierWait:
			reply(replyTo(shard.Result{Receipt: &record.Receipt{AskAgain: true}}))
		default:
			l.barriers.hold(r.Barrier, heldReply{reply, replyTo(r), l.Runtime.Now(), l.shard.Serial(), r.Depth})
			held++
		}
	}
	l.env.CountReplies(len(replies), held)
	for _, key := range effects.Released {
		switch {
		case !l.barriers.holds(key):
		case l.shard.HasBarrier(key):
			l.barriers.releasePassed(key, l.shard.HasPassedBarrier)
			l.barriers.releaseDeeper(key, l.shard.HasBarrierAt)
		default:
			l.barriers.release(key)
		}
	}
	l.Counters.add(&effects.Tally)
	l.versionWaiters.committed()
	l.outbox.send(effects.Envelopes)
	l.endWaiters.committed()
	l.env.ReportLateness(l.lateness(at, effects))
	l.startEvents.poll()
	l.bindings.poll()
	l.timers.committed()
	l.admission.committed(effects.Booked)
	l.readAhead.committed(&effects.Tally)
}

// withTakers adds to the answer about a message who has taken it by the time that the answer is given.
func (l *leaderState) withTakers(message uint64, reply replica.Reply) replica.Reply {
	return func(answer *wire.Reply) {
		if answer.Response != nil {
			answer.Receipt = l.shard.Takers(message)
		}
		reply(answer)
	}
}

// lateness returns how far the shard's timers are behind after a commit. Paused instances count, because the
// steps after a timer may be among them, and so may a deadline that fires only in its turn.
func (l *leaderState) lateness(at replica.Stamp, effects *shard.Effects) time.Duration {
	behind := time.Duration(max(0, at.Earliest-l.shard.FirstTimer())) * time.Millisecond
	for _, usage := range effects.Usage {
		behind = max(behind, usage.CycleLag)
	}
	return behind
}

// replyTo turns the result of a command into the reply for the router.
func replyTo(r shard.Result) *wire.Reply {
	if r.NeedsModel != 0 {
		return &wire.Reply{Status: wire.Reply_NEEDS_MODEL, Model: r.NeedsModel}
	}
	if r.Provisional {
		return &wire.Reply{Status: wire.Reply_NOT_YET}
	}
	response := &api.Response{Code: r.Code, Detail: r.Detail, Key: r.Key}
	if r.Definition != nil {
		response.Result = &api.Response_Definition{Definition: r.Definition}
	} else if r.Started != nil {
		response.Result = &api.Response_StartedInstances{StartedInstances: r.Started}
	} else if r.Ended != nil {
		response.Result = &api.Response_Instance{Instance: r.Ended}
	} else if r.Message != nil {
		response.Result = &api.Response_Message{Message: r.Message}
	}
	return &wire.Reply{Response: response, Receipt: r.Receipt}
}
