package commits

import "slices"

// publication models one buffer, two waits on another shard, and the calls that publish to that buffer.
//
// The buffer commits a grant to its only wait. A leader that knows of the grant offers a publication to that wait
// as soon as it admits it, so that both shards commit at once. The caller's node acknowledges when it has heard of both commits.
type publication struct {
	// sends has what each call publishes. Equal elements are a client's repeats.
	sends []message
	// twoProcesses says that the waits are of different processes, so that each is owed every message.
	twoProcesses bool
	// noGrants leaves only the protocol that the engine has today.
	noGrants bool
	// faults bounds the changes of leader, splits and restores. Lost entries and refusals are not bounded.
	faults  uint8
	mistake mistake
	// also is a promise that the protocol is known to break, and that is checked only on request.
	also promise
}

const (
	refusesLostEntry     mistake = "a leader refuses a call whose entry was lost after its early offer"
	refusesWhenFull      mistake = "a full mailbox refuses an entry that was offered early"
	refusesUnderGrant    mistake = "a reused id is refused while a grant stands"
	acknowledgesBuffered mistake = "a buffered message is acknowledged while a grant stands"
	firstLoggedContent   mistake = "a reused id keeps the content that was logged first"
	firstLoggedGetsKey   mistake = "the reserved key goes to the message that is logged first"
	ignoresSecondWait    mistake = "the mailbox says logged although a second wait has come"
	offersPastGrant      mistake = "other processes get offers while a grant stands"
	grantsUsedBuffer     mistake = "a mailbox that has had a message gives a grant"
	splitDropsGrant      mistake = "a split leaves the grant behind"
	restoreDropsGrant    mistake = "a backup leaves out the grant"
	forgetsEarlyMessage  mistake = "the mailbox does not insert a message whose entry it lost"
	takenIsEnough        mistake = "the node acknowledges without the mailbox's commit"
	takenBeforeCommit    mistake = "the instance's leader says taken before its commit"
	takenIgnoresContent  mistake = "the instance says taken for any message under its grant"
)

// These steps are named in other files too.
const (
	cancellation        = "wait %d is cancelled"
	bufferCommit        = "the mailbox commits call %d"
	restore             = "the cluster is restored"
	fastAcknowledgement = "the node acknowledges call %d on hearing of both commits"
)

// A message is an id, which is never zero, and a content.
type message struct{ id, content uint8 }

// A grant names a wait. The zero grant is none.
type grant uint8

func grantTo(w int) grant   { return grant(w + 1) }
func (g grant) holder() int { return int(g) - 1 }

// reservedKey is the message key that comes with a grant. Any other message has its id as its key.
const reservedKey = 9

type world struct {
	box   buffer
	waits [2]wait
	calls [3]call
	// deposed is the grant that a former leader of the buffer still believes in.
	deposed grant
	faults  uint8
}

type buffer struct {
	// rows has the messages in their order.
	rows [2]row
	// subscribed has the waits that the buffer believes to be open, and offered what it has offered to each.
	subscribed [2]bool
	offered    [2]message
	grant      grant
}

type row struct {
	message
	key uint8
	// delivered has an element for each process.
	delivered [2]bool
}

type wait struct {
	opened, closed bool
	// confirmed says that the buffer owed it nothing, so that the request which opened it is acknowledged.
	confirmed bool
	// took is the journal. early says that this came by an early offer, and heard that the buffer knows of the closing.
	took         message
	early, heard bool
}

type call struct {
	stage stage
	// doomed says that a deposed leader has admitted it, so that its entry cannot commit.
	doomed bool
	// early is the grant under which it was offered early, and offerAdmitted says that the offer is in the instance's log, uncommitted.
	early         grant
	offerAdmitted bool
	// logged and taken are the two halves of a fast acknowledgement.
	logged, taken bool
	// key is the message key of its acknowledgement.
	key uint8
}

func (p publication) steps(s world, to func(step, world)) {
	do := func(what string, who int, change func(*world)) {
		next := s
		change(&next)
		p.advance(&next.box)
		if next != s {
			to(step{what, who}, next)
		}
	}
	for w := range s.waits {
		p.waitSteps(&s, w, do)
	}
	for c := range p.sends {
		p.bufferSteps(&s, c, do)
		p.earlyOfferSteps(&s, c, do)
		p.answerSteps(&s, c, do)
	}
	if s.faults < p.faults {
		p.faultSteps(do)
	}
}

