package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	schema "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A fault is a task that does some harm, undoes it, and logs it. Faults overlap
// freely, except where the contract's promises end: at two wrong clocks, and at
// two bad disks under one shard that no operator mends.
type fault struct {
	leastNodes int
	strike     func(*world)
}

var faults = []fault{
	{1, func(w *world) { w.crash(record.Kill, w.anyNode()) }},
	{1, func(w *world) { w.crash(record.Reboot, w.anyNode()) }},
	{1, (*world).blackout},
	{1, func(w *world) { w.pause(w.anyNode(), w.faultDuration()) }},
	{1, func(w *world) {
		w.slowDisk(w.anyNode(), w.between(100*time.Millisecond, 4*time.Second), w.faultDuration())
	}},
	{1, func(w *world) { w.fillDisk(w.anyNode(), w.faultDuration()) }},
	{1, (*world).flood},
	{3, (*world).partition},
	{3, (*world).partitionOneWay},
	{3, func(w *world) { w.flap(w.anyNode(), w.faultDuration()) }},
	{3, (*world).spoilLinks},
	{3, (*world).stepClock},
	{3, func(w *world) { w.spoilDisk(record.Wipe) }},
	{3, func(w *world) { w.spoilDisk(record.Rollback) }},
	{3, func(w *world) { w.spoilDisk(record.Corrupt) }},
	{3, (*world).spoilTwoDisks},
	{3, (*world).visitSpareMachine},
	{3, (*world).swapFolders},
}

// faultDuration draws the length of a fault: very short, about an election, or longer than all
// timeouts.
func (w *world) faultDuration() time.Duration {
	return w.between(time.Millisecond, oneOf(w.rand, 300*time.Millisecond, 3*time.Second, 3*time.Second, 15*time.Second))
}

func (w *world) anyNode() *node { return oneOf(w.rand, w.nodes...) }

func (w *world) others(than ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(than, n) })
}

// sides draws two groups of nodes. Some may be in neither, and reach both.
func (w *world) sides() (these, those []*node) {
	nodes := w.others()
	w.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	split := 1 + w.rand.IntN(len(nodes)/2)
	if w.chance(0.4) {
		nodes = nodes[:split+1+w.rand.IntN(len(nodes)-split)]
	}
	return nodes[:split], nodes[split:]
}

// logFault begins an entry of the fault log. Calling the result ends it.
func (w *world) logFault(kind record.Kind, note string, nodes, peers []*node) (end func()) {
	f := &record.Fault{From: w.trueTime(), Until: record.Never.UTC(), Kind: kind, Note: note, Nodes: addresses(nodes), Peers: addresses(peers)}
	w.history.Faults = append(w.history.Faults, f)
	w.note("begins", kind, nodes, peers, note)
	return func() {
		f.Until = w.trueTime()
		w.note("ends", kind, nodes, peers, note)
	}
}

// logWait excuses nodes that may wait although their disks work, for just as long as the entry lasts.
func (w *world) logWait(note string, nodes []*node) (end func()) {
	end = w.logFault(record.SlowDisk, note, nodes, nil)
	w.history.Faults[len(w.history.Faults)-1].Nominal = true
	return end
}

func addresses(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.address)
	}
	return all
}

// crash kills a node or cuts its power.
func (w *world) crash(kind record.Kind, n *node) {
	if w.chance(0.7) {
		n.ambush()
	} else {
		n.kill()
	}
	w.keepDown(kind, "", n, w.faultDuration())
}

// keepDown logs the fault that has just killed a node, and ends it after a while.
func (w *world) keepDown(kind record.Kind, note string, n *node, d time.Duration) {
	defer w.logFault(kind, note, []*node{n}, nil)()
	if kind == record.Reboot {
		n.losePower()
	}
	w.sleep(d)
	n.revive()
}

func (n *node) losePower() {
	n.refuses = false
	var marks *inode
	if kept := n.disk.entries[markDir]; kept != nil && n.keepsMark {
		marks = kept.clone()
	}
	n.disk.losePower("", n.world.rand.Uint64())
	n.disk.replace(markDir, marks)
	n.rebooted = n.rebooted || marks == nil
}

// blackout cuts the power of all the machines in one instant.
func (w *world) blackout() {
	first := w.anyNode()
	all := taskGroup{scheduler: &w.scheduler}
	first.ambush()
	for _, n := range w.nodes {
		if n != first {
			n.kill()
		}
		all.spawn(func() { w.keepDown(record.Reboot, "all at once", n, w.between(0, 3*time.Second)) })
	}
	w.eventually(time.Minute, all.idle)
}

