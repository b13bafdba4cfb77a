package recovery

import (
	"fmt"
	"slices"
)

// This is a model of a group of three replicas, in which the Machines are real and Raft is reduced
// to elections and to copying whole logs. A world is a plain value, so that it can be a map's key.

const (
	replicas = 3
	maxLog   = 3
	noNode   = -1
)

// A raftLog holds the term of each entry.
type raftLog struct {
	terms  [maxLog]uint8
	length uint8
}

func (l raftLog) position(length uint8) Position {
	if length == 0 {
		return Position{}
	}
	return Position{Index: uint64(length), Term: uint64(l.terms[length-1])}
}

func (l raftLog) last() Position { return l.position(l.length) }

func (l raftLog) contains(prefix raftLog) bool {
	return l.length >= prefix.length && slices.Equal(l.terms[:prefix.length], prefix.terms[:prefix.length])
}

// A modelDisk is all that a replica stores. Every step is durable at once.
type modelDisk struct {
	durable Durable
	term    uint8
	// voted says that the vote of the term is spent.
	voted  bool
	log    raftLog
	commit uint8
	common uint8
	// unrecorded says that the last entry has no commit record yet.
	unrecorded bool
}

type modelNode struct {
	disk    modelDisk
	machine Machine
	leading bool
	// mark is the id of its high-water mark.
	mark uint32
	// harm is what the disk has suffered, and rebooted says that the mark was lost, since the replica was last verified.
	harm     harm
	rebooted bool
}

// A harm is a way in which a disk loses something.
type harm uint8

const (
	unharmed harm = iota
	wiped
	// exposed is an older copy that the mark shows to be one, and unnoticed one that comes with a reboot.
	exposed
	unnoticed
	// leftBehind is the disk of a former machine, which its mark there still matches.
	leftBehind
)

// A delayedReport has been sent and has not yet arrived.
type delayedReport struct {
	from, to int8
	report   Report
}

// A budget bounds a search by counting the steps of each kind that are left.
type budget struct {
	elections, restarts, badDisks, copies, delays, fences, spares, tears int8
	// earlyTears counts the tears of entries without commit records. While any is left, commit records lag behind their entries.
	earlyTears int8
}

type world struct {
	nodes [replicas]modelNode
	// acknowledged is the longest log that has been committed.
	acknowledged raftLog
	// leaders has the node that won each term, plus one.
	leaders [16]uint8
	// oldCopy is a backup of the disk of node copyOf.
	oldCopy modelDisk
	copyOf  int8
	// formerMark, unless it is zero, says that oldCopy is on the node's former machine, and formerState is what that mark says.
	formerMark  uint32
	formerState markedState
	delayed     delayedReport
	left        budget
	// mayWait says that a disk has been bad while another was bad too, or had not been verified since
	// a reboot, or had a fence that only the first can release. The group may then wait for an operator.
	mayWait   bool
	attesting attesting
	// commitsEarly breaks the rule that acknowledgements wait for commit records.
	commitsEarly bool
}

// attesting says whether external commit records vouch for a rebooted disk.
type attesting uint8

const (
	noAttestations attesting = iota
	// keptAttestations are never set back, and restoredAttestations are part of each copy.
	keptAttestations
	restoredAttestations
)

// isAttested reports whether a node that reboots with some disk takes that for its own.
func (w *world) isAttested(i int, disk modelDisk) bool {
	n := &w.nodes[i]
	own := n.disk
	if own.unrecorded {
		own.log.length--
	}
	matches := disk.durable == own.durable && disk.term == own.term && disk.voted == own.voted && disk.log.contains(own.log)
	return w.attesting == restoredAttestations || w.attesting == keptAttestations && n.machine.Proven() && matches
}

func nodeID(i int) uint64 { return uint64(i + 1) }

func newWorld(left budget) world {
	w := world{copyOf: noNode, left: left}
	w.delayed.from = noNode
	for i := range w.nodes {
		w.nodes[i].mark = 1
		w.nodes[i].disk.durable.Disk = Fresh
		w.start(i, false)
	}
	return w
}

func (w *world) start(i int, trusted bool) { w.startWith(i, markedState{proven: trusted}) }

