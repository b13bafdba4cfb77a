package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// mustRecover runs a script that loses writes on purpose, and so is held only to its own demands.
func mustRecover(t *testing.T, p plan, script func(*world)) {
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		script(w)
	})
	require.Empty(t, w.failures)
}

// loseWrites keeps the last of three nodes down during f, and then wipes the other two.
func (w *world) loseWrites(nodes []*node, f func()) {
	restartLast := w.stop(record.Kill, nodes[2])
	f()
	w.sleep(time.Second)
	restart := w.stopAll(record.Kill, nodes[:2]...)
	for _, n := range nodes[:2] {
		n.disk.replace(dataDir, nil)
	}
	restart()
	restartLast()
	w.sleep(5 * time.Second)
}

// recoverGroups is `millrace recover --accept-data-loss`, for the groups that match.
func (w *world) recoverGroups(matches func(group uint64) bool, gone ...*node) {
	for waiting := true; waiting; w.sleep(time.Second) {
		waiting = len(w.orderRecovery(matches, gone...)) > 0
	}
}

// orderRecovery gives one order to each waiting replica of the groups that match, and returns the outcomes.
func (w *world) orderRecovery(matches func(group uint64) bool, gone ...*node) (outcomes []error) {
	var ids []uint64
	for _, n := range gone {
		ids = append(ids, w.catalog().MemberAt(n.address).Id)
	}
	for _, n := range w.nodes {
		health, _ := n.health()
		for _, r := range health.Replicas {
			if r.Wait.Reason != "" && matches(r.Group) {
				err, _ := await(&w.scheduler, 10*time.Second, func(give func(error)) {
					n.process.engine.AcceptLoss(r.Group, ids, "", func(_ []uint64, err error) { give(err) })
				})
				outcomes = append(outcomes, err)
			}
		}
	}
	return outcomes
}

func firstCatalog(group uint64) bool { return group == 0 }

func anyGroup(uint64) bool { return true }

func (w *world) mustStart(r record.Request) record.Key {
	r.Op = record.Start
	c := w.insist(w.identify(r))
	w.must(c.OK(), "a start got %s", c.Exchange)
	return c.Key
}

func (w *world) mustHaveEvent(key record.Key, kind string) {
	w.must(w.eventually(10*time.Second, func() bool {
		_, events := w.journal(key)
		return slices.ContainsFunc(events, func(e record.Event) bool { return string(e.Type) == kind })
	}), "instance %d has no %s", key, kind)
}

// openLookouts starts some instances for each of some signals. Each also waits for a message in a box of its own.
func (w *world) openLookouts(signals []string) map[record.Key]string {
	boxes := map[record.Key]string{}
	all(w, slices.Repeat(signals, 6), func(signal string) {
		box := w.fresh("box")
		boxes[w.mustStart(record.Request{Process: lookout, Name: signal, Box: box})] = box
	})
	return boxes
}

// mustReachLookouts sends the signals and then the messages, which all the lookouts that still exist must get.
func (w *world) mustReachLookouts(signals []string, boxes map[record.Key]string) {
	var kept []record.Key
	for _, key := range slices.Sorted(maps.Keys(boxes)) {
		if e, _ := w.journal(key); e.OK() {
			kept = append(kept, key)
		}
	}
	all(w, signals, func(signal string) { w.insist(w.identify(record.Request{Op: record.Signal, Name: signal})) })
	all(w, kept, func(key record.Key) {
		w.mustHaveEvent(key, "SIGNAL_RECEIVED")
		w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: boxes[key], TTL: lasting}))
		w.mustHaveEvent(key, "MESSAGE_RECEIVED")
	})
}

func (w *world) freshSignals() (signals []string) {
	for range 6 {
		signals = append(signals, w.fresh("signal"))
	}
	return signals
}

