package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// maxEntryBytes is exceeded only by an entry that holds one large command.
	maxEntryBytes = 512 << 10
	// stuckTicks is how long commands wait for the clocks to agree, or for a transfer of the lead to end.
	stuckTicks = 10
	// roundingUncertainty is the uncertainty, in milliseconds, that comes from rounding alone.
	roundingUncertainty = 1
	// overlappedUncertainty is how many more milliseconds are waited out during replication instead of before it.
	overlappedUncertainty = 4
	// maxLead is therefore how far a stamp may lie in the future as it is proposed.
	maxLead = roundingUncertainty + overlappedUncertainty
)

// A proposalQueue holds a leader's commands from their arrival until their entries are committed.
// It lasts for one term.
//
// A command first waits with the scheduler of package flow. Then it joins the batch, which fixes its entry and
// its time stamp. Then it is proposed, and is in flight. The difference matters when the lead is lost: a command
// that was never proposed can safely be sent to the next leader, while one in flight may or may not take effect.
type proposalQueue struct {
	// scheduler is nil on a follower.
	scheduler *flow.Scheduler[queuedCommand]
	// classifier is nil in a group that has no starts.
	classifier Classifier
	// batch has the entries that are about to be proposed. The latest of them were formed at formedAt.
	batch    []batchedEntry
	formedAt time.Duration
	// clockWait is how long the latest batch had to wait for the time to be certain.
	clockWait time.Duration
	// stuck counts the ticks for which commands were ready without a batch getting through.
	stuck int

	// inflight is in the order of the log.
	inflight []proposal
}

type queuedCommand struct {
	command []byte
	reply   Reply
	// reserves says that it may still be refused in its turn.
	reserves bool
}

// reserve returns the reply to log a command with, or false if it is to be refused.
func (q *proposalQueue) reserve(c queuedCommand) (Reply, bool) {
	if !c.reserves {
		return c.reply, true
	}
	reply := c.reply
	release, ok := q.classifier.Reserve(c.command)
	if release == nil {
		return reply, ok
	}
	return func(r *wire.Reply) {
		release()
		reply(r)
	}, true
}

// A batchedEntry has one reply for each command, and bytes is the commands' total size.
type batchedEntry struct {
	commands [][]byte
	replies  []Reply
	bytes    int
	// sentBy is a time by which they had all been sent, in milliseconds.
	sentBy int64
}

func newProposalQueue(classifier Classifier, now time.Duration) proposalQueue {
	return proposalQueue{scheduler: flow.NewScheduler[queuedCommand](now), classifier: classifier}
}

// A proposal is an entry of this leader's, with the callers that wait for its commands.
type proposal struct {
	index      uint64
	replies    []Reply
	proposedAt time.Duration
	// commitWaitEnds is when its stamp can no longer lie in the future, at the latest. The clocks may show that sooner.
	commitWaitEnds time.Duration
	stampedLatest  int64
}

// ready reports whether there are commands that may be proposed now.
func (q *proposalQueue) ready() bool { return len(q.batch) > 0 || q.scheduler.HasRoom() }

// add queues a command, or says why not.
func (q *proposalQueue) add(ticket flow.Ticket, command []byte, reply Reply, now time.Duration) flow.Refusal {
	ticket.Bytes = len(command)
	return q.scheduler.Add(ticket, queuedCommand{command, reply, ticket.Reserves}, now)
}

// stampBatch forms a batch of the commands whose turn it is, unless one is waiting already. A long wait for the
// clocks does not keep later commands from beginning their own. Given the bounds of the time now, it returns the stamp of the batch's
// first entry, and how many milliseconds of that may lie in the future.
func (q *proposalQueue) stampBatch(now Stamp, monotonic time.Duration) (_ Stamp, uncertainty int64) {
	for i := range q.batch {
		q.batch[i].sentBy = min(q.batch[i].sentBy, now.Latest)
	}
	if len(q.batch) == 0 || q.clockWait > tick && monotonic-q.formedAt >= tick {
		for q.scheduler.HasRoom() {
			if e := q.takeEntry(now.Latest, monotonic); len(e.commands) > 0 {
				q.batch = append(q.batch, e)
			}
			q.formedAt = monotonic
			q.clockWait = time.Duration(max(0, now.Latest-now.Earliest-roundingUncertainty)) * time.Millisecond
		}
	}
	sentBy := now.Latest
	if len(q.batch) > 0 {
		sentBy = q.batch[0].sentBy
	}
	now.Latest = max(now.Earliest, sentBy)
	return now, sentBy - now.Earliest
}

