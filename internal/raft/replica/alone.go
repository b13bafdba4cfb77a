package replica

import "github.com/millrace-io/millrace/internal/raft/recovery"

// A group's only replica has no peer to ask about its disk. So before it decides, it looks for signs that the disk is from
// before the group moved on to more nodes. Any of those then has a later catalog, which ends the group here too.
// The control loop has those signs, and the replica decides only at the moment when it gets an answer that shows none.

// An aloneCheck is the state of that question.
type aloneCheck struct {
	asking bool
	// signs are the latest answer.
	signs signsOfGrowth
}

type signsOfGrowth struct {
	// mayHaveEnded says that the replica may be empty because its group has ended, by a change that the node's cache of the catalog has lost.
	mayHaveEnded bool
	// outgrown says that the disk is known to be from before its cluster grew.
	outgrown bool
	// absentees names the nodes without whose word the replica must not take its cluster for one of a single node.
	absentees string
	// awaited has the nodes that have been asked for a later catalog.
	awaited []uint64
	// none says that the replica may decide.
	none bool
}

func (r *Replica) mustCheckAlone() bool { return len(r.Replicas) == 1 && !r.recovery.MayRun() }

// signsOfGrowth returns those that keep the replica waiting.
func (r *Replica) signsOfGrowth() signsOfGrowth {
	if !r.mustCheckAlone() {
		return signsOfGrowth{}
	}
	return r.alone.signs
}

func (r *Replica) checkAlone() {
	if r.alone.asking {
		return
	}
	r.alone.asking = true
	generation := r.lifecycle.generation
	disk := r.recovery.Durable().Disk
	askControl(r.host, func() signsOfGrowth { return r.host.hosts.Control().lookForGrowth(disk) }, func(signs signsOfGrowth) {
		r.alone = aloneCheck{signs: signs}
		if signs.none && r.lifecycle.accepts(generation) && r.mustCheckAlone() && r.recovery.Durable().Disk == disk {
			r.decideRecovery()
		}
	})
}

// lookForGrowth is for the host of the control loop.
func (h *Host) lookForGrowth(disk recovery.Disk) (s signsOfGrowth) {
	s.mayHaveEnded = h.mayHaveEnded(disk)
	s.outgrown = h.Outgrown()
	if disk == recovery.Founded {
		s.absentees = h.CallRoll()
	}
	if !s.mayHaveEnded && !s.outgrown && s.absentees == "" {
		var mustWait bool
		s.awaited, mustWait = h.PollMembers()
		s.none = !mustWait
	}
	return s
}

func (h *Host) mayHaveEnded(disk recovery.Disk) bool {
	return disk < recovery.Founded && h.CatalogCutShort()
}

// MayHaveEnded reports whether a group that the node held alone may have ended, by a change that its cache has lost.
// It is for the catalog's group.
func (h *Host) MayHaveEnded(id uint64) bool {
	r := h.byID[id]
	return r != nil && len(r.Replicas) == 1 && h.mayHaveEnded(r.recovery.Durable().Disk)
}
