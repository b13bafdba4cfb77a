package arbiter

// Parties 0, 1 and 2 are the replicas. The steps call them A, B and C, and the arbiter X.
const (
	arbiter = 3
	parties = 4
)

// A set has one bit for each party.
type set uint8

const allReplicas set = 0b111

func setOf(members ...int) (s set) {
	for _, p := range members {
		s |= 1 << p
	}
	return s
}

func (s set) has(p int) bool        { return s&(1<<p) != 0 }
func (s set) covers(other set) bool { return s&other == other }

// A log holds the term of each entry. A term has one leader, so that identifies the entry.
type log struct {
	terms  [11]uint8
	length uint8
}

// A position orders logs as Raft's elections do.
type position uint16

func (l *log) end() position {
	if l.length == 0 {
		return 0
	}
	return position(l.terms[l.length-1])<<8 | position(l.length)
}

func (l *log) add(term uint8) {
	l.terms[l.length] = term
	l.length++
}

func (l *log) contains(prefix *log) bool {
	return l.length >= prefix.length && string(l.terms[:prefix.length]) == string(prefix.terms[:prefix.length])
}

// A note says that the replicas of the in-sync set hold all that is committed. That stays true until there is a later note.
// The zero note names no replica.
type note struct {
	term, serial uint8
	inSync       set
}

func later(a, b note) note {
	if a.term > b.term || a.term == b.term && a.serial > b.serial {
		return a
	}
	return b
}

// A disk is what survives a reboot. A party has always spent its vote in its term. The arbiter's log stays empty.
type disk struct {
	term uint8
	note note
	log  log
}

type phase uint8

const (
	// A verified party holds all that it has ever acknowledged.
	verified phase = iota
	// A rebooted party does not know whether it does, and takes part only in recoveries.
	rebooted
	// A replica that is catching up knows how far its log must reach, which is its floor.
	catchingUp
)

type purpose uint8

const (
	election purpose = iota + 1
	recovery
)

// A round is an election or a recovery that has one of its two answers.
type round struct {
	purpose purpose
	first   uint8
	// outdated stands for incarnation numbers. It holds the parties which know that the first has rebooted since it answered.
	outdated set
	// floor is a first witness's testimony, and older says that it came from an older copy.
	floor position
	older bool
}

type party struct {
	disk
	phase phase
	floor position
	round round
	leads bool
	// acks holds the parties that have acknowledged a leader's whole log and its latest note.
	acks set
	// lost says that the party knows its disk to have been emptied. Both it and older last until it is verified.
	lost bool
	// older says that the disk is an older copy. No party can see this, so only the fault model reads it.
	older bool
}

func (p *party) runs() bool { return p.phase != rebooted }

// enter moves the party to a term, which ends whatever it had begun.
func (p *party) enter(term uint8) {
	p.term = term
	p.leads = false
	p.acks = 0
	p.round = round{}
}

func (p *party) verifyIfCaughtUp() {
	if p.phase == catchingUp && p.log.end() >= p.floor {
		p.phase = verified
		p.floor = 0
		p.lost = false
		p.older = false
	}
}

// A violation is a broken property.
type violation uint8

const (
	lostEntry violation = iota + 1
	twoLeaders
	noProgress
)

func (v violation) String() string {
	return [...]string{"nothing is wrong", "an acknowledged entry is lost", "a term has two leaders", "a group that should go on waits"}[v]
}

// A world is one state of the search.
type world struct {
	party [parties]party
	// copied is the copy that was taken of a disk, if copyOf names a party.
	copied disk
	copyOf set
	// sealed says that a leader has logged the group's end, and seal is the log up to there.
	sealed, successor bool
	seal              log

	// The other fields are the observer's.
	acknowledged log
	ledTerms     uint64
	violation    violation
	mistake      mistake
	left         budget
}

// firstState is the log with which any group begins.
var firstState = log{terms: [11]uint8{1}, length: 1}

// newWorld returns a healthy group, which replica 0 leads.
func newWorld(left budget, planted mistake) world {
	w := world{acknowledged: firstState, ledTerms: 1 << 1, mistake: planted, left: left}
	for i := range w.party {
		w.party[i].disk = w.firstDisk(i)
	}
	w.party[0].leads = true
	w.party[0].acks = allReplicas | setOf(arbiter)
	return w
}

// firstDisk returns what a party stored when the search began to watch this group.
func (w *world) firstDisk(i int) disk {
	d := disk{term: 1, note: note{term: 1, inSync: allReplicas}}
	if i != arbiter && !w.successor {
		d.log = firstState
	}
	return d
}
