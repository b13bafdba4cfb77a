// Package upgrade decides when a node leaves its data folder to the build of the next cluster version.
//
// The problem: the log holds commands, and only the build that they were written for knows what they
// mean. No build keeps earlier rules, and nodes that follow different rules cannot hear each other.
//
// The invariant: a node changes over only once each of its groups has ended its entries of these rules with a
// seal, and a quorum of that group has a checkpoint at the seal. The next build goes on from those checkpoints.
//
// The steps:
//
//  1. The next build runs this one for as long as the folder needs it. This one tells the catalog that the node knows the
//     next cluster version. The hand-over is due once all nodes do, no move is under way, and every shard has just committed an entry.
//  2. Each node checkpoints its replicas while they still serve, so that little is left for step 3.
//  3. Each leader logs its seal. A replica applies nothing after that, and checkpoints again.
//  4. Neighbours tell each other what they have stored, and each changes over when the invariant allows.
//  5. A node that was away asks its neighbours, and the next build answers for them. It fetches snapshots in place of its log.
//
// A node can be killed at any point. It keeps nothing but the seals and the checkpoints, and finds its place again from those.
package upgrade

import (
	"slices"
	"time"
)

const (
	// A neighbour counts as absent once it has not reported for this long.
	absentAfter = 1500 * time.Millisecond
	// maxPreparation bounds step 2.
	maxPreparation = 10 * time.Second
	// stragglerGrace is how long a quorum waits for the other replica, which would otherwise need a snapshot.
	stragglerGrace = time.Second
)

// A Phase says how far a node has got.
type Phase int

// The phases, in their order. Their numbers are part of the wire format.
const (
	Serving Phase = iota
	Preparing
	Prepared
	Sealing
)

// A Group is the state of one of the node's replicas.
type Group struct {
	ID       uint64
	Replicas []uint64
	// Checkpointed says that it has written the checkpoint of step 2.
	Checkpointed bool
	// Sealed says that it has applied the seal, and Stored that it has a checkpoint there.
	Sealed, Stored bool
}

// A HandOver is one node's part. It does no I/O.
type HandOver struct {
	Self uint64

	phase Phase
	dueAt time.Duration
	heard map[uint64]sighting
	// done has the groups for which the invariant is known to hold. It has held for all of them since doneAt, if allDone is set.
	done    []uint64
	allDone bool
	doneAt  time.Duration
}

type sighting struct {
	Report
	at time.Duration
}

// Phase returns how far the node has got.
func (h *HandOver) Phase() Phase { return h.phase }

// Begin says that the hand-over is due.
func (h *HandOver) Begin(now time.Duration) {
	if h.phase == Serving {
		h.phase = Preparing
		h.dueAt = now
	}
}

// Hear takes a neighbour's report. Sealing spreads at once, so that all shards stall in the same moment.
func (h *HandOver) Hear(now time.Duration, report Report) {
	if h.heard == nil {
		h.heard = map[uint64]sighting{}
	}
	h.heard[report.From] = sighting{report, now}
	switch report.Phase {
	case Serving:
	case Sealing:
		h.phase = Sealing
	default:
		h.Begin(now)
	}
}

// Advance takes the state of all the node's replicas. It returns what to tell the neighbours, and whether to change over.
func (h *HandOver) Advance(now time.Duration, groups []Group) (report Report, changeOver bool) {
	h.advancePhase(now, groups)
	report = Report{From: h.Self, Phase: h.phase}
	for _, g := range groups {
		report.Held = append(report.Held, g.ID)
		if g.Stored {
			report.Stored = append(report.Stored, g.ID)
		}
		if h.isDone(g) {
			report.Done = append(report.Done, g.ID)
		}
	}
	h.done = report.Done
	if !h.allDone {
		h.doneAt = now
	}
	h.allDone = h.phase == Sealing && len(report.Done) == len(groups)
	writing := slices.ContainsFunc(groups, func(g Group) bool { return g.Sealed && !g.Stored })
	straggling := now-h.doneAt < stragglerGrace && slices.ContainsFunc(groups, func(g Group) bool { return h.hasStraggler(now, g) })
	return report, h.allDone && !writing && !straggling
}

func (h *HandOver) advancePhase(now time.Duration, groups []Group) {
	if h.phase == Preparing && !slices.ContainsFunc(groups, func(g Group) bool { return !g.Checkpointed }) {
		h.phase = Prepared
	}
	allPrepared := h.phase == Prepared
	for _, s := range h.heard {
		allPrepared = allPrepared && (s.Phase >= Prepared || now-s.at > absentAfter)
	}
	overdue := h.phase != Serving && now-h.dueAt > maxPreparation
	if allPrepared || overdue || slices.ContainsFunc(groups, func(g Group) bool { return g.Sealed }) {
		h.phase = Sealing
	}
}

func (h *HandOver) isDone(g Group) bool {
	copies := 0
	if g.Stored && slices.Contains(g.Replicas, h.Self) {
		copies++
	}
	for node, s := range h.heard {
		if slices.Contains(s.Done, g.ID) {
			return true
		}
		if slices.Contains(s.Stored, g.ID) && slices.Contains(g.Replicas, node) {
			copies++
		}
	}
	return copies > len(g.Replicas)/2 || slices.Contains(h.done, g.ID)
}

// hasStraggler reports whether a replica that is present has yet to store the seal.
func (h *HandOver) hasStraggler(now time.Duration, g Group) bool {
	return !g.Stored || slices.ContainsFunc(g.Replicas, func(node uint64) bool {
		s, ok := h.heard[node]
		return ok && now-s.at <= absentAfter && slices.Contains(s.Held, g.ID) && !slices.Contains(s.Stored, g.ID)
	})
}
