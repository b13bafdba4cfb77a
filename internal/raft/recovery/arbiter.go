package recovery

import "slices"

// # A fourth party
//
// A replica B that reboots needs an answer from C only because B and C may have formed a quorum that nobody else knows of.
// A group can have an arbiter, which is a fourth node that stores a Note and no log.
//
// The invariant is that three of the four parties know of an election or a commit before it takes effect. So the answers of
// any two others tell a party all that it may have forgotten.
//
//  1. A vote or an entry that two replicas have stored counts once the third has stored it too, or else once the arbiter has
//     accepted a note of it (tally.go). The arbiter is asked after the two, so all that it accepts is held by two replicas.
//  2. A replica that recovers claims a new incarnation, which voids the promises that it has forgotten and that have yet to
//     count. A peer stores that and testifies, and then the arbiter does (consultation.go). Each answer to a candidate or a
//     leader names the incarnations that its sender knows.
//  3. An arbiter never trusts its disk. After each start it takes the testimony of two witnesses before it accepts a note.
//     So there is no protocol to found, move or delete its record.
//  4. Those witnesses first store a new incarnation of the arbiter, in two rounds as for a replica (incarnation.go), and pass it on in
//     their answers to probes. An arbiter that hears of a later one than its own is on a disk that it had left, and has lost its record.
//  5. A party's node is ready only once the party is verified. Until then the others may not know of its move onto a copy of its
//     disk, and two such moves at once are two older copies when both parties return; see machine.go. So an arbiter
//     whose disk comes without the log's external commit records has lost its record too.
//
// As among replicas, parties that have only restarted may rely on each other, so that a group returns from a loss of power.

// Incarnations has one for each replica of a group, in the order of their ids, and then the arbiter's.
type Incarnations [ArbitersRank + 1]Incarnation

// ArbitersRank is the arbiter's place in Incarnations.
const ArbitersRank = maxPeers + 1

// claimRounds is how often an arbiter raises its incarnation after each start.
const claimRounds = 2

// A Note is what a party knows of its group. An arbiter's only ever grows.
type Note struct {
	Term         uint64
	Committed    Position
	Incarnations Incarnations
}

func (n *Note) merge(other Note) {
	n.Term = max(n.Term, other.Term)
	n.Committed = later(n.Committed, other.Committed)
	n.Incarnations.merge(other.Incarnations)
}

func (v *Incarnations) merge(other Incarnations) {
	for i := range v {
		v[i] = max(v[i], other[i])
	}
}

// A Testimony is what a replica and an arbiter tell each other when one of them recovers.
type Testimony struct {
	Note Note
	// Floor is the end of a log that holds all that the sender has helped to commit. That is certain if it is a Witness.
	// If it is only Intact, it knows of no loss, but may be on an older copy.
	Floor           Position
	Witness, Intact bool
}

// An Arbiter is the fourth party of one group. After each call that changes it, the caller must store Note and Intact, before it sends any answer.
type Arbiter struct {
	note   Note
	intact bool
	// verified says that the note has all that this arbiter has ever accepted.
	verified bool
	// round is how often it has raised its incarnation since it started.
	round int
	// floors has the lowest that each replica has reported as a witness in this round, if it has testified.
	floors    [maxPeers + 1]Position
	testified [maxPeers + 1]bool
}

// NewArbiter returns an arbiter that has just started, with what it had stored.
func NewArbiter(note Note, intact bool) Arbiter { return Arbiter{note: note, intact: intact} }

// Note returns what the arbiter knows.
func (a *Arbiter) Note() Note { return a.note }

// Intact reports whether the arbiter's record is not known to lack anything.
func (a *Arbiter) Intact() bool { return a.intact }

// Abstains reports whether no replica relies on the arbiter's answers, because it has lost its record and has too few witnesses.
// The caller then stores nothing, so that a disk which is put back is not taken for an older copy.
func (a *Arbiter) Abstains() bool { return a.round == 0 && !a.intact }

// Incarnation returns the arbiter's own, which its polls must name once it is stored.
func (a *Arbiter) Incarnation() Incarnation { return a.note.Incarnations[ArbitersRank] }

// hearOf takes the incarnations that a replica knows.
func (a *Arbiter) hearOf(all Incarnations) {
	if all[ArbitersRank] > a.Incarnation() {
		*a = Arbiter{note: a.note}
	}
	a.note.Incarnations.merge(all)
}

// Verified reports whether the arbiter has ceased to need the replicas' testimony.
func (a *Arbiter) Verified() bool { return a.verified }

// OnTestimony takes a replica's answer to a question that was sent since the arbiter started. rank is the replica's place in Incarnations.
//
// A floor may end in entries that are never committed. So it is not stored, and later answers may lower it.
func (a *Arbiter) OnTestimony(rank int, t Testimony) {
	a.hearOf(t.Note.Incarnations)
	if !t.Witness || a.verified || t.Note.Incarnations[ArbitersRank] != a.Incarnation() {
		return
	}
	a.note.merge(t.Note)
	if !a.testified[rank] || t.Floor.Before(a.floors[rank]) {
		a.testified[rank] = true
		a.floors[rank] = t.Floor
	}
	switch floor, known := a.witnessed(); {
	case !known:
	case a.round < claimRounds:
		*a = Arbiter{note: a.note, intact: a.intact, round: a.round + 1}
		a.note.Incarnations[ArbitersRank]++
	case floor == a.note.Committed:
		*a = Arbiter{note: a.note, intact: true, verified: true}
	}
}

// floor returns how far a log must reach to hold all that the arbiter has accepted.
func (a *Arbiter) floor() (floor Position, known bool) {
	if a.round < claimRounds {
		return a.note.Committed, a.verified
	}
	return a.witnessed()
}

// witnessed returns the floor by this round's testimony. The longer of any two witnesses' logs reaches it.
func (a *Arbiter) witnessed() (floor Position, known bool) {
	for i, first := range a.floors {
		for j, second := range a.floors[:i] {
			if both := later(first, second); a.testified[i] && a.testified[j] && (!known || both.Before(floor)) {
				floor = both
				known = true
			}
		}
	}
	return later(floor, a.note.Committed), known
}

// Accept takes a note of what two replicas have stored, and reports whether that now counts. It does not if the arbiter
// knows of a later incarnation than the sender did, because one of the two may have forgotten its part.
func (a *Arbiter) Accept(n Note) bool {
	a.hearOf(n.Incarnations)
	if _, known := a.floor(); !known || a.note.Incarnations != n.Incarnations {
		return false
	}
	a.note.merge(n)
	return true
}

// Testify takes the incarnations that a replica knows, and returns what the arbiter knows.
func (a *Arbiter) Testify(incarnations Incarnations) Testimony {
	a.hearOf(incarnations)
	floor, known := a.floor()
	return Testimony{Note: a.note, Floor: floor, Witness: known, Intact: a.intact}
}

// Rank returns the place of a replica in Incarnations.
func Rank(replicas []uint64, id uint64) int {
	return len(slices.DeleteFunc(slices.Clone(replicas), func(other uint64) bool { return other >= id }))
}
