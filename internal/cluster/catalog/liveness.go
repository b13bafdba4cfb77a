package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A dead node stays an active member until its grace period has run out, which takes minutes. The
// catalog has no heartbeats, so the list of members does not tell a planner who is alive. A move
// that put a replica on a dead node could never finish, and would be planned again and again.
//
// So the catalog's leader calls the roll before it logs a plan:
//
//  1. It makes a plan that avoids the nodes which it already knows to be silent.
//  2. It asks the nodes that the plan depends on to answer. Those that do not are silent.
//  3. It plans again, and logs the plan if all the nodes that it depends on have just answered.
//
// An answer also says whether the node's disk is full. Such a node keeps its replicas, and gets no more.
//
// Silent and full nodes are asked again until they are well or are given up. None of this is logged: a new
// leader finds it out again, and a node that restarts while nothing moves costs the catalog
// nothing.

// rollCallTimeout is how long a node has to answer. It outlasts an election and a brief stall.
const rollCallTimeout = 3 * time.Second

// A RollCall asks some nodes to answer, and calls done on any loop with those that did not, and those that have no room.
type RollCall func(nodes []uint64, done func(silent, full []uint64))

// CallRoll is a RollCall. It must be called on the gossip's loop.
func (g *Gossip) CallRoll(nodes []uint64, done func(silent, full []uint64)) {
	for _, node := range nodes {
		delete(g.versions, node)
	}
	// Every member has the first version, so any gossip at all counts as an answer, unless its sender can store nothing.
	g.await(1, slices.Clone(nodes), rollCallTimeout, func(unheard []uint64) {
		g.full[g.Self] = g.LacksRoom()
		var silent, full []uint64
		for _, node := range nodes {
			if slices.Contains(unheard, node) || g.Mesh.Stuck(node) {
				silent = append(silent, node)
			} else if g.full[node] {
				full = append(full, node)
			}
		}
		done(silent, full)
	})
}

// liveness is what one leader of the catalog has found out about which nodes are alive, and have room.
type liveness struct {
	// rollCall calls back on the catalog's loop.
	rollCall RollCall
	// silent has the nodes that missed their last roll call, and full those that answered it without room.
	silent, full map[uint64]bool
	// rechecking has those of them that are being asked again.
	rechecking map[uint64]bool
}

func newLiveness(rollCall RollCall) *liveness {
	return &liveness{rollCall: rollCall, silent: map[uint64]bool{}, full: map[uint64]bool{}, rechecking: map[uint64]bool{}}
}

// check calls the roll of some nodes, and calls done once it has recorded which are silent or full.
func (l *liveness) check(nodes []uint64, done func()) {
	l.rollCall(nodes, func(silent, full []uint64) {
		for _, node := range nodes {
			delete(l.silent, node)
			delete(l.full, node)
		}
		for _, node := range silent {
			l.silent[node] = true
		}
		for _, node := range full {
			l.full[node] = true
		}
		done()
	})
}

// recheck asks some of the silent or full nodes again, and calls changed for each that no longer is. It forgets
// those that are leaving.
func (l *liveness) recheck(m *Map, nodes map[uint64]bool, changed func()) {
	for _, node := range slices.Sorted(maps.Keys(nodes)) {
		if !isStaying(m.Member(node)) {
			delete(nodes, node)
		} else if !l.rechecking[node] {
			l.rechecking[node] = true
			l.check([]uint64{node}, func() {
				delete(l.rechecking, node)
				if !nodes[node] {
					changed()
				}
			})
		}
	}
}

// toAsk returns the nodes that a planned change assumes to be alive. For moves, those are the nodes
// of the new groups. Where a new node goes depends on whether any member at all is dead.
func (l *liveness) toAsk(m *Map, change *record.Change) []uint64 {
	var groups []*record.Placement
	for _, move := range change.Moves {
		groups = append(groups, move.To...)
		for _, successor := range move.To {
			if successor.Arbiter != 0 {
				groups = append(groups, &record.Placement{Replicas: []uint64{successor.Arbiter}})
			}
		}
	}
	if active := m.active(); slices.ContainsFunc(active, isNew) {
		groups = append(groups, &record.Placement{Replicas: replicaSet(active).ids()})
	}
	return slices.DeleteFunc(NodesOf(groups...), func(node uint64) bool { return l.silent[node] })
}
