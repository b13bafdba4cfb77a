package commits

// notices models another way to overlap a publication's commits, in which no instance moves before the buffer has committed.
//
// The leader that admits a publication sends the wait a notice instead of an offer. The instance commits only that the wait is
// in doubt, so that requests and reads queue. The message itself comes by today's protocol, which runs unchanged.
type notices struct {
	today publication
	// timersGoOn lets a timer end a doubt without the buffer's answer, as it must to fire in time while that shard is down.
	timersGoOn bool
}

const (
	questionDoesNotFence mistake = "the mailbox says logged after it has told the wait that nothing came"
	noticeBeforeCommit   mistake = "the instance's leader answers a notice before its commit"
	loggedBehindAnother  mistake = "the mailbox says logged for a message that is not the one on offer"
)

type noticeWorld struct {
	world
	// inDoubt is stored with each wait, and fenced with each subscription.
	inDoubt, fenced [2]bool
	notices         [3]notice
}

type notice struct {
	to grant
	// logged and noted are the two halves of a fast acknowledgement.
	logged, noted bool
}

func (n notices) steps(s noticeWorld, to func(step, noticeWorld)) {
	do := func(what string, who int, change func(*noticeWorld)) {
		next := s
		change(&next)
		next.forget()
		if next != s {
			to(step{what, who}, next)
		}
	}
	n.today.steps(s.world, func(ordinary step, next world) {
		if ordinary.what == cancellation && s.inDoubt[ordinary.who] {
			return
		}
		do(ordinary.what, ordinary.who, func(s *noticeWorld) {
			s.world = next
			n.follow(s, ordinary)
		})
	})
	for c := range n.today.sends {
		n.noticeSteps(&s, c, do)
	}
	for w, inDoubt := range s.inDoubt {
		if inDoubt && n.today.owed(&s.box, w).id == 0 {
			do("wait %d asks, and hears that nothing came", w, func(s *noticeWorld) {
				s.fenced[w] = n.today.mistake != questionDoesNotFence
				s.inDoubt[w] = false
			})
		}
		if inDoubt && n.timersGoOn {
			do("a timer of wait %d stops waiting for the mailbox", w, func(s *noticeWorld) { s.inDoubt[w] = false })
		}
	}
}

// forget drops what was kept for closed waits and for calls that have ended. Their notices may still be under way.
func (s *noticeWorld) forget() {
	for w, it := range s.waits {
		s.inDoubt[w] = s.inDoubt[w] && !it.closed
		s.fenced[w] = s.fenced[w] && !it.heard
	}
	for c, it := range s.calls {
		if it.stage != admitted && it.stage != committed {
			s.notices[c] = notice{to: s.notices[c].to}
		}
	}
}

// follow adds to a step of today's protocol.
func (n notices) follow(s *noticeWorld, ordinary step) {
	if ordinary.what == restore {
		clear(s.notices[:])
	}
	if c := ordinary.who; ordinary.what == bufferCommit && s.notices[c].to != 0 {
		w := s.notices[c].to.holder()
		onOffer := s.box.offered[w] == n.today.sends[c] || n.today.mistake == loggedBehindAnother
		s.notices[c].logged = onOffer && !s.fenced[w] && !s.box.subscribed[1-w]
	}
}

func (n notices) noticeSteps(s *noticeWorld, c int, do doer[noticeWorld]) {
	it := s.notices[c]
	if it.to == 0 {
		// Any wait that has ever opened will do, which covers a deposed leader with rows of any age.
		for w := range s.waits {
			if s.calls[c].stage == admitted && s.waits[w].opened {
				do("a leader sends a notice of call %d", c, func(s *noticeWorld) {
					s.notices[c] = notice{to: grantTo(w), noted: n.today.mistake == noticeBeforeCommit}
				})
			}
		}
		return
	}
	if w := it.to.holder(); !s.waits[w].closed {
		do("the instance's shard commits the notice of call %d", c, func(s *noticeWorld) {
			s.inDoubt[w] = true
			s.notices[c].noted = true
		})
	}
	if it.logged && it.noted {
		do(fastAcknowledgement, c, func(s *noticeWorld) {
			s.calls[c] = call{stage: acknowledged, key: s.box.rowOf(n.today.sends[c].id).key}
		})
	}
}

// broken excuses a wait in doubt for lacking the message that is on offer to it, since nothing can read or move it meanwhile.
func (n notices) broken(s noticeWorld) promise {
	for w, inDoubt := range s.inDoubt {
		if offer := s.box.offered[w]; inDoubt && offer.id != 0 {
			s.waits[w] = wait{opened: true, confirmed: s.waits[w].confirmed, took: offer}
		}
	}
	return n.today.broken(s.world)
}
