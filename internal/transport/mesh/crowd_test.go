package mesh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// crowdRig has every node reach node 1 by way of node 2 or 3.
func crowdRig() (r *rig, target *node, others []*node) {
	r = ringRig(3 + 3*largestCrowd)
	others = r.nodes[4:]
	*r.overlay = graph{1: {2, 3}, 2: {1}, 3: {1}}
	for _, n := range others {
		(*r.overlay)[n.Self] = []uint64{2, 3}
		(*r.overlay)[2] = append((*r.overlay)[2], n.Self)
		(*r.overlay)[3] = append((*r.overlay)[3], n.Self)
	}
	return r, r.nodes[1], others
}

// callOften has each caller exchange a message with the target every so often, and returns how often.
func (r *rig) callOften(target *node, callers []*node, every, d time.Duration) (times int) {
	for end := r.Now() + d; r.Now() < end; r.Advance(every) {
		times++
		for _, n := range callers {
			n.call(target.Self, Batched, "call")
			target.SendTo(n.Self, ToLane(0), Reply, Batched, text("reply"))
		}
	}
	return times
}

func TestANodeThatEchoesLateIsNotCrowdedByBypasses(t *testing.T) {
	const every = 500 * time.Millisecond
	r, target, others := crowdRig()
	r.callOften(target, others, every, time.Second)
	// Its delay swings, as on a machine that is short of time.
	stutter := func(d time.Duration) {
		for end := r.Now() + d; r.Now() < end; {
			for _, target.slowness = range []time.Duration{400 * time.Millisecond, 50 * time.Millisecond} {
				r.callOften(target, others, every, time.Second)
			}
		}
	}
	stutter(3 * directFor)
	for _, n := range r.nodes[1:] {
		clear(n.wroteTo)
	}
	stutter(2 * directFor)
	writers := 0
	for _, n := range others {
		if n.wroteTo[target.Self] {
			writers++
		}
	}
	require.LessOrEqual(t, writers, 2*maxBypasses, "only the node's own bypasses are left")
	require.Less(t, len(target.wroteTo), len(others)/2)
}

func TestANodeWhoseLinksAreAllSilentIsStillReachedByACrowd(t *testing.T) {
	const every = 100 * time.Millisecond
	r, target, others := crowdRig()
	r.callOften(target, others, every, time.Second)
	r.nodes[2].mute = true
	r.nodes[3].mute = true
	r.callOften(target, others, every, 3*silentAfter)
	target.got = nil
	others[0].got = nil
	times := r.callOften(target, others, every, directFor)
	require.Len(t, target.got, times*len(others))
	require.Len(t, others[0].got, times)
}