// takeEntry returns an empty entry if all the commands that were next have been refused.
func (q *proposalQueue) takeEntry(sentBy int64, now time.Duration) batchedEntry {
	s := q.scheduler
	likely := min(s.Len(), 1024)
	e := batchedEntry{commands: make([][]byte, 0, likely), replies: make([]Reply, 0, likely), sentBy: sentBy}
	for s.HasRoom() {
		next := s.Next()
		if len(e.commands) > 0 && (s.EntryIsFull() || e.bytes+len(next.command) > maxEntryBytes) {
			break
		}
		reply, ok := q.reserve(next)
		if !ok {
			s.Skip()
			refuse(next.reply, flow.TimersCrowded)
			continue
		}
		s.Take()
		e.commands = append(e.commands, next.command)
		e.replies = append(e.replies, reply)
		e.bytes += len(next.command)
	}
	if len(e.commands) > 0 {
		s.Logged(now)
	}
	return e
}

// onProposed says that Raft has put the batch's first entry at an index. Its stamp lies in the future for no longer than ahead.
func (q *proposalQueue) onProposed(index uint64, at Stamp, now, ahead time.Duration) {
	if last := len(q.inflight) - 1; last >= 0 && q.inflight[last].index >= index {
		panic(fmt.Sprintf("replica: entry %d is proposed after entry %d", index, q.inflight[last].index))
	}
	q.inflight = append(q.inflight, proposal{index, q.batch[0].replies, now, now + ahead, at.Latest})
	q.batch = slices.Delete(q.batch, 0, 1)
	q.stuck = 0
}

// lastStamp returns the latest stamp up to an index, and when none of them can lie in the future any more.
func (q *proposalQueue) lastStamp(index uint64) (stamp int64, commitWaitEnds time.Duration) {
	for _, p := range q.inflight {
		if p.index > index {
			break
		}
		stamp = max(stamp, p.stampedLatest)
		commitWaitEnds = max(commitWaitEnds, p.commitWaitEnds)
	}
	return stamp, commitWaitEnds
}

// onCommitted returns the proposal for an entry, which is empty if nobody waits for it.
// It must be told of each entry in order.
// While a replica leads, what it proposed at an index is what is committed there.
func (q *proposalQueue) onCommitted(index uint64) proposal {
	if len(q.inflight) == 0 || q.inflight[0].index > index {
		return proposal{}
	}
	if q.inflight[0].index < index {
		panic(fmt.Sprintf("replica: entry %d is committed while the callers of entry %d still wait", index, q.inflight[0].index))
	}
	committed := q.inflight[0]
	q.inflight[0] = proposal{}
	q.inflight = q.inflight[1:]
	return committed
}

// timedOneIn is the share of writes whose replies say where their time went.
const timedOneIn = 16

// timedReplies returns the replies of a proposal that has just been committed. A sample of them add a Timing.
func (p proposal) timedReplies(runtime loop.Runtime) []Reply {
	for i := int(p.index % timedOneIn); i < len(p.replies); i += timedOneIn {
		reply := p.replies[i]
		committedAt := runtime.Now()
		p.replies[i] = func(answer *wire.Reply) {
			answer.Timing = &wire.Timing{Commit: wire.Microseconds(committedAt - p.proposedAt), Apply: wire.Microseconds(runtime.Now() - committedAt)}
			reply(answer)
		}
	}
	return p.replies
}

// tick refuses the commands that have waited too long. Those that cannot be proposed at all are
// told to look for another leader.
func (q *proposalQueue) tick(now, commitDelay time.Duration) {
	// A command waits for the clocks with the batch before its own, and then with its own.
	q.scheduler.Tick(now, commitDelay+2*q.clockWait, func(c queuedCommand) { refuse(c.reply, flow.QueueFull) })
	if !q.ready() {
		return
	}
	q.stuck++
	if q.stuck > stuckTicks+int(q.clockWait/tick) {
		q.refuseQueued()
	}
}

func (q *proposalQueue) refuseQueued() {
	if q.scheduler == nil {
		return
	}
	for _, e := range q.batch {
		replyAll(e.replies, wire.Reply_NOT_LEADER)
	}
	q.scheduler.Withdraw(len(q.batch))
	q.scheduler.Drain(func(c queuedCommand) { c.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER}) })
	q.batch = nil
	q.stuck = 0
}

func refuse(reply Reply, reason flow.Refusal) {
	reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: string(reason)})
}

// onLeadLost answers every caller.
func (q *proposalQueue) onLeadLost() {
	q.refuseQueued()
	for _, p := range q.inflight {
		replyAll(p.replies, wire.Reply_IN_DOUBT)
	}
	q.inflight = nil
}

func replyAll(replies []Reply, status wire.Reply_Status) {
	for _, reply := range replies {
		reply(&wire.Reply{Status: status})
	}
}
