package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// mustDeliverVia has parcels go through their jobs and their timer, on every shard.
func (w *world) mustDeliverVia(nodes ...*node) {
	all(w, slices.Repeat(nodes, 8), func(via *node) {
		c := w.call(via, w.identify(record.Request{Op: record.Start, Process: delivery, Name: commonJob, Delay: time.Second}))
		w.must(c.OK(), "a start got %s", c.Exchange)
		done := w.eventually(time.Minute, func() bool { return w.readInstance(via, c.Key).State == "COMPLETED" })
		w.must(done, "instance %d does not finish", c.Key)
	})
}

func reliablePlan(seed uint64, size int) plan {
	p := plainPlan(seed, size)
	p.lostReplies = 0
	return p
}

func TestShardsGoOnWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	eachSeed(t, "9-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 9), func(w *world) {
			keepers := w.groups()[0].nodes
			var restarts []func()
			for _, n := range keepers {
				restarts = append(restarts, w.stop(record.Kill, n))
			}
			rest := w.others(keepers...)
			w.mustDeliverVia(rest...)

			deploy := w.call(rest[0], w.identify(record.Request{Op: record.Deploy, Process: revised}))
			unknown := w.call(rest[0], w.identify(record.Request{Op: record.Start, Process: revised}))
			w.must(!deploy.Conclusive() && !unknown.Conclusive(), "without the catalog, a deployment got %s and its start %s", deploy.Exchange, unknown.Exchange)

			w.stop(record.Kill, rest[0])()
			w.sleep(10 * time.Second)
			w.mustDeliverVia(rest...)
			for _, restart := range restarts {
				restart()
			}
		})
	})
}

func TestALeaderIsReplacedWhileTheCatalogHasNoQuorum(t *testing.T) {
	t.Parallel()
	eachSeed(t, "9-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 9), func(w *world) {
			keepers := w.groups()[0].nodes
			restarts := []func(){w.stop(record.Kill, keepers[0]), w.stop(record.Kill, keepers[1])}
			w.mustDeliverVia(w.others(keepers[:2]...)...)

			// The third is in a cell of its own, which is still whole.
			shard := w.groups()[slices.IndexFunc(w.groups()[1:], func(g group) bool { return g.nodes[1] == keepers[2] })+1]
			restarts = append(restarts, w.stop(record.Kill, shard.nodes[0]))
			w.mustDeliverVia(w.others(keepers[0], keepers[1], shard.nodes[0])...)
			for _, restart := range restarts {
				restart()
			}
		})
	})
}

func TestANodeJoinsLater(t *testing.T) {
	t.Parallel()
	eachSeed(t, "fourth", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 3), func(w *world) {
			late := w.join(1)[0]
			w.awaitReady()
			w.mustDeliverVia(late)
			w.survey(w.nodes[0])
			w.must(w.layout().Address(4) == late.address, "the cluster does not list the newcomer: %v", w.layout().Nodes)
		})
	})
}

// A node that cannot save the catalog has not heard of those that joined since.
func TestADeploymentNamesUnreachedNodesThatItsOwnNodeDoesNotKnow(t *testing.T) {
	t.Parallel()
	eachSeed(t, "fifth", func(t *testing.T, seed uint64) {
		mustHold(t, movingPlan(seed, 4), func(w *world) {
			via := w.others(w.groups()[0].nodes...)[0]
			endFault := w.logFault(record.SlowDisk, "full", []*node{via}, nil)
			via.space = space{scarce: true, filling: true}
			late := w.join(1)[0]
			w.must(w.eventually(10*time.Second, func() bool { return w.catalog().MemberAt(late.address) != nil }), "%s has not joined", late)
			restart := w.stop(record.Kill, late)
			deploy := w.call(via, w.identify(record.Request{Op: record.Deploy, Process: revised}))
			w.must(deploy.OK() && slices.Contains(deploy.Unreached, 5), "the deployment got %s with %v unreached", deploy.Exchange, deploy.Unreached)
			via.space = space{}
			endFault()
			restart()
		})
	})
}

func TestAWipedNodeThatJoinsOnlyItselfFindsItsCluster(t *testing.T) {
	t.Parallel()
	eachSeed(t, "founder", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 3)
		p.joinList = 1
		mustHold(t, p, func(w *world) {
			starts := w.startWaiters()
			founder := w.nodes[0]
			restart := w.stop(record.Wipe, founder)
			founder.disk.replace(dataDir, nil)
			w.sleep(time.Minute)
			restart()
			w.awaitReady()
			for _, c := range starts {
				read := w.readInstance(founder, c.Key)
				w.must(read.OK(), "instance %d answers %s", c.Key, read.Exchange)
			}
		})
	})
}

func TestAWipedNodeThatFoundedItsClusterAloneRejoinsIt(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("rebooted-", rebooted), func(t *testing.T, seed uint64) {
			mustHold(t, movingPlan(seed, 1), func(w *world) {
				w.onLoopback = true
				founder := w.nodes[0]
				others := w.join(2)
				w.settle(settleLimit)
				w.awaitReady()
				starts := w.startWaiters()
				cluster := w.catalog().Cluster
				restarts := []func(){w.stop(record.Wipe, founder)}
				founder.disk.replace(dataDir, nil)
				if rebooted {
					founder.losePower() // It has only what it overhears.
				} else {
					restarts = append(restarts, w.stop(record.Kill, others[0]), w.stop(record.Kill, others[1])) // It has only its note.
				}
				for _, restart := range restarts {
					w.sleep(w.between(0, 20*time.Second))
					restart()
				}
				w.awaitReady()
				w.must(founder.process.engine.Catalog().Cluster == cluster, "it has founded another cluster")
				w.mustKeep(starts)
			})
		})
	}
}

// The outsider has the same address and the same node id, and a longer log.
func TestANodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	eachSeed(t, "stranger", func(t *testing.T, seed uint64) {
		other := simulate(t, plainPlan(^seed, 3), logs(), func(w *world) {
			w.open()
			w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised}))
			w.startWaiters()
		})
		require.Empty(t, other.failures)
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			outsider := w.nodes[2]
			end := w.logFault(record.Partition, "a stranger", w.nodes[2:], nil)
			restart := w.stop(record.Wipe, outsider)
			outsider.disk = other.nodes[2].disk
			restart()
			w.mustDeliverVia(w.nodes[:2]...)
			through := w.call(outsider, w.waiter())
			w.must(through.Refused() && !outsider.ready(), "a start through the stranger got %s", through.Exchange)
			foreign := w.call(w.nodes[0], w.identify(record.Request{Op: record.Start, Process: revised}))
			w.must(foreign.Refused(), "a start of the other cluster's process got %s", foreign.Exchange)

			restart = w.stop(record.Wipe, outsider)
			outsider.disk.replace(dataDir, nil)
			restart()
			end()
		})
	})
}