// markedState is what a high-water mark says of a replica.
type markedState struct {
	proven, hasFloor bool
	floor            Position
}

func (n *modelNode) marked() markedState {
	floor, known := n.machine.KnownFloor()
	return markedState{n.machine.Proven(), known, floor}
}

func (w *world) startWith(i int, mark markedState) {
	n := &w.nodes[i]
	var peers []uint64
	for j := range replicas {
		if j != i {
			peers = append(peers, nodeID(j))
		}
	}
	n.leading = false
	n.disk.unrecorded = false
	n.machine = New(Config{Peers: peers, Durable: n.disk.durable, Trusted: mark.proven, HasFloor: mark.hasFloor, Floor: mark.floor, Mark: n.mark})
	// This stands for the new nonce, which no answer to an earlier run matches.
	if int(w.delayed.to) == i {
		w.delayed = delayedReport{from: noNode}
	}
	w.advance(i)
}

func (n *modelNode) describeLog() Log {
	return Log{Term: uint64(n.disk.term), Last: n.disk.log.last(), Committed: n.disk.log.position(n.disk.commit), Common: uint64(n.disk.common)}
}

func (w *world) advance(i int) {
	n := &w.nodes[i]
	n.machine.Advance(n.describeLog())
	n.save()
}

func (n *modelNode) save() {
	n.disk.durable = n.machine.Durable()
	if term := n.machine.TakeTerm(); term != 0 {
		n.disk.term = uint8(term)
		n.disk.voted = true
	}
	if n.harm == leftBehind && n.disk.durable.Disk == Lost {
		n.harm = exposed
	}
	if n.machine.Phase() == Verified && n.harm != leftBehind {
		n.harm = unharmed
		n.rebooted = false
	}
}

// loseMark gives a node a mark that it has never had.
func (w *world) loseMark(i int) {
	w.nodes[i].mark = max(w.nodes[i].mark, w.formerMark) + 1
	w.nodes[i].rebooted = true
}

// noteOverlap sets mayWait.
func (w *world) noteOverlap() {
	for i, n := range w.nodes {
		for j, other := range w.nodes {
			needsRelease := other.disk.durable.Fenced != 0 && other.disk.durable.Fenced != nodeID(i)
			w.mayWait = w.mayWait || i != j && n.harm != unharmed && (other.harm != unharmed || other.rebooted || needsRelease)
		}
	}
}

func absent(isAbsent bool) Absent { return func(uint64) bool { return isAbsent } }

// ask has node i send one probe. The answer arrives at once, or is delayed.
func (w *world) ask(i int, probe Probe, delay bool) {
	j := int(probe.To - 1)
	peer := &w.nodes[j]
	peer.disk.unrecorded = false
	report := peer.machine.OnProbe(nodeID(i), probe, peer.describeLog(), absent(true))
	peer.save()
	if delay {
		w.delayed = delayedReport{int8(j), int8(i), report}
	} else {
		w.deliver(j, i, report)
	}
}

func (w *world) deliver(from, to int, report Report) {
	n := &w.nodes[to]
	if n.machine.MayRun() && n.machine.Superseded(report) {
		n.machine.OnSuperseded(0, report.Yours)
		n.disk.durable = n.machine.Durable()
		w.start(to, false)
		return
	}
	n.machine.OnReport(nodeID(from), report, n.describeLog())
	n.save()
}

func (w *world) linked(i, j int) bool {
	a := &w.nodes[i].machine
	b := &w.nodes[j].machine
	linked := a.MayRun() && b.MayRun() && !a.Fences(nodeID(j)) && !b.Fences(nodeID(i)) &&
		a.Admits(nodeID(j), b.durable.Own) && b.Admits(nodeID(i), a.durable.Own)
	w.nodes[i].save()
	w.nodes[j].save()
	return linked
}

// rebuff has node j answer a Raft message from node i, if that comes from an earlier incarnation.
func (w *world) rebuff(i, j int) bool {
	sender := &w.nodes[i].machine
	receiver := w.nodes[j].machine
	if !sender.MayRun() || receiver.Admits(nodeID(i), sender.durable.Own) {
		return false
	}
	w.ask(i, Probe{To: nodeID(j)}, false)
	return true
}