func (w *world) pause(n *node, d time.Duration) {
	if p := n.process; p != nil {
		end := sync.OnceFunc(w.logFault(record.Pause, "", []*node{n}, nil))
		defer end()
		p.onExit = append(p.onExit, end)
		p.pauses = p.pauses + 1
		w.sleep(d)
		p.unpause()
	}
}

func (w *world) slowDisk(n *node, syncTime, d time.Duration) {
	if n.diskFaulty {
		return
	}
	defer w.logFault(record.SlowDisk, "syncs take up to "+syncTime.String(), []*node{n}, nil)()
	n.diskFaulty = true
	n.slowSync = syncTime
	n.slowUntil = w.now + d
	w.sleep(d)
	n.diskFaulty = false
}

// fillDisk runs out of room in the middle of some piece of work. The log has it as
// a slow disk, which excuses the replica for just as long.
func (w *world) fillDisk(n *node, d time.Duration) {
	if n.diskFaulty || n.unsound {
		return
	}
	defer w.logFault(record.SlowDisk, "full", []*node{n}, nil)()
	n.diskFaulty = true
	n.space = space{scarce: true, filling: true, claims: w.rand.IntN(12)}
	w.sleep(d)
	n.diskFaulty = false
	n.space = space{}
}

// flood sends a burst of starts through one node, sometimes while a disk is nearly
// full, which has them shed.
func (w *world) flood() {
	const starts = 40
	defer w.logFault(record.Flood, "", nil, nil)()
	if n := w.anyNode(); !n.diskFaulty && w.chance(0.5) {
		n.diskFaulty = true
		n.space.scarce = true
		defer func() {
			n.diskFaulty = false
			n.space.scarce = false
		}()
		w.sleep(time.Second)
	}
	via := w.anyNode()
	senders := taskGroup{scheduler: &w.scheduler}
	for range starts {
		senders.spawn(func() {
			w.call(via, w.identify(record.Request{Op: record.Start, Process: mailroom, Box: w.fresh("box")}))
		})
	}
	w.eventually(time.Minute, senders.idle)
}

func (w *world) partition() {
	if len(w.nodes) == 1 {
		return
	}
	these, those := w.sides()
	w.block(record.Partition, these, those, w.faultDuration())
}

func (w *world) partitionOneWay() {
	these, those := w.sides()
	if w.chance(0.5) {
		these, those = those, these
	}
	w.block(record.OneWay, these, those, w.faultDuration())
}

// block keeps what these nodes send from those, and in a partition the reverse too.
func (w *world) block(kind record.Kind, these, those []*node, d time.Duration) {
	defer w.logFault(kind, "", these, those)()
	if kind == record.Partition {
		defer w.sever(these, those)()
	} else {
		defer w.cut(these, those)()
	}
	w.sleep(d)
}

func (w *world) flap(n *node, d time.Duration) {
	w.flapWithin(oneOf(w.rand, 200*time.Millisecond, time.Second, 3*time.Second), n, d)
}

// flapWithin cuts and restores a node's links, each time for up to period.
func (w *world) flapWithin(period time.Duration, n *node, d time.Duration) {
	defer w.logFault(record.Flap, "", []*node{n}, nil)()
	for end := w.now + d; w.now < end; w.sleep(w.between(0, period)) {
		heal := w.sever([]*node{n}, w.others(n))
		w.sleep(w.between(0, period))
		heal()
	}
}

// spoilLinks loses, repeats and delays a node's frames. The delayed ones may arrive
// long after the fault has ended.
func (w *world) spoilLinks() {
	n := w.anyNode()
	odds := &linkQuality{
		loss: oneOf(w.rand, 0, 0.05, 0.4), repeats: oneOf(w.rand, 0, 0.3), reorders: oneOf(w.rand, 0.1, 0.5, 1),
		delay: oneOf(w.rand, 50*time.Millisecond, time.Second, 20*time.Second),
	}
	w.spoilLinksOf(n, odds, w.faultDuration())
}

func (w *world) spoilLinksOf(n *node, odds *linkQuality, d time.Duration) {
	one := []*node{n}
	defer w.logFault(record.Delay, "", one, nil)()
	both := func(f func(*link)) {
		w.eachLink(one, w.nodes, f)
		w.eachLink(w.nodes, one, f)
	}
	both(func(l *link) { l.linkQuality = odds })
	w.sleep(d)
	both(func(l *link) { l.linkQuality = nil })
}

