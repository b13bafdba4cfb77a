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
	opening []byte
	noting  noting

	commands   [][]byte
	replies    []Reply
	queuedSize int
	lastCut    time.Duration
	cutPosted  bool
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

func (r *run) serve(call *wire.Call, reply Reply) {
	if r.comparer.stopped() {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
		return
	}
	switch call.Kind {
	case wire.Call_PING:
		reply(&wire.Reply{Leader: r.host.Self, Term: r.term})
	case wire.Call_CONTROL_STATE:
		reply(&wire.Reply{ControlState: r.noted})
	case wire.Call_OVERRIDE:
		r.serveOverride(call.Body, reply)
	case wire.Call_LEASE:
		r.applier.query([]query{{call, reply}})
	case wire.Call_READ:
		r.enqueueRead(call, reply)
	case wire.Call_FIRST_ANSWER:
		// A refusal waits for this, and must be prompt.
		if r.delay() > burstDelay {
			reply(&wire.Reply{Status: wire.Reply_OVERLOADED})
		} else {
			r.enqueueRead(call, reply)
		}
	default:
		if reason := r.refusal(call); reason != "" {
			reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: reason})
		} else {
			r.enqueue(call.Body, reply)
		}
	}
}

func (r *run) enqueueRead(call *wire.Call, reply Reply) {
	r.reads = append(r.reads, query{call, reply})
	r.host.wake()
}

func (r *run) enqueue(command []byte, reply Reply) {
	r.commands = append(r.commands, command)
	r.replies = append(r.replies, reply)
	r.queuedSize += len(command)
	r.host.wake()
}

// cutIfDue makes entries at most once a beat: Raft's cost is per entry and per
// packet, hardly per command. A quiet group does not wait.
func (r *run) cutIfDue() {
	if !r.leading || r.cutPosted || len(r.commands) == 0 && len(r.reads) == 0 {
		return
	}
	now := r.host.Runtime.Now()
	if wait := r.lastCut + r.host.Mesh.BatchInterval() - now; wait > 0 {
		r.cutPosted = true
		r.host.Loop.After(wait, func() {
			r.cutPosted = false
			r.host.wake()
		})
		return
	}
	r.lastCut = now
	r.cut()
}

// cut sends the entries and the heartbeat that confirms the reads together, in one packet.
func (r *run) cut() {
	r.propose()
	if len(r.reads) > 0 && !r.ripensSoon {
		r.lastBatch++
		r.readBatches = append(r.readBatches, readBatch{id: r.lastBatch, queries: r.reads})
		r.reads = nil
		r.raft.ReadIndex(binary.AppendUvarint(binary.AppendUvarint(nil, r.term), r.lastBatch))
	}
	r.drain()
}

// propose packs the queued commands into entries.
func (r *run) propose() {
	at, ok := r.ripen()
	if !ok || r.comparer.stopped() || !r.proposeCut() {
		return
	}
	if r.opening != nil {
		if r.raft.Propose(encodeEntry(at, [][]byte{r.opening}, len(r.opening))) != nil {
			return
		}
		r.opening = nil
		r.appended = r.appended + 1
	}
	for r.ripening > 0 {
		n := 1
		size := len(r.commands[0])
		for ; n < r.ripening && size+len(r.commands[n]) <= maxEntryBytes; n++ {
			size += len(r.commands[n])
		}
		if r.raft.Propose(encodeEntry(at, r.commands[:n], size)) != nil {
			return // The lead is being handed over.
		}
		r.appended = r.appended + 1
		r.ripening = r.ripening - n
		r.proposed = append(r.proposed, proposal{r.appended, r.replies[:n]})
		r.commands = r.commands[n:]
		r.replies = r.replies[n:]
		r.queuedSize = r.queuedSize - size
	}
	r.commands = append(make([][]byte, 0, 64), r.commands...)
	r.replies = append(make([]Reply, 0, 64), r.replies...)
	r.stuck = 0
	r.notePace()
}

// ripen returns a stamp for the first r.ripening commands, once they have one.
//
// It must be no earlier than their sending, and it must not lie in the future, or a
// slow link or a wrong clock would drag the shard's time along. So the leader notes
// the latest that it could be, and waits until that has surely passed. On a sound
// network that is no wait at all.
func (r *run) ripen() (Stamp, bool) {
	at, ok := r.stamp()
	if !ok || len(r.commands) == 0 {
		return at, false
	}
	if r.ripening == 0 || at.Latest < r.sentBy {
		r.ripening = len(r.commands)
		r.sentBy = at.Latest
	}
	doubt := r.sentBy - at.Earliest
	if doubt > sharpStamp && !r.ripenPosted {
		wait := time.Duration(doubt-1) * time.Millisecond
		r.ripenPosted = true
		r.ripensSoon = wait < r.host.Mesh.BatchInterval()/2
		r.host.Loop.After(wait, func() {
			r.ripenPosted = false
			r.ripensSoon = false
			if r.leading {
				r.drain()
				r.cut()
				r.host.wake()
			}
		})
	}
	return Stamp{at.Earliest, max(at.Earliest, r.sentBy)}, doubt <= sharpStamp
}

func (r *run) stamp() (Stamp, bool) {
	earliest, latest, ok := r.host.Mesh.Time(r.Replicas)
	if ok {
		r.applier.clockOffset.Store(earliest - r.host.Runtime.Now().Milliseconds())
	}
	return Stamp{earliest, latest}, ok
}

func (r *run) tickIntake() {
	r.throttle.tick(r.busy())
	if r.serving {
		r.tickNotes()
	}
	if _, ok := r.stamp(); ok {
		r.timeless = 0
	} else {
		r.timeless++
	}
	if len(r.commands) > 0 {
		r.stuck++
		if r.stuck > stuckTicks {
			r.failQueued()
		}
	}
}

// takeReplies returns who waits for a committed entry. While this replica leads,
// what it proposed at an index is what is committed there.
func (r *run) takeReplies(entry *raftpb.Entry) []Reply {
	if len(r.proposed) == 0 || r.proposed[0].index != entry.GetIndex() {
		return nil
	}
	replies := r.proposed[0].replies
	r.proposed[0] = proposal{}
	r.proposed = r.proposed[1:]
	return replies
}

func (r *run) confirmReads(confirmed raft.ReadState) {
	term, n := binary.Uvarint(confirmed.RequestCtx)
	id, _ := binary.Uvarint(confirmed.RequestCtx[n:])
	for i := range r.readBatches {
		if b := &r.readBatches[i]; term == r.term && b.id == id {
			b.index = confirmed.Index
		}
	}
}

// releaseReads queues confirmed reads behind the entries that they must see.
func (r *run) releaseReads() {
	for len(r.readBatches) > 0 && r.readBatches[0].index != 0 && r.readBatches[0].index <= r.handed {
		r.applier.query(r.readBatches[0].queries)
		r.readBatches[0] = readBatch{}
		r.readBatches = r.readBatches[1:]
	}
}

func (r *run) failQueued() {
	fail(r.replies, wire.Reply_NOT_LEADER)
	r.commands = nil
	r.replies = nil
	r.queuedSize = 0
	r.stuck = 0
	r.ripening = 0
}

func (r *run) failCalls() {
	r.failQueued()
	for _, p := range r.proposed {
		fail(p.replies, wire.Reply_IN_DOUBT)
	}
	refuseQueries(r.reads)
	for _, b := range r.readBatches {
		refuseQueries(b.queries)
	}
	r.intake = intake{}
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
