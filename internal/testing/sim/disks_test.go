package sim

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// lostWrites is the scenario that plain Raft gets wrong. C is down while A and B
// acknowledge writes. A goes down, and B returns without them and meets only C.
type lostWrites struct {
	// stop is how the nodes go down, and disk what B returns with.
	stop, disk record.Kind
	trustDisks bool
}

func (s lostWrites) String() string { return fmt.Sprint(s.stop, "-", s.disk, "-trust-", s.trustDisks) }

// inject returns the forgotten writes, with B and C up and A down.
func (s lostWrites) inject(w *world) (starts []*record.Call, restartA func()) {
	a := w.nodes[0]
	b := w.nodes[1]
	c := w.nodes[2]
	w.startWaiters()
	var older *inode
	if s.disk == record.Rollback {
		older = b.backUp()
	}
	restartC := w.stop(s.stop, c)
	starts = w.startWaiters()
	w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised}))

	restartA = w.stop(s.stop, a)
	restartB := w.stop(s.stop, b)
	endLoss := w.logFault(s.disk, "", []*node{b}, nil)
	b.disk.replace(dataDir, older)
	endLoss()
	restartB()
	restartC()
	return starts, restartA
}

// mustNotAnswer asks whatever would show that a node had forgotten some starts.
func (w *world) mustNotAnswer(via *node, starts []*record.Call) {
	all(w, starts, func(c *record.Call) {
		journal, _ := w.readJournal(via, c.Key, 1)
		view, _ := w.readView(via, c.Key, 0)
		for _, e := range []record.Exchange{
			journal.Exchange, view.Exchange, w.call(via, c.Request).Exchange, w.call(via, w.identify(c.Request)).Exchange,
			w.call(via, w.identify(record.Request{Op: record.Start, Process: revised})).Exchange,
		} {
			w.must(!e.Conclusive(), "without the only sound copy of instance %d, a request got %s", c.Key, e)
		}
	})
}

func TestAForgetfulNodeAndAStaleOneAreNoQuorum(t *testing.T) {
	t.Parallel()
	for _, s := range []lostWrites{
		{record.Kill, record.Rollback, false}, {record.Kill, record.Wipe, false},
		{record.Reboot, record.Rollback, false}, {record.Reboot, record.Wipe, false},
		// The flag only trusts a disk that nothing speaks against.
		{record.Kill, record.Rollback, true}, {record.Kill, record.Wipe, true}, {record.Reboot, record.Wipe, true},
	} {
		eachSeed(t, s.String(), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 3)
			p.trustDisks = s.trustDisks
			mustHold(t, p, func(w *world) {
				starts, restartA := s.inject(w)
				all(w, w.nodes[1:], func(via *node) { w.mustNotAnswer(via, starts) })
				health, _ := w.nodes[1].health()
				w.must(strings.Contains(health.Trouble, "waits to hear from nodes [1]"), "B does not say why it waits: %q", health.Trouble)
				restartA()
				if s.stop == record.Reboot && !s.trustDisks {
					// A has rebooted beside a bad disk, so only an operator can say that it has forgotten nothing.
					w.attestFor(w.nodes[0], w.nodes[2])
				}
				w.mustKeep(starts)
			})
		})
	}
}

// attestFor is an operator who knows that the disks of some nodes are sound.
func (w *world) attestFor(sound ...*node) {
	w.sleep(3 * time.Second)
	for _, n := range sound {
		n.attestDisk(func(r replica.Status) bool { return !r.Wait.Lost })
	}
}

// Two bad disks need not be survived, but the loss must not pass unnoticed.
func TestTwoWipedNodesWaitForAnOperator(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			v := play(t, plainPlan(seed, 3), func(w *world) {
				starts, restartA := lostWrites{stop: stop, disk: record.Wipe}.inject(w)
				w.nodes[0].disk.replace(dataDir, nil)
				restartA()
				w.sleep(5 * time.Second)
				for _, n := range w.nodes {
					w.mustNotAnswer(n, starts)
				}
				w.acceptLoss(w.nodes[1])
				w.awaitReady()
				w.mustKeep(w.startWaiters())
			})
			require.NotZero(t, v.rules["acknowledged-durable"].Violations, v.details)
		})
	}
}

