package recovery

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// This is a model of three replicas and an arbiter. The Machines, the Arbiter and the Tallies are real, and Raft is reduced
// to elections and to copying whole logs. Every question and every answer may be late, out of order or lost.

const fourth = replicas

// machines is how many a party may run on. Their marks count from one.
const machines = 3

// A mistake is a rule that a test breaks, to show that the model finds the loss.
type mistake string

const (
	commitsOnTwo             mistake = "an entry counts without a third party"
	leadsOnOneVote           mistake = "a vote counts without a third party"
	answersOmitThird         mistake = "an answer does not name the third replica's incarnation"
	arbiterTakesOutdated     mistake = "the arbiter accepts the note of an earlier incarnation"
	arbiterTrustsDisk        mistake = "the arbiter trusts its disk"
	lostTrustsRestarted      mistake = "a lost disk believes an arbiter that has only restarted"
	incarnationIsKept        mistake = "a replica recovers under its former incarnation"
	arbiterBelievesRestarted mistake = "the arbiter believes a replica that has only restarted"
	arbitersClaimIsForgotten mistake = "a replica does not keep the arbiter's incarnation"
	reportsOmitArbiter       mistake = "a report does not name the arbiter's incarnation"
	arbiterIsReadyAtOnce     mistake = "the arbiter is ready before it has had its testimony"
)

// A partyDisk is all that a party stores. The arbiter uses only note and intact.
type partyDisk struct {
	durable  Durable
	term     uint64
	votedFor uint64
	// log has the term of each entry, and is replaced instead of changed.
	log    []uint64
	commit uint64
	note   Note
	intact bool
}

type party struct {
	partyDisk
	machine Machine
	mark    uint32
	// run tells the party's processes apart, and is their nonce.
	run uint64
	// older says that it is on a copy that nothing has exposed, and lost that it is on another bad disk, until it is verified.
	older, lost bool
	copies      []partyDisk
	// left has the disks of the machines that it has left, by their marks.
	left [1 + machines]partyDisk

	standing, leading bool
	tally             Tally
	voter             int
	voterWas          Incarnation
}

type message struct {
	from, to int
	name     string
	arrive   func()
}

type quartet struct {
	parties [replicas + 1]party
	arbiter Arbiter
	mistake mistake
	random  *rand.Rand
	onWay   []message

	acknowledged []uint64
	led          map[uint64]bool
	commits      int
	trace        []string
	err          error
}

func newQuartet(seed uint64, planted mistake) *quartet {
	q := &quartet{mistake: planted, random: rand.New(rand.NewPCG(seed, 0)), led: map[uint64]bool{}}
	for i := range q.parties {
		q.parties[i].mark = 1
		q.parties[i].durable.Disk = Fresh
		q.start(i)
	}
	return q
}

func (q *quartet) start(i int) {
	p := &q.parties[i]
	p.run++
	p.standing = false
	p.leading = false
	if i == fourth {
		q.arbiter = NewArbiter(p.note, p.intact)
		q.arbiter.verified = q.mistake == arbiterTrustsDisk && p.intact
		return
	}
	peers := []uint64{nodeID((i + 1) % replicas), nodeID((i + 2) % replicas)}
	p.machine = New(Config{Self: nodeID(i), Peers: peers, Durable: p.durable, Mark: p.mark, Nonce: p.run})
	q.save(i)
}

func endOf(log []uint64) Position {
	if len(log) == 0 {
		return Position{}
	}
	return Position{Index: uint64(len(log)), Term: log[len(log)-1]}
}

func hasPrefix(log, prefix []uint64) bool {
	return len(log) >= len(prefix) && slices.Equal(log[:len(prefix)], prefix)
}

func (p *party) describeLog() Log {
	return Log{Term: p.term, Last: endOf(p.log), Committed: endOf(p.log[:p.commit])}
}