// One cell of two goes back to before the waits were opened.
func TestSignalsAndMessagesReachTheirWaitsAfterALoss(t *testing.T) {
	t.Parallel()
	for _, repaired := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("repaired-", repaired), func(t *testing.T, seed uint64) {
			mustRecover(t, plainPlan(seed, 6), func(w *world) {
				signals := w.freshSignals()
				var before map[record.Key]string
				w.loseWrites(oneOf(w.rand, w.groups()[1:]...).nodes, func() { before = w.openLookouts(signals) })
				w.recoverGroups(anyGroup)
				if repaired {
					w.must(w.eventually(30*time.Second, func() bool { return w.catalog().UnrepairedLoss() == 0 }), "the loss is never repaired")
				}
				after := w.openLookouts(signals)
				for key, box := range after {
					w.must(before[key] == "", "the key %d is used again", key)
					before[key] = box
				}
				w.mustReachLookouts(signals, before)
			})
		})
	}
}

func (w *world) cellWithoutQuorumOfCatalog() []*node {
	groups := w.groups()
	hasQuorumOfCatalog := func(g group) bool {
		return len(slices.DeleteFunc(slices.Clone(groups[0].nodes), func(n *node) bool { return slices.Contains(g.nodes, n) })) < 2
	}
	return slices.DeleteFunc(slices.Clone(groups), hasQuorumOfCatalog)[0].nodes
}

// A shard that went on before the catalog had told all of its loss would trust its list of subscribers.
func TestAShardDoesNotGoOnUntilItsLossIsRecorded(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			groups := w.groups()
			cell := w.cellWithoutQuorumOfCatalog()
			signals := append(w.freshSignals(), w.freshSignals()...)
			w.loseWrites(cell, func() { w.openLookouts(signals) })
			restart := w.stopAll(record.Kill, w.others(cell...)...)
			w.recoverGroups(func(group uint64) bool { return group != 0 })
			w.sleep(3 * time.Second)
			all(w, signals, func(signal string) {
				c := w.call(cell[2], w.identify(record.Request{Op: record.Signal, Name: signal}))
				w.must(!c.OK(), "a signal is acknowledged without the subscribers that are down")
			})
			w.must(slices.ContainsFunc(groups, func(g group) bool {
				return strings.Contains(cell[0].replica(g.id).Trouble, "once the catalog has recorded")
			}), "no replica says what it waits for")
			restart()
			w.awaitReady()
			w.must(w.eventually(30*time.Second, func() bool { return w.catalog().Losses().GetRepaired() > 0 }), "no loss is repaired")
		})
	})
}

