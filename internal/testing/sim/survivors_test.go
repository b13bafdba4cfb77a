package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func twoRegions(seed uint64, nodes int) plan {
	p := reliablePlan(seed, nodes)
	p.zones = map[string]string{}
	for i := range nodes + 3 {
		p.zones[address(i)] = fmt.Sprint("region-", i%2)
	}
	return p
}

// catalogsRegion returns the nodes of the region that has most of the catalog.
func (w *world) catalogsRegion() []*node {
	keepers := w.groups()[0].nodes
	region := w.zones[keepers[0].address]
	if w.zones[keepers[1].address] == w.zones[keepers[2].address] {
		region = w.zones[keepers[1].address]
	}
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return w.zones[n.address] != region })
}

// leaveToSurvivors does what `millrace recover --gone` does.
func (w *world) leaveToSurvivors(gone []*node) {
	var ids []uint64
	for _, n := range gone {
		ids = append(ids, w.catalog().MemberAt(n.address).Id)
	}
	w.must(w.eventually(2*time.Minute, func() (done bool) {
		done = len(w.orderRecovery(anyGroup, gone...)) == 0
		m := w.catalog()
		for _, p := range m.Groups() {
			left := slices.DeleteFunc(w.nodesOf(m, p.Replicas), func(n *node) bool { return slices.Contains(gone, n) })
			if len(left) == len(p.Replicas) || len(left) > 1 && !slices.Contains(ids, p.Arbiter) {
				continue
			}
			for _, n := range left {
				done = false
				await(&w.scheduler, 20*time.Second, func(give func(error)) {
					n.process.engine.AcceptLoss(p.Id, ids, "", func(_ []uint64, err error) { give(err) })
				})
			}
		}
		return done
	}), "some groups still lack a quorum")
}

func (w *world) mustHaveThreeReplicasWithout(gone []*node) {
	w.must(w.eventually(3*time.Minute, func() bool {
		return len(w.catalog().Moves) == 0 && !slices.ContainsFunc(w.groups(), func(g group) bool {
			return len(g.nodes) != 3 || slices.ContainsFunc(g.nodes, func(n *node) bool { return slices.Contains(gone, n) || !n.ready() })
		})
	}), "the groups are %v", w.catalog().Groups())
}

// In some seeds shards are moving, and in some the survivors reboot before the order or after it.
func TestARegionIsLostWithTheCatalogAndTheOtherGoesOn(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(*backupSeeds / 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustRecover(t, twoRegions(seed, 6), func(w *world) {
				var keys []record.Key
				for range 30 {
					keys = append(keys, w.mustStart(w.waiter()))
				}
				w.sleep(2 * time.Second)
				if seed%4 == 3 {
					for range 2 {
						w.addNode(w.nodes[0].join, w.size)
					}
					w.eventually(time.Minute, func() bool { return len(w.catalog().Moves) > 0 })
					w.sleep(w.between(0, time.Second))
				}
				gone := w.catalogsRegion()
				left := w.others(gone...)
				restart := w.stopAll(record.Reboot, gone...)
				if seed%4 == 1 {
					w.stopAll(record.Reboot, left...)()
				}
				w.sleep(5 * time.Second)
				w.leaveToSurvivors(gone)
				if seed%4 == 2 {
					w.stopAll(record.Reboot, left...)()
					w.sleep(5 * time.Second)
					w.leaveToSurvivors(gone)
				}
				w.mustHaveThreeReplicasWithout(gone)
				w.must(len(w.catalog().Losses().GetAccepted()) > 0, "no loss is recorded")
				w.deploy(sketched("later", "start -> end"))
				w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "later"}}})
				w.mustDeliverVia(left...)
				for _, key := range keys {
					_, events := w.journal(key)
					w.must(len(events) > 0, "instance %d is gone", key)
				}

				for _, n := range gone {
					n.disk.replace(dataDir, nil)
				}
				restart()
				w.awaitReady()
			})
		})
	}
}

func TestNoGroupIsLeftToOneReplicaWhileAnotherAnswers(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 3), func(w *world) {
		w.stop(record.Kill, w.nodes[1])
		w.sleep(5 * time.Second)
		m := w.catalog()
		named := []uint64{m.MemberAt(w.nodes[1].address).Id, m.MemberAt(w.nodes[2].address).Id}
		for _, p := range m.Groups() {
			err, _ := await(&w.scheduler, 20*time.Second, func(give func(error)) {
				w.nodes[0].process.engine.AcceptLoss(p.Id, named, "", func(_ []uint64, err error) { give(err) })
			})
			w.must(err != nil && w.catalog().Version() == m.Version(), "group %d has given up a node that is up", p.Id)
		}
	})
}

// The waits that are still open are announced again at once, which is sooner than the journals are read.
func TestAShardThatGoesOnAloneDoesNotDeliverAMessageAgain(t *testing.T) {
	t.Parallel()
	mustRecover(t, reliablePlan(1, 6), func(w *world) {
		var boxes []string
		for range 40 {
			box := w.fresh("box")
			boxes = append(boxes, box)
			w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: lasting}))
		}
		w.sleep(time.Second)
		cell := w.cellWithoutQuorumOfCatalog()
		restart := w.stop(record.Kill, cell[2])
		var takers []record.Key
		for _, box := range slices.Repeat(boxes, 2) {
			takers = append(takers, w.mustStart(record.Request{Process: mailroom, Box: box, Delay: lasting}))
		}
		w.sleep(time.Second)
		w.stopAll(record.Kill, cell[:2]...)
		restart()
		w.sleep(5 * time.Second)
		w.leaveToSurvivors(cell[:2])
		w.sleep(10 * time.Second)
		for i, box := range boxes {
			w.must(w.messagesOf(takers[i])+w.messagesOf(takers[len(boxes)+i]) <= 1, "two instances have the message of %s", box)
		}
	})
}
