package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// damageCatalog restarts a node with some files of its cache of the catalog damaged, or else deleted.
func (w *world) damageCatalog(stop record.Kind, n *node, deleted bool, damages func(name string) bool) {
	restart := w.stop(stop, n)
	files := n.disk.find(dataDir + "/catalog")
	for name, file := range files.entries {
		if damages(name) && deleted {
			files.replace(name, nil)
		} else if damages(name) {
			file.data = slices.Clone(file.data)
			file.data[5] ^= 1
		}
	}
	restart()
}

func named(names ...string) func(string) bool {
	return func(name string) bool { return slices.Contains(names, name) }
}

// mustNotForget demands that a node gives no wrong answer about some starts, and acknowledges no other.
func (w *world) mustNotForget(via *node, starts []*record.Call) {
	all(w, starts, func(c *record.Call) {
		read := w.readInstance(via, c.Key)
		w.must(read.OK() || !read.Conclusive(), "instance %d answers %s", c.Key, read.Exchange)
	})
	w.must(!via.ready() && !w.call(via, w.waiter()).OK(), "%s serves without its cluster", via)
}

func TestAClusterOfOneSurvivesDamageToAnyFileOfItsCatalog(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 1), func(w *world) {
				w.onLoopback = true
				starts := w.startWaiters()
				for _, name := range []string{"00000001", "spare-00000001", "00000001", "00000002"} {
					w.damageCatalog(stop, w.nodes[0], w.chance(0.5), named(name))
					w.awaitReady()
					w.mustKeep(starts)
				}
			})
		})
	}
}

// The founder's first groups have ended, and only the changes that it has lost say so.
func TestAFounderWhoseCatalogIsCutShortWaitsForItsCluster(t *testing.T) {
	t.Parallel()
	for name, damages := range map[string]func(string) bool{
		"second":        named("00000002"),
		"all-but-first": func(name string) bool { return name != "00000001" },
		"all":           func(string) bool { return true },
	} {
		for _, stop := range []record.Kind{record.Kill, record.Reboot} {
			eachSeed(t, fmt.Sprint(name, "-", stop), func(t *testing.T, seed uint64) {
				mustHold(t, movingPlan(seed, 1), func(w *world) {
					w.onLoopback = true
					founder := w.nodes[0]
					others := w.join(2)
					w.sleep(time.Second)
					w.settle(settleLimit)
					starts := w.startWaiters()
					end := w.logFault(record.Partition, "", []*node{founder}, others)
					heal := w.sever([]*node{founder}, others)
					w.damageCatalog(stop, founder, seed%2 == 0, damages)
					w.sleep(5 * time.Second)
					w.mustNotForget(founder, starts)
					w.mustSay(founder, "copy of the catalog")
					heal()
					w.awaitReady()
					end()
					w.mustKeep(starts)
				})
			})
		}
	}
}

func TestAWipedClusterOfOneFoundsAnotherOnlyByOrder(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]record.Kind{"on-loopback": record.Kill, "rebooted": record.Reboot} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			w := simulate(t, plainPlan(seed, 1), logs(), func(w *world) {
				w.open()
				w.onLoopback = stop == record.Kill
				n := w.nodes[0]
				starts := w.startWaiters()
				w.comeBack(stop, n, nil)
				w.sleep(5 * time.Second)
				w.mustNotForget(n, starts)
				w.mustSay(n, "run millrace init")
				w.opened = false
				w.awaitReady()
			})
			require.Empty(t, w.failures)
		})
	}
}

// wipeSeedsOutOfReach moves all of a cluster off the nodes that founded it, and wipes those while they are cut off.
func (w *world) wipeSeedsOutOfReach(stop record.Kind) (starts []*record.Call, heal func()) {
	seeds := slices.Clone(w.nodes)
	others := w.join(3)
	w.sleep(time.Second)
	w.settle(settleLimit)
	for _, n := range seeds {
		w.drain(n, false)
	}
	w.sleep(time.Second)
	w.settle(settleLimit)
	starts = w.startWaiters()
	end := w.logFault(record.Partition, "", seeds, others)
	mend := w.sever(seeds, others)
	var restarts []func()
	for _, n := range seeds {
		restarts = append(restarts, w.stop(stop, n))
		n.disk.replace(dataDir, nil)
	}
	for _, restart := range restarts {
		restart()
	}
	w.sleep(5 * time.Second)
	givenUp := func() bool {
		return !slices.ContainsFunc(seeds, func(n *node) bool { return !others[0].process.engine.Catalog().MemberAt(n.address).Gone })
	}
	w.must(w.eventually(time.Minute, givenUp), "the cluster never takes its drained seeds to have left")
	return starts, func() {
		mend()
		end()
	}
}

