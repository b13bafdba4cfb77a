package shardhost

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	tick = 250 * time.Millisecond
	// holdFor is how long one attempt waits. A router that still wants the answer asks again.
	holdFor = 2 * time.Second
)

// leaderState is a steward's state during one term as leader.
type leaderState struct {
	*Host
	ended bool

	// held has the replies that wait for a key to be released.
	held map[uint64][]heldReply
	// scheduledAt is a version of the catalog whose schedules the shard has.
	scheduledAt uint64

	chores    *chores
	lookout   *lookout
	postman   *postman
	jobs      *jobs
	readers   *readers
	inquiries *inquiries
	endings   *endings

	startEvents *startEventSync
}

type heldReply struct {
	reply replica.Reply
	with  *wire.Reply
	since time.Duration
}

func newLeaderState(s *Host) *leaderState {
	l := &leaderState{Host: s, held: map[uint64][]heldReply{}}
	l.chores = &chores{leaderState: l, alarm: shard.Never, batches: 1}
	l.lookout = &lookout{leaderState: l}
	l.postman = newPostman(l)
	l.jobs = newJobs(l)
	l.readers = &readers{leaderState: l}
	l.inquiries = &inquiries{leaderState: l}
	l.endings = &endings{leaderState: l, waiting: map[uint64][]awaiter{}}
	l.startEvents = &startEventSync{lead: l}
	l.tick()
	return l
}

func (l *leaderState) end() {
	l.ended = true
	l.dropHeld(func(heldReply) bool { return true })
	l.jobs.end()
	l.readers.end()
	l.inquiries.end()
	l.endings.end()
}

// after runs f on the loop, unless the term has ended by then.
func (l *leaderState) after(d time.Duration, f func()) {
	l.loop.After(d, func() {
		if !l.ended {
			f()
		}
	})
}

// propose logs a command, and says whether it was applied, unless the term has ended.
func (l *leaderState) propose(cmd *record.Command, done func(ok bool)) {
	command, _ := cmd.MarshalVT()
	l.seat.Propose(command, func(r *wire.Reply) {
		if !l.ended {
			done(r.Status == wire.Reply_DONE)
		}
	})
}

func (l *leaderState) tick() {
	now := l.Runtime.Now()
	l.dropHeld(func(h heldReply) bool { return now-h.since > holdFor })
	l.startEvents.poll()
	l.chores.work()
	l.lookout.tick()
	l.postman.tick()
	l.jobs.expire(now)
	l.readers.expire(now)
	l.endings.expire(now)
	l.after(tick, l.tick)
}

func (l *leaderState) committed(at replica.Stamp, results []shard.Result, replies []replica.Reply, effects *shard.Effects) {
	for i, reply := range replies {
		// A hold can begin and end within one commit.
		switch r := results[i]; {
		case r.PutOff && l.seat.BackedUp():
			// Its repeat may write another budget's worth, so that must wait for the checkpoints.
			l.loop.After(tick, func() { reply(replyTo(r)) })
		case r.Barrier == 0 || !l.shard.HasBarrier(r.Barrier):
			reply(replyTo(r))
		case r.SkipBarrierWait:
			reply(replyTo(shard.Result{Receipt: &record.Receipt{AskAgain: true}}))
		default:
			l.held[r.Barrier] = append(l.held[r.Barrier], heldReply{reply, replyTo(r), l.Runtime.Now()})
		}
	}
	for _, key := range effects.Released {
		if held := l.held[key]; held != nil && !l.shard.HasBarrier(key) {
			delete(l.held, key)
			for _, h := range held {
				h.reply(h.with)
			}
		}
	}
	l.Counters.add(&effects.Tally)
	l.readers.committed()
	l.postman.send(effects.Envelopes)
	l.endings.committed()
	l.seat.ReportLateness(time.Duration(max(0, at.Earliest-l.shard.Backlog().NextTimer)) * time.Millisecond)
	l.startEvents.poll()
	l.chores.work()
}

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
	}
	return &wire.Reply{Response: response, Receipt: r.Receipt}
}

func (l *leaderState) dropHeld(which func(heldReply) bool) {
	for _, key := range slices.Sorted(maps.Keys(l.held)) {
		held := l.held[key]
		for ; len(held) > 0 && which(held[0]); held = held[1:] {
			held[0].reply(&wire.Reply{Status: wire.Reply_NOT_YET})
		}
		l.held[key] = held
		if len(held) == 0 {
			delete(l.held, key)
		}
	}
}
