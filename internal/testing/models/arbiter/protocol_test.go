package arbiter

// Each step reports whether it can be taken. If not, it leaves the world in a state that must be thrown away.

// skipTerms has a replica fail some elections, of which nobody hears.
func (w *world) skipTerms(i int) bool {
	p := &w.party[i]
	p.enter(p.term + 4)
	return p.phase == verified
}

// campaign has a candidate win one vote, which in plain Raft would make it the leader.
func (w *world) campaign(candidate, voter int) bool {
	c := &w.party[candidate]
	v := &w.party[voter]
	if c.phase != verified || c.log.length == 0 || !v.runs() || c.log.end() < v.log.end() {
		return false
	}
	if c.log.end() < v.floor && w.mistake != voterIgnoresFloor {
		return false
	}
	term := max(c.term, v.term) + 1
	c.enter(term)
	v.enter(term)
	c.round = round{purpose: election, first: uint8(voter)}
	return true
}

// confirm has the third replica or the arbiter enter a candidate's term, whatever its log. Only then does the candidate lead.
func (w *world) confirm(candidate, third int) bool {
	c := &w.party[candidate]
	t := &w.party[third]
	if !w.mayAnswerSecond(candidate, third, election) || !t.runs() {
		return false
	}
	if w.mistake != confirmationIsNotStored {
		t.enter(c.term)
	}
	c.round = round{}
	c.leads = true
	w.observeLeader(c)
	return w.write(candidate)
}

// mayAnswerSecond reports whether a party can complete another's round. It cannot if either of them knows that the
// first answer came from an earlier incarnation, because its sender may have forgotten it.
func (w *world) mayAnswerSecond(asker, second int, wanted purpose) bool {
	a := &w.party[asker]
	outdated := a.round.outdated&setOf(asker, second) != 0 && w.mistake != noIncarnations
	return a.round.purpose == wanted && int(a.round.first) != second && w.party[second].term < a.term && !outdated
}

// write has a leader append an entry. The arbiter's acknowledgement is of the note, so it stands.
func (w *world) write(leader int) bool {
	l := &w.party[leader]
	if !l.leads {
		return false
	}
	l.log.add(l.term)
	l.acks = l.acks&setOf(arbiter) | setOf(leader)
	return true
}

// declare has a leader write a new note, which ends its use of the one before. The members must hold its log already.
func (w *world) declare(leader int, inSync set) bool {
	l := &w.party[leader]
	isNews := l.note.term != l.term || l.note.inSync != inSync
	if !l.leads || !inSync.has(leader) || !isNews || !l.acks.covers(inSync) && w.mistake != noteNamesLaggard {
		return false
	}
	next := note{term: l.term, inSync: inSync}
	if l.note.term == l.term {
		next.serial = l.note.serial + 1
	}
	l.note = next
	if w.mistake != partnerLacksNote {
		l.acks = setOf(leader)
	}
	l.acks &^= setOf(arbiter)
	return true
}

// replicate sends a leader's note to a party, and its whole log if that is a replica.
func (w *world) replicate(leader, to int) bool {
	l := &w.party[leader]
	f := &w.party[to]
	if !l.leads || !f.runs() || f.term > l.term && (to != arbiter || w.mistake != arbiterTakesOldTerm) {
		return false
	}
	f.enter(max(f.term, l.term))
	f.note = later(f.note, l.note)
	if to != arbiter {
		f.log = l.log
		f.verifyIfCaughtUp()
	}
	l.acks |= setOf(to)
	return true
}

// commit acknowledges a leader's log, once all replicas have it, or else the two of a note of this term that the arbiter has stored.
func (w *world) commit(leader int) bool {
	l := &w.party[leader]
	noted := l.note.term == l.term && l.acks.covers(l.note.inSync) && (l.acks.has(arbiter) || w.mistake == arbiterLacksNote)
	if !l.leads || !l.acks.covers(allReplicas) && !noted {
		return false
	}
	w.observeCommit(l)
	return true
}

// beginRecovery has a rebooted party choose a term above its own and those of two witnesses, and hear the first of them.
func (w *world) beginRecovery(asker, first, second int) bool {
	a := &w.party[asker]
	f := &w.party[first]
	if a.phase != rebooted || !w.mayTestify(a, f) {
		return false
	}
	a.enter(max(a.term, f.term, w.party[second].term) + 1)
	a.round = round{purpose: recovery, first: uint8(first), floor: w.testify(asker, first), older: !f.runs() && f.older}
	return true
}

// endRecovery has it hear the second witness, and run if the two answers are enough.
func (w *world) endRecovery(asker, second int) bool {
	a := &w.party[asker]
	s := &w.party[second]
	if !w.mayAnswerSecond(asker, second, recovery) || !w.mayTestify(a, s) || w.beyondFaultModel(a, s) {
		return false
	}
	floor := max(a.round.floor, w.testify(asker, second))
	if witnesses := setOf(int(a.round.first), second); witnesses.has(arbiter) && !w.speaksForAbsent(witnesses&allReplicas, a.note) {
		return false
	}
	a.phase = catchingUp
	a.round = round{}
	if asker != arbiter {
		a.floor = floor
	}
	a.verifyIfCaughtUp()
	return true
}

// mayTestify is today's rule. Parties that have only rebooted may rely on each other, and any other needs a witness that runs.
func (w *world) mayTestify(asker, witness *party) bool {
	return witness.runs() || (!asker.lost || w.mistake == lostTrustsRebooted) && !witness.lost
}

// testify has a witness enter the asker's term, so that no earlier leader gets anything more from it. It then tells what it knows.
func (w *world) testify(asker, witness int) (floor position) {
	a := &w.party[asker]
	t := &w.party[witness]
	if w.mistake != witnessKeepsTerm {
		t.enter(a.term)
	}
	if asker != arbiter || w.mistake != arbiterRecoversNoNote {
		a.note = later(a.note, t.note)
	} else {
		a.note = later(a.note, note{term: 1, inSync: allReplicas})
	}
	w.exchangeIncarnations(asker, witness)
	return max(t.log.end(), t.floor)
}

// speaksForAbsent reports whether a replica can do with one peer's answer beside the arbiter's. That peer must be in the in-sync set.
func (w *world) speaksForAbsent(peer set, latest note) bool {
	return w.mistake != neverOnePeer && (latest.inSync.covers(peer) || w.mistake == anyPeerTestifies)
}

// exchangeIncarnations tells a witness of the asker's incarnation, and the asker of all that the witness knows.
func (w *world) exchangeIncarnations(asker, witness int) {
	for i := range w.party {
		r := &w.party[i].round
		if int(r.first) == asker && r.outdated.has(asker) {
			r.outdated |= setOf(witness)
		}
		if r.outdated.has(witness) && w.mistake != incarnationsAreNotRecovered {
			r.outdated |= setOf(asker)
		}
	}
}

func (w *world) observeLeader(l *party) {
	switch {
	case !l.log.contains(&w.acknowledged):
		w.violation = lostEntry
	case w.ledTerms&(1<<l.term) != 0:
		w.violation = twoLeaders
	}
	w.ledTerms |= 1 << l.term
}

func (w *world) observeCommit(l *party) {
	if l.log.contains(&w.acknowledged) {
		w.acknowledged = l.log
	} else if !w.acknowledged.contains(&l.log) {
		w.violation = lostEntry
	}
}
