package replica

import (
	"slices"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/raft/wal"
)

// This file hosts the arbiters of groups of which the node has no replica; see arbiter.go in package recovery.
//
// An arbiter's note is a group of the node's log that has an end and no entries. So it shares the syncs of the node's
// replicas, and whatever exposes an older copy of their logs exposes it too.

// arbitersLog is set in the id of that group, because the node may also observe the group itself.
const arbitersLog = 1 << 62

// GroupOfLog returns the group that a part of the node's log belongs to.
func GroupOfLog(id uint64) uint64 { return id &^ arbitersLog }

// An ArbitratedGroup is one whose arbiter the node is.
type ArbitratedGroup struct {
	ID       uint64
	Replicas []uint64
}

type arbiter struct {
	ArbitratedGroup
	host    *Host
	log     *wal.Group
	machine recovery.Arbiter
	nonce   uint64
	// staged is the note that the log has been given.
	staged recovery.Note
}

func (h *Host) arbiterOf(group uint64) *arbiter {
	if at := slices.IndexFunc(h.arbiters, func(a *arbiter) bool { return a.ID == group }); at >= 0 {
		return h.arbiters[at]
	}
	return nil
}

func (h *Host) arrangeArbiters() {
	wanted := h.holdings.wanted
	for _, group := range wanted.Arbitrated {
		if h.arbiterOf(group.ID) == nil {
			h.arbiters = append(h.arbiters, h.openArbiter(group))
		}
	}
	h.arbiters = slices.DeleteFunc(h.arbiters, func(a *arbiter) bool {
		hasEnded := a.ID <= wanted.LastGroup && !slices.ContainsFunc(wanted.Arbitrated, func(g ArbitratedGroup) bool { return g.ID == a.ID })
		if hasEnded {
			h.dropArbitersLog(a.ID)
		}
		return hasEnded
	})
}

func (h *Host) openArbiter(group ArbitratedGroup) *arbiter {
	a := &arbiter{ArbitratedGroup: group, host: h, log: h.Log.Group(group.ID | arbitersLog), nonce: h.Rand.Uint64()}
	stored := recovery.Decode(a.log.Recovery())
	if stored.Disk == recovery.Blank {
		return a // The log may still show a note that is about to be dropped.
	}
	index, _ := a.log.LastIndex()
	term, _ := a.log.Term(index)
	a.staged = recovery.Note{
		Term: a.log.HardState().GetTerm(), Committed: recovery.Position{Index: index, Term: term},
		Incarnations: recovery.Incarnations{stored.Own, stored.Peers[0], stored.Peers[1]},
	}
	a.machine = recovery.NewArbiter(a.staged, stored.Disk == recovery.Founded)
	return a
}

func (h *Host) dropArbitersLog(group uint64) {
	h.Log.Group(group | arbitersLog).Blank()
	h.afterSync(func() {
		if h.arbiterOf(group) == nil {
			h.Log.Forget(group | arbitersLog)
		}
	})
}

// save stages what the machine wants stored. The words have the form of a replica's, so that a rollback marks them as lost.
func (a *arbiter) save() {
	note := a.machine.Note()
	if note.Committed != a.staged.Committed {
		a.log.Reset(note.Committed.Index, note.Committed.Term)
	}
	a.log.SetHardState(note.Term, 0, note.Committed.Index)
	stored := recovery.Durable{Disk: recovery.Lost, Own: note.Incarnations[0], Peers: [2]recovery.Incarnation(note.Incarnations[1:])}
	if a.machine.Intact() {
		stored.Disk = recovery.Founded
	}
	if words := stored.Encode(); words != a.log.Recovery() {
		a.log.SetRecovery(words)
		a.log.Promise()
	}
	a.staged = note
	if a.host.Log.Pending() {
		a.host.wake()
	}
}