func TestAnOperatorCanAcceptTheLoss(t *testing.T) {
	t.Parallel()
	for _, s := range []lostWrites{{stop: record.Kill, disk: record.Wipe}, {stop: record.Reboot, disk: record.Rollback}} {
		eachSeed(t, s.String(), func(t *testing.T, seed uint64) {
			v := play(t, plainPlan(seed, 3), func(w *world) {
				starts, restartA := s.inject(w)
				w.sleep(5 * time.Second)
				all(w, w.nodes[1:], w.acceptLoss)
				for _, c := range starts {
					e, _ := w.journal(c.Key)
					w.must(e.Status == http.StatusNotFound, "the lost instance %d answers %s", c.Key, e)
				}
				after := w.startWaiters()
				w.nodes[0].disk.replace(dataDir, nil)
				restartA()
				w.awaitReady()
				w.mustKeep(after)
			})
			require.NotZero(t, v.rules["acknowledged-durable"].Violations, v.details)
		})
	}
}

// A's last heartbeats tell C how much was committed. The log may not grow that long again for a long time.
func TestAReplicaIsNotBehindWritesWhoseLossWasAccepted(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		v := play(t, plainPlan(seed, 3), func(w *world) {
			c := w.nodes[2]
			c.lag = 110 * time.Millisecond
			_, restartA := lostWrites{stop: record.Kill, disk: record.Wipe}.inject(w)
			c.lag = 0
			w.nodes[0].disk.replace(dataDir, nil)
			restartA()
			w.sleep(5 * time.Second)
			w.acceptLoss(w.nodes[1])
			w.awaitReady()
		})
		require.NotZero(t, v.rules["acknowledged-durable"].Violations, v.details)
	})
}

// acceptLoss overrides each of a node's replicas that waits, for node 1 alone.
func (w *world) acceptLoss(n *node) {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if r.Wait.Reason != "" {
			n.process.engine.AcceptLoss(r.Group, nil, "", func(silent []uint64, err error) {
				if err != nil || !slices.Equal(silent, []uint64{1}) {
					w.failf("accepting the loss of group %d on %s names %v: %v", r.Group, n, silent, err)
				}
			})
		}
	}
}

func TestAfterABlackoutAQuorumGoesOnOnlyIfDisksAreTrusted(t *testing.T) {
	t.Parallel()
	for _, trust := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("trust-", trust), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 3)
			p.trustDisks = trust
			mustHold(t, p, func(w *world) {
				starts := w.startWaiters()
				var restarts []func()
				for _, n := range w.nodes {
					restarts = append(restarts, w.stop(record.Reboot, n))
				}
				restarts[0]()
				restarts[1]()
				if trust {
					w.mustKeep(starts)
				} else {
					w.mustNotAnswer(w.nodes[0], starts)
				}
				restarts[2]()
				w.mustKeep(starts)
			})
		})
	}
}

// Resetting a blank log to the store gives it a term, which once made it pass for sound.
func TestALostLogIsNotTrustedForItsStore(t *testing.T) {
	t.Parallel()
	eachSeed(t, "reboot", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.trustDisks = true
		mustHold(t, p, func(w *world) {
			a := w.nodes[0]
			b := w.nodes[1]
			c := w.nodes[2]
			w.sleep(2 * p.sizes.CheckpointEvery)
			restartC := w.stop(record.Kill, c)
			starts := w.startWaiters()
			restartA := w.stop(record.Kill, a)
			restartB := w.stop(record.Reboot, b)
			b.disk.find(b.disk.nodeDir()).replace("log", nil)
			restartB()
			restartC()
			w.mustNotAnswer(b, starts)
			restartA()
			w.mustKeep(starts)
		})
	})
}

// A and B acknowledge a start without C. A dies, and B reboots with a flipped bit in the batch that has it.
func TestATrustedLogWithADamagedEndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, fromTheStart := range []bool{true, false} {
		// What the last batch holds depends on the timing.
		for _, seed := range seeds(max(5, *scriptSeeds)) {
			t.Run(fmt.Sprint("from-the-start-", fromTheStart, "/", seed), func(t *testing.T) {
				t.Parallel()
				p := reliablePlan(seed, 3)
				p.trustDisks = fromTheStart
				mustHold(t, p, func(w *world) {
					b := w.nodes[1]
					w.revise(w.nodes[0], 1)
					w.startRevised(w.nodes[0])
					restartC := w.stop(record.Kill, w.nodes[2])
					w.sleep(5 * time.Second)
					starts := []*record.Call{w.insist(w.identify(record.Request{Op: record.Start, Process: revised}))}
					restartA := w.stop(record.Kill, w.nodes[0])
					restartB := w.stop(record.Reboot, b)
					b.damageEndOfLog()
					endDamage := w.logFault(record.Tear, "", []*node{b}, nil)
					restartB()
					restartC()
					w.sleep(5 * time.Second)
					w.mustNotDeny(b, starts)

					// The damaged batch has been written over by now.
					w.trustDisks = true
					w.stop(record.Reboot, b)()
					w.sleep(5 * time.Second)
					w.mustNotDeny(b, starts)
					restartA()
					endDamage()
					w.awaitReady()
					w.mustKeep(starts)
				})
			})
		}
	}
}