func (q *quartet) save(i int) {
	p := &q.parties[i]
	isVerified := q.arbiter.Verified()
	if i == fourth && q.arbiter.Abstains() {
		return
	}
	if i == fourth {
		p.note = q.arbiter.Note()
		p.intact = q.arbiter.Intact()
	} else {
		p.machine.Advance(p.describeLog())
		p.durable = p.machine.Durable()
		if q.mistake == arbitersClaimIsForgotten {
			p.durable.Arbiter = 0
		}
		if term := p.machine.TakeTerm(); term != 0 {
			p.enter(term)
			p.votedFor = nodeID(i)
		}
		isVerified = p.machine.Phase() == Verified
	}
	p.older = p.older && !isVerified
	p.lost = p.lost && !isVerified
}

// ready reports whether a party tells an operator to go on to the next.
func (q *quartet) ready(i int) bool {
	if i == fourth {
		return q.arbiter.Verified() || q.mistake == arbiterIsReadyAtOnce
	}
	return q.parties[i].machine.Phase() == Verified
}

func (p *party) enter(term uint64) {
	if term > p.term {
		p.term = term
		p.votedFor = 0
		p.standing = false
		p.leading = false
	}
}

func (q *quartet) send(from, to int, name string, arrive func()) {
	q.onWay = append(q.onWay, message{from, to, name, arrive})
}

func (q *quartet) deliver(at int) {
	m := q.onWay[at]
	q.onWay = slices.Delete(q.onWay, at, at+1)
	q.trace = append(q.trace, fmt.Sprint(m.from, " to ", m.to, ": ", m.name))
	m.arrive()
	q.save(m.to)
}

func (q *quartet) fail(format string, args ...any) {
	if q.err == nil {
		q.err = fmt.Errorf(format, args...)
	}
}

func (q *quartet) supersede(i int, latest Incarnation) {
	p := &q.parties[i]
	p.machine.OnSuperseded(p.run, latest)
	p.durable = p.machine.Durable()
	q.start(i)
}

// recover has a party send the questions that it has.
func (q *quartet) recover(i int) {
	p := &q.parties[i]
	if i == fourth {
		q.poll()
		return
	}
	for _, probe := range p.machine.Probes(false) {
		q.probe(i, probe)
	}
	if question, ask := p.machine.Question(false); ask {
		q.send(i, fourth, "consultation", func() {
			testimony := q.arbiter.Testify(question.Incarnations)
			testimony.Witness = testimony.Witness || q.mistake == lostTrustsRestarted && testimony.Intact
			q.send(fourth, i, fmt.Sprint("testimony ", testimony), func() { q.takeTestimony(i, question, testimony) })
		})
	}
}

func (q *quartet) probe(i int, probe Probe) {
	asker := &q.parties[i]
	j := int(probe.To - 1)
	q.send(i, j, "probe", func() {
		peer := &q.parties[j]
		report := peer.machine.OnProbe(nodeID(i), probe, peer.describeLog(), absent(false))
		if q.mistake == reportsOmitArbiter {
			report.Arbiter = 0
		}
		q.send(j, i, fmt.Sprint("report ", report.Log), func() {
			if asker.machine.MayRun() && asker.machine.Superseded(report) {
				q.supersede(i, report.Yours)
			} else {
				asker.machine.OnReport(nodeID(j), report, asker.describeLog())
			}
		})
	})
}

func (q *quartet) takeTestimony(i int, question Question, testimony Testimony) {
	p := &q.parties[i]
	if latest, superseded := p.machine.HearOf(testimony.Note.Incarnations); superseded && p.machine.MayRun() {
		q.supersede(i, latest)
		return
	}
	if q.mistake == incarnationIsKept && !p.machine.MayRun() {
		p.machine.consultation.claim = p.durable.Own
	}
	p.machine.OnTestimony(question, testimony, p.describeLog())
}

func (q *quartet) poll() {
	run := q.parties[fourth].run
	claim := q.arbiter.Incarnation()
	for j := range replicas {
		if q.arbiter.Verified() {
			return
		}
		q.send(fourth, j, "poll", func() {
			p := &q.parties[j]
			p.machine.HearOfArbiter(claim)
			testimony := p.machine.Testify(p.describeLog())
			testimony.Witness = testimony.Witness || q.mistake == arbiterBelievesRestarted && p.durable.Disk == Founded
			q.send(j, fourth, fmt.Sprint("testimony ", testimony), func() {
				if run == q.parties[fourth].run {
					q.arbiter.OnTestimony(j, testimony)
				}
			})
		})
	}
}