// elect has a candidate win a term with one other vote, and append an entry. It reports whether that was possible.
func (w *world) elect(i, j int) (bool, error) {
	candidate := &w.nodes[i]
	voter := &w.nodes[j]
	term := candidate.disk.term + 1
	last := candidate.disk.log.last()
	if term < voter.disk.term || term == voter.disk.term && voter.disk.voted {
		term = voter.disk.term + 1 // The candidate hears of the term, and stands again.
	}
	if !w.linked(i, j) || !candidate.machine.MayStand() || !voter.machine.MayVoteFor(last) || last.Before(voter.disk.log.last()) {
		return false, nil
	}
	if !candidate.disk.log.contains(w.acknowledged) {
		return true, fmt.Errorf("node %d leads without the acknowledged log %v", i, w.acknowledged)
	}
	if int(term) < len(w.leaders) {
		if earlier := w.leaders[term]; earlier != 0 {
			return true, fmt.Errorf("nodes %d and %d both lead term %d", earlier-1, i, term)
		}
		w.leaders[term] = uint8(i + 1)
	}
	for _, n := range []*modelNode{candidate, voter} {
		n.disk.term = term
		n.disk.voted = true
		n.disk.unrecorded = false
		n.leading = n == candidate
	}
	if log := &candidate.disk.log; log.length < maxLog {
		log.terms[log.length] = term
		log.length++
		candidate.disk.unrecorded = w.left.earlyTears > 0
	}
	return true, nil
}

// replicate copies a leader's log to a follower, and has both write their commit records, which commits it.
func (w *world) replicate(i, j int) (bool, error) {
	if !w.copyLog(i, j) {
		return false, nil
	}
	w.nodes[i].disk.unrecorded = false
	w.nodes[j].disk.unrecorded = false
	return true, w.commit(i)
}

// replicateEarly copies a leader's log to a follower, and stops before either has written a commit record.
func (w *world) replicateEarly(i, j int) (bool, error) {
	if w.left.earlyTears == 0 || !w.copyLog(i, j) {
		return false, nil
	}
	if w.commitsEarly {
		return true, w.commit(i)
	}
	return true, nil
}

func (w *world) copyLog(i, j int) bool {
	leader := &w.nodes[i]
	follower := &w.nodes[j]
	if !leader.leading || !w.linked(i, j) || follower.disk.term > leader.disk.term {
		return false
	}
	if follower.disk.term < leader.disk.term {
		follower.disk.term = leader.disk.term
		follower.disk.voted = false
	}
	follower.leading = false
	follower.disk.unrecorded = follower.disk.unrecorded || follower.disk.log != leader.disk.log
	follower.disk.log = leader.disk.log
	follower.disk.commit = leader.disk.commit
	w.advance(j)
	return true
}

// commit commits a leader's log, if that ends in its term.
func (w *world) commit(i int) error {
	disk := &w.nodes[i].disk
	if disk.log.last().Term != uint64(disk.term) {
		return nil
	}
	disk.commit = disk.log.length
	if !disk.log.contains(w.acknowledged) {
		return fmt.Errorf("node %d commits %v over the acknowledged log %v", i, disk.log, w.acknowledged)
	}
	w.acknowledged = disk.log
	return nil
}

// spoil gives a node another disk. It reports false if nothing is promised for the result: for two bad
// disks that both go unnoticed although the third holds no evidence, or for three of which any is not simply empty.
func (w *world) spoil(i int, disk modelDisk, how harm) bool {
	n := &w.nodes[i]
	a := w.nodes[(i+1)%replicas].harm
	b := w.nodes[(i+2)%replicas].harm
	if how == unnoticed && (a == unnoticed || b == unnoticed) && !w.thirdExposesOne(i, disk) || min(a, b) != unharmed && max(a, b, how) != wiped {
		return false
	}
	attested := how == unnoticed && w.isAttested(i, disk)
	n.disk = disk
	n.harm = how
	if how == exposed {
		n.disk.durable = disk.durable.RolledBack()
	}
	if how == leftBehind {
		w.startWith(i, w.formerState)
	} else {
		w.start(i, attested)
	}
	return true
}

