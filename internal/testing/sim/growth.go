package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// maxNodes bounds the machines of a run that has only its seed to go by.
const maxNodes = 9

// settleLimit is for a cluster with no fault in force. It allows for the longest back-off after an
// aborted move.
const settleLimit = 3 * time.Minute

// reshapings are the faults that make shards split and move, and inject failures meanwhile.
var reshapings = []fault{
	{1, (*world).grow},
	{1, (*world).shrink},
	{3, (*world).outlastGrace},
	{3, (*world).joinBesideDeadNode},
	{1, (*world).ambushHandOver},
	{1, (*world).ambushHandOver},
}

// drawMovingPlan is drawPlan for a cluster that changes its shape all the while.
func drawMovingPlan(seed uint64) plan {
	p := drawPlan(seed)
	r := rand.New(rand.NewPCG(seed, 2))
	p.reshapes = true
	p.replaceAfter = oneOf(r, 3*time.Second, 8*time.Second)
	p.deck = append(p.deck, slices.Repeat(reshapings, 1+len(p.deck)/len(reshapings)/oneOf(r, 1, 2, 4))...)
	return p
}

// drawWeighingPlan is drawMovingPlan for several cells, whose machines keep changing their speeds.
func drawWeighingPlan(seed uint64) plan {
	p := drawMovingPlan(seed)
	p.size = 6 + int(seed%4)
	p.joinList = 3
	p.cores = 1
	p.firstSpeeds = []float64{1, 0.4, 1.3, 1, 0.7, 1, 1, 1.4, 1, 0.5}[:seed%2*10]
	p.deck = append(p.deck, slices.Repeat([]fault{{6, (*world).changeSpeed}}, len(p.deck))...)
	return p
}

// changeSpeed has a machine run at another speed from now on.
func (w *world) changeSpeed() {
	n := w.anyNode()
	n.slowdown = oneOf(w.rand, 0.5, 1, 2, 3)
}

// drawRepairPlan has one fault at a time, so that the readinessWatch has much to judge. A dead node's
// grace outlasts the run, as it does a real repair.
func drawRepairPlan(seed uint64) plan {
	p := drawPlan(seed)
	r := rand.New(rand.NewPCG(seed, 4))
	p.size = oneOf(r, 3, 3, 3, 4, 6)
	p.joinList = 3
	p.roughStart = false
	p.reshapes = true
	p.replaceAfter = oneOf(r, 0, 5*time.Minute, 5*time.Minute)
	p.faultGap = 30 * time.Second
	p.deck = []fault{{3, (*world).joinBesideDeadNode}, {3, (*world).joinBesideDeadNode}, {1, (*world).grow}, {1, (*world).shrink}}
	return p
}

// reshape logs a change of the cluster's shape, from its cause until all its moves are over.
func (w *world) reshape(kind record.Kind, nodes []*node, cause func()) {
	end := w.logFault(kind, "", nodes, nil)
	cause()
	w.spawn(func() {
		w.eventually(time.Hour, w.atRest)
		end()
	})
}

// atRest reports whether all running nodes have the same catalog, which lists them all and calls for no move.
func (w *world) atRest() bool {
	latest := w.catalog()
	return !slices.ContainsFunc(w.nodes, func(n *node) bool {
		if n.process == nil {
			return false
		}
		member := latest.MemberAt(n.address)
		return member == nil || member.Gone || n.process.engine.Catalog().Version() != latest.Version()
	}) && latest.Version() > 0 && latest.Settled()
}

// settle waits until the shards have come to rest, and has that layout recorded.
func (w *world) settle(limit time.Duration) {
	const gossipTime = 200 * time.Millisecond
	w.sleep(gossipTime) // A drain that has just been acknowledged may be in no node's cache yet.
	w.must(w.eventually(limit-gossipTime, w.atRest), "the cluster has not come to rest in %s: %v", limit, w.catalog().Moves)
	w.persist(w.survey)
}

func (w *world) grow() { w.join(min(oneOf(w.rand, 1, 1, 2, 3), maxNodes-len(w.nodes))) }

func (w *world) join(count int) (added []*node) {
	if count > 0 {
		w.reshape(record.Join, nil, func() {
			for range count {
				added = append(added, w.addNode(w.nodes[0].join, w.size))
			}
		})
	}
	return added
}

// shrink drains a node, and has it take its share again at any point of that.
func (w *world) shrink() {
	n := w.anyNode()
	w.reshape(record.Drain, []*node{n}, func() {
		w.drain(n, false)
		w.sleep(2*time.Second + w.faultDuration())
		if !w.drain(n, true) {
			w.uncancelled = append(w.uncancelled, n)
		}
	})
}

