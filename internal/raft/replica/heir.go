package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// An Origin says where a group gets its first state.
//
// That state counts as a snapshot, at the position of the parent's seal, from which the
// heir's log goes on. A replica without it is unborn: to Raft a follower that is behind,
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

func (o Origin) inherits() bool { return o.Move != 0 || o.Restored }

const (
	// The first heir to be born calls an election. The others keep its messages for this
	// long, since they are about to be born themselves and would only be offered a snapshot.
	holdTicks, maxHeld = 7, 64
	// lingerTicks gives the last replicas time to fork before the parent is deleted.
	lingerTicks = 5
)

type heir struct {
	// A fork is installed only once. If it turns out damaged, so may the parent be.
	forking, forked bool
	held            []heldMessage
	seeding         *seeding
	reseedAt        time.Duration
	// waited counts the ticks since the first message came, and led those in which the replica served.
	waited, led int
}

type heldMessage struct {
	from    uint64
	payload []byte
}

// unborn is false for an heir that has skipped, whose log has gone on from a later snapshot.
func (g *group) unborn() bool { return g.Origin.inherits() && g.durable.Index == 0 && !g.hollow }

// dormant reports whether nothing is expected of this replica yet, or any more.
func (g *group) dormant() bool {
	if g.apprentice() || g.decision.sealed {
		return true
	}
	// An heir that has not heard from the others cannot tell whether it is in charge already.
	return g.unborn() && g.Origin.Pending && (g.log.Verified() || g.readiness.founding) && !g.forking && g.waited == 0 && g.recovery.Floor().Index == 0 &&
		!slices.ContainsFunc(g.host.groups, func(parent *group) bool { return parent.decision.sealed && parent.decision.move == g.Origin.Move })
}

func (g *group) heirs(move uint64) []*group {
	return slices.DeleteFunc(slices.Clone(g.host.groups), func(other *group) bool { return other.Origin.Move != move })
}

// bequeath forks a sealed store into the heirs that are still unborn.
func (g *group) bequeath() {
	if !g.decision.sealed {
		return
	}
	h := g.host
	a := g.applier
	for _, heir := range g.heirs(g.decision.move) {
		if !heir.unborn() || !heir.squared || heir.forking || heir.forked {
			continue
		}
		heir.forking = true
		g.forks = g.forks + 1
		blank := heir.applier
		g.applyLoop.Post(func() {
			var fork *store.Import
			a.guard(func() { fork = a.fork(heir) })
			h.Loop.Post(func() { heir.inherit(g, fork, blank) })
		})
	}
}

func (a *applier) fork(heir *group) *store.Import {
	fork, err := a.store.Fork(a.applied, fmt.Sprint(".for-", heir.ID), heir.dir, a.host.Store)
	if err != nil {
		a.group.logger.Error("cannot fork the store; trying again", "error", err)
	}
	return fork
}

// inherit installs a fork, unless the replica has been reopened since it was blank. What
// is not installed goes with the parent's files, which stay until then.
func (g *group) inherit(parent *group, fork *store.Import, blank *applier) {
	h := g.host
	if fork != nil && g.applier == blank && !g.removed {
		g.logger.Info("taking over from its parent", "parent", parent.ID)
		g.forked = true
		g.install(fork)
	}
	g.applyLoop.Post(func() {
		h.Loop.Post(func() {
			g.forking = false
			parent.forks = parent.forks - 1
			h.rearrange()
		})
	})
}

// hold keeps a message of Raft's for a replica that is about to be born.
func (g *group) hold(from uint64, payload []byte) bool {
	if !g.Origin.Pending || g.waited > holdTicks || g.run != nil && !g.unborn() {
		return false
	}
	if len(g.held) < maxHeld {
		g.held = append(g.held, heldMessage{from, bytes.Clone(payload)})
	}
	return true
}

func (g *group) replayHeld() {
	held := g.held
	g.held = nil
	for _, m := range held {
		g.host.receiveRaft(m.from, m.payload)
	}
}

func (g *group) tickHeir() {
	if len(g.held) > 0 {
		g.waited++
		if g.waited > holdTicks {
			g.replayHeld()
		}
	}
	if g.Origin.Pending && g.ID == g.Origin.Move && g.run != nil && g.run.serving {
		g.led++
		if g.led > lingerTicks {
			g.host.Established(g.Origin.Move)
		}
	}
}