func (p publication) processOf(w int) int {
	if p.twoProcesses {
		return w
	}
	return 0
}

// rowOf returns the row of an id, or else the first free one.
func (b *buffer) rowOf(id uint8) *row {
	return &b.rows[slices.IndexFunc(b.rows[:], func(r row) bool { return r.id == id || r.id == 0 })]
}

// owed returns the first message that a wait's process has not had.
func (p publication) owed(b *buffer, w int) message {
	for _, r := range b.rows {
		if !r.delivered[p.processOf(w)] {
			return r.message
		}
	}
	return message{}
}

// advance ends every commit of the buffer. It makes the ordinary offers, one at a time for each process.
func (p publication) advance(b *buffer) {
	for w, subscribed := range b.subscribed {
		busy := b.offered[w].id != 0 || !p.twoProcesses && b.offered[1-w].id != 0
		barred := b.grant != 0 && b.grant.holder() != w && (p.mistake != offersPastGrant || !p.twoProcesses)
		if subscribed && !busy && !barred {
			b.offered[w] = p.owed(b, w)
		}
	}
}

// waitSteps is today's protocol, with the giving and the end of a grant.
func (p publication) waitSteps(s *world, w int, do doer[world]) {
	switch it := s.waits[w]; {
	case !it.opened:
		do("wait %d opens and subscribes", w, func(s *world) {
			s.waits[w].opened = true
			s.box.subscribed[w] = true
			unused := s.box.rows[0].id == 0 || p.mistake == grantsUsedBuffer && p.owed(&s.box, w).id == 0
			if unused && !p.noGrants && !s.box.subscribed[1-w] {
				s.box.grant = grantTo(w)
			}
			s.waits[w].confirmed = p.owed(&s.box, w).id == 0
		})
	case !it.closed:
		do(cancellation, w, func(s *world) { s.waits[w] = wait{opened: true, closed: true} })
		if offer := s.box.offered[w]; offer.id != 0 {
			do("wait %d takes an ordinary offer", w, func(s *world) { s.waits[w] = wait{opened: true, closed: true, took: offer} })
		}
		if p.owed(&s.box, w).id == 0 {
			do("wait %d hears that it is owed nothing", w, func(s *world) { s.waits[w].confirmed = true })
		}
	case !it.heard:
		do("the mailbox hears that wait %d has closed", w, func(s *world) { p.hearClosing(s, w) })
	}
}

// hearClosing ends the wait's grant, if it has one. The journal decides which message came first, with which content.
func (p publication) hearClosing(s *world, w int) {
	b := &s.box
	it := &s.waits[w]
	it.heard = true
	b.subscribed[w] = false
	b.offered[w] = message{}
	if b.grant == grantTo(w) {
		b.grant = 0
	}
	if it.took.id == 0 {
		return
	}
	r := b.rowOf(it.took.id)
	if r.id == 0 && p.mistake == forgetsEarlyMessage {
		return
	}
	if it.early && (r.id == 0 || p.mistake != firstLoggedContent) {
		r.message = it.took
		r.key = reservedKey
	}
	r.delivered[p.processOf(w)] = true
}

// bufferSteps takes a call through the buffer's log.
func (p publication) bufferSteps(s *world, c int, do doer[world]) {
	switch it := s.calls[c]; it.stage {
	case unsent:
		do("the leader admits call %d", c, func(s *world) { s.calls[c] = call{stage: admitted} })
		if s.box.grant != 0 && (s.box.rows[0].id == 0 || p.mistake == grantsUsedBuffer) {
			do("the leader admits call %d and offers it early", c, func(s *world) { s.calls[c] = call{stage: admitted, early: s.box.grant} })
		}
		if s.deposed != 0 {
			do("a deposed leader admits call %d and offers it early", c, func(s *world) {
				s.calls[c] = call{stage: admitted, doomed: true, early: s.deposed}
			})
		}
	case admitted:
		// A leader that finds its entry replaced, or its slot gone, says today that nothing was stored.
		do("the entry of call %d is lost", c, func(s *world) { s.calls[c].giveUp(p.mistake == refusesLostEntry) })
		if !it.doomed {
			do("the mailbox has no room for call %d", c, func(s *world) { s.calls[c].giveUp(p.mistake == refusesWhenFull) })
			do(bufferCommit, c, func(s *world) { p.commit(s, c) })
		}
	}
}