// cancelDrains is for a cluster at rest. A drain that could not be called off in its time, as when
// no node was running, must have been carried out. Then its node has to take its share again.
func (w *world) cancelDrains() {
	for _, n := range w.uncancelled {
		m := w.catalog()
		member := m.MemberAt(n.address)
		w.must(!member.Draining || !slices.ContainsFunc(m.Groups(), func(p *stored.Placement) bool { return slices.Contains(p.Replicas, member.Id) }),
			"%s is drained and the cluster at rest, but it still holds a replica", n)
		w.mustBeReplicated()
		w.reshape(record.Drain, []*node{n}, func() { w.must(w.drain(n, true), "the drain of %s cannot be cancelled", n) })
		w.settle(settleLimit)
	}
}

// mustBeReplicated judges a layout that replicas-apart will not see, since that takes only the last.
func (w *world) mustBeReplicated() {
	m := w.catalog()
	staying := slices.DeleteFunc(slices.Clone(m.Members), func(member *stored.Member) bool { return member.Gone || member.Draining })
	for _, shard := range m.Shards {
		nodes := slices.Compact(slices.Sorted(slices.Values(shard.Replicas)))
		w.must(len(nodes) >= min(3, len(staying)), "after a drain, shard %d has its replicas on %v", shard.Id, shard.Replicas)
	}
}

func (w *world) drain(n *node, cancel bool) (accepted bool) {
	member := w.catalog().MemberAt(n.address)
	if member == nil {
		return false
	}
	e, _ := w.ask(&api.Request{Op: &api.Request_Drain{Drain: &api.Drain{Node: member.Id, Cancel: cancel}}})
	return e.OK()
}

// outlastGrace keeps a node down until its replicas are being made again on others.
func (w *world) outlastGrace() {
	n := w.anyNode()
	w.reshape(record.Replace, []*node{n}, func() {
		n.kill()
		w.keepDown(record.Kill, "", n, w.replaceAfter+3*time.Second+w.faultDuration())
	})
}

// joinBesideDeadNode is the commonest repair: a machine dies, and the operator starts another.
// The dead one returns in the end, since a run closes with all its nodes.
func (w *world) joinBesideDeadNode() {
	n := w.anyNode()
	w.reshape(record.Replace, []*node{n}, func() {
		n.kill()
		delay := w.between(0, 3*time.Second)
		w.spawn(func() {
			w.sleep(delay)
			w.join(min(1, maxNodes-len(w.nodes)))
		})
		w.keepDown(record.Kill, "", n, delay+15*time.Second+w.faultDuration())
	})
}

// A handOver is the moment at which the first replica of a group has applied its seal. sources hold
// the old group, and targets its successors.
type handOver struct{ sources, targets []*node }

// awaitHandOver returns a little after the next one, if that comes soon.
func (w *world) awaitHandOver(timeout time.Duration) (handOver, bool) {
	h, ok := await(&w.scheduler, timeout, func(give func(handOver)) { w.handOverWaiters = append(w.handOverWaiters, give) })
	w.sleep(w.between(0, oneOf[time.Duration](w.rand, 1, 10, 50)*w.syncLatency))
	return h, ok
}

// ambushHandOver injects a fault into a source of a hand-over, a target, or both.
func (w *world) ambushHandOver() {
	h, ok := w.awaitHandOver(15 * time.Second)
	if !ok {
		return
	}
	source := h.sources[0]
	target := oneOf(w.rand, h.targets...)
	strikers := taskGroup{scheduler: &w.scheduler}
	for _, n := range slices.Compact(oneOf(w.rand, []*node{source}, []*node{target}, []*node{source, target}, h.targets, h.sources)) {
		strikers.spawn(func() {
			if kind := oneOf(w.rand, record.Kill, record.Kill, record.Reboot, record.Wipe, record.Rollback); !kind.BadDisk() {
				w.crash(kind, n)
			} else if w.fullyReplicated() {
				w.returnWith(kind, n, n.oldBackup)
			}
		})
	}
	w.eventually(time.Hour, strikers.idle)
}

// fullyReplicated reports whether one disk is a minority of every group.
func (w *world) fullyReplicated() bool {
	m := w.catalog()
	return m.Version() > 0 && !slices.ContainsFunc(m.Groups(), func(p *stored.Placement) bool { return len(p.Replicas) < 3 })
}

// keepBackups gives each node an older disk to return with.
func (w *world) keepBackups() {
	for !w.closing {
		n := w.anyNode()
		n.oldBackup = n.backUp()
		w.sleep(time.Second)
	}
}
