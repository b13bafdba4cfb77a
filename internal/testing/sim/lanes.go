package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
)

// mostDrawnLanes gives neighbours counts that do not divide each other.
const mostDrawnLanes = 3

// forcedLanes, if not zero, is the count of every node that neither its plan nor its script gives one.
var forcedLanes lane.Count

// drawLanes returns the lanes of the node's next process. It leaves the run's other random numbers alone.
func (n *node) drawLanes() lane.Count {
	n.starts++
	r := rand.New(rand.NewPCG(n.world.seed, uint64(slices.Index(n.world.nodes, n))<<32|n.starts))
	return cmp.Or(n.lanes, n.world.lanes, forcedLanes, lane.Count(1+r.IntN(mostDrawnLanes)))
}

// stallLane keeps one lane of a process from running for some time, while its other loops go on.
func (p *process) stallLane(id lane.ID, d time.Duration) {
	lanes := slices.DeleteFunc(slices.Clone(p.loops), func(l *serial) bool { return l.kind != loop.Control || l == p.listener })
	lanes[id].stalledUntil = p.now + d
}
