package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The older disk has the only replica of groups that have ended since, and so no peer to ask.
func TestAFounderDoesNotReviveTheGroupsThatItHeldAlone(t *testing.T) {
	t.Parallel()
	for _, known := range []int{0, 3} {
		for _, stop := range []record.Kind{record.Kill, record.Reboot} {
			eachSeed(t, fmt.Sprint(stop, "-knowing-", known), func(t *testing.T, seed uint64) {
				p := movingPlan(seed, 1)
				p.linkLatency = 30 * time.Millisecond
				mustHold(t, p, func(w *world) {
					founder := w.nodes[0]
					w.join(known)
					w.must(w.eventually(10*time.Second, func() bool { return len(founder.process.engine.Catalog().Members) > known }), "nobody joins")
					older := founder.backUp()
					w.join(3 - known)
					w.sleep(time.Second)
					w.settle(time.Minute)
					starts := w.startWaiters()

					restart := w.stop(stop, founder)
					endLoss := w.logFault(record.Rollback, "", []*node{founder}, nil)
					founder.disk.replace(dataDir, older)
					endLoss()
					heal := w.sever([]*node{founder}, w.others(founder))
					restart()
					w.after(200*time.Millisecond, heal)
					all(w, starts, func(c *record.Call) {
						read := w.readInstance(founder, c.Key)
						w.must(read.OK() || !read.Conclusive(), "instance %d answers %s", c.Key, read.Exchange)
					})
					w.awaitReady()
					w.mustKeep(starts)
				})
			})
		}
	}
}

// returnOutOfReach grows a lone founder's cluster to three nodes, and reboots the founder with an
// older disk while it is cut off. It returns instances that only the true cluster has.
func (w *world) returnOutOfReach(older *inode) (starts []*record.Call, heal func()) {
	w.splitsTime = true
	w.onLoopback = true
	founder := w.nodes[0]
	w.join(3 - len(w.nodes))
	w.sleep(time.Second)
	w.settle(settleLimit)
	starts = w.startWaiters()
	heal = w.sever([]*node{founder}, w.others(founder))
	w.comeBack(record.Reboot, founder, older)
	return starts, heal
}

// Nothing can tell the founder better while it is cut off. What it has answered meanwhile is
// void, and that must not pass in silence.
func TestAFounderThatWentOnAloneStopsWhenItsClusterReachesIt(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"wiped", "older", "older-and-rebooted-again"} {
		eachSeed(t, disk, func(t *testing.T, seed uint64) {
			var healed bool
			w := simulate(t, movingPlan(seed, 1), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				founder := w.nodes[0]
				older := founder.backUp()
				if disk == "wiped" {
					older = nil
				}
				_, heal := w.returnOutOfReach(older)
				w.must(w.eventually(10*time.Second, founder.ready), "the founder does not go on alone")
				if disk == "older-and-rebooted-again" {
					w.must(w.call(founder, w.waiter()).OK(), "the founder acknowledges nothing")
					restart := w.stop(record.Reboot, founder)
					heal()
					w.sleep(time.Second)
					restart()
				} else {
					heal()
				}
				healed = true
				w.sleep(10 * time.Second)
			})
			require.True(t, healed, w.failures)
			require.NotEmpty(t, w.failures, "it goes on")
			require.Regexp(t, "n1 stopped: .*went on alone", w.failures[0])

			_, err := engine.Start(engine.Config{Disks: identity.Disks{FS: &volume{root: w.nodes[0].disk}, Dir: dataDir}})
			require.ErrorContains(t, err, "went on alone", "a restart must not hide it")
		})
	}
}

// This disk names other members, so the founder can ask them, and must wait until it has.
func TestAFounderWhoseDiskKnowsOfOthersWaitsForThem(t *testing.T) {
	t.Parallel()
	for name, copyWhen := range map[string]func(*catalog.Map) bool{
		"one-has-joined":    func(m *catalog.Map) bool { return len(m.Members) > 1 },
		"catalog-is-moving": func(m *catalog.Map) bool { return m.MoveOf(m.Catalog.Id) != nil },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := movingPlan(seed, 1)
			p.linkLatency = 30 * time.Millisecond
			mustHold(t, p, func(w *world) {
				founder := w.nodes[0]
				w.join(1)
				w.must(w.eventually(20*time.Second, func() bool { return copyWhen(founder.process.engine.Catalog()) }), "the moment for the copy never comes")
				starts, heal := w.returnOutOfReach(founder.backUp())
				w.must(!w.eventually(8*time.Second, founder.ready), "the founder goes on alone")
				start := w.call(founder, w.waiter())
				w.must(!start.OK(), "the founder has acknowledged a start alone")
				heal()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// The founder ran alone after a reboot, but before the copy was made, so its cluster has all of that.
func TestAFounderRejoinsWithAnOlderDiskThatItHasNotUsedSince(t *testing.T) {
	t.Parallel()
	eachSeed(t, "rebooted-before-the-copy", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 1), func(w *world) {
			founder := w.nodes[0]
			w.stop(record.Reboot, founder)()
			w.awaitReady()
			early := w.startWaiters()
			starts, heal := w.returnOutOfReach(founder.backUp())
			heal()
			w.awaitReady()
			w.mustKeep(append(early, starts...))
		})
	})
}

// The newcomer dies before it has got a replica, so the founder's disk has everything.
func TestAnOperatorCanEndAFoundersWaitForADeadNewcomer(t *testing.T) {
	t.Parallel()
	eachSeed(t, "2-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 1), func(w *world) {
			founder := w.nodes[0]
			starts := w.startWaiters()
			newcomer := w.join(1)[0]
			w.must(w.eventually(10*time.Second, func() bool { return len(founder.process.engine.Catalog().Members) > 1 }), "nobody joins")
			revive := w.stop(record.Kill, newcomer)
			w.stop(record.Reboot, founder)()
			w.mustSay(founder, "waits to hear from nodes [2]")

			health, _ := founder.health()
			for _, r := range health.Replicas {
				founder.process.engine.AcceptLoss(r.Group, nil, "", func(_ []uint64, err error) {
					if err != nil {
						w.failf("accepting the loss of group %d: %v", r.Group, err)
					}
				})
			}
			w.mustKeep(starts)
			revive()
		})
	})
}

func TestALoneNodeThatIsRebootedWithAFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-node", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 1), func(w *world) {
			n := w.nodes[0]
			starts := w.startWaiters()
			restart := w.stop(record.Reboot, n)
			end := w.logFault(record.Kill, "a full disk", []*node{n}, nil)
			restart()
			w.sleep(300 * time.Millisecond) // It has opened its files, and still listens for members.
			n.space = space{scarce: true, filling: true}
			w.sleep(5 * time.Second)
			n.space = space{}
			end()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestAFounderWithADiskFromBeforeItsClusterGrewWaitsForItsCluster(t *testing.T) {
	t.Parallel()
	eachSeed(t, "rebooted-twice", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 1)
		p.keepsNotes = true
		mustHold(t, p, func(w *world) {
			founder := w.nodes[0]
			starts, heal := w.returnOutOfReach(founder.backUp())
			end := w.logFault(record.Partition, "", []*node{founder}, w.others(founder))
			w.sleep(10 * time.Second)
			w.mustNotForget(founder, starts)
			w.stop(record.Reboot, founder)()
			w.sleep(10 * time.Second)
			w.mustNotForget(founder, starts)
			w.mustSay(founder, "from before its cluster grew")
			heal()
			w.awaitReady()
			end()
			w.mustKeep(starts)
		})
	})
}

func TestAnOperatorCanLetAFounderGoOnFromBeforeItsClusterGrew(t *testing.T) {
	t.Parallel()
	eachSeed(t, "others-are-gone", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 1)
		p.keepsNotes = true
		mustRecover(t, p, func(w *world) {
			founder := w.nodes[0]
			w.returnOutOfReach(founder.backUp())
			w.stopAll(record.Kill, w.others(founder)...)
			w.mustSay(founder, "from before its cluster grew")
			w.recoverGroups(anyGroup)
			w.must(w.eventually(20*time.Second, founder.ready), "the founder does not go on")
			w.must(len(w.catalog().Losses().GetAccepted()) == len(w.catalog().Shards), "a shard went on without a record of its loss")
			w.sleep(2 * time.Second)
			w.stop(record.Reboot, founder)()
			w.must(w.eventually(20*time.Second, founder.ready), "the founder needs the order again")
		})
	})
}

// The whole machine is set back, with its --state-dir. The founder's flags, its disks and the silence are then those of
// a cluster of one after a loss of power.
func TestAFounderWithAMachineFromBeforeItsClusterGrewLooksRebooted(t *testing.T) {
	t.Parallel()
	eachSeed(t, "rebooted", func(t *testing.T, seed uint64) {
		var read *record.Read
		w := simulate(t, movingPlan(seed, 1), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			founder := w.nodes[0]
			starts, _ := w.returnOutOfReach(founder.backUp())
			w.sleep(10 * time.Second)
			for read = w.readInstance(founder, starts[0].Key); founder.ready() && !read.Conclusive(); {
				read = w.readInstance(founder, starts[0].Key)
			}
		})
		require.Empty(t, w.failures)
		knownissue.Limit(t, "lone-founder-goes-on", "an acknowledged instance answers", func(t testing.TB) {
			require.True(t, read.OK() || !read.Conclusive(), "an acknowledged instance answers %s", read.Exchange)
		})
	})
}

func TestAFounderWhoseFlagsNameOthersHearsFromThemFirst(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]struct{ joinList, expect int }{"both": {3, 3}, "join": {3, 1}, "expect": {1, 3}} {
		nameOthers := func(founder *node) {
			founder.join = []string{address(0), address(1), address(2)}[:flags.joinList]
			founder.expect = flags.expect
		}
		eachSeed(t, name+"-on-an-older-disk", func(t *testing.T, seed uint64) {
			mustHold(t, movingPlan(seed, 1), func(w *world) {
				founder := w.nodes[0]
				nameOthers(founder)
				starts, heal := w.returnOutOfReach(founder.backUp())
				end := w.logFault(record.Partition, "", []*node{founder}, w.others(founder))
				w.sleep(10 * time.Second)
				w.mustNotForget(founder, starts)
				w.mustSay(founder, "from before its cluster grew")
				heal()
				w.awaitReady()
				end()
				w.mustKeep(starts)
			})
		})
		eachSeed(t, name+"-about-to-grow", func(t *testing.T, seed uint64) {
			mustHold(t, movingPlan(seed, 1), func(w *world) {
				starts := w.startWaiters()
				nameOthers(w.nodes[0])
				w.stop(record.Reboot, w.nodes[0])()
				w.sleep(2 * time.Second)
				w.join(2)
				w.awaitReady()
				w.settle(settleLimit)
				w.mustKeep(starts)
			})
		})
	}
}