// sendRaft sends a message that only a replica which runs takes, and only from the latest incarnation that it knows.
func (q *quartet) sendRaft(i, j int, name string, arrive func(known Incarnations)) {
	known := q.parties[i].machine.Incarnations()
	term := q.parties[i].term
	q.send(i, j, fmt.Sprint(name, " in term ", term), func() {
		p := &q.parties[j]
		if !p.machine.Admits(nodeID(i), known[i]) {
			q.probe(i, Probe{To: nodeID(j)})
		} else if p.machine.MayRun() {
			p.enter(term)
			if p.term == term {
				arrive(known)
			}
		}
	})
}

// answer sends a vote, a refusal or an acknowledgement.
func (q *quartet) answer(from, to int, index uint64, grants bool) {
	q.sendRaft(from, to, fmt.Sprint("answer ", index, grants), func(known Incarnations) {
		p := &q.parties[to]
		if third := replicas - from - to; q.mistake != answersOmitThird {
			p.machine.Admits(nodeID(third), known[third])
		}
		if !p.standing && !p.leading {
			return
		}
		p.tally.Count(from, known[from], index)
		if grants {
			p.voter = from
			p.voterWas = known[from]
		}
		q.review(to)
	})
}

func (q *quartet) campaign(i int) {
	p := &q.parties[i]
	if !p.machine.MayStand() {
		return
	}
	p.enter(p.term + 1)
	p.votedFor = nodeID(i)
	p.standing = true
	p.voter = noNode
	p.tally = Tally{Term: p.term}
	p.tally.Count(i, p.durable.Own, 0)
	last := endOf(p.log)
	for _, j := range []int{(i + 1) % replicas, (i + 2) % replicas} {
		q.sendRaft(i, j, "request for a vote", func(Incarnations) {
			voter := &q.parties[j]
			if !voter.machine.MayVoteFor(last) {
				return
			}
			grants := voter.votedFor == 0 && !last.Before(endOf(voter.log))
			if grants {
				voter.votedFor = nodeID(i)
			}
			q.answer(j, i, 0, grants)
		})
	}
}

func (p *party) hasVote() bool {
	return p.standing && p.voter != noNode && p.voterWas == p.machine.Incarnations()[p.voter]
}

// review has a candidate lead, or a leader commit, as far as its tally allows.
func (q *quartet) review(i int) {
	p := &q.parties[i]
	onTwo, _ := p.tally.Review(p.machine.Incarnations())
	if p.hasVote() && (p.tally.Confirmed() || q.mistake == leadsOnOneVote) {
		p.standing = false
		p.leading = true
		if q.led[p.term] {
			q.fail("term %d has two leaders", p.term)
		}
		if p.term > endOf(q.acknowledged).Term && !hasPrefix(p.log, q.acknowledged) {
			q.fail("node %d leads with %v, without the acknowledged log %v", i, p.log, q.acknowledged)
		}
		q.led[p.term] = true
		q.write(i)
	}
	index := p.tally.Settled()
	if q.mistake == commitsOnTwo {
		index = onTwo
	}
	if !p.leading || index <= p.commit || p.log[index-1] != p.term {
		return
	}
	p.commit = index
	q.commits++
	if committed := p.log[:index]; hasPrefix(committed, q.acknowledged) {
		q.acknowledged = committed
	} else if !hasPrefix(q.acknowledged, committed) {
		q.fail("node %d commits %v over the acknowledged log %v", i, committed, q.acknowledged)
	}
}

func (q *quartet) write(i int) {
	p := &q.parties[i]
	if !p.leading {
		return
	}
	p.log = append(slices.Clip(p.log), p.term)
	p.tally.Count(i, p.durable.Own, uint64(len(p.log)))
	log := p.log
	commit := p.commit
	for _, j := range []int{(i + 1) % replicas, (i + 2) % replicas} {
		q.sendRaft(i, j, fmt.Sprint("log ", log), func(Incarnations) {
			follower := &q.parties[j]
			follower.standing = false
			if !hasPrefix(follower.log, log) {
				if !hasPrefix(log, follower.log[:follower.commit]) {
					q.fail("node %d is to give up the acknowledged log %v for %v", j, follower.log[:follower.commit], log)
					return
				}
				follower.log = log
			}
			follower.commit = max(follower.commit, commit)
			q.answer(j, i, uint64(len(log)), false)
		})
	}
}

