package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

const (
	// quorumTicks is how long a leader goes on without hearing from a majority, at
	// least; at most it is twice that.
	quorumTicks = 8
	// The most that is under way to one follower, and to the apply loop.
	maxInflightBytes, maxInflightMessages = 8 << 20, 512
	maxApplyingBytes                      = 4 << 20
)

// A run is a group's Raft, from when the replica may speak until it is reopened.
type run struct {
	*group
	raft    *raft.RawNode
	stopped bool

	term, leader uint64
	leading      bool
	// serving is leading, with an entry of this term committed.
	serving bool
	// The last index given to the log, known to be committed, handed to the apply
	// loop, and applied.
	appended, committed, handed, applied uint64

	election
	intake
	pace
	backlog
}

func (g *group) start() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.host.Self, Storage: storage{g.log, g}, Applied: max(g.durable.Index, g.logBase()), Logger: raftLogger{g.logger},
		HeartbeatTick: 1, ElectionTick: quorumTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxEntryBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflightMessages,
		MaxCommittedSizePerReady: maxApplyingBytes,
	})
	if err != nil {
		g.host.Fatal(err)
		return
	}
	status := node.BasicStatus()
	g.run = &run{
		group: g, raft: node, term: status.GetTerm(),
		appended: g.last().Index, committed: status.GetCommit(), handed: g.durable.Index, applied: g.durable.Index,
	}
	g.run.beginElections()
	g.replayHeld()
	g.host.wake()
}

func (r *run) stop() {
	r.stopped = true
	r.stepDown()
}

func (r *run) turn() {
	r.drain()
	r.cutIfDue()
}

// drain does all that Raft asks for now.
func (r *run) drain() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		handed := r.handed
		r.observe()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.append(m)
			case raft.LocalApplyThread:
				r.apply(m)
			default:
				r.send(m, hasteOf(m, len(ready.Entries) > 0))
			}
		}
		for _, confirmed := range ready.ReadStates {
			r.confirmReads(confirmed)
		}
		r.releaseReads()
		if r.leading && r.handed > handed {
			r.applier.Post(func() { r.host.Loop.Post(r.host.Mesh.FlushHint) }) // Behind the replies.
		}
	}
}

// observe notices a change of term, leader or role.
func (r *run) observe() {
	status := r.raft.BasicStatus()
	leading := status.RaftState == raft.StateLeader
	r.committed = max(r.committed, status.GetCommit())
	if r.leading && (!leading || status.GetTerm() != r.term) {
		r.logger.Info("no longer leading", "term", r.term)
		r.stepDown()
		r.deposed()
	}
	if status.GetTerm() != r.term {
		r.pace.forget()
	}
	r.term = status.GetTerm()
	r.leader = status.Lead
	if leading && !r.leading {
		r.logger.Info("leading", "term", r.term)
		r.leading = true
		r.intake = intake{opening: r.Preamble}
		r.briskAt = r.host.Runtime.Now() // Its entries waited for patches, not for the core.
	}
}

func (r *run) stepDown() {
	if r.serving {
		r.applier.follow()
	}
	r.leading = false
	r.serving = false
	r.failCalls()
}

func (r *run) append(m *raftpb.Message) {
	if n := len(m.Entries); n > 0 {
		r.log.Append(m.Entries)
		r.appended = m.Entries[n-1].GetIndex()
	}
	if m.Term != nil {
		r.log.SetHardState(m.GetTerm(), m.GetVote(), m.GetCommit())
	}
	if len(m.Responses) == 0 {
		return
	}
	r.host.afterSync(func() {
		for _, response := range m.Responses {
			switch {
			case r.stopped:
			case response.GetTo() == r.host.Self:
				_ = r.raft.Step(response)
			case response.GetType() == raftpb.MsgAppResp && len(m.Entries) == 0 && !response.GetReject():
				r.send(response, mesh.Piggyback)
			default:
				r.send(response, mesh.Immediate)
			}
		}
	})
}

