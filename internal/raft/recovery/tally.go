package recovery

// A Tally counts the answers that a candidate or a leader has had in one term, in a group that has an arbiter; see arbiter.go.
//
// An answer says that a replica has entered the term, and how far it has the leader's log. It counts only while no
// later incarnation of that replica is known.
type Tally struct {
	Term    uint64
	answers [maxPeers + 1]answer
	// confirmed says that three parties have known of the term, and settled up to which index they have known of the log.
	confirmed bool
	settled   uint64
}

type answer struct {
	given       bool
	incarnation Incarnation
	index       uint64
}

// Count takes the answer of a replica, which may be the candidate or leader itself. The index of a vote or a refusal is zero.
func (t *Tally) Count(rank int, incarnation Incarnation, index uint64) {
	if a := &t.answers[rank]; !a.given || incarnation > a.incarnation {
		*a = answer{true, incarnation, index}
	} else if incarnation == a.incarnation {
		a.index = max(a.index, index)
	}
}

// Acknowledged returns how far a replica has said that it has the log, and whether it has answered at all.
func (t *Tally) Acknowledged(rank int, known Incarnations) (index uint64, answered bool) {
	if a := t.answers[rank]; a.given && a.incarnation == known[rank] {
		return a.index, true
	}
	return 0, false
}

// Review settles what all three replicas have answered. It returns how far two of them have the log, and whether the
// third lacks some that is settled already.
func (t *Tally) Review(known Incarnations) (onTwo uint64, thirdLags bool) {
	a, first := t.Acknowledged(0, known)
	b, second := t.Acknowledged(1, known)
	c, third := t.Acknowledged(2, known)
	onAll := min(a, b, c)
	t.confirmed = t.confirmed || first && second && third
	t.settled = max(t.settled, onAll)
	return max(min(a, b), min(max(a, b), c)), onAll < t.settled
}

// OnAccepted takes a note of this term that the arbiter has accepted.
func (t *Tally) OnAccepted(n Note) {
	if n.Term == t.Term {
		t.confirmed = true
		t.settled = max(t.settled, n.Committed.Index)
	}
}

// Confirmed reports whether a candidate that has won a vote may lead.
func (t *Tally) Confirmed() bool { return t.confirmed }

// Settled returns the index up to which a leader may commit.
func (t *Tally) Settled() uint64 { return t.settled }