// sendNote has a candidate or a leader ask the arbiter about all that has yet to count.
func (q *quartet) sendNote(i int) {
	p := &q.parties[i]
	note := Note{Term: p.term, Incarnations: p.machine.Incarnations()}
	if onTwo, _ := p.tally.Review(note.Incarnations); p.leading && onTwo > p.tally.Settled() {
		note.Committed = Position{Index: onTwo, Term: p.term}
	} else if !p.hasVote() {
		return
	}
	run := p.run
	q.send(i, fourth, fmt.Sprint("note ", note), func() {
		if q.mistake == arbiterTakesOutdated {
			note.Incarnations.merge(q.arbiter.note.Incarnations)
		}
		if !q.arbiter.Accept(note) {
			testimony := q.arbiter.Testify(note.Incarnations)
			q.send(fourth, i, "refusal", func() { q.takeTestimony(i, Question{}, testimony) })
			return
		}
		q.send(fourth, i, fmt.Sprint("acceptance ", note), func() {
			if run == p.run {
				p.tally.OnAccepted(note)
				q.review(i)
			}
		})
	})
}

// strike restarts a party, perhaps on another disk. Two copies that nothing exposes are beyond the guarantees.
func (q *quartet) strike(i int) {
	p := &q.parties[i]
	p.keepCopy()
	// A new mark stands for a reboot, and an earlier one for a former machine.
	p.mark = 1 + q.random.Uint32N(3)
	anotherIsOlder := slices.ContainsFunc(q.parties[:], func(other party) bool { return other.older }) && !p.older
	copied := p.copies[q.random.IntN(len(p.copies))]
	switch fault := q.random.IntN(6); {
	case fault < 3 && !anotherIsOlder:
		q.trace = append(q.trace, fmt.Sprint(i, " returns on a copy: ", copied))
		p.partyDisk = copied
		p.older = true
	case fault == 3:
		q.trace = append(q.trace, fmt.Sprint(i, " is wiped"))
		p.partyDisk = partyDisk{}
		p.older = false
		p.lost = true
	default:
		q.trace = append(q.trace, fmt.Sprint(i, " restarts"))
	}
	q.start(i)
}

// heal lets all parties but one talk without faults, and reports whether they commit an entry.
func (q *quartet) heal(dead int) bool {
	before := q.commits
	q.onWay = nil
	flush := func() {
		for len(q.onWay) > 0 && q.err == nil {
			if m := q.onWay[0]; m.from == dead || m.to == dead {
				q.onWay = q.onWay[1:]
			} else {
				q.deliver(0)
			}
		}
	}
	for round := range 40 {
		for i := range q.parties {
			if i != dead {
				q.giveUpFloor(i, dead)
				q.recover(i)
				flush()
			}
		}
		if i := round % replicas; i != dead {
			if !q.parties[i].leading || round >= replicas {
				q.catchUpOnTerms(i, dead)
				q.campaign(i)
			}
			for _, step := range []func(int){q.write, q.sendNote, q.sendNote, q.write, q.sendNote, q.write} {
				flush()
				step(i)
			}
			flush()
		}
		if q.commits > before {
			return true
		}
	}
	return false
}

// giveUpFloor has a replica recover again if it waits for entries that only the dead one has.
func (q *quartet) giveUpFloor(i, dead int) {
	isDead := func(peer uint64) bool { return int(peer)-1 == dead }
	if p := &q.parties[i]; i != fourth && p.machine.FloorIsOutOfReach(p.describeLog(), isDead) {
		q.start(i)
	}
}

// catchUpOnTerms stands for the answers to a pre-vote.
func (q *quartet) catchUpOnTerms(i, dead int) {
	for j := range replicas {
		if p := &q.parties[i]; j != dead && p.machine.MayRun() {
			p.enter(q.parties[j].term)
		}
	}
}