// tear reboots a node without the last entry of its log. If that had no commit record, it is no harm at all.
func (w *world) tear(i int, how harm) bool {
	disk := w.nodes[i].disk
	if disk.log.length == 0 {
		return false
	}
	disk.log.length--
	disk.log.terms[disk.log.length] = 0
	disk.commit = min(disk.commit, disk.log.length)
	disk.common = min(disk.common, disk.log.length)
	w.loseMark(i)
	if how != unharmed {
		return w.spoil(i, disk, how)
	}
	attested := w.isAttested(i, disk)
	w.nodes[i].disk = disk
	w.start(i, attested)
	return true
}

// thirdExposesOne reports whether the sound node knows of an entry that one of two older copies has had and lacks.
// One of those is the disk that node i is about to get.
func (w *world) thirdExposesOne(i int, disk modelDisk) bool {
	other := w.nodes[(i+1)%replicas]
	third := w.nodes[(i+2)%replicas]
	if other.harm == unharmed {
		other, third = third, other
	}
	return min(disk.log.length, other.disk.log.length) < third.disk.common
}

// A step changes a world, and reports whether it could be taken.
type step struct {
	name string
	take func(*world) (bool, error)
}

// spend takes one from a part of the budget, if there is any left.
func spend(left *int8) bool {
	*left--
	return *left >= 0
}

func allSteps() []step {
	steps := []step{{"the delayed answer arrives", func(w *world) (bool, error) {
		sent := w.delayed
		if sent.from == noNode {
			return false, nil
		}
		w.delayed = delayedReport{from: noNode}
		w.deliver(int(sent.from), int(sent.to), sent.report)
		return true, nil
	}}}
	for i := range replicas {
		steps = append(steps, faultSteps(i)...)
		for j := range replicas {
			if j != i {
				steps = append(steps, pairSteps(i, j)...)
			}
		}
	}
	return steps
}

func faultSteps(i int) []step {
	fault := func(name string, strike func(*world) bool) step {
		return step{fmt.Sprintf("%d %s", i, name), func(w *world) (bool, error) { return strike(w), nil }}
	}
	restart := func(keepsMark bool) func(*world) bool {
		return func(w *world) bool {
			if keepsMark {
				w.startWith(i, w.nodes[i].marked())
			} else {
				w.loseMark(i)
				w.start(i, w.isAttested(i, w.nodes[i].disk))
			}
			return spend(&w.left.restarts)
		}
	}
	rollBack := func(how harm) func(*world) bool {
		return func(w *world) bool {
			if how == unnoticed {
				w.loseMark(i)
			}
			return int(w.copyOf) == i && w.formerMark == 0 && spend(&w.left.badDisks) && w.spoil(i, w.oldCopy, how)
		}
	}
	return []step{
		fault("restarts", restart(true)),
		fault("reboots", restart(false)),
		fault("is wiped", func(w *world) bool { return spend(&w.left.badDisks) && w.spoil(i, modelDisk{}, wiped) }),
		fault("restarts from the copy", rollBack(exposed)),
		fault("reboots from the copy", rollBack(unnoticed)),
		fault("reboots without the end of its log", func(w *world) bool { return spend(&w.left.tears) && w.tear(i, unnoticed) }),
		fault("reboots without an entry that has no commit record", func(w *world) bool {
			return w.nodes[i].disk.unrecorded && spend(&w.left.earlyTears) && w.tear(i, unharmed)
		}),
		fault("moves to a spare machine", func(w *world) bool {
			n := &w.nodes[i]
			if i != 0 || n.harm != unharmed || !spend(&w.left.spares) {
				return false
			}
			w.oldCopy = n.disk
			w.copyOf = int8(i)
			w.formerMark = n.mark
			w.formerState = n.marked()
			w.loseMark(i)
			return w.spoil(i, modelDisk{}, wiped)
		}),
		fault("returns to its former machine", func(w *world) bool {
			if int(w.copyOf) != i || w.formerMark == 0 {
				return false
			}
			w.copyOf = noNode
			w.nodes[i].mark = w.formerMark
			return w.spoil(i, w.oldCopy, leftBehind)
		}),
		fault("is copied", func(w *world) bool {
			w.oldCopy = w.nodes[i].disk
			w.copyOf = int8(i)
			// The nodes are alike, so it is enough to copy the first.
			return i == 0 && w.left.badDisks > 0 && spend(&w.left.copies)
		}),
	}
}