// The operator gives up C, which costs nothing, since A has all the writes. Before the catalog is back, A starts without its disk.
func TestADeferredOrderGivesUpNoDiskThatWasSoundWhenItWasGiven(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			cell := w.cellWithoutQuorumOfCatalog()
			a := cell[0]
			b := cell[1]
			c := cell[2]
			restartC := w.stop(record.Kill, c)
			starts := w.startWaiters()
			restartOthers := w.stopAll(record.Kill, w.others(cell...)...)
			w.exchangeDisks(record.Wipe, []*node{b}, []*inode{nil})
			w.sleep(5 * time.Second)
			w.recoverGroups(func(group uint64) bool { return group != 0 })
			sound := w.exchangeDisks(record.Wipe, []*node{a}, []*inode{nil})
			w.sleep(3 * time.Second)
			restartC()
			w.sleep(3 * time.Second)
			restartOthers()
			w.sleep(10 * time.Second)
			w.mustNotDeny(b, starts)
			w.exchangeDisks(record.Kill, []*node{a}, sound)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// As above, but A's disk is exchanged for one that looks sound, or A is silent until after the catalog is back.
func TestADeferredOrderGivesUpNoEntriesThatWereAtHandWhenItWasGiven(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"older-copy", "silent-and-then-wiped"} {
		eachSeed(t, harm, func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, 6), func(w *world) {
				cell := w.cellWithoutQuorumOfCatalog()
				a := cell[0]
				b := cell[1]
				restartC := w.stop(record.Kill, cell[2])
				older := a.backUp()
				starts := w.startWaiters()
				restartOthers := w.stopAll(record.Kill, w.others(cell...)...)
				w.exchangeDisks(record.Wipe, []*node{b}, []*inode{nil})
				w.sleep(5 * time.Second)
				w.recoverGroups(func(group uint64) bool { return group != 0 })
				var sound []*inode
				if harm == "older-copy" {
					sound = w.exchangeDisks(record.Reboot, []*node{a}, []*inode{older})
				} else {
					restartA := w.stop(record.Wipe, a)
					sound = []*inode{a.backUp()}
					a.disk.replace(dataDir, nil)
					w.after(15*time.Second, restartA)
				}
				w.sleep(3 * time.Second)
				restartC()
				w.sleep(3 * time.Second)
				restartOthers()
				w.sleep(20 * time.Second)
				w.mustNotDeny(b, starts)
				w.exchangeDisks(record.Kill, []*node{a}, sound)
				w.sleep(5 * time.Second)
				w.recoverGroups(anyGroup)
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// A fails just as the order takes effect, before B has copied its log.
func TestAnAcceptedLossDoesNotCoverADiskThatIsLostLater(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			cell := w.cellWithoutQuorumOfCatalog()
			a := cell[0]
			b := cell[1]
			restartC := w.stop(record.Kill, cell[2])
			starts := w.startWaiters()
			w.exchangeDisks(record.Wipe, []*node{b}, []*inode{nil})
			w.sleep(5 * time.Second)
			b.endWaits(func(r replica.Status) bool { return r.Group != 0 })
			w.must(w.eventually(5*time.Second, func() bool { return w.catalog().Losses() != nil }), "no loss is recorded")
			w.sleep(100 * time.Millisecond)
			restartA := w.stop(record.Wipe, a)
			sound := []*inode{a.backUp()}
			a.disk.replace(dataDir, nil)
			w.sleep(3 * time.Second)
			restartA()
			restartC()
			w.sleep(10 * time.Second)
			w.mustNotDeny(b, starts)
			w.mustSay(b, "or for millrace recover")
			w.exchangeDisks(record.Kill, []*node{a}, sound)
			w.sleep(5 * time.Second)
			w.recoverGroups(anyGroup)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// The replica that hears of its record first claims a new incarnation, which the other must not take for a lost disk.
func TestDeferredOrdersToTwoReplicasBothTakeEffect(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			starts := w.startWaiters()
			w.stop(record.Kill, w.nodes[2])
			w.stopAll(record.Reboot, w.nodes[:2]...)()
			w.sleep(5 * time.Second)
			w.recoverGroups(func(group uint64) bool { return group != 0 })
			w.nodes[1].slowSync = 300 * time.Millisecond
			w.nodes[1].slowUntil = w.now + 20*time.Second
			w.recoverGroups(firstCatalog)
			for _, n := range w.nodes[:2] {
				w.must(w.eventually(time.Minute, n.ready), "%s is not ready", n)
			}
			w.mustKeep(starts)
		})
	})
}

// The nodes that accepted the loss are restarted before the catalog is back, and so need the order again.
func TestAnOrderThatLapsesBeforeItIsRecordedLeavesNoLossUnrepaired(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, plainPlan(seed, 3), func(w *world) {
			w.loseWrites(w.nodes, func() { w.startWaiters() })
			w.recoverGroups(func(group uint64) bool { return group != 0 })
			w.stopAll(record.Kill, w.nodes...)()
			w.sleep(5 * time.Second)
			w.recoverGroups(firstCatalog)
			w.mustSay(w.nodes[0], "or for millrace recover")
			w.recoverGroups(anyGroup)
			w.must(w.eventually(30*time.Second, func() bool { return w.catalog().Losses().GetRepaired() > 0 }), "no loss is repaired")
			w.awaitReady()
		})
	})
}