// stepClock makes one clock wrong. The next may go wrong as soon as that is right again.
func (w *world) stepClock() {
	if w.now < w.clockFreeAt {
		return
	}
	n := w.anyNode()
	d := w.faultDuration()
	w.clockFreeAt = w.now + d + time.Nanosecond
	n.clockError = oneOf(w.rand, 200*time.Millisecond, 2*time.Second, time.Minute, 30*time.Hour, 400*24*time.Hour) * oneOf[time.Duration](w.rand, -1, 1)
	defer w.logFault(record.Clock, n.clockError.String(), []*node{n}, nil)()
	w.sleep(d)
	n.clockError = 0
}

// spoilDisk brings a node back with an empty, older or damaged disk.
func (w *world) spoilDisk(kind record.Kind) {
	n := w.anyNode()
	if kind == record.Rollback && w.trustDisks {
		return
	}
	backup := n.backUp()
	if kind == record.Rollback {
		w.sleep(w.faultDuration())
	}
	w.returnWith(kind, n, backup)
}

func (w *world) returnWith(kind record.Kind, n *node, backup *inode) {
	if backup == nil || kind == record.Rollback && w.trustDisks || !w.maySpoil(n) {
		return
	}
	n.spoil()
	n.kill()
	if w.chance(0.5) {
		n.losePower()
	}
	note := ""
	switch kind {
	case record.Wipe:
		n.disk.replace(dataDir, nil)
	case record.Rollback:
		n.disk.replace(dataDir, backup.clone())
	default:
		note = n.disk.corruptData(w.rand.Uint64())
		n.corrupted = true
	}
	w.keepDown(kind, note, n, w.faultDuration())
	n.diskFaulty = false
}

// maySpoil reports whether a bad disk on a node would be the only one under each of its shards.
func (w *world) maySpoil(n *node) bool {
	return !n.diskFaulty && !slices.ContainsFunc(w.groupPeers(n), func(other *node) bool { return other.unsound })
}

// visitSpareMachine runs a node on another machine for a while. Its former machine is not rebooted, and so
// still has the marks that match its disk.
func (w *world) visitSpareMachine() {
	n := w.anyNode()
	// A node that has founded its cluster alone has a script of its own.
	if w.size < 3 || !w.maySpoil(n) {
		return
	}
	n.spoil()
	n.kill()
	former := n.disk
	n.disk = newDir()
	w.keepDown(record.Wipe, "on a spare machine", n, w.faultDuration())
	w.sleep(w.faultDuration())
	n.kill()
	n.disk = former
	w.keepDown(record.Rollback, "on its former machine", n, w.faultDuration())
	w.sleep(time.Second)
	n.diskFaulty = false
}

// spoil notes that a fault is about to give the node a bad disk.
func (n *node) spoil() {
	n.diskFaulty = true
	n.unsound = true
	n.hasDiskBack = false
	n.caughtUp = map[uint64]bool{}
	if !n.spoiled {
		n.spoiled = true
		n.world.spawn(n.attendUntilSound)
	}
}

// attendUntilSound is the operator of a cluster in which one disk is bad. A shard needs one only if it has a replica on that
// disk, and another that has rebooted or stopped with a fence meanwhile. The operator then vouches for the latter, and nothing may be lost by it.
func (n *node) attendUntilSound() {
	w := n.world
	for ; n.spoiled; w.sleep(time.Second) {
		for _, other := range w.nodes {
			if other.mayBeNoWitness() && (!other.spoiled || other.hasDiskBack || other != n && len(other.caughtUp) > 0) {
				other.attestDisk(func(r replica.Status) bool {
					return n.holds(r.Group) && other.isNoWitnessIn(r.Group) && other.hasSoundReplica(r)
				})
			}
		}
		// A rebooted replica that is sealed reports no wait, so the order has to go to the one with the bad disk.
		peers := w.groupPeers(n)
		if slices.ContainsFunc(peers, (*node).mayBeNoWitness) {
			n.endWaits(func(r replica.Status) bool {
				isBad := func(p *node) bool { return p.spoiled && !p.caughtUp[r.Group] }
				return r.Wait.AtHand && w.anyIsNoWitness(r.Wait.Nodes, r.Group) && !slices.ContainsFunc(peers, isBad)
			})
		}
	}
}

// hasSoundReplica reports whether the operator knows that a waiting replica has lost nothing.
func (n *node) hasSoundReplica(r replica.Status) bool {
	return n.hasDiskBack || !r.Wait.Lost && (!n.spoiled || n.caughtUp[r.Group])
}