func pairSteps(i, j int) []step {
	name := func(what string) string { return fmt.Sprintf("%d %s %d", i, what, j) }
	steps := []step{
		{name("is elected by"), func(w *world) (bool, error) {
			if !spend(&w.left.elections) {
				return false, nil
			}
			return w.elect(i, j)
		}},
		{name("replicates to"), func(w *world) (bool, error) { return w.replicate(i, j) }},
		{name("replicates without commit records to"), func(w *world) (bool, error) { return w.replicateEarly(i, j) }},
		{name("is rebuffed by"), func(w *world) (bool, error) { return w.rebuff(i, j), nil }},
	}
	for _, delay := range []bool{false, true} {
		probe := func(what string, purpose Purpose) step {
			return step{name(fmt.Sprintf("%s (delayed: %t)", what, delay)), func(w *world) (bool, error) {
				if delay && (w.delayed.from != noNode || !spend(&w.left.delays)) || purpose == RequestFence && !spend(&w.left.fences) {
					return false, nil
				}
				return w.probe(i, j, purpose, delay), nil
			}}
		}
		steps = append(steps, probe("probes", Recover), probe("asks for a fence from", RequestFence), probe("asks for release from", ReleaseFence))
	}
	return steps
}

// probe sends what node i wants to send to node j for some purpose, if anything.
func (w *world) probe(i, j int, purpose Purpose, delay bool) bool {
	m := &w.nodes[i].machine
	var probes []Probe
	switch {
	case purpose == Recover:
		probes = m.Probes(false)
	case purpose == ReleaseFence && !m.Fences(nodeID(j)):
		probes = m.SeekRelease()
	case purpose == RequestFence && m.Phase() == Verified:
		probes = []Probe{m.FenceRequest(nodeID(j))}
	}
	at := slices.IndexFunc(probes, func(probe Probe) bool { return probe.To == nodeID(j) })
	if at >= 0 {
		w.ask(i, probes[at], delay)
	}
	return at >= 0
}

// renumber keeps the number of worlds finite. A challenge matters only for whether the delayed answer matches it.
func (w *world) renumber() {
	sent := &w.delayed
	if sent.from != noNode {
		m := &w.nodes[sent.to].machine
		current := map[Purpose]uint64{RequestFence: m.peer(nodeID(int(sent.from))).promise.challenge, ReleaseFence: m.releases}
		sent.report.Nonce = min(1, current[sent.report.Purpose]-sent.report.Nonce) << 32
	}
	for i := range w.nodes {
		m := &w.nodes[i].machine
		m.releases = 0
		for p := range m.peers {
			m.peers[p].promise.challenge = 0
			// These matter only to an operator, which the model lacks.
			m.peers[p].question = question{}
			m.peers[p].recovering = false
			m.peers[p].outdated = false
		}
	}
}

// heal lets the given nodes talk without faults, and reports whether they all end up verified under one leader.
func (w world) heal(up ...int) (bool, error) {
	for range 8 {
		before := w
		for _, i := range up {
			for _, j := range up {
				if i != j {
					w.rebuff(i, j)
					w.probe(i, j, Recover, false)
					w.probe(i, j, ReleaseFence, false)
				}
			}
		}
		if done, err := w.leadAll(up); done || err != nil {
			return done, err
		}
		w.renumber()
		if w == before {
			break
		}
	}
	return false, nil
}

func (w *world) leadAll(up []int) (bool, error) {
	for _, i := range up {
		for _, j := range up {
			if i == j {
				continue
			}
			won, err := w.elect(i, j)
			if err != nil {
				return false, err
			}
			if won {
				return w.replicateToAll(i, up)
			}
		}
	}
	return false, nil
}

func (w *world) replicateToAll(leader int, up []int) (bool, error) {
	all := true
	for _, j := range up {
		if j == leader {
			continue
		}
		copied, err := w.replicate(leader, j)
		if err != nil {
			return false, err
		}
		all = all && copied && w.nodes[j].machine.Phase() == Verified
	}
	return all, nil
}
