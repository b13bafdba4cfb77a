package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// whileBusy runs a script once every shard has had entries in each few milliseconds for a while. The load ends with stop.
func whileBusy(t *testing.T, seed uint64, script func(w *world, leader *node, stop func())) {
	p := reliablePlan(seed, 3)
	p.cores = 1
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.sleep(5 * time.Second)
		stopped := false
		leader := w.groups()[1].nodes[0]
		w.spawn(func() {
			for !stopped {
				w.sleep(4 * time.Millisecond)
				w.spawn(func() { w.call(oneOf(w.rand, w.others(leader)...), w.waiter()) })
			}
		})
		w.sleep(15 * time.Second)
		script(w, leader, func() { stopped = true })
	})
	require.Empty(t, w.failures)
}

func TestABusyLeaderThatFreezesIsReplacedBeforeTheElectionTimeout(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		whileBusy(t, seed, func(w *world, leader *node, _ func()) {
			w.meanwhile(w.about(100*time.Millisecond), func() { w.pause(leader, 4*time.Second) })
			stall := w.longestStart(w.others(leader), 7*time.Second)
			t.Logf("the stall was %s", stall)
			w.must(stall <= 300*time.Millisecond, "a start took %s", stall)
		})
	})
}

func TestWhatSilencesABusyLeaderOnlyBrieflyCausesNoElection(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, script := range map[string]func(w *world, leader *node, stop func()){
		"the load ends": func(_ *world, _ *node, stop func()) { stop() },
		"it hiccups":    func(w *world, leader *node, _ func()) { w.pause(leader, 90*ms) },
		"the whole host freezes": func(w *world, _ *node, _ func()) {
			all(w, w.nodes, func(n *node) { w.pause(n, 800*ms) })
		},
		"the nodes move apart": func(w *world, _ *node, _ func()) { w.moveApart(regionLag/2, w.nodes...) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			whileBusy(t, seed, func(w *world, leader *node, stop func()) {
				elections := len(w.elections)
				script(w, leader, stop)
				w.sleep(3 * time.Second)
				w.must(len(w.elections) == elections, "there were %d elections", len(w.elections)-elections)
			})
		})
	}
}
