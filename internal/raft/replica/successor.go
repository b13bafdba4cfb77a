package replica

import (
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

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
