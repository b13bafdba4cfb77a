package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/raft/handoff"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Moves.
//
// The parent's side of a move comes first, and the successors' side begins at Origin. Package handoff
// describes the protocol and takes its decisions.

// A Move is the catalog's plan to replace a group by its successors.
type Move struct {
	// ID is greater than that of any earlier move, or zero for none.
	ID uint64
	// Nodes are those that hold a successor.
	Nodes []uint64
	// Here has the ids of the successors that this node holds. They may be in any lanes.
	Here []uint64
}

// tableDecision has one row, the latest handoff.Decision. It is the replica's, not its state machine's.
const tableDecision = 0x3F

// loadDecision ignores the row that a successor has inherited from its parent.
func (a *applier) loadDecision() {
	row := a.store.Get([]byte{tableDecision})
	if row == nil {
		return
	}
	if decision := handoff.DecodeDecision(row); decision.Group == a.replica.ID {
		a.decision = decision
	}
}

func (a *applier) applyDecision(entry []byte) {
	decision := handoff.DecodeDecision(entry)
	if !a.decision.Apply(decision) {
		return
	}
	a.store.Put([]byte{tableDecision}, entry)
	if decision.Sealed {
		a.stopLeading()
	}
	a.postToControl(func(r *Replica) {
		r.decision = decision
		if decision.Sealed {
			r.transition(stateSealed)
			r.logger.Info("sealed for a move", "move", decision.Move)
			r.mover.forkIntoSuccessors()
		}
	})
}

// update takes in what a later catalog says about the group.
func (r *Replica) update(config GroupConfig) {
	if config.Move.ID != r.Move.ID {
		r.mover.participant = handoff.Participant{}
		r.mover.coordinator = handoff.Coordinator{}
		r.mover.asked = handoff.Round{}
		r.mover.founded = nil
		r.mover.applied = nil
	}
	r.mover.unwanted = false
	r.Move = config.Move
	r.Preamble = config.Preamble
	r.Favourite = config.Favourite
	r.IsPinned = config.IsPinned
	if !slices.Equal(config.Replicas, r.Replicas) || config.Arbiter != r.Arbiter && r.hasArbiter() {
		r.changeMembers(config.Replicas, config.Arbiter)
	} else if r.node != nil && r.node.elector != nil {
		r.node.elector.LineUp(r.ID, r.line())
	}
	r.Origin.Pending = config.Origin.Pending
	if !r.Origin.Pending {
		r.recovery.OnProof(false)
	}
}

// changeMembers is for a group that an operator has left to one survivor, or without its arbiter. Raft starts again with the new members.
func (r *Replica) changeMembers(replicas []uint64, arbiter uint64) {
	r.logger.Warn("an operator has changed this group's members", "from", r.Replicas, "to", replicas, "arbiter", arbiter)
	r.stopWork()
	r.Replicas = replicas
	r.Arbiter = arbiter
	r.peersHeard = nil
	r.deferredOrder = nil
	r.comparer = &comparer{replica: r}
	r.recovery = r.newRecovery()
	r.open(nil)
}

// A mover connects a parent's replica to package handoff. It belongs to the parent's lane.
type mover struct {
	replica     *Replica
	participant handoff.Participant
	coordinator handoff.Coordinator
	// forks counts the successors that have been offered the parent's files, which must stay until they have done with them.
	forks int
	// unwanted says that the parent is to be removed then.
	unwanted bool
	// founded has the successors on this node that ran and trusted their disks when they were last asked.
	founded []uint64
	// nonce tells the answers to this run's reports from those to an earlier run's. It is zero until the first report.
	nonce uint64
	// asked is the round of the latest request for a checkpoint.
	asked handoff.Round
	// applied has how far each observer last said that it had come.
	applied map[uint64]uint64
}

// appendObservers adds those of an undecided move, so that the leader takes on no more than lets them catch up.
func (m *mover) appendObservers(followers []flow.Follower) []flow.Follower {
	r := m.replica
	for _, node := range r.Move.Nodes {
		if applied, ok := m.applied[node]; ok && r.Move.ID > r.decision.Move {
			roundTrip, _ := r.host.Mesh.RoundTrip(node)
			followers = append(followers, flow.Follower{ID: node, Applied: applied, RoundTrip: roundTrip + tick, Observes: true})
		}
	}
	return followers
}

