// Package attempts is an exhaustive model of how package router keeps a refusal final. The router's comments have
// the rules, and journal/2027-01-10-final-refusals.md has the results.
//
// One write makes up to three attempts. Its slot has three reigns in turn: two terms of one group, and then a term of
// that group's successor, which another of the caller's lanes serves.
//
//   - Every call, reply and finding that has been sent can arrive at any later time, any number of times, or never.
//   - A call can reach any node, as it does through one that forwards it.
//   - A leader may go on believing that it leads. Its entry can be committed until a later reign has committed one.
//   - A run's windows can go at any time after its reign, by a restart or with its group.
//   - The caller can take any reign that has begun for the present one, also an earlier one than before.
//   - The shard may refuse the command for its state, and take a later attempt. It takes none twice.
package attempts

const reigns, successor, maxAttempts = 3, 2, 3

// A promise is named by the way in which it is broken.
type promise string

const (
	kept              promise = ""
	refusedTookEffect promise = "a refused request has taken effect"
	queuedTwice       promise = "the latest leader holds two attempts of one request"
	handedBack        promise = "a request returns to the lane of a group that has ended"
)

// A mistake is one rule done wrongly.
type mistake string

const (
	judgesCopies         mistake = "a leader judges every copy of an attempt"
	takesAnyTerm         mistake = "a leader takes a write that names another term"
	anyoneRefuses        mistake = "a node without the term's windows refuses for good"
	otherNodeEndsAttempt mistake = "such a node's refusal ends the attempt, in doubt"
	retriesAfterSilence  mistake = "silence alone ends an attempt"
	followsEarlierTerm   mistake = "an open attempt is replaced for an earlier term"
	abandonsLightly      mistake = "an attempt is replaced without doubt"
	expiresLightly       mistake = "an open attempt's deadline causes no doubt"
	findsPendingEnded    mistake = "an inquiry finds an attempt ended that is still being served"
	findsUnseenEnded     mistake = "an inquiry finds an attempt ended that has yet to arrive"
	losesReplyLightly    mistake = "a lost reply causes no doubt"
	refusalSettles       mistake = "the refusal of one attempt ends the doubt of others"
	handOverDropsInDoubt mistake = "a request changes lanes without its doubt"
	handOverDropsNews    mistake = "the next lane is not told that the group has ended"
)

// A word is something that has been sent about an attempt.
type word uint8

const (
	// done and rejected come from the log.
	done word = 1 << iota
	rejected
	// overloaded and notLeader are final, and notHere says nothing.
	overloaded
	notLeader
	notHere
	inDoubt
	// ended is the finding of an inquiry.
	ended
)

type stage uint8

const (
	idle stage = iota
	queued
	// An entry is proposed if its leader was the latest, and else doomed: it can be committed, but not in its own term.
	proposed
	doomed
	// An orphan is an entry whose leader has stepped down.
	orphan
)

type attempt struct {
	// names is the reign that it names, and in the one that holds it.
	names, in uint8
	seen      bool
	stage     stage
	words     word
}

func (a attempt) pending() bool { return a.stage != idle && a.stage != orphan }

type outcome uint8

const (
	waiting outcome = iota
	refused
	acknowledgedOrUnknown
)

type state struct {
	// latest is the last reign that has begun, and committedIn the last that has committed an attempt.
	latest, committedIn uint8
	over, forgotten     [reigns]bool
	attempts            [maxAttempts]attempt
	tookEffect          bool

	// The rest is the caller's.
	made          uint8
	open, inDoubt bool
	// atSuccessor says which lane has the request, and told whether the successor's lane knows of the move.
	atSuccessor, told, handedBack bool
	outcome                       outcome
}

func (s *state) leads(reign uint8) bool { return reign <= s.latest && !s.over[reign] }

func (s *state) broken() promise {
	for i, a := range s.attempts {
		for _, b := range s.attempts[:i] {
			if a.pending() && b.pending() && a.in == s.latest && b.in == s.latest {
				return queuedTwice
			}
		}
	}
	if s.handedBack {
		return handedBack
	}
	if s.outcome == refused && s.tookEffect {
		return refusedTookEffect
	}
	return kept
}

// A step is one atomic action, on an attempt or a reign.
type step struct {
	what string
	on   uint8
}

type doer func(what string, on uint8, change func(*state))

func (m mistake) steps(s state, to func(step, state)) {
	do := func(what string, on uint8, change func(*state)) {
		next := s
		change(&next)
		next.dropUnheard()
		to(step{what, on}, next)
	}
	if s.outcome == acknowledgedOrUnknown {
		return // Whatever can still happen could also have happened before.
	}
	reignSteps(s, do)
	for i := range s.made {
		m.arrivalSteps(s, i, do)
		logSteps(s, i, do)
	}
	if s.outcome == waiting {
		m.sendingSteps(s, do)
	}
	if s.outcome == waiting && s.open {
		m.hearingSteps(s, do)
	}
}

// dropUnheard forgets the words that the caller would ignore, which makes the states far fewer.
func (s *state) dropUnheard() {
	for i := range s.made {
		if i+1 < s.made || !s.open || s.outcome != waiting {
			s.attempts[i].words = 0
		}
	}
}

func (a *attempt) answer(next stage, w word) {
	a.stage = next
	a.words |= w
}