func TestTheCatalogGetsBackFromTheCachesWhatItHasLost(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 6), func(w *world) {
			keepers := w.groups()[0].nodes
			via := w.others(keepers...)[0]
			var lost *record.Call
			w.loseWrites(keepers, func() {
				w.revise(via, 1)
				lost = w.revise(via, 2)
			})
			// This one is already waiting when the catalog gets a leader.
			w.spawn(func() { w.recoverGroups(anyGroup) })
			deploy := w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: 3}))
			w.must(deploy.Version == lost.Version+1, "version %d is deployed after version %d", deploy.Version, lost.Version)
			w.awaitReady()
			for _, n := range w.nodes {
				for _, c := range w.startRevised(n) {
					w.must(c.Version == deploy.Version, "%s started version %d", n, c.Version)
				}
			}
		})
	})
}

// isStored reports whether the catalog has a deployment. A recovered catalog acknowledges none while a shard is still down.
func isStored(c *record.Call) bool {
	return c.OK() || strings.HasPrefix(c.Detail, "this change is stored")
}

// freshKeyDeployer returns a function that deploys a new revision, whose key no earlier call must have had.
func (w *world) freshKeyDeployer() func() {
	return w.freshKeyDeployerBy(func(request record.Request) { w.insist(request) })
}

func (w *world) freshKeyDeployerBy(send func(record.Request)) func() {
	used := map[uint64]bool{}
	return func() {
		send(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: 1 + len(used)}))
		key := w.catalog().Process(revised, 0).Definition.Key
		w.must(!used[key], "the definition key %d is used again", key)
		used[key] = true
	}
}

// No cache has the lost deployments, and a new one is already waiting when the catalog gets a leader. That happens twice.
func TestARecoveredCatalogUsesNoKeyOfALostDeployment(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			deploy := w.freshKeyDeployer()
			for range 2 {
				w.loseWrites(w.nodes, deploy)
				w.spawn(func() { w.recoverGroups(anyGroup) })
				deploy()
				w.awaitReady()
			}
		})
	})
}

// All nodes stop at some time after the order, and before the catalog has had anything to write.
func TestARecoveredCatalogUsesNoKeyAgainAlthoughAllNodesRestart(t *testing.T) {
	t.Parallel()
	for _, kind := range []record.Kind{record.Kill, record.Reboot} {
		for i, millis := range []time.Duration{0, 1, 3, 10, 30, 100, 200, 400, 700, 1000, 1500, 2000, 3000, 5000} {
			delay := millis * time.Millisecond
			t.Run(fmt.Sprint(kind, "-after-", delay), func(t *testing.T) {
				t.Parallel()
				mustRecover(t, reliablePlan(uint64(1+i), 3), func(w *world) {
					deploy := w.freshKeyDeployer()
					w.loseWrites(w.nodes, deploy)
					for _, err := range w.orderRecovery(firstCatalog) {
						w.must(err == nil, "the order fails: %v", err)
					}
					w.sleep(delay)
					w.stopAll(kind, w.nodes...)()
					w.sleep(5 * time.Second)
					w.spawn(func() { w.recoverGroups(anyGroup) })
					deploy()
					w.awaitReady()
				})
			})
		}
	}
}

// The order is given while one node's disk is too slow to save the news of it in time.
func TestTheCatalogAcceptsNoLossUntilEveryNodeHasSavedTheNews(t *testing.T) {
	t.Parallel()
	for slow := range 3 {
		eachSeed(t, fmt.Sprint("slow-", slow), func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, 3), func(w *world) {
				deploy := w.freshKeyDeployer()
				w.loseWrites(w.nodes, deploy)
				w.nodes[slow].slowSync = 10 * time.Second
				w.nodes[slow].slowUntil = w.now + 10*time.Second
				outcomes := w.orderRecovery(firstCatalog)
				w.must(len(outcomes) > 0 && !slices.Contains(outcomes, nil), "the outcomes of the orders are %v", outcomes)
				w.recoverGroups(anyGroup)
				deploy()
				w.awaitReady()
			})
		})
	}
}