// noteProgress takes a report, also while the replica does not lead.
func (m *mover) noteProgress(from uint64, report *wire.MoveProgress) {
	r := m.replica
	if handoff.Stage(report.Stage) == handoff.Copying {
		m.coordinator.OnCopying(r.host.Runtime.Now())
	}
	if !slices.Contains(r.Replicas, from) {
		if m.applied == nil {
			m.applied = map[uint64]uint64{}
		}
		m.applied[from] = report.Applied
	}
}

func (m *mover) tick() {
	r := m.replica
	switch {
	case r.decision.Sealed:
		m.tellSuccessors(r.decision.Move, false)
		m.forkIntoSuccessors()
	case r.Move.ID == 0:
	case r.Move.ID <= r.decision.Move:
		m.tellSuccessors(r.Move.ID, true)
		if r.serving() {
			move := r.Move.ID
			r.host.OnControl(func() { r.host.Abandoned(move) })
		}
	default:
		if slices.Contains(r.Move.Nodes, r.host.Self) {
			m.reportStage()
		}
		if r.serving() {
			m.coordinate()
		}
	}
}

// reportStage tells the group's replicas, and the successors on this node, how close the node is to being ready.
func (m *mover) reportStage() {
	r := m.replica
	now := r.host.Runtime.Now()
	m.askWhoIsFounded()
	stage := m.participant.Stage(now, m.local(now))
	if m.nonce == 0 {
		m.nonce = r.host.Rand.Uint64()
	}
	for _, node := range r.Replicas {
		m.send(node, &wire.MoveProgress{
			Stage: wire.MoveProgress_Stage(stage), Nonce: m.nonce, Term: m.asked.Term, Stalls: m.asked.Stalls,
			Applied: max(r.appliedIndex(), r.applier.lastRun.Load()),
		})
	}
	if stage >= handoff.Current {
		excused := r.scrub.verified || r.isObserver()
		m.visitSuccessors(r.Move.ID, func(_ uint64, successor *Replica) {
			if successor != nil {
				successor.readiness.observeParent(now)
				successor.scrub.excused = excused
			}
		})
	}
}

// askWhoIsFounded gets its answers from other lanes late. That is as safe as a report that is late on its way to the leader.
func (m *mover) askWhoIsFounded() {
	parent := m.replica
	m.visitSuccessors(parent.Move.ID, func(id uint64, successor *Replica) {
		isFounded := successor != nil && successor.node != nil && successor.verified()
		parent.host.hosts.of(id).visit(parent.host, func(*Host) {
			m.founded = slices.DeleteFunc(m.founded, func(other uint64) bool { return other == id })
			if isFounded {
				m.founded = append(m.founded, id)
			}
		})
	})
}

func (m *mover) local(now time.Duration) handoff.Local {
	r := m.replica
	notFounded := func(id uint64) bool { return !slices.Contains(m.founded, id) }
	opened := r.lifecycle.logReconciled()
	local := handoff.Local{
		CanReceive:   len(r.Move.Here) > 0 && !slices.ContainsFunc(r.Move.Here, notFounded),
		Advancing:    !opened || r.fetcher.active(),
		Applied:      r.appliedIndex(),
		Checkpointed: r.durable.Index,
	}
	if r.isObserver() {
		local.CanReceive = local.CanReceive && !r.host.LacksRoom()
		local.CaughtUp = opened && r.observer.caughtUp(now)
		local.Advancing = local.Advancing || r.observer.advancing(now)
	} else {
		local.CaughtUp = opened && r.whyNotReady() == ""
		local.Advancing = local.Advancing || r.node != nil && r.node.applying()
	}
	return local
}

func (m *mover) send(to uint64, message *wire.MoveProgress) {
	r := m.replica
	message.Group = r.ID
	message.Move = r.Move.ID
	if to == r.host.Self {
		m.receive(to, message)
	} else {
		r.host.Mesh.Send(to, mesh.MoveProgress, mesh.Batched, message)
	}
}

func (m *mover) receive(from uint64, message *wire.MoveProgress) {
	r := m.replica
	now := r.host.Runtime.Now()
	round := handoff.Round{Term: message.Term, Stalls: message.Stalls}
	if message.Move == r.Move.ID {
		m.noteProgress(from, message)
	}
	switch {
	case message.Move != r.Move.ID:
	case message.Unsealed:
		if message.Nonce == m.nonce {
			m.tellSuccessors(r.Move.ID, true)
		}
	case message.CheckpointNow:
		m.asked = round
		mustWrite := m.participant.OnCheckpointRequest(now, m.local(now))
		if a := r.applier; r.lifecycle.logReconciled() {
			a.Post(func() { a.checkpointer.expectFork(mustWrite) })
		}
	case r.serving() && slices.Contains(r.Move.Nodes, from):
		m.coordinator.OnReport(now, r.node.term, from, handoff.Stage(message.Stage), round)
		// A seal that is on its way rests on what the node reported before it lost its disk, and a read would miss it.
		if handoff.Stage(message.Stage) == handoff.Stalled && !m.coordinator.HasProposed() {
			m.confirmUnsealed(from, message.Move, message.Nonce)
		}
	}
}

