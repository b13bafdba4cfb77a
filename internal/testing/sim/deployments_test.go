package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A remoteCell is a cell that has no part in the catalog.
type remoteCell struct {
	keepers, cell []*node
	// older is the first node's data from before the second version.
	older *inode
}

// newOutpost deploys a first version, which all nodes get.
func (w *world) newOutpost() remoteCell {
	keepers := w.groups()[0].nodes
	at := slices.IndexFunc(w.groups(), func(g group) bool { return len(w.others(slices.Concat(keepers, g.nodes)...)) == len(w.nodes)-6 })
	w.must(at >= 0, "every cell has a part in the catalog")
	o := remoteCell{keepers: keepers, cell: w.groups()[at].nodes}
	w.revise(keepers[0], 1)
	o.older = o.cell[0].backUp()
	return o
}

func (w *world) revise(via *node, revision int) *record.Call {
	c := w.call(via, w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: revision}))
	w.must(c.OK(), "a deployment got %s", c.Exchange)
	return c
}

func (w *world) stopAll(kind record.Kind, nodes ...*node) (restart func()) {
	var restarts []func()
	for _, n := range nodes {
		restarts = append(restarts, w.stop(kind, n))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

// comeBack restarts a node with other data, or with none.
func (w *world) comeBack(stop record.Kind, n *node, data *inode) {
	kind := record.Rollback
	if data == nil {
		kind = record.Wipe
	}
	defer w.stop(stop, n)()
	defer w.logFault(kind, "", []*node{n}, nil)()
	n.disk.replace(dataDir, data)
}

// startRevised sends enough starts for some to meet a live shard, and returns those that did.
func (w *world) startRevised(via *node) (started []*record.Call) {
	all(w, make([]int, 30), func(int) {
		if c := w.call(via, w.identify(record.Request{Op: record.Start, Process: revised})); c.OK() {
			started = append(started, c)
		}
	})
	return started
}

// Only the catalog's nodes, X and perhaps one of X's cell have the second version. X forgets
// it, and all that it then hears from have never had it.
func TestAForgetfulNodeDoesNotBelieveStalePeers(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		for _, disk := range []record.Kind{record.Wipe, record.Rollback} {
			for reached := 1; reached <= 2; reached++ {
				eachSeed(t, fmt.Sprint(stop, "-", disk, "-", reached), func(t *testing.T, seed uint64) {
					p := reliablePlan(seed, 12)
					p.joinList = p.size
					mustHold(t, p, func(w *world) {
						o := w.newOutpost()
						x := o.cell[0]
						restartStale := w.stopAll(record.Kill, w.others(slices.Concat(o.keepers, o.cell[:reached])...)...)
						deploy := w.revise(o.keepers[0], 2)
						named := slices.Contains(deploy.Unreached, int(w.catalog().MemberAt(x.address).Id))
						w.must(!named || reached == 1, "%s is named, though it and another of its cell were reached", x)

						restartRest := w.stopAll(record.Kill, slices.Concat(o.keepers, o.cell[1:reached])...)
						w.comeBack(stop, x, map[record.Kind]*inode{record.Rollback: o.older}[disk])
						restartStale()
						w.sleep(15 * time.Second)
						for _, c := range w.startRevised(x) {
							w.must(named || c.Version == deploy.Version, "%s started version %d", x, c.Version)
						}
						restartRest()
					})
				})
			}
		}
	}
}

// A visit is a node's time on a spare machine, during which it gets a second version.
type visit struct {
	// informed are the other nodes that get the version, apart from the catalog's.
	informed []*node
	// seenByAll says that the nodes which miss the version go down only once the visit has begun.
	seenByAll bool
}

// returnToFormerMachine has a node make a visit, and stops the others that have the second version. The node then goes
// back to the disk and the marks that it had before. It returns whether the deployment named the node as not reached,
// and the starts that got the first version.
func (w *world) returnToFormerMachine(keepers []*node, x *node, v visit) (named bool, stale []*record.Call) {
	informed := slices.Concat(keepers, v.informed)
	stopStale := sync.OnceValue(func() func() { return w.stopAll(record.Kill, w.others(append(informed, x)...)...) })
	if !v.seenByAll {
		stopStale()
	}
	restartX := w.stop(record.Wipe, x)
	former := x.disk
	x.disk = newDir()
	restartX()
	w.sleep(10 * time.Second)
	restartStale := stopStale()
	deploy := w.revise(keepers[0], 2)
	named = slices.Contains(deploy.Unreached, int(w.catalog().MemberAt(x.address).Id))

	defer w.stopAll(record.Kill, informed...)()
	restartX = w.stop(record.Rollback, x)
	x.disk = former
	restartX()
	restartStale()
	w.sleep(15 * time.Second)
	return named, slices.DeleteFunc(w.startRevised(x), func(c *record.Call) bool { return c.Version == deploy.Version })
}

// mustNotStartStale is for a node that must count as reached.
func (w *world) mustNotStartStale(keepers []*node, x *node, v visit) {
	named, stale := w.returnToFormerMachine(keepers, x, v)
	w.must(!named, "%s is named as not reached", x)
	w.must(len(stale) == 0, "%d starts got the first version", len(stale))
}

func TestANodeOnItsFormerMachineDoesNotTrustItsMarkAlone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 12)
		p.joinList = p.size
		mustHold(t, p, func(w *world) {
			o := w.newOutpost()
			w.mustNotStartStale(o.keepers, o.cell[0], visit{informed: o.cell[1:]})
		})
	})
}