func reignSteps(s state, do doer) {
	if s.latest < successor {
		do("a reign begins", s.latest+1, func(s *state) { s.latest++ })
	}
	for reign := range s.latest + 1 {
		if s.over[reign] {
			do("the windows are lost of reign", reign, func(s *state) { s.forgotten[reign] = true })
			continue
		}
		do("the leader steps down in reign", reign, func(s *state) {
			s.over[reign] = true
			for i := range s.attempts {
				if a := &s.attempts[i]; a.in == reign && a.stage == queued {
					a.answer(idle, notLeader)
				} else if a.in == reign && a.pending() {
					a.answer(orphan, inDoubt)
				}
			}
		})
	}
}

// arrivalSteps has a copy of an attempt arrive, or an inquiry about it.
func (m mistake) arrivalSteps(s state, i uint8, do doer) {
	a := s.attempts[i]
	say := func(what string, w word) { do(what, i, func(s *state) { s.attempts[i].words |= w }) }
	if m == otherNodeEndsAttempt { // Otherwise its refusal changes nothing but the route.
		say("a node that has not led its term refuses attempt", notHere)
	}
	if other := 1 - a.names; m == takesAnyTerm && a.names != successor && s.leads(other) && a.stage == idle {
		do("another term's leader queues attempt", i, func(s *state) { s.attempts[i] = attempt{a.names, other, a.seen, queued, a.words} })
	}
	if s.forgotten[a.names] {
		if m == anyoneRefuses {
			say("a later run refuses attempt", notLeader)
		}
		return
	}
	if a.seen && (!a.pending() || m == findsPendingEnded) || !a.seen && m == findsUnseenEnded {
		say("an inquiry finds the end of attempt", ended)
	}
	if a.seen && m != judgesCopies || a.stage != idle {
		return
	}
	judge := func(what string, stage stage, w word) {
		do(what, i, func(s *state) { s.attempts[i] = attempt{a.names, a.names, true, stage, a.words | w} })
	}
	judge("a full window gives up waiting for attempt", idle, 0)
	judge("its term's leader says that it serves nobody to attempt", idle, notLeader)
	if s.leads(a.names) {
		judge("the leader has no room for attempt", idle, overloaded)
		judge("the leader queues attempt", queued, 0)
	}
}

func logSteps(s state, i uint8, do doer) {
	switch a := s.attempts[i]; {
	case a.stage == queued:
		do("the leader sheds attempt", i, func(s *state) { s.attempts[i].answer(idle, overloaded) })
		do("the leader proposes attempt", i, func(s *state) {
			s.attempts[i].stage = proposed
			if a.in < s.latest {
				s.attempts[i].stage = doomed
			}
		})
	case (a.stage == proposed || a.stage == orphan) && a.in >= s.committedIn:
		commit := func(what string, w word) {
			do(what, i, func(s *state) {
				s.committedIn = a.in
				s.attempts[i].stage = idle
				s.tookEffect = w == done
				if a.stage == proposed {
					s.attempts[i].words |= w
				}
			})
		}
		commit("the shard takes attempt", done)
		if !s.tookEffect {
			commit("the shard rejects attempt", rejected)
		}
	}
}

func (s *state) finish() {
	s.outcome = refused
	if s.inDoubt {
		s.outcome = acknowledgedOrUnknown
	}
}

func (m mistake) sendingSteps(s state, do doer) {
	do("the deadline passes", 0, func(s *state) {
		s.inDoubt = s.inDoubt || s.open && m != expiresLightly
		s.finish()
	})
	if s.atSuccessor && !s.told {
		do("the successor's lane hands the request over", 0, func(s *state) { s.handedBack = true })
	}
	if s.open {
		// The reign that the caller then takes for the present one is free, so this covers a route that goes back.
		if names := s.attempts[s.made-1].names; names < s.latest || m == retriesAfterSilence || m == followsEarlierTerm && names > 0 {
			do("the caller gives up attempt", s.made-1, func(s *state) {
				s.open = false
				s.inDoubt = s.inDoubt || m != abandonsLightly
			})
		}
		return
	}
	for reign := range s.latest + 1 {
		if reign == successor && !s.atSuccessor {
			do("the request changes lanes", 0, func(s *state) {
				s.atSuccessor = true
				s.told = m != handOverDropsNews
				s.inDoubt = s.inDoubt && m != handOverDropsInDoubt
			})
		} else if s.atSuccessor == (reign == successor) && s.made < maxAttempts {
			do("an attempt leaves for reign", reign, func(s *state) {
				s.attempts[s.made].names = reign
				s.made++
				s.open = true
			})
		}
	}
}

// hearingSteps has the caller hear about its open attempt. It ignores what it hears about the others.
func (m mistake) hearingSteps(s state, do doer) {
	i := s.made - 1
	hear := func(w word, what string, change func(*state)) {
		if s.attempts[i].words&w != 0 {
			do(what, i, func(s *state) {
				s.open = false
				change(s)
			})
		}
	}
	hear(done, "the caller hears of the success of attempt", func(s *state) { s.outcome = acknowledgedOrUnknown })
	hear(rejected, "the caller hears of the rejection of attempt", func(s *state) { s.outcome = refused })
	// The caller may then try again or give up, as at a deadline.
	hear(overloaded|notLeader, "the caller hears of the refusal of attempt", func(s *state) { s.inDoubt = s.inDoubt && m != refusalSettles })
	hear(inDoubt, "the caller hears of the doubt of attempt", func(s *state) { s.inDoubt = true })
	hear(ended, "the caller gives up the reply to attempt", func(s *state) { s.inDoubt = s.inDoubt || m != losesReplyLightly })
	if m == otherNodeEndsAttempt {
		hear(notHere, "the caller hears from another node of attempt", func(s *state) { s.inDoubt = true })
	}
}
