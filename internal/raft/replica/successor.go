package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// An Origin says where a group gets its first state.
//
// That state counts as a snapshot, at the position of the parent's seal, from which the
// successor's log goes on. A replica without it is uninitialized: to Raft a follower that is behind,
// which may vote but must not lead. It forks the parent on its own node if it can, and
// otherwise fetches a snapshot like any other.
type Origin struct {
	// Move is zero for a group that the cluster was founded with.
	Move uint64
	// Pending says that the catalog has not heard the end of the move.
	Pending bool
	// Fresh says that no earlier run of this node can have heard of the move.
	Fresh bool
	// Restored says that the state is a part of a backup. OpenPart is nil if this node lacks that.
	Restored bool
	OpenPart func() (*backup.Reader, error)
}

func (o Origin) hasInitialState() bool { return o.Move != 0 || o.Restored }

const (
	// The first successor to be born calls an election. The others keep its messages for this
	// long, since they are about to be born themselves and would only be offered a snapshot.
	holdTicks, maxHeld = 7, 64
	// lingerTicks gives the last replicas time to fork before the parent is deleted.
	lingerTicks = 5
)

type birth struct {
	// A fork is installed only once. If it turns out damaged, so may the parent be.
	forking, forked bool
	held            []heldMessage
	// waited counts the ticks since the first message came, and led those in which the replica served.
	waited, led int
}

type heldMessage struct {
	from    uint64
	payload []byte
}

// uninitialized is false for a successor that has fast-forwarded, whose log has gone on from a later snapshot.
func (r *Replica) uninitialized() bool {
	return r.Origin.hasInitialState() && r.durable.Index == 0 && !r.logOnly
}

// dormant reports whether nothing is expected of this replica yet, or any more.
func (r *Replica) dormant() bool {
	if r.isObserver() || r.decision.sealed {
		return true
	}
	// A successor that has not heard from the others cannot tell whether it is in charge already.
	return r.uninitialized() && r.Origin.Pending && (r.log.Verified() || r.readiness.founding) && !r.birth.forking && r.birth.waited == 0 && r.recovery.Floor().Index == 0 &&
		!slices.ContainsFunc(r.host.groups, func(parent *Replica) bool { return parent.decision.sealed && parent.decision.move == r.Origin.Move })
}

func (r *Replica) successors(move uint64) []*Replica {
	return slices.DeleteFunc(slices.Clone(r.host.groups), func(other *Replica) bool { return other.Origin.Move != move })
}

// forkIntoSuccessors forks a sealed store into the successors that are still uninitialized.
func (r *Replica) forkIntoSuccessors() {
	if !r.decision.sealed {
		return
	}
	h := r.host
	a := r.applier
	for _, successor := range r.successors(r.decision.move) {
		if !successor.uninitialized() || !successor.logReconciled || successor.birth.forking || successor.birth.forked {
			continue
		}
		successor.birth.forking = true
		r.forks = r.forks + 1
		blank := successor.applier
		r.applyLoop.Post(func() {
			var fork *store.Import
			a.protect(func() { fork = a.fork(successor) })
			h.Loop.Post(func() { successor.installFork(r, fork, blank) })
		})
	}
}

func (a *applier) fork(successor *Replica) *store.Import {
	fork, err := a.store.Fork(a.applied, fmt.Sprint(".for-", successor.ID), successor.dir, a.host.Store)
	if err != nil {
		a.replica.logger.Error("cannot fork the store; trying again", "error", err)
	}
	return fork
}

// installFork installs a fork, unless the replica has been reopened since it was blank. What
// is not installed goes with the parent's files, which stay until then.
func (r *Replica) installFork(parent *Replica, fork *store.Import, blank *applier) {
	h := r.host
	if fork != nil && r.applier == blank && !r.removed {
		r.logger.Info("taking over from its parent", "parent", parent.ID)
		r.birth.forked = true
		r.install(fork)
	}
	r.applyLoop.Post(func() {
		h.Loop.Post(func() {
			r.birth.forking = false
			parent.forks = parent.forks - 1
			h.rearrange()
		})
	})
}

// bufferRaftMessage keeps a message of Raft's for a replica that is about to be born.
func (r *Replica) bufferRaftMessage(from uint64, payload []byte) bool {
	if !r.Origin.Pending || r.birth.waited > holdTicks || r.node != nil && !r.uninitialized() {
		return false
	}
	if len(r.birth.held) < maxHeld {
		r.birth.held = append(r.birth.held, heldMessage{from, bytes.Clone(payload)})
	}
	return true
}

func (r *Replica) replayBuffered() {
	held := r.birth.held
	r.birth.held = nil
	for _, m := range held {
		r.host.receiveRaft(m.from, m.payload)
	}
}

func (r *Replica) tickSuccessor() {
	if len(r.birth.held) > 0 {
		r.birth.waited++
		if r.birth.waited > holdTicks {
			r.replayBuffered()
		}
	}
	if r.Origin.Pending && r.ID == r.Origin.Move && r.node != nil && r.node.serving {
		r.birth.led++
		if r.birth.led > lingerTicks {
			r.host.Established(r.Origin.Move)
		}
	}
}