func TestWipedSeedsFoundNoSecondCluster(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]record.Kind{"on-loopback": record.Kill, "rebooted": record.Reboot} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := movingPlan(seed, 3)
			p.joinList = 3
			mustHold(t, p, func(w *world) {
				w.onLoopback = stop == record.Kill
				starts, heal := w.wipeSeedsOutOfReach(stop)
				all(w, w.nodes[:3], func(n *node) { w.mustNotForget(n, starts) })
				heal()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

func TestWipedSeedsOnLoopbackFoundNoSecondClusterAfterAReboot(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.joinList = 3
		p.onLoopback = true
		p.keepsNotes = true
		mustHold(t, p, func(w *world) {
			starts, heal := w.wipeSeedsOutOfReach(record.Reboot)
			all(w, w.nodes[:3], func(n *node) { w.mustNotForget(n, starts) })
			heal()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestNodesOnLoopbackBeginAfreshOnceAllTheirFoldersAreDeleted(t *testing.T) {
	t.Parallel()
	eachSeed(t, "4-nodes", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.onLoopback = true
		p.keepsNotes = true
		mustRecover(t, p, func(w *world) {
			w.join(1)
			w.awaitReady()
			w.exchangeDisks(record.Reboot, w.nodes, make([]*inode, len(w.nodes)))
			w.awaitReady()
		})
	})
}

// On loopback the cluster is on one machine. Without a --state-dir, its reboot has left these nodes no sign of it.
func TestSeedsThatFoundedASecondClusterStopWhenTheFirstReachesThem(t *testing.T) {
	t.Parallel()
	eachSeed(t, "rebooted-on-loopback", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		p.joinList = 3
		w := simulate(t, p, logs(), func(w *world) {
			w.open()
			w.onLoopback = true
			_, heal := w.wipeSeedsOutOfReach(record.Reboot)
			heal()
			w.sleep(10 * time.Second)
		})
		require.NotEmpty(t, w.failures, "they go on")
		require.Regexp(t, "n[123] stopped: .*went on alone", w.failures[0])
	})
}

// spoilCatalogFile damages one file of a node's cache of the catalog, which even a cluster of one survives.
func (w *world) spoilCatalogFile() {
	n := w.anyNode()
	if !w.opened || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.unsound || n.diskFaulty }) {
		return
	}
	n.diskFaulty = true
	n.unsound = true
	n.kill()
	if w.chance(0.5) {
		n.losePower()
	}
	note := n.disk.find(dataDir + "/catalog").corrupt(w.rand)
	w.keepDown(record.Corrupt, note, n, w.faultDuration())
	n.diskFaulty = false
}

func TestSeedsOfALoneFounderWithDamage(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(2, *seedCount/8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(seed)
			if seed%2 == 0 {
				p = drawMovingPlan(seed)
			}
			p.size = 1
			p.joinList = 1
			p.deck = slices.DeleteFunc(p.deck, func(f fault) bool { return f.leastNodes > 1 })
			p.deck = append(p.deck, slices.Repeat([]fault{{1, (*world).spoilCatalogFile}}, 1+len(p.deck)/2)...)
			if v := simulate(t, p, logs(), (*world).storm).judge(); v.details != "" {
				t.Fatalf("%s\n%s\nreplay: go test ./internal/testing/sim -run 'TestSeedsOfALoneFounderWithDamage$' -seed %d -log -v", p, v.details, seed)
			}
		})
	}
}

// Its cache says that it holds the catalog alone, and its shard has no other replica yet.
func TestAFounderWhoseCatalogIsCutShortWhileItsClusterGrowsIsNoSplitBrain(t *testing.T) {
	t.Parallel()
	eachSeed(t, "reboot", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 1), func(w *world) {
			w.onLoopback = true
			founder := w.nodes[0]
			starts := w.startWaiters()
			newcomer := w.addNode(founder.join, w.size)
			w.must(w.eventually(time.Minute, func() bool { return len(founder.process.engine.Catalog().Catalog.Replicas) > 1 }), "the catalog has not moved")
			w.sleep(time.Second)
			w.must(len(founder.process.engine.Catalog().Shards[0].Replicas) == 1, "the shard has moved too")
			end := w.logFault(record.Partition, "", []*node{founder}, []*node{newcomer})
			heal := w.sever([]*node{founder}, []*node{newcomer})
			w.damageCatalog(record.Reboot, founder, false, named("00000002"))
			w.sleep(5 * time.Second)
			w.must(!founder.leadsAnyGroup(), "it goes on without hearing from the other member")
			heal()
			w.awaitReady()
			end()
			w.mustKeep(starts)
		})
	})
}