// giveUp ends a call that the buffer has not stored.
func (c *call) giveUp(refusesAnyway bool) {
	if c.early == 0 || refusesAnyway {
		c.end(refused)
	} else {
		c.end(unknown)
	}
}

// end forgets all about a call but its outcome and its early offer, which may still be under way.
func (c *call) end(outcome stage) {
	*c = call{stage: outcome, early: c.early, offerAdmitted: c.offerAdmitted}
}

func (p publication) commit(s *world, c int) {
	b := &s.box
	it := &s.calls[c]
	it.stage = committed
	r := b.rowOf(p.sends[c].id)
	if r.id == 0 {
		*r = row{message: p.sends[c], key: p.sends[c].id}
		if p.mistake == firstLoggedGetsKey && b.grant != 0 && r == &b.rows[0] {
			r.key = reservedKey
		}
	}
	if it.early != 0 && it.early == b.grant && r.message == p.sends[c] {
		it.logged = !b.subscribed[1-b.grant.holder()] || p.mistake == ignoresSecondWait
	}
}

// earlyOfferSteps takes a call's early offer through the instance's log.
func (p publication) earlyOfferSteps(s *world, c int, do doer[world]) {
	it := s.calls[c]
	if it.early == 0 {
		return
	}
	waiting := it.stage == admitted || it.stage == committed
	if !it.offerAdmitted {
		do("the instance's leader admits the early offer of call %d", c, func(s *world) {
			s.calls[c].offerAdmitted = true
			s.calls[c].taken = it.taken || waiting && p.mistake == takenBeforeCommit
		})
		return
	}
	do("the instance's shard loses the early offer of call %d", c, func(s *world) { s.calls[c].offerAdmitted = false })
	do("the instance's shard commits the early offer of call %d", c, func(s *world) {
		s.calls[c].offerAdmitted = false
		w := &s.waits[it.early.holder()]
		if !w.closed {
			*w = wait{opened: true, closed: true, took: p.sends[c], early: true}
		}
		if waiting && w.early && (w.took == p.sends[c] || p.mistake == takenIgnoresContent) {
			s.calls[c].taken = true
		}
	})
}

// answerSteps gives a call its answer. The ordinary reply waits for the offers, as it does today, and for the grant's end.
func (p publication) answerSteps(s *world, c int, do doer[world]) {
	acknowledge := func(key uint8) func(*world) {
		return func(s *world) {
			s.calls[c].end(acknowledged)
			s.calls[c].key = key
		}
	}
	it := s.calls[c]
	if it.taken && (it.logged || p.mistake == takenIsEnough) {
		do(fastAcknowledgement, c, acknowledge(reservedKey))
	}
	if it.stage != committed {
		return
	}
	b := &s.box
	switch r := b.rowOf(p.sends[c].id); {
	case r.message != p.sends[c]:
		if b.grant == 0 || p.mistake == refusesUnderGrant {
			do("call %d is refused for reusing an id", c, func(s *world) { s.calls[c].end(refused) })
		}
	case b.grant == 0 && b.offered == [2]message{}:
		do("call %d gets the ordinary reply", c, acknowledge(r.key))
	case p.mistake == acknowledgesBuffered && !slices.Contains(b.offered[:], r.message):
		do("call %d is acknowledged as buffered", c, acknowledge(r.key))
	}
}

func (p publication) faultSteps(do doer[world]) {
	depose := func(s *world) {
		s.faults++
		if s.box.grant != 0 && s.box.rows[0].id == 0 {
			s.deposed = s.box.grant
		}
	}
	// The old leader's entries may yet be committed by the new one.
	do("the mailbox changes its leader", nobody, depose)
	// The old shard's later entries find the slot gone.
	do("the mailbox moves to a new shard", nobody, func(s *world) {
		depose(s)
		for c := range s.calls {
			s.calls[c].doomed = s.calls[c].stage == admitted
		}
		if p.mistake == splitDropsGrant {
			s.box.grant = 0
		}
	})
	do(restore, nobody, func(s *world) {
		s.faults++
		s.deposed = 0
		for c, it := range s.calls {
			s.calls[c] = call{stage: it.stage.cutOff(), key: it.key}
		}
		if p.mistake == restoreDropsGrant {
			s.box.grant = 0
		}
	})
}
