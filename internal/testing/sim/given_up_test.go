package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) deployVia(via *node, id string) {
	deploy := &api.Deploy{Resources: []*api.Resource{sketched(id, "work: serviceTask; job work\nstart -> work")}}
	w.must(w.commandVia(via, &api.Request{Op: &api.Request_Deploy{Deploy: deploy}}).Code == api.Code_OK, "%s takes no deployment", via)
}

// Except in the first case, the two go on by themselves while the survivor is down.
func TestGivenUpNodesStopWhenTheyMeetTheSurvivor(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"the survivor is up": nil,
		"they serve":         func(w *world) { w.startWaitersVia(w.nodes[:2]...) },
		"they deploy": func(w *world) {
			for n := range 20 {
				w.deployVia(w.nodes[0], fmt.Sprint("theirs-", n))
			}
		},
		"a node joins them": func(w *world) {
			w.addNode(w.nodes[0].join, w.size).mayStop = true
			w.must(w.eventually(time.Minute, func() bool { return w.nodes[0].process.engine.Catalog().Catalog.Id != 0 }), "their catalog does not move")
		},
	} {
		for _, seed := range append(seeds(2), 11) { // With the last, the two sides' times have parted when the two are wiped.
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				p := reliablePlan(seed, 3)
				p.replaceAfter = time.Hour
				mustRecover(t, p, func(w *world) { w.meetGivenUpNodes(meanwhile) })
			})
		}
	}
}

func (w *world) meetGivenUpNodes(meanwhile func(*world)) {
	pair := slices.Clone(w.nodes[:2])
	survivor := w.nodes[2]
	for _, n := range pair {
		n.mayStop = true
	}
	restartPair := w.stopAll(record.Kill, pair...)
	w.sleep(5 * time.Second)
	w.leaveToSurvivors(pair)
	w.deployVia(survivor, "ours")
	starts := w.startWaitersVia(survivor)
	if meanwhile == nil {
		restartPair()
	} else {
		restartSurvivor := w.stop(record.Kill, survivor)
		restartPair()
		meanwhile(w)
		restartSurvivor()
	}

	w.sleep(5 * time.Second)
	for _, n := range w.others(survivor) {
		w.must(errors.Is(n.stoppedBy, identity.ErrGivenUp), "%s has met the survivor, and has stopped for %v", n, n.stoppedBy)
		if n.process != nil {
			return
		}
		n.mayStop = false
		n.disk.replace(dataDir, nil)
		n.revive()
	}
	w.awaitReady()
	w.mustKeep(starts)
	w.stopAll(record.Kill, w.nodes...)()
	w.awaitReady()
}

// The catalog keeps its quorum in both cases. Of four nodes, too few are left for three replicas.
func TestASurvivorIsCopiedAndItsFormerPeersStop(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 6} {
		mustRecover(t, reliablePlan(1, nodes), func(w *world) {
			starts := w.startWaiters()
			w.sleep(2 * time.Second)
			keepers := w.groups()[0].nodes
			outsider := w.others(keepers...)[0]
			peers := slices.DeleteFunc(w.groupPeers(outsider), func(n *node) bool { return n == outsider })
			pair := []*node{outsider, peers[max(0, slices.IndexFunc(peers, func(n *node) bool { return !slices.Contains(keepers, n) }))]}
			restart := w.stopAll(record.Kill, pair...)
			w.sleep(5 * time.Second)
			w.leaveToSurvivors(pair)
			w.must(w.eventually(time.Minute, func() bool {
				return !slices.ContainsFunc(w.groups(), func(g group) bool { return len(g.nodes) == 1 })
			}), "of %d nodes, a shard stays on one", nodes)

			for _, n := range pair {
				n.mayStop = true
			}
			restart()
			w.sleep(5 * time.Second)
			for _, n := range pair {
				w.must(errors.Is(n.stoppedBy, identity.ErrGivenUp), "%s has stopped for %v", n, n.stoppedBy)
			}
			w.mustKeep(starts)
		})
	}
}

func TestGivenUpNodesThatAreCutOffAddNoPoints(t *testing.T) {
	t.Parallel()
	mustRecover(t, pointsPlan(1, 3, time.Second, 5*time.Second), func(w *world) {
		pair := w.nodes[:2]
		survivor := w.nodes[2]
		w.sever(pair, []*node{survivor})
		restart := w.stopAll(record.Kill, pair...)
		w.sleep(5 * time.Second)
		survivor.keepsOwnTime = true
		w.leaveToSurvivors(pair)
		w.sleep(5 * time.Second)
		orders := backup.PointsOf(survivor.process.engine.Backups, w.catalog().Cluster).Place.Sub("orders")
		names, _ := orders.List("")
		for _, name := range names {
			if strings.HasPrefix(name, "gave-up-") { // These would stop the two.
				w.must(orders.Remove(name) == nil, "%s cannot be removed", name)
			}
		}
		restart()
		for range 20 {
			w.startWaitersVia(pair...)
			w.startWaitersVia(survivor)
			w.sleep(time.Second)
		}
		w.mustHaveOnlyWholePoints()
		w.must(len(w.points()) > 3, "the survivor has %d points", len(w.points()))
		for _, p := range w.points() {
			w.must(new(catalog.Map).With(w.openPoint(p).Changes...).Losses() != nil, "point %d is not the survivor's", p.Number)
		}
	})
}

func TestGivenUpNodesThatReachOnlyTheStorageStop(t *testing.T) {
	t.Parallel()
	for name, wereDown := range map[string]bool{"they return": true, "they have been running": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustRecover(t, pointsPlan(1, 3, time.Second, 5*time.Second), func(w *world) {
				pair := w.nodes[:2]
				survivor := w.nodes[2]
				heal := w.sever(pair, []*node{survivor})
				restart := func() {}
				if wereDown {
					restart = w.stopAll(record.Kill, pair...)
				}
				for _, n := range pair {
					n.mayStop = true
				}
				w.sleep(5 * time.Second)
				survivor.keepsOwnTime = true
				w.leaveToSurvivors(pair)
				w.sleep(5 * time.Second)
				restart()
				all(w, pair, func(n *node) { w.mustStop(n, 100*time.Millisecond, "has gone on without this node") })

				heal()
				for _, n := range pair {
					n.disk.replace(dataDir, nil)
					n.mayStop = false
					n.revive()
				}
				w.mustHaveThreeReplicasWithout(nil)
				w.sleep(10 * time.Second)
				w.startWaitersVia(pair...)
			})
		})
	}
}
