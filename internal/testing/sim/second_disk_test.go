package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (n *node) waitsForNobody() bool {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if r.Wait.Reason != "" {
			return false
		}
	}
	return len(health.Replicas) > 0
}

func (w *world) mustSay(n *node, text string) {
	var whyNotReady string
	said := w.eventually(20*time.Second, func() bool {
		health, _ := n.health()
		whyNotReady = health.Trouble
		return strings.Contains(whyNotReady, text)
	})
	w.must(said, "%s should say %q, and says %q", n, text, whyNotReady)
}

// C is stale and B is wiped. A has the only copy. It answers B's probes, and is then wiped too.
func TestASecondWipeAfterTheProbesMakesTheShardWait(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond} {
		eachSeed(t, delay.String(), func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 3), func(w *world) {
				a := w.nodes[0]
				b := w.nodes[1]
				c := w.nodes[2]
				starts, restartA := lostWrites{stop: record.Kill, disk: record.Wipe}.inject(w)
				w.sleep(3 * time.Second)
				heal := w.sever([]*node{a}, []*node{c})
				restartA()
				for !b.waitsForNobody() {
					w.sleep(time.Millisecond)
				}
				w.sleep(delay)
				restartA = w.stop(record.Wipe, a)
				sound := a.backUp()
				a.disk.replace(dataDir, nil)
				heal()
				restartA()
				w.sleep(20 * time.Second)
				all(w, starts, func(s *record.Call) {
					read, _ := w.readJournal(c, s.Key, 1)
					w.must(read.OK() || !read.Conclusive(), "acknowledged instance %d answers %s", s.Key, read.Exchange)
				})
				w.putBack(a, sound)
				w.mustKeep(starts)
			})
		})
	}
}

// No node can notice that B's disk is an older copy, so B and C go on without what A and B had.
// The run loses writes, and so is not judged. A has to say so when it returns.
func TestAReplicaSaysThatTheOthersHaveLostWhatItApplied(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.trustDisks = true
		w := simulate(t, p, logs(), func(w *world) {
			w.open()
			w.awaitReady()
			_, restartA := lostWrites{stop: record.Reboot, disk: record.Rollback}.inject(w)
			w.startWaiters()
			w.expectsFork = true // B and C agree with each other, so there is nothing to report before A is back.
			restartA()
			w.mustSay(w.nodes[0], "that the other replicas have lost")
		})
		require.Empty(t, w.failures)
	})
}

// A's store is damaged while B is wiped. A's log is all that says how far the shard had got.
func TestAReplicaWithADamagedStoreKeepsItsLogAndItsVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.sizes.LogSegment = 8 << 10
		p.sizes.LogSpare = 8 << 10
		mustHold(t, p, func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			var starts []*record.Call
			for range 10 {
				starts = append(starts, w.startWaiters()...)
				w.sleep(p.sizes.CheckpointEvery)
			}
			restartA := w.stop(record.Corrupt, a)
			restartB := w.stop(record.Wipe, b)
			a.disk.find(a.disk.nodeDir()).replace("groups", nil)
			b.disk.replace(dataDir, nil)
			restartA()
			restartB()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// A replica that waits can still write to its log: it starts that at its store, or at the fork of its parent.
// It promises nothing by this, so the disk that it had before is as good as ever.
func TestAReplicaThatOnlyWaitedDoesNotOutdateItsFormerDisk(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			starts := w.startWaiters()
			w.sleep(2 * w.sizes.CheckpointEvery)
			restartA := w.stop(record.Corrupt, a)
			restartB := w.stop(record.Wipe, b)
			sound := a.backUp()
			a.disk.find(a.disk.nodeDir()).replace("log", nil)
			b.disk.replace(dataDir, nil)
			restartA()
			restartB()
			w.mustSay(a, "has lost its data, and so have nodes")
			w.putBack(a, sound)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// A is wiped, hears from both others and skips a term. B is wiped before A has voted or stored an entry.
func TestAReplicaThatOnlySkippedATermDoesNotOutdateItsFormerDisk(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			starts := w.startWaiters()
			restartA := w.stop(record.Wipe, a)
			sound := a.backUp()
			a.disk.replace(dataDir, nil)
			restartA()
			for shard := w.groups()[1]; a.replica(shard.id).Term == 0; {
				w.sleep(100 * time.Microsecond)
			}
			allHaveHeard := true
			for _, g := range w.groups() {
				allHaveHeard = allHaveHeard && a.replica(g.id).Term != 0
			}
			restartA = w.stop(record.Kill, a)
			restartB := w.stop(record.Wipe, b)
			b.disk.replace(dataDir, nil)
			restartA()
			restartB()
			if allHaveHeard {
				w.awaitReady() // Each of A's replicas has kept its floor, and so is a witness.
				w.mustKeep(starts)
			} else {
				w.mustSay(a, "has lost its data, and so have nodes")
			}
			w.putBack(a, sound)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestAnOnlyReplicaThatLostItsLogWaits(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-node", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 1), func(w *world) {
			n := w.nodes[0]
			older := n.backUp()
			starts := w.startWaiters()
			restart := w.stop(record.Rollback, n)
			sound := n.backUp()
			n.disk.replace(dataDir, older)
			restart()
			w.mustSay(n, "has lost its data and has no other replica")
			w.mustNotAnswer(n, starts)
			w.putBack(n, sound)
			w.mustKeep(starts)
		})
	})
}