// The only other replica that has the second version is down.
func TestANodeOnItsFormerMachineDoesNotBelieveAStaleMajority(t *testing.T) {
	t.Parallel()
	for _, seen := range []bool{false, true} {
		eachSeed(t, fmt.Sprint("third-has-seen-the-visit-", seen), func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 12)
			p.joinList = p.size
			mustHold(t, p, func(w *world) {
				o := w.newOutpost()
				named, stale := w.returnToFormerMachine(o.keepers, o.cell[0], visit{informed: o.cell[1:2], seenByAll: seen})
				w.must(!named || !seen, "the node is named, although both its peers know its incarnation")
				w.must(named || len(stale) == 0, "%d starts got the first version", len(stale))
			})
		})
	}
}

func TestANodeWithoutShardsDoesNotTrustItsMark(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 12)
		p.joinList = p.size
		p.replaceAfter = 0
		mustHold(t, p, func(w *world) {
			x := w.others(w.groups()[0].nodes...)[0]
			w.drain(x, false)
			w.sleep(time.Second)
			w.settle(settleLimit)
			keepers := w.groups()[0].nodes
			w.revise(keepers[0], 1)
			w.mustNotStartStale(keepers, x, visit{seenByAll: true})
		})
	})
}

func TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*world, remoteCell) (end func()){
		"restarted": func(w *world, o remoteCell) func() {
			defer w.stop(record.Kill, o.cell[0])()
			return w.stop(record.Kill, o.cell[1])
		},
		"restarted-older": func(w *world, o remoteCell) func() {
			defer w.comeBack(record.Kill, o.cell[0], o.older)
			return w.stop(record.Kill, o.cell[1])
		},
		"rebooted-and-trusted": func(w *world, o remoteCell) func() {
			defer w.stop(record.Reboot, o.cell[0])()
			return w.stop(record.Kill, o.cell[1])
		},
		"rebooted-older": func(w *world, o remoteCell) func() {
			w.comeBack(record.Reboot, o.cell[0], o.older)
			return func() {}
		},
		"blackout": func(w *world, o remoteCell) func() {
			// One machine keeps its power, and so the cluster's time. Without any, the shards would wait for the catalog.
			rebooted := w.others(o.keepers...)
			spared := slices.IndexFunc(rebooted, func(n *node) bool { return !slices.Contains(o.cell, n) })
			w.stopAll(record.Reboot, slices.Delete(rebooted, spared, spared+1)...)()
			return func() {}
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 12)
			p.trustDisks = name == "rebooted-and-trusted"
			mustHold(t, p, func(w *world) {
				o := w.newOutpost()
				if name == "restarted-older" {
					// Only its cache of the catalog is to be older. With an older log too, it must wait for the dead node.
					w.sleep(time.Second)
					o.older = o.cell[0].backUp()
				}
				deploy := w.revise(o.keepers[0], 2)
				restartKeepers := w.stopAll(record.Kill, o.keepers...)
				end := play(w, o)
				w.sleep(5 * time.Second)
				started := w.startRevised(o.cell[0])
				w.must(len(started) > 0 && started[0].Version == deploy.Version, "%s does not start the latest version", o.cell[0])
				end()
				restartKeepers()
			})
		})
	}
}

func TestTheInventoryIsServedWhileTheCatalogIsDownButNotByANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	eachSeed(t, "9-nodes", func(t *testing.T, seed uint64) {
		runScript(t, reliablePlan(seed, 9), func(w *world) {
			inventory := &api.Request{Op: &api.Request_Search{Search: &api.Search{Kind: api.Search_DEFINITIONS, Inventory: true, Limit: 1}}}
			digest := w.command(inventory).GetFound().GetDigest()
			keepers := w.groups()[0].nodes
			rest := w.others(keepers...)
			w.stopAll(record.Kill, keepers[:2+seed%2]...)
			w.sever(rest[:1], w.others(rest[0]))
			all(w, rest, func(via *node) {
				for end := w.now + 10*time.Second; w.now < end; w.sleep(time.Second) {
					w.exchange(via, inventory)
				}
				if via == rest[0] {
					w.mustAnswerWithin(7*time.Second, via, inventory, api.Code_UNAVAILABLE)
					return
				}
				page := w.mustAnswerWithin(atOnce, via, inventory, api.Code_OK).GetFound()
				w.must(page.Digest == digest && len(page.Coverage.GetMissingShards()) == 1, "%s answers %v", via, page)
			})
		})
	})
}
