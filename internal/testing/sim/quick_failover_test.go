package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// longestStart returns the longest that a start takes, of a hundred a second through some nodes.
func (w *world) longestStart(via []*node, lasting time.Duration) (longest time.Duration) {
	callers := taskGroup{scheduler: &w.scheduler}
	for end := w.now + lasting; w.now < end; w.sleep(10 * time.Millisecond) {
		callers.spawn(func() {
			began := w.now
			c := w.call(oneOf(w.rand, via...), w.waiter())
			w.must(c.OK(), "a start got %s", c.Exchange)
			longest = max(longest, w.now-began)
		})
	}
	w.must(w.eventually(time.Minute, callers.idle), "a start never ended")
	return longest
}

func TestALeadersFailureStallsItsShardsOnlyBriefly(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for kind, limit := range map[record.Kind]time.Duration{record.Kill: 300 * ms, record.Reboot: 700 * ms, record.Pause: 700 * ms} {
		for _, size := range []int{3, 6, 36} {
			eachSeed(t, fmt.Sprint(kind, "-of-", size), func(t *testing.T, seed uint64) {
				p := reliablePlan(seed, size)
				p.cores = 2
				if size > 6 {
					p.sizes.DirectPeers = 0
				}
				runScript(t, p, func(w *world) {
					w.sleep(6 * time.Second)
					victim := w.anyNode()
					others := w.others(victim)
					w.must(victim.leadsAnyGroup(), "%s leads nothing", victim)
					w.meanwhile(0, func() {
						w.sleep(w.between(time.Second, 1100*ms))
						if kind == record.Pause {
							w.pause(victim, 2*time.Second)
							return
						}
						defer w.stop(kind, victim)()
						w.sleep(2 * time.Second)
					})
					stall := w.longestStart(others, 3*time.Second)
					t.Logf("the stall was %s", stall)
					w.must(stall <= limit, "a start took %s", stall)
					elections := len(w.elections)
					stall = w.longestStart(others, 8*time.Second)
					w.must(stall <= 300*ms, "a start took %s when %s was back", stall, victim)
					w.must(victim.leadsAnyGroup(), "%s has not taken the lead back", victim)
					// A replica that has rebooted voids its votes by a new term, which takes an election in each of its groups.
					w.must(kind == record.Reboot || len(w.elections) == elections+int(p.cores), "its return caused %d elections", len(w.elections)-elections)
				})
			})
		}
	}
}

// A firewall refuses connections just as a machine does whose process has ended.
func TestOneFollowersRefusedConnectionsDeposeNobody(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, leader *node) {
			elections := len(w.elections)
			follower := oneOf(w.rand, w.others(leader)...)
			for range 50 {
				follower.process.engine.Refused(leader.address)
				w.sleep(w.between(0, 200*time.Millisecond))
			}
			w.must(len(w.elections) == elections, "there were %d elections", len(w.elections)-elections)
		})
	})
}

// A node that took them all would have twice the work, and not one and a half times.
func TestTheShardsOfANodeThatLeavesAreSharedByTheOthers(t *testing.T) {
	t.Parallel()
	const cores = 8
	for name, leave := range map[string]func(*world, *node){
		"killed": func(w *world, n *node) { w.stop(record.Kill, n) },
		"one-follower-behind": func(w *world, n *node) {
			w.cut([]*node{n}, w.others(n)[:1])
			w.sleep(250 * time.Millisecond)
			w.stop(record.Kill, n)
		},
		"silent":  func(w *world, n *node) { w.stop(record.Reboot, n) },
		"stopped": func(w *world, n *node) { w.stopAsPlanned(record.Kill, n) },
		"slow":    func(w *world, n *node) { n.slowSyncsFor(300*time.Millisecond, time.Hour, w.now) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 3)
			p.cores = cores
			runScript(t, p, func(w *world) {
				w.sleep(6 * time.Second)
				victim := w.anyNode()
				others := w.others(victim)
				w.meanwhile(0, func() {
					w.sleep(w.between(time.Second, 1100*time.Millisecond))
					leave(w, victim)
				})
				w.longestStart(others, 10*time.Second)
				for _, n := range others {
					led := len(without(w.groups()[1:], func(g group) bool { return !n.leads(g.id) }))
					w.must(led >= cores*5/4 && led <= cores*7/4, "%s leads %d shards", n, led)
				}
			})
		})
	}
}

// No other replica could tell the time either.
func TestClocksThatAllDisagreeCauseFewElections(t *testing.T) {
	t.Parallel()
	var elections int
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.sleep(6 * time.Second)
		before := len(w.elections)
		for i, n := range w.nodes {
			n.clockError = time.Duration(i) * time.Hour
		}
		w.sleep(30 * time.Second)
		elections = len(w.elections) - before
	})
	require.LessOrEqual(t, elections, 9)
}
