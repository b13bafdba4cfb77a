package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

const (
	// maxEntryBytes is passed only by an entry of one large command.
	maxEntryBytes = 512 << 10
	// stuckTicks is how long commands wait for a time or for a hand-over to end.
	stuckTicks = 10
	// sharpStamp is the doubt, in milliseconds, that comes of rounding alone. A stamp leads
	// the true time by no more.
	sharpStamp = 1
)

// intake holds a leader's calls from their arrival until they reach the apply loop.
type intake struct {
	// opening is the term's preamble, until it is proposed.
	opening         []byte
	proposedControl proposedControl

	commands    [][]byte
	replies     []Reply
	queuedSize  int
	lastFlush   time.Duration
	flushPosted bool
	// timeless counts the ticks for which the replicas' clocks have not agreed, and
	// stuck those for which commands could not be proposed.
	timeless, stuck int
	// The first few commands had all been sent by the time sentBy; see ripen.
	ripening    int
	sentBy      int64
	ripenPosted bool
	// ripensSoon says that the wait is short enough for the reads to share it.
	ripensSoon bool

	throttle throttle
	proposed []proposal

	reads       []query
	readBatches []readBatch
	lastBatch   uint64
}

type proposal struct {
	index   uint64
	replies []Reply
}

type query struct {
	call  *wire.Call
	reply Reply
}

// A readBatch shares one confirmation of leadership, which sets its index.
type readBatch struct {
	id, index uint64
	queries   []query
}

func (rn *raftNode) serve(call *wire.Call, reply Reply) {
	if rn.replica.comparer.stopped() {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
		return
	}
	switch call.Kind {
	case wire.Call_PING:
		reply(&wire.Reply{Leader: rn.host.Self, Term: rn.term})
	case wire.Call_CONTROL_STATE:
		reply(&wire.Reply{ControlState: rn.replica.controlState})
	case wire.Call_OVERRIDE:
		rn.serveOverride(call.Body, reply)
	case wire.Call_LEASE:
		rn.replica.applier.query([]query{{call, reply}})
	case wire.Call_READ:
		rn.enqueueRead(call, reply)
	case wire.Call_FIRST_ANSWER:
		// A refusal waits for this, and must be prompt.
		if rn.delay() > burstDelay {
			reply(&wire.Reply{Status: wire.Reply_OVERLOADED})
		} else {
			rn.enqueueRead(call, reply)
		}
	default:
		if reason := rn.refusal(call); reason != "" {
			reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: reason})
		} else {
			rn.enqueue(call.Body, reply)
		}
	}
}

func (rn *raftNode) enqueueRead(call *wire.Call, reply Reply) {
	rn.intake.reads = append(rn.intake.reads, query{call, reply})
	rn.host.wake()
}

func (rn *raftNode) enqueue(command []byte, reply Reply) {
	rn.intake.commands = append(rn.intake.commands, command)
	rn.intake.replies = append(rn.intake.replies, reply)
	rn.intake.queuedSize += len(command)
	rn.host.wake()
}

// flushBatchIfDue makes entries at most once a beat: Raft's cost is per entry and per
// packet, hardly per command. A quiet group does not wait.
func (rn *raftNode) flushBatchIfDue() {
	if !rn.leading || rn.intake.flushPosted || len(rn.intake.commands) == 0 && len(rn.intake.reads) == 0 {
		return
	}
	now := rn.host.Runtime.Now()
	if wait := rn.intake.lastFlush + rn.host.Mesh.BatchInterval() - now; wait > 0 {
		rn.intake.flushPosted = true
		rn.host.Loop.After(wait, func() {
			rn.intake.flushPosted = false
			rn.host.wake()
		})
		return
	}
	rn.intake.lastFlush = now
	rn.flushBatch()
}

// flushBatch sends the entries and the heartbeat that confirms the reads together, in one packet.
func (rn *raftNode) flushBatch() {
	rn.propose()
	if len(rn.intake.reads) > 0 && !rn.intake.ripensSoon {
		rn.intake.lastBatch++
		rn.intake.readBatches = append(rn.intake.readBatches, readBatch{id: rn.intake.lastBatch, queries: rn.intake.reads})
		rn.intake.reads = nil
		rn.raft.ReadIndex(binary.AppendUvarint(binary.AppendUvarint(nil, rn.term), rn.intake.lastBatch))
	}
	rn.drain()
}

// propose packs the queued commands into entries.
func (rn *raftNode) propose() {
	at, ok := rn.awaitClockUncertainty()
	if !ok || rn.replica.comparer.stopped() || !rn.proposeBackupBarrier() {
		return
	}
	if rn.intake.opening != nil {
		if rn.raft.Propose(encodeEntry(at, [][]byte{rn.intake.opening}, len(rn.intake.opening))) != nil {
			return
		}
		rn.intake.opening = nil
		rn.appended = rn.appended + 1
	}
	for rn.intake.ripening > 0 {
		n := 1
		size := len(rn.intake.commands[0])
		for ; n < rn.intake.ripening && size+len(rn.intake.commands[n]) <= maxEntryBytes; n++ {
			size += len(rn.intake.commands[n])
		}
		if rn.raft.Propose(encodeEntry(at, rn.intake.commands[:n], size)) != nil {
			return // The lead is being handed over.
		}
		rn.appended = rn.appended + 1
		rn.intake.ripening = rn.intake.ripening - n
		rn.intake.proposed = append(rn.intake.proposed, proposal{rn.appended, rn.intake.replies[:n]})
		rn.intake.commands = rn.intake.commands[n:]
		rn.intake.replies = rn.intake.replies[n:]
		rn.intake.queuedSize = rn.intake.queuedSize - size
	}
	rn.intake.commands = append(make([][]byte, 0, 64), rn.intake.commands...)
	rn.intake.replies = append(make([]Reply, 0, 64), rn.intake.replies...)
	rn.intake.stuck = 0
	rn.measureDelay()
}