// The order waits for a node whose disk is full, whether or not it holds the catalog.
func TestTheCatalogAcceptsALossOnceAFullDiskHasRoomForTheNews(t *testing.T) {
	t.Parallel()
	for full := range 6 {
		t.Run(fmt.Sprint("full-", full), func(t *testing.T) {
			t.Parallel()
			mustRecover(t, reliablePlan(1, 6), func(w *world) {
				deploy := w.freshKeyDeployer()
				w.loseWrites(w.groups()[0].nodes, deploy)
				w.nodes[full].space = space{scarce: true, filling: true}
				outcomes := w.orderRecovery(firstCatalog)
				w.must(len(outcomes) > 0 && !slices.Contains(outcomes, nil), "the outcomes of the orders are %v", outcomes)
				w.nodes[full].space = space{}
				w.recoverGroups(firstCatalog)
				deploy()
			})
		})
	}
}

// One replica is cut off during the order, and so lacks the news. It is back just as another fails, and is needed for a quorum.
func TestARecoveredCatalogUsesNoKeyAgainWithAReplicaThatMissedTheOrder(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		eachSeed(t, fmt.Sprint("away-", i), func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, 3), func(w *world) {
				rest := w.others(w.nodes[i])
				deploy := w.freshKeyDeployerBy(func(request record.Request) {
					w.must(w.eventually(5*time.Minute, func() bool { return isStored(w.call(rest[0], request)) }), "a deployment is never stored")
				})
				older := []*inode{rest[0].backUp(), rest[1].backUp()}
				heal := w.sever([]*node{w.nodes[i]}, rest)
				deploy()
				w.exchangeDisks(record.Reboot, rest, older)
				w.sleep(5 * time.Second)
				outcomes := w.orderRecovery(firstCatalog)
				w.must(slices.Equal(outcomes, []error{nil, nil}), "the outcomes of the orders are %v", outcomes)
				w.stop(record.Kill, rest[1])
				heal()
				deploy()
			})
		})
	}
}

// Two wiped nodes have heard from the third, which then dies with the last copy of each log.
func TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostDuringTheWait(t *testing.T) {
	t.Parallel()
	eachSeed(t, "gone", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.loseWrites(w.nodes, func() {})
			w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			for range 5 {
				w.orderRecovery(anyGroup, w.nodes[2])
				w.sleep(5 * time.Second)
			}
			w.must(w.eventually(time.Minute, w.nodes[0].ready), "the orders leave the catalog without a leader")
			w.mustStart(record.Request{Process: lookout, Name: "storm", Box: "after"})
		})
	})
}

// A first order meant to keep the third node's log, which is lost before the others have fetched it.
func TestAnOperatorCanReviveGroupsWhoseLastCopyIsLostAfterAnOrder(t *testing.T) {
	t.Parallel()
	eachSeed(t, "gone", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.loseWrites(w.nodes, func() {})
			w.orderRecovery(firstCatalog)
			w.stop(record.Kill, w.nodes[2])
			for range 5 {
				w.sleep(5 * time.Second)
				w.orderRecovery(anyGroup, w.nodes[2])
			}
			w.must(w.eventually(time.Minute, w.nodes[0].ready), "the orders leave a group without a leader")
		})
	})
}

// The rebooted replica has all that the dead one reported, but cannot prove it.
func TestAnOperatorCanEndAWaitBesideARebootOnceTheThirdReplicaIsNamedAsGone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "gone", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			key := w.mustStart(record.Request{Process: lookout, Name: "storm", Box: "before"})
			w.sleep(time.Second)
			restartWiped := w.stop(record.Reboot, w.nodes[0])
			w.nodes[0].disk.replace(dataDir, nil)
			w.stop(record.Reboot, w.nodes[1])()
			restartWiped()
			w.sleep(5 * time.Second)
			w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			outcomes := w.orderRecovery(func(group uint64) bool { return !firstCatalog(group) })
			w.must(len(outcomes) > 0 && !slices.Contains(outcomes, nil), "the outcomes of the orders that name nobody are %v", outcomes)
			for range 5 {
				w.orderRecovery(anyGroup, w.nodes[2])
				w.sleep(5 * time.Second)
			}
			w.must(w.nodes[0].ready() && w.nodes[1].ready(), "the orders leave a shard waiting")
			w.mustHaveEvent(key, "INSTANCE_STARTED")
		})
	})
}

