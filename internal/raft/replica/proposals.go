package replica

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// maxEntryBytes is exceeded only by an entry that holds one large command.
	maxEntryBytes = 512 << 10
	// stuckTicks is how long commands wait for the clocks to agree, or for a transfer of the lead to end.
	stuckTicks = 10
	// roundingUncertainty is the uncertainty, in milliseconds, that comes from rounding alone. A
	// stamp is ahead of the true time by no more.
	roundingUncertainty = 1
)

// A proposalQueue holds a leader's commands from their arrival until their entries are committed.
// It lasts for one term.
//
// A command is first queued. Then it joins the batch, which fixes its time stamp. Then it is
// proposed, and is in flight. The difference matters when the lead is lost: a command that was never
// proposed can safely be sent to the next leader, while one in flight may or may not take effect.
type proposalQueue struct {
	// commands have not been proposed. replies has one for each, and bytes is their total size.
	commands [][]byte
	replies  []Reply
	bytes    int
	// The first batched commands had all been sent by the time sentBy, in milliseconds.
	batched int
	sentBy  int64
	// stuck counts the ticks for which commands have waited without a batch getting through.
	stuck int

	// inflight is in the order of the log.
	inflight []proposal
}

// A proposal is an entry of this leader's, with the callers that wait for its commands.
type proposal struct {
	index   uint64
	replies []Reply
}

func (q *proposalQueue) empty() bool { return len(q.commands) == 0 }

func (q *proposalQueue) add(command []byte, reply Reply) {
	q.commands = append(q.commands, command)
	q.replies = append(q.replies, reply)
	q.bytes += len(command)
}

// stampBatch forms a batch of the queued commands, unless one is waiting already. Given the bounds
// of the time now, it returns the batch's stamp, and how many milliseconds of that may lie in the future.
func (q *proposalQueue) stampBatch(now Stamp) (_ Stamp, uncertainty int64) {
	if q.batched == 0 || now.Latest < q.sentBy {
		q.batched = len(q.commands)
		q.sentBy = now.Latest
	}
	return Stamp{Earliest: now.Earliest, Latest: max(now.Earliest, q.sentBy)}, q.sentBy - now.Earliest
}

// nextEntry returns as many of the batch's commands as fit in one entry, and their size.
func (q *proposalQueue) nextEntry() (commands [][]byte, size int) {
	n := 1
	size = len(q.commands[0])
	for n < q.batched && size+len(q.commands[n]) <= maxEntryBytes {
		size += len(q.commands[n])
		n++
	}
	return q.commands[:n], size
}

// onProposed says that Raft has put the n commands from nextEntry at an index.
func (q *proposalQueue) onProposed(index uint64, n, size int) {
	if last := len(q.inflight) - 1; last >= 0 && q.inflight[last].index >= index {
		panic(fmt.Sprintf("replica: entry %d is proposed after entry %d", index, q.inflight[last].index))
	}
	q.inflight = append(q.inflight, proposal{index, q.replies[:n]})
	q.commands = q.commands[n:]
	q.replies = q.replies[n:]
	q.batched -= n
	q.bytes -= size
}

// endBatch moves the remaining commands to fresh arrays, so that the old ones can be collected.
func (q *proposalQueue) endBatch() {
	q.commands = append(make([][]byte, 0, 64), q.commands...)
	q.replies = append(make([]Reply, 0, 64), q.replies...)
	q.stuck = 0
}

// onCommitted returns the callers that wait for an entry. It must be told of each entry in order.
// While a replica leads, what it proposed at an index is what is committed there.
func (q *proposalQueue) onCommitted(index uint64) []Reply {
	if len(q.inflight) == 0 || q.inflight[0].index > index {
		return nil
	}
	if q.inflight[0].index < index {
		panic(fmt.Sprintf("replica: entry %d is committed while the callers of entry %d still wait", index, q.inflight[0].index))
	}
	replies := q.inflight[0].replies
	q.inflight[0] = proposal{}
	q.inflight = q.inflight[1:]
	return replies
}

// tick refuses commands that cannot be proposed, so that their callers look for another leader.
func (q *proposalQueue) tick() {
	if q.empty() {
		return
	}
	q.stuck++
	if q.stuck > stuckTicks {
		q.refuseQueued()
	}
}

func (q *proposalQueue) refuseQueued() {
	replyAll(q.replies, wire.Reply_NOT_LEADER)
	*q = proposalQueue{inflight: q.inflight}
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