func (n *node) mayBeNoWitness() bool { return n.rebooted || len(n.stoppedWithFences) > 0 }

func (n *node) isNoWitnessIn(group uint64) bool {
	return n.rebooted || slices.Contains(n.stoppedWithFences, group)
}

// anyIsNoWitness reports whether a member with one of the ids has rebooted, or has stopped with a fence in a group.
func (w *world) anyIsNoWitness(ids []uint64, group uint64) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.isNoWitnessIn(group) && slices.Contains(ids, w.catalog().MemberAt(n.address).GetId())
	})
}

// holds reports whether the catalog places a replica of a group on the node.
func (n *node) holds(group uint64) bool {
	m := n.world.catalog()
	return slices.ContainsFunc(m.Groups(), func(p *schema.Placement) bool {
		return p.Id == group && slices.Contains(n.world.nodesOf(m, p.Replicas), n)
	})
}

// attestDisk ends the waits of the replicas that match and have heard from all their peers.
func (n *node) attestDisk(matches func(replica.Status) bool) {
	n.endWaits(func(r replica.Status) bool { return r.Wait.Answered && matches(r) })
}

// diskIsToReturn reports whether the node has yet to start on a disk that is put back. An order would give it up, and it must not return then.
func (n *node) diskIsToReturn() bool {
	return n.awaitsDisk || n.hasDiskBack && n.spoiled && n.process == nil
}

// endWaits has some of a node's replicas accept a loss, unless a disk is about to be put back.
// The operator knows that the catalog has lost no change, and so lets it go on without any member that does not answer.
func (n *node) endWaits(matches func(replica.Status) bool) {
	p := n.process
	health, _ := n.health()
	if p != n.process || slices.ContainsFunc(n.world.nodes, (*node).diskIsToReturn) {
		return
	}
	var members []uint64
	for _, m := range n.world.catalog().Members {
		members = append(members, m.Id)
	}
	for _, r := range health.Replicas {
		if matches(r) {
			p.engine.AcceptLoss(r.Group, members, "", func([]uint64, error) {})
		}
	}
}

func (n *inode) corruptData(seed uint64) string {
	if data := n.entries[dataDir]; data != nil {
		return data.corrupt(rand.New(rand.NewPCG(seed, 0)))
	}
	return "nothing"
}

// backUp copies a node's data, as a snapshot of the file system would.
func (n *node) backUp() *inode {
	root := n.disk
	if n.process != nil {
		root = n.process.files.root
	}
	return root.entries[dataDir].clone()
}

// groupPeers returns the other nodes that hold a group together with n. Until the
// layout is known, or if it changes, that may be any.
func (w *world) groupPeers(n *node) []*node {
	if len(w.history.Layouts) == 0 || w.reshapes || w.catalog().Version() == 0 {
		return w.others(n)
	}
	return slices.DeleteFunc(w.others(n), func(other *node) bool {
		return !slices.ContainsFunc(w.groups(), func(g group) bool {
			return slices.Contains(g.nodes, n) && slices.Contains(g.nodes, other)
		})
	})
}

// joiningNote marks the entry of the fault log that lasts until a new node is first ready.
const joiningNote = "joining"

// watchRecovery notes when a disk is sound again. Damage to a file can lie unnoticed
// for any time, so a node that has had some never counts as sound.
func (n *node) watchRecovery() {
	w := n.world
	// A node is not live before it has first been ready, which is what the rules make of a slow disk.
	joined := sync.OnceFunc(w.logWait(joiningNote, []*node{n}))
	for ; ; w.sleep(200 * time.Millisecond) {
		n.orderFounding()
		if n.unsound && !n.diskFaulty && n.checkReplicas() {
			n.unsound = n.corrupted
			n.spoiled = n.corrupted
			joined()
		}
		if p := n.process; n.mayBeNoWitness() && !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.spoiled }) && n.ready() && p == n.process {
			n.rebooted = false
			// A fence stays for as long as the peer that it is against is absent.
			n.stoppedWithFences = slices.DeleteFunc(n.stoppedWithFences, func(group uint64) bool { return !slices.Contains(n.fences, group) })
		}
	}
}

// checkReplicas notes which replicas have caught up since the node had a bad disk, and reports whether it is ready.
func (n *node) checkReplicas() bool {
	p := n.process
	health, ok := n.health()
	if !ok || p != n.process {
		return false
	}
	for _, r := range health.Replicas {
		if r.Verified && n.spoiled && !n.corrupted {
			n.caughtUp[r.Group] = true
		}
	}
	return health.Trouble == ""
}