// The flag is the operator's answer to a wait that has already begun.
func TestDisksCanBeTrustedAfterTheReboot(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			b := w.nodes[1]
			starts := w.startWaiters()
			restartC := w.stop(record.Kill, w.nodes[2])
			restartB := w.stop(record.Kill, b)
			b.disk.replace(markDir, nil)
			restartB()
			w.mustSay(b, "waits to hear from nodes [3]")
			w.trustDisks = true
			w.stop(record.Kill, b)()
			w.mustKeep(starts)
			restartC()
		})
	})
}

func TestATrustedDiskThatTheLeaderBeliesRecovers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "reboot", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.trustDisks = true
		mustHold(t, p, func(w *world) {
			n := w.nodes[2]
			w.sleep(time.Second)
			older := n.backUp()
			starts := w.startWaiters()
			restart := w.stop(record.Reboot, n)
			n.disk.replace(dataDir, older)
			restart()
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

// The two that reboot cannot tell whether they had the end of a log that is gone. Once an operator has said
// that they had not, they must not wait for ever to reach it.
func TestAnUncommittedTailMayVanishWithItsDisk(t *testing.T) {
	t.Parallel()
	eachSeed(t, "wipe", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			leader := w.nodes[0]
			followers := w.nodes[1:]
			starts := w.startWaiters()
			restarts := []func(){w.stop(record.Reboot, followers[0]), w.stop(record.Reboot, followers[1])}
			all(w, starts, func(c *record.Call) { w.call(leader, w.waiter()) })
			restarts[0]()
			restarts[1]()
			// That is time for their probes, but hardly for an election.
			w.sleep(150 * time.Millisecond)
			restart := w.stop(record.Wipe, leader)
			leader.disk.replace(dataDir, nil)
			restart()
			w.attestFor(followers...)
			w.awaitReady()
			w.mustKeep(starts)
		})
	})
}

func TestAFullDiskRefusesStartsUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		eachSeed(t, fmt.Sprint(size, "-nodes"), func(t *testing.T, seed uint64) {
			p := plainPlan(seed, size)
			p.lostReplies = 0
			p.length = 15 * time.Second
			mustHold(t, p, func(w *world) {
				fill := func(s space) {
					for _, n := range w.nodes {
						n.space = s
					}
					w.sleep(2 * time.Second)
				}
				starts := w.startWaiters()
				fill(space{scarce: true})
				for _, c := range starts {
					start := w.call(w.anyNode(), w.waiter())
					w.must(strings.Contains(start.Detail, "its disk is nearly full"), "a start got %s", start.Exchange)
					message := w.call(w.anyNode(), w.identify(record.Request{Op: record.Send, Target: c.Key, Name: mail}))
					w.must(message.OK(), "a message to a live instance got %s", message.Exchange)
				}
				end := w.logFault(record.SlowDisk, "full", w.nodes, nil)
				fill(space{scarce: true, filling: true})
				w.tellStories()
				fill(space{})
				end()
				w.mustKeep(append(starts, w.startWaiters()...))
			})
		})
	}
}

// Each transfer outlasts several checkpoints, as that of a large shard does.
func TestASnapshotIsEnoughToCatchUpUnderLoad(t *testing.T) {
	t.Parallel()
	eachSeed(t, "wipe", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.sizes.CheckpointBytes = 24 << 10
		p.sizes.LogSpare = 16 << 10
		p.syncLatency = 20 * time.Millisecond
		p.length = 45 * time.Second
		p.storyGap = 100 * time.Millisecond
		mustHold(t, p, func(w *world) {
			w.tellStories()
			w.meanwhile(0, w.tellStories)
			n := w.nodes[2]
			restart := w.stop(record.Wipe, n)
			n.disk.replace(dataDir, nil)
			restart()
			w.sleep(p.length * 2 / 3)
			for range 50 {
				health, _ := n.health()
				w.must(health.Trouble == "", "%s does not catch up while the load lasts: %s", n, health.Trouble)
				w.sleep(100 * time.Millisecond)
			}
		})
	})
}