func TestEitherSurvivorRecoversBesideALongDeadReplica(t *testing.T) {
	t.Parallel()
	for _, disk := range []record.Kind{record.Reboot, record.Rollback, record.Wipe} {
		eachSeed(t, string(disk), func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 3), func(w *world) {
				var older []*inode
				for _, n := range w.nodes {
					older = append(older, n.backUp())
				}
				restartC := w.stop(record.Reboot, w.nodes[2])
				starts := w.startWaiters()
				w.sleep(6 * time.Second)
				for _, i := range []int{1, 0, 1} {
					n := w.nodes[i]
					restart := w.stopAsPlanned(record.Reboot, n)
					endLoss := w.logFault(disk, "", []*node{n}, nil)
					switch disk {
					case record.Rollback:
						n.disk.replace(dataDir, older[i].clone())
					case record.Wipe:
						n.disk.replace(dataDir, nil)
					}
					endLoss()
					restart()
					w.must(w.eventually(20*time.Second, n.ready), "%s waits for the dead node", n)
					w.mustKeep(starts)
					starts = append(starts, w.startWaiters()...)
					w.sleep(time.Second)
				}
				restartC()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// Were B and C to acknowledge writes now, A would later verify a copy of B that lacks them.
func TestAFencedReplicaIsAdmittedAgainOnlyWithBothOthers(t *testing.T) {
	t.Parallel()
	for _, released := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("released-", released), func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 3), func(w *world) {
				a := w.nodes[0]
				b := w.nodes[1]
				c := w.nodes[2]
				restartC := w.stop(record.Kill, c)
				starts := w.startWaiters()
				w.sleep(6 * time.Second)
				restartB := w.stopAsPlanned(record.Kill, b)
				if released {
					restartB()
					restartC()
					w.sleep(2 * time.Second)
				}
				end := w.logFault(record.Partition, "", []*node{a}, []*node{b, c})
				heal := w.sever([]*node{a}, []*node{b, c})
				if released {
					w.sleep(3 * time.Second)
					w.call(b, w.waiter())
					recorded := w.history.Calls[len(w.history.Calls)-1] // This has the reply even if that was lost.
					w.must(recorded.OK(), "B and C are no majority again")
				} else {
					excuse := w.logWait("fenced", []*node{c})
					restartB()
					restartC()
					w.mustSay(b, "fenced off node 3")
					w.mustNotAnswer(b, starts)
					excuse()
				}
				heal()
				end()
				w.mustKeep(starts)
			})
		})
	}
}

// withRebootsAfterOutages logs a reboot of no length for each node that a fault can have silenced, as the fault ends.
// A fenced replica counts again once it has reached both others, which is what the rules allow a rebooted one.
func (w *world) withRebootsAfterOutages() *world {
	for _, f := range w.history.Faults {
		if f.Kind.OfClients() {
			continue
		}
		silenced := f.Nodes
		if f.Kind == record.Partition || f.Kind == record.OneWay || f.Kind == record.Flap {
			silenced = w.history.Addresses()
		}
		w.history.Faults = append(w.history.Faults, &record.Fault{From: f.Until, Until: f.Until, Kind: record.Reboot, Nodes: silenced, Note: "may be fenced"})
	}
	return w
}

// A planned stop during another node's outage leaves a fence. A returning replica then counts only once both
// others have been up. The contract does not grant that: it is the known issue fence-blocks-majority.
// So a run is judged twice: with no deadlines at all, and with those that remain if every return is taken for a reboot.
func TestSeedsWithFences(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(1, *seedCount/8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(seed)
			p.deck = append(p.deck, slices.Repeat([]fault{{3, (*world).stopBesideOutage}}, 1+len(p.deck)/2)...)
			w := simulate(t, p, logs(), func(w *world) {
				w.logWait("fences", w.nodes)
				w.storm()
			})
			v := w.judge()
			if v.details == "" {
				w.history.Faults = slices.DeleteFunc(w.history.Faults, func(f *record.Fault) bool { return f.Note == "fences" })
				v = w.withRebootsAfterOutages().judge()
				t.Log("timers held to their deadline:", v.rules["timer-within-5s"].Cases)
			}
			if v.details != "" {
				t.Fatalf("%s\n%s\nreplay: go test ./internal/testing/sim -run 'TestSeedsWithFences$' -seed %d -log -v", p, v.details, seed)
			}
		})
	}
}