// confirmUnsealed answers a report if the group has not been sealed. That takes a linearizable read, because
// this replica may have been deposed without knowing it.
func (m *mover) confirmUnsealed(to, move, nonce uint64) {
	r := m.replica
	a := r.applier
	r.node.enqueueRead(nil, func(reply *wire.Reply) {
		if reply.Status != wire.Reply_DONE {
			return
		}
		a.postToControl(func(r *Replica) {
			if r.Move.ID == move {
				m.send(to, &wire.MoveProgress{Unsealed: true, Nonce: nonce})
			}
		})
	})
}

// coordinate runs on the leader.
func (m *mover) coordinate() {
	r := m.replica
	action, stalled := m.coordinator.Tick(r.host.Runtime.Now(), r.node.term, r.Move.Nodes, !r.owesBackupPart())
	switch action {
	case handoff.Seal:
		m.propose(handoff.Decision{Group: r.ID, Move: r.Move.ID, Sealed: true})
	case handoff.Abandon:
		r.logger.Warn("abandoning a move", "move", r.Move.ID, "stalled nodes", stalled)
		m.propose(handoff.Decision{Group: r.ID, Move: r.Move.ID})
	case handoff.RequestCheckpoints:
		round := m.coordinator.Round()
		for _, node := range r.Move.Nodes {
			m.send(node, &wire.MoveProgress{CheckpointNow: true, Term: round.Term, Stalls: round.Stalls})
		}
	}
}

func (m *mover) propose(decision handoff.Decision) {
	node := m.replica.node
	if node.raft.Propose(decision.Encode()) == nil {
		m.coordinator.OnProposed()
	}
	node.drain()
}

// forkIntoSuccessors copies the sealed store into each successor on this node that is still empty.
func (m *mover) forkIntoSuccessors() {
	parent := m.replica
	if m.unwanted {
		return
	}
	a := parent.applier
	m.forks += len(parent.Move.Here)
	ended := func() { parent.host.Loop.Post(m.onForkEnded) }
	m.visitSuccessors(parent.decision.Move, func(_ uint64, successor *Replica) {
		if successor == nil {
			ended()
		} else {
			successor.takeFork(a, ended)
		}
	})
}

// fork returns nil if it fails. The next tick then tries again.
func (a *applier) fork(successor *Replica) *store.Import {
	if !a.decision.Sealed {
		panic(fmt.Sprintf("replica: group %d is forked into group %d at entry %d, before its seal", a.replica.ID, successor.ID, a.applied.Index))
	}
	fork, err := a.store.Fork(a.applied, fmt.Sprint(".for-", successor.ID), successor.dir, a.host.Store)
	if err != nil {
		a.replica.logger.Error("cannot fork the store; trying again", "error", err)
	}
	return fork
}

func (m *mover) onForkEnded() {
	if m.forks == 0 {
		panic(fmt.Sprintf("replica: group %d has ended more forks than it began", m.replica.ID))
	}
	m.forks--
	if m.unwanted {
		m.replica.host.rearrange()
	}
}

// An Origin says where a group gets its first state.
//
// That state counts as a snapshot at the position of the parent's seal, and the successor's log
// continues from there. A replica that lacks it is uninitialized. To Raft it is a follower that is
// behind: it may vote, but must not lead. It forks the parent on its own node if it can, and
// otherwise fetches a snapshot like any other replica.
type Origin struct {
	// Move is zero for a group that the cluster was founded with.
	Move uint64
	// Pending says that the catalog has not heard the end of the move.
	Pending bool
	// Fresh says that no earlier run of this node can have heard of the move.
	Fresh bool
	// FirstDisk says that the cluster was founded with this node's disk, and that the node has not used that yet.
	FirstDisk bool
	// Restored says that the state is a part of a backup. OpenPart is nil if this node lacks that.
	Restored bool
	OpenPart func() (*backup.Rows, error)
	// TakePart, if set, is tried first. It returns a finished import of that part, or nil if the node has not prepared one.
	TakePart func(dir string, at store.Position) (*store.Import, error)
}