func TestTheLastCopyOfALogIsKeptUnlessItsNodeIsNamedAsGone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "back", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			key := w.mustStart(record.Request{Process: lookout, Name: "storm", Box: "before"})
			w.sleep(time.Second)
			w.loseWrites(w.nodes, func() {})
			restart := w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			outcomes := w.orderRecovery(anyGroup)
			w.must(len(outcomes) > 0 && !slices.Contains(outcomes, nil), "the outcomes of the orders are %v", outcomes)
			restart()
			w.sleep(5 * time.Second)
			w.recoverGroups(anyGroup)
			w.mustHaveEvent(key, "INSTANCE_STARTED")
		})
	})
}

// readFeeds follows some cursors until they have caught up, and returns the instances that they have met.
func (w *world) readFeeds(cursors []*api.FeedCursor, acceptLoss bool) (next []*api.FeedCursor, met map[record.Key]bool, refused bool) {
	met = map[record.Key]bool{}
	for pending := slices.Clone(cursors); len(pending) > 0; pending = pending[1:] {
		_, response := w.ask(&api.Request{Op: &api.Request_ReadFeed{ReadFeed: &api.ReadFeed{Cursor: pending[0], AcceptLoss: acceptLoss}}})
		page := response.GetFeed()
		if page == nil {
			w.must(response.Code == api.Code_INVALID_STATE, "the feed answers %s: %s", response.Code, response.Detail)
			return nil, nil, true
		}
		for _, step := range page.Steps {
			met[record.Key(step.InstanceKey)] = true
		}
		if page.Rest != nil {
			pending = append(pending, page.Rest)
		}
		if page.CaughtUp {
			next = append(next, page.Next)
		} else {
			pending = append(pending, page.Next)
		}
	}
	return next, met, false
}

// The shards pass the reader's cursors again before its next read.
func TestTheFeedSkipsNothingThatFollowsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustRecover(t, reliablePlan(seed, 3), func(w *world) {
			w.startWaiters()
			early, _, _ := w.readFeeds([]*api.FeedCursor{nil}, false)
			w.sleep(time.Second)
			var late []*api.FeedCursor
			w.loseWrites(w.nodes, func() {
				w.startWaiters()
				late, _, _ = w.readFeeds(early, false)
			})
			w.recoverGroups(anyGroup)
			w.awaitReady()
			after := slices.Concat(w.startWaiters(), w.startWaiters(), w.startWaiters())

			_, _, refused := w.readFeeds(late, false)
			w.must(refused, "a reader is not told that events which it has read are lost")
			for i, cursors := range [][]*api.FeedCursor{early, late} {
				next, met, _ := w.readFeeds(cursors, i > 0)
				w.must(!slices.ContainsFunc(after, func(c *record.Call) bool { return !met[c.Key] }), "reader %d misses an instance", i)
				_, met, refused = w.readFeeds(next, false)
				w.must(!refused && len(met) == 0, "reader %d is set back again", i)
			}
		})
	})
}

