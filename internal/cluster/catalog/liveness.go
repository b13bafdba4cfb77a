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
// Silent nodes are asked again until they answer or are given up. None of this is logged: a new
// leader finds it out again, and a node that restarts while nothing moves costs the catalog
// nothing.

// rollCallTimeout is how long a node has to answer. It outlasts an election and a brief stall.
const rollCallTimeout = 3 * time.Second

// A RollCall asks some nodes to answer, and calls done on any loop with those that did not.
type RollCall func(nodes []uint64, done func(silent []uint64))

// CallRoll is a RollCall. It must be called on the gossip's loop.
func (g *Gossip) CallRoll(nodes []uint64, done func(silent []uint64)) {
	for _, node := range nodes {
		delete(g.versions, node)
	}
	// Every member has the first version, so any gossip at all counts as an answer, unless its sender can store nothing.
	g.await(1, slices.Clone(nodes), rollCallTimeout, func(silent []uint64) {
		done(slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return !slices.Contains(silent, node) && !g.Mesh.Stuck(node) }))
	})
}

// liveness is what one leader of the catalog has found out about which nodes are alive.
type liveness struct {
	// rollCall calls back on the catalog's loop.
	rollCall RollCall
	// silent has the nodes that missed their last roll call.
	silent map[uint64]bool
	// rechecking has those of them that are being asked again.
	rechecking map[uint64]bool
}

func newLiveness(rollCall RollCall) *liveness {
	return &liveness{rollCall: rollCall, silent: map[uint64]bool{}, rechecking: map[uint64]bool{}}
}

// check calls the roll of some nodes, and calls done once it has recorded which are silent.
func (l *liveness) check(nodes []uint64, done func()) {
	l.rollCall(nodes, func(silent []uint64) {
		for _, node := range silent {
			l.silent[node] = true
		}
		done()
	})
}

// recheck asks the silent nodes again, and calls returned for each that answers. It forgets
// those that are no longer to hold replicas.
func (l *liveness) recheck(m *Map, returned func()) {
	for _, node := range slices.Sorted(maps.Keys(l.silent)) {
		if !isActive(m.Member(node)) {
			delete(l.silent, node)
		} else if !l.rechecking[node] {
			l.askAgain(node, returned)
		}
	}
}

func (l *liveness) askAgain(node uint64, returned func()) {
	l.rechecking[node] = true
	l.rollCall([]uint64{node}, func(silent []uint64) {
		delete(l.rechecking, node)
		if len(silent) == 0 {
			delete(l.silent, node)
			returned()
		}
	})
}

// toAsk returns the nodes that a planned change assumes to be alive. For moves, those are the nodes
// of the new groups. Where a new node goes depends on whether any member at all is dead.
func (l *liveness) toAsk(m *Map, change *record.Change) []uint64 {
	var groups []*record.Placement
	for _, move := range change.Moves {
		groups = append(groups, move.To...)
	}
	if active := m.active(); slices.ContainsFunc(active, isNew) {
		groups = append(groups, &record.Placement{Replicas: replicaSet(active).ids()})
	}
	return slices.DeleteFunc(NodesOf(groups...), func(node uint64) bool { return l.silent[node] })
}