func (r *run) apply(m *raftpb.Message) {
	for _, entry := range m.Entries {
		r.searchForOverride(entry)
	}
	if r.hollow || r.breaker.stopped() {
		_ = r.raft.Step(m.Responses[0]) // They come again once it is reopened.
		return
	}
	for _, entry := range m.Entries {
		e := committedEntry{Entry: entry, replies: r.takeReplies(entry)}
		if r.leading && !r.serving && entry.GetTerm() == r.term {
			r.serving = true
			e.lead = true
			r.stamp()
		}
		r.waiting = append(r.waiting, waitingEntry{committedEntry: e, until: r.expectedBy})
	}
	r.waiting[len(r.waiting)-1].response = m.Responses[0]
	r.workOffBacklog()
}

// hasteOf lets news of a commit wait for other traffic: only a follower's apply
// loop wants it, and nobody waits for that. The answer to a heartbeat waits for the
// answer to the entries that came with it.
func hasteOf(m *raftpb.Message, withEntries bool) mesh.Priority {
	if m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 || m.GetType() == raftpb.MsgHeartbeatResp && withEntries {
		return mesh.Piggyback
	}
	return mesh.Immediate
}

// send wraps a message with its group, the sender's commit index, which Raft does
// not show a follower that lags, how much every replica has, and the sender's traits.
func (r *run) send(m *raftpb.Message, haste mesh.Priority) {
	if r.recovery.Fences(m.GetTo()) {
		return
	}
	if m.GetType() == raftpb.MsgSnap {
		r.transfers.offered(m.GetTo(), r.host.Runtime.Now())
	}
	r.host.Mesh.SendBytes(m.GetTo(), mesh.Raft, haste, func(frame []byte) []byte {
		frame = binary.AppendUvarint(binary.AppendUvarint(frame, r.ID), r.committed)
		frame = append(binary.AppendUvarint(frame, r.replicated), byte(r.ownTraits()))
		frame, _ = proto.MarshalOptions{}.MarshalAppend(frame, m)
		return frame
	})
}

func (h *Host) receiveRaft(from uint64, whole []byte) {
	payload := whole
	var id, committed, replicated uint64
	for _, field := range [...]*uint64{&id, &committed, &replicated} {
		value, n := binary.Uvarint(payload)
		if n <= 0 || n == len(payload) {
			return
		}
		*field = value
		payload = payload[n:]
	}
	g := h.sharedWith(from, id)
	msg := new(raftpb.Message)
	if g == nil || g.hold(from, whole) || g.run == nil || proto.Unmarshal(payload[1:], msg) != nil || msg.GetFrom() != from {
		return
	}
	r := g.run
	r.committed = max(r.committed, committed)
	if from == r.leader && msg.GetType() == raftpb.MsgHeartbeat {
		r.replicated = replicated
	}
	if r.admitRaft(msg, traits(payload[0])) {
		_ = r.raft.Step(msg)
	}
	h.wake()
}

// storage is the log as Raft wants it.
type storage struct {
	*wal.Group
	group *group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := s.HardState()
	return &raftpb.HardState{
		Term: new(hard.GetTerm()), Vote: new(hard.GetVote()), Commit: new(max(hard.GetCommit(), s.group.durable.Index)),
	}, s.members(), nil
}

func (s storage) members() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: s.group.Replicas})
}

// Snapshot only names the last checkpoint. The follower fetches the rows itself.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	at := s.group.durable
	if at.Index == 0 || s.group.hollow {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: s.members()}}, nil
}

// raftLogger passes on only Raft's warnings. Its news of each vote is noise beside
// the changes of leader that a run logs itself.
type raftLogger struct{ *slog.Logger }

func (raftLogger) Debug(...any)                  {}
func (raftLogger) Debugf(string, ...any)         {}
func (raftLogger) Info(...any)                   {}
func (raftLogger) Infof(string, ...any)          {}
func (l raftLogger) Warning(v ...any)            { l.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(f string, v ...any) { l.Warn(fmt.Sprintf(f, v...)) }
func (l raftLogger) Error(v ...any)              { l.Logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any)   { l.Logger.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)                { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)     { panic(fmt.Sprintf(f, v...)) }