// awaitClockUncertainty returns a stamp for the first r.ripening commands, once they have one.
//
// It must be no earlier than their sending, and it must not lie in the future, or a
// slow link or a wrong clock would drag the shard's time along. So the leader notes
// the latest that it could be, and waits until that has surely passed. On a sound
// network that is no wait at all.
func (rn *raftNode) awaitClockUncertainty() (Stamp, bool) {
	at, ok := rn.stamp()
	if !ok || len(rn.intake.commands) == 0 {
		return at, false
	}
	if rn.intake.ripening == 0 || at.Latest < rn.intake.sentBy {
		rn.intake.ripening = len(rn.intake.commands)
		rn.intake.sentBy = at.Latest
	}
	doubt := rn.intake.sentBy - at.Earliest
	if doubt > sharpStamp && !rn.intake.ripenPosted {
		wait := time.Duration(doubt-1) * time.Millisecond
		rn.intake.ripenPosted = true
		rn.intake.ripensSoon = wait < rn.host.Mesh.BatchInterval()/2
		rn.host.Loop.After(wait, func() {
			rn.intake.ripenPosted = false
			rn.intake.ripensSoon = false
			if rn.leading {
				rn.drain()
				rn.flushBatch()
				rn.host.wake()
			}
		})
	}
	return Stamp{at.Earliest, max(at.Earliest, rn.intake.sentBy)}, doubt <= sharpStamp
}

func (rn *raftNode) stamp() (Stamp, bool) {
	earliest, latest, ok := rn.host.Mesh.Time(rn.replica.Replicas)
	if ok {
		rn.replica.applier.clockOffset.Store(earliest - rn.host.Runtime.Now().Milliseconds())
	}
	return Stamp{earliest, latest}, ok
}

func (rn *raftNode) tickIntake() {
	rn.intake.throttle.tick(rn.busy())
	if rn.serving {
		rn.tickControlEntries()
	}
	if _, ok := rn.stamp(); ok {
		rn.intake.timeless = 0
	} else {
		rn.intake.timeless++
	}
	if len(rn.intake.commands) > 0 {
		rn.intake.stuck++
		if rn.intake.stuck > stuckTicks {
			rn.failQueued()
		}
	}
}

// takeReplies returns who waits for a committed entry. While this replica leads,
// what it proposed at an index is what is committed there.
func (rn *raftNode) takeReplies(entry *raftpb.Entry) []Reply {
	if len(rn.intake.proposed) == 0 || rn.intake.proposed[0].index != entry.GetIndex() {
		return nil
	}
	replies := rn.intake.proposed[0].replies
	rn.intake.proposed[0] = proposal{}
	rn.intake.proposed = rn.intake.proposed[1:]
	return replies
}

func (rn *raftNode) confirmReads(confirmed raft.ReadState) {
	term, n := binary.Uvarint(confirmed.RequestCtx)
	id, _ := binary.Uvarint(confirmed.RequestCtx[n:])
	for i := range rn.intake.readBatches {
		if b := &rn.intake.readBatches[i]; term == rn.term && b.id == id {
			b.index = confirmed.Index
		}
	}
}

// releaseReads queues confirmed reads behind the entries that they must see.
func (rn *raftNode) releaseReads() {
	for len(rn.intake.readBatches) > 0 && rn.intake.readBatches[0].index != 0 && rn.intake.readBatches[0].index <= rn.handed {
		rn.replica.applier.query(rn.intake.readBatches[0].queries)
		rn.intake.readBatches[0] = readBatch{}
		rn.intake.readBatches = rn.intake.readBatches[1:]
	}
}

func (rn *raftNode) failQueued() {
	fail(rn.intake.replies, wire.Reply_NOT_LEADER)
	rn.intake.commands = nil
	rn.intake.replies = nil
	rn.intake.queuedSize = 0
	rn.intake.stuck = 0
	rn.intake.ripening = 0
}

func (rn *raftNode) failCalls() {
	rn.failQueued()
	for _, p := range rn.intake.proposed {
		fail(p.replies, wire.Reply_IN_DOUBT)
	}
	refuseQueries(rn.intake.reads)
	for _, b := range rn.intake.readBatches {
		refuseQueries(b.queries)
	}
	rn.intake = intake{}
}

func fail(replies []Reply, status wire.Reply_Status) {
	for _, reply := range replies {
		reply(&wire.Reply{Status: status})
	}
}

func refuseQueries(queries []query) {
	for _, q := range queries {
		q.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