func (o Origin) hasInitialState() bool { return o.Move != 0 || o.Restored }

// isNew reports whether a blank replica may take its group for one that the cluster is only now being founded with.
func (o Origin) isNew() bool { return o.Move == 0 && o.FirstDisk }

// tellSuccessors lets the blank successors of a move know whether they are new, which they are for as long as the parent
// has not been sealed. That the move is pending is no proof, because the catalog hears of its end only later.
func (m *mover) tellSuccessors(move uint64, areNew bool) {
	m.visitSuccessors(move, func(_ uint64, successor *Replica) {
		if successor != nil {
			successor.recovery.OnProof(areNew)
		}
	})
}

// uninitialized reports whether the replica still lacks the state that its group begins with. A
// log-only replica does not count: its log continues from a later snapshot, so a fork would be no use.
func (r *Replica) uninitialized() bool {
	return r.Origin.hasInitialState() && r.durable.Index == 0 && !r.logOnly
}

// dormant reports whether no client depends on this replica, so that it has no say in readiness:
// it is an observer, or is sealed, or is a successor whose parent is still in charge.
func (r *Replica) dormant() bool {
	if r.isObserver() || r.decision.Sealed {
		return true
	}
	if !r.uninitialized() || !r.Origin.Pending {
		return false
	}
	// Until it has heard from its peers and has caught up with its parent, a restarted successor cannot tell whether it is to take over.
	informed := r.readiness.founding || r.verified() && (r.Origin.Fresh || r.readiness.sawParent)
	takingOver := r.birth.Forking() || r.birth.HeardFromPeers() || r.recovery.Floor().Index > 0 || r.readiness.sawSeal
	return informed && !takingOver
}

// visitSuccessors calls f for each successor that a move has on this node, on the lane of that successor.
// f gets nil if that lane has no such replica at present.
func (m *mover) visitSuccessors(move uint64, f func(id uint64, successor *Replica)) {
	h := m.replica.host
	for _, id := range m.replica.Move.Here {
		h.visit(h.hosts.of(id), func(other *Host) {
			if r := other.byID[id]; r != nil && r.Origin.Move == move {
				f(id, r)
			} else {
				f(id, nil)
			}
		})
	}
}

// takeFork is offered the store of the sealed parent, and calls ended on any loop once it has no more use for the parent's files.
func (r *Replica) takeFork(parent *applier, ended func()) {
	r.readiness.sawSeal = true
	if !r.uninitialized() || !r.lifecycle.logReconciled() || !r.birth.MayFork() {
		ended()
		return
	}
	r.birth.BeginFork()
	generation := r.lifecycle.generation
	parent.replica.applyLoop.Post(func() {
		var fork *store.Import
		parent.protect(func() { fork = parent.fork(r) })
		r.host.Loop.Post(func() { r.installFork(parent.replica.ID, fork, generation, ended) })
	})
}

// installFork installs a fork, unless it has failed or the replica has been reopened since it began.
// A fork that is not installed is deleted with the parent's files.
func (r *Replica) installFork(parent uint64, fork *store.Import, generation uint64, ended func()) {
	h := r.host
	if fork != nil && r.lifecycle.accepts(generation) {
		r.logger.Info("taking over from its parent", "parent", parent)
		r.birth.BeginInstall()
		// The leader may have offered a snapshot already, and then sends no entries until it is answered.
		r.fetcher.owesReport = true
		r.install(fork)
	}
	// This goes through the apply loop so that it comes after the installation.
	r.applyLoop.Post(func() {
		h.Loop.Post(func() {
			r.birth.EndFork()
			ended()
		})
	})
}

// bufferRaftMessage reports whether a message is kept back because the replica is about to get its first state.
func (r *Replica) bufferRaftMessage(from uint64, payload []byte) bool {
	return r.Origin.Pending && (r.node == nil || r.uninitialized()) && r.birth.Buffer(from, payload)
}

func (r *Replica) replayBuffered() {
	for _, m := range r.birth.TakeBuffered() {
		if decoded := decodeRaft(m.Payload); decoded != nil {
			r.host.receiveRaft(m.From, m.Payload, decoded)
		}
	}
}

func (r *Replica) tickSuccessor() {
	if r.birth.Tick() {
		r.replayBuffered()
	}
	// The first successor has the move's id, and speaks for all of them.
	if r.Origin.Pending && r.ID == r.Origin.Move && r.serving() && r.birth.TickLeading() {
		move := r.Origin.Move
		r.host.OnControl(func() { r.host.Established(move) })
	}
}