// Three nodes that have the catalog's lost changes are out of reach, and two of those hold a quorum of other shards.
// The operator orders the recovery all along, and a deployment is waiting for the catalog.
func TestRecoveringTheCatalogCostsNoOtherShardItsDisks(t *testing.T) {
	t.Parallel()
	for _, named := range []int{0, 2} {
		eachSeed(t, fmt.Sprint(named, "-named-as-gone"), func(t *testing.T, seed uint64) {
			mustRecover(t, reliablePlan(seed, 6), func(w *world) {
				keepers := w.groups()[0].nodes
				rest := w.others(keepers...)
				starts := w.startWaiters()
				var lost *record.Call
				var heal func()
				w.loseWrites(keepers, func() {
					w.revise(rest[0], 1)
					lost = w.revise(rest[0], 2)
					heal = w.sever(rest, keepers)
				})
				w.spawn(func() { w.recoverGroups(firstCatalog, rest[:named]...) })
				w.sleep(10 * time.Second)
				request := w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: 3})
				w.call(keepers[0], request)
				heal()
				w.sleep(10 * time.Second)
				deploy := w.insist(request)
				w.must(deploy.Version == lost.Version+1, "version %d is deployed after version %d", deploy.Version, lost.Version)
				w.recoverGroups(anyGroup)
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// Only the two wiped nodes and one that the operator gives up had the deployment.
func TestANodeWithAChangeThatTheCatalogHasReplacedStops(t *testing.T) {
	t.Parallel()
	for _, later := range []int{1, 3} {
		eachSeed(t, fmt.Sprint(later, "-later"), func(t *testing.T, seed uint64) {
			var away *node
			w := simulate(t, reliablePlan(seed, 6), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				keepers := w.groups()[0].nodes
				rest := w.others(keepers...)
				away = rest[0]
				var heal func()
				w.loseWrites(keepers, func() {
					restart := w.stopAll(record.Kill, rest[1:]...)
					w.revise(away, 1)
					w.revise(away, 2)
					heal = w.sever([]*node{away}, w.others(away))
					w.after(time.Second+time.Millisecond, restart)
				})
				w.recoverGroups(firstCatalog, away)
				for revision := range later {
					var c *record.Call
					w.eventually(5*time.Second, func() bool { // The catalog may still be electing a leader.
						c = w.call(rest[1], w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: 3 + revision}))
						return c.Status != 503
					})
					w.must(isStored(c), "a deployment got %s", c.Exchange)
				}
				heal()
				w.sleep(10 * time.Second)
			})
			require.NotEmpty(t, w.failures, "it goes on")
			require.Regexp(t, away.address+" stopped: .*that the catalog has lost", w.failures[0])
		})
	}
}

// Whatever was under way when a cell lost its writes, all that is begun afterwards must work.
func TestSeedsWithAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(2, *seedCount/8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(seed)
			p.size = 3 + 3*int(seed%2)
			p.joinList = 3
			p.length = 8 * time.Second
			mustRecover(t, p, func(w *world) {
				signals := w.freshSignals()
				w.spawn(w.tellStories)
				w.sleep(w.between(0, 4*time.Second))
				w.loseWrites(oneOf(w.rand, w.groups()...).nodes, func() { w.openLookouts(signals) })
				w.recoverGroups(anyGroup)
				w.awaitReady()
				deploy := w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: w.names}))
				start := w.insist(w.identify(record.Request{Op: record.Start, Process: revised}))
				w.must(start.Version >= deploy.Version, "version %d was started after version %d was deployed", start.Version, deploy.Version)
				w.mustReachLookouts(signals, w.openLookouts(signals))
			})
		})
	}
}

// Every group has moved, so none can be rebuilt from its log. Two nodes lose all but their caches of the catalog.
func TestAnOperatorCanReviveGroupsThatHaveMovedAndLostEveryCopy(t *testing.T) {
	t.Parallel()
	for name, returning := range map[string]int{"third-is-dead": 2, "third-is-empty": 3} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := movingPlan(seed, 1)
			p.replaceAfter = 0
			mustRecover(t, p, func(w *world) {
				w.join(2)
				w.sleep(time.Second)
				w.settle(settleLimit)
				lost := w.startWaiters()
				for i, n := range w.nodes {
					restart := w.stop(record.Wipe, n)
					n.disk.find(n.disk.nodeDir()).replace("groups", nil)
					n.disk.find(n.disk.nodeDir()).replace("log", nil)
					if i < returning {
						w.after(time.Second, restart)
					}
				}
				w.sleep(6 * time.Second)
				w.recoverGroups(anyGroup)
				for _, n := range w.nodes[:returning] {
					w.must(w.eventually(20*time.Second, n.ready), "%s is not ready", n)
				}
				w.revise(w.nodes[0], 1)
				after := w.startWaiters()
				w.mustKeep(after)
				w.must(!slices.ContainsFunc(after, func(c *record.Call) bool {
					return slices.ContainsFunc(lost, func(old *record.Call) bool { return old.Key == c.Key })
				}), "a key is used again")
				signals := w.freshSignals()
				w.mustReachLookouts(signals, w.openLookouts(signals))
			})
		})
	}
}
