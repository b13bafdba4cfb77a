package commits

// result models one job, the wait that follows it, and one buffer with one message.
//
// The instance's leader sends a provisional subscription as soon as it admits a result, so that both shards commit at
// once. The caller's node acknowledges when the buffer owes the wait nothing, and the instance's reply names the wait.
type result struct {
	// here says for each call whether its variables lead to the modelled buffer. Calls that agree in this are repeats.
	here    []bool
	faults  uint8
	mistake mistake
	also    promise
}

const (
	forgetsDecline       mistake = "the reply names a wait for which an offer was declined"
	forgetsProbe         mistake = "an answer to the mailbox's question is not stored as a decline"
	declineInMemory      mistake = "only the leader remembers a decline"
	lateDeclineRemoves   mistake = "a late decline removes a confirmed subscription"
	lateProvisionalWins  mistake = "a late provisional subscription replaces a confirmed one"
	nameLacksKey         mistake = "a wait's name leaves out its correlation key"
	ignoresBuffered      mistake = "the mailbox says that it owes nothing although it has a message"
	repliesBeforeCommit  mistake = "the instance's leader names the wait before its commit"
	deliveredWhenOffered mistake = "a message counts as delivered to a provisional subscription"
)

type subscription uint8

const (
	absent subscription = iota
	provisional
	confirmed
)

type jobWorld struct {
	// These are the instance's rows. waitsHere says that the accepted result has led to the modelled buffer.
	done, waitsHere, declined, took bool
	// These are the buffer's rows. announced says that it has had the wait's ordinary update.
	subscription                 subscription
	announced, stored, delivered bool
	// These may be in the network, from their first sending on.
	provisionalSent, offerSent, declineSent bool

	messageAcknowledged bool
	calls               [4]jobCall
	faults              uint8
}

type jobCall struct {
	stage stage
	// owedNothing and named are the two halves of a fast acknowledgement.
	owedNothing, named bool
}

func (r result) steps(s jobWorld, to func(step, jobWorld)) {
	do := func(what string, who int, change func(*jobWorld)) {
		next := s
		change(&next)
		next.offerSent = next.offerSent || next.owes() && next.subscription != absent
		if next != s {
			to(step{what, who}, next)
		}
	}
	for c := range r.here {
		r.callSteps(&s, c, do)
	}
	r.bufferSteps(&s, do)
	r.offerSteps(&s, do)
	if s.faults < r.faults {
		r.faultSteps(do)
	}
}

func (s *jobWorld) owes() bool { return s.stored && !s.delivered }

const fastResult = "the node acknowledges result %d on hearing of both commits"

func (r result) callSteps(s *jobWorld, c int, do doer[jobWorld]) {
	end := func(outcome stage) func(*jobWorld) {
		return func(s *jobWorld) { s.calls[c] = jobCall{stage: outcome} }
	}
	it := s.calls[c]
	switch it.stage {
	case unsent:
		// This does not look at the job, so it covers a deposed leader with rows of any age.
		do("a leader admits result %d and subscribes provisionally", c, func(s *jobWorld) {
			s.calls[c] = jobCall{stage: admitted, named: r.mistake == repliesBeforeCommit}
			s.provisionalSent = s.provisionalSent || r.here[c]
		})
		return
	case admitted:
		do("the entry of result %d is lost, and it is refused", c, end(refused))
		do("the instance's shard commits result %d", c, func(s *jobWorld) { r.commit(s, c) })
	case committed:
		if !s.waitsHere || s.took || s.subscription == confirmed && !s.owes() {
			do("result %d gets the ordinary reply", c, end(acknowledged))
		}
	default:
		return
	}
	if r.here[c] {
		do("the mailbox commits the provisional subscription of result %d", c, func(s *jobWorld) {
			r.subscribeProvisionally(s)
			s.calls[c].owedNothing = it.owedNothing || !s.owes() || r.mistake == ignoresBuffered
		})
	}
	if it.owedNothing && it.named {
		do(fastResult, c, end(acknowledged))
	}
}

func (r result) commit(s *jobWorld, c int) {
	if s.done && s.waitsHere != r.here[c] {
		s.calls[c] = jobCall{stage: refused}
		return
	}
	s.calls[c].stage = committed
	// A repeat names no wait, because the job's row has gone, and any decline with it.
	s.calls[c].named = !s.done && (!s.declined || r.mistake == forgetsDecline)
	s.done = true
	s.declined = false
	s.waitsHere = r.here[c]
}

func (r result) subscribeProvisionally(s *jobWorld) {
	if s.subscription == absent || r.mistake == lateProvisionalWins {
		s.subscription = provisional
	}
}

func (r result) bufferSteps(s *jobWorld, do doer[jobWorld]) {
	do("the mailbox commits the message", nobody, func(s *jobWorld) {
		s.stored = true
		s.delivered = s.delivered || s.subscription == provisional && r.mistake == deliveredWhenOffered
	})
	if s.delivered || s.stored && s.subscription == absent {
		do("the message is acknowledged", nobody, func(s *jobWorld) { s.messageAcknowledged = true })
	}
	if s.provisionalSent {
		do("the mailbox commits a late provisional subscription", nobody, r.subscribeProvisionally)
	}
	if s.waitsHere && !s.took && !s.announced {
		do("the ordinary update confirms the wait", nobody, func(s *jobWorld) {
			s.announced = true
			s.subscription = confirmed
		})
	}
	if s.declineSent && (s.subscription == provisional || r.mistake == lateDeclineRemoves) {
		do("the mailbox commits a decline", nobody, func(s *jobWorld) { s.subscription = absent })
	}
	if s.took {
		do("the mailbox hears that the message is taken", nobody, func(s *jobWorld) {
			s.delivered = true
			s.subscription = absent
		})
	}
}

// offerSteps is the instance's side of an offer, and of the buffer's question about a subscription that stays provisional.
func (r result) offerSteps(s *jobWorld, do doer[jobWorld]) {
	decline := func(stores bool) func(*jobWorld) {
		return func(s *jobWorld) {
			s.declineSent = true
			s.declined = s.declined || stores && !s.done
		}
	}
	if s.waitsHere || s.done && r.mistake == nameLacksKey {
		if s.offerSent {
			do("the wait takes the offer", nobody, func(s *jobWorld) { s.took = true })
		}
		return
	}
	if s.offerSent {
		do("the instance declines the offer", nobody, decline(true))
	}
	if s.subscription == provisional {
		do("the mailbox asks, and the instance has no such wait", nobody, decline(r.mistake != forgetsProbe))
	}
}

func (r result) faultSteps(do doer[jobWorld]) {
	// The decline is in the job's slot, so a split takes it along.
	do("the instance changes its leader or its shard", nobody, func(s *jobWorld) {
		s.faults++
		s.declined = s.declined && r.mistake != declineInMemory
	})
	// Offers and declines are in outboxes, and so in the backup.
	do(restore, nobody, func(s *jobWorld) {
		s.faults++
		s.provisionalSent = false
		for c, it := range s.calls {
			s.calls[c] = jobCall{stage: it.stage.cutOff()}
		}
	})
}

func (r result) broken(s jobWorld) promise {
	explained := !s.done
	for c, here := range r.here {
		accepted := s.done && s.waitsHere == here
		switch stage := s.calls[c].stage; {
		case stage == acknowledged && !accepted:
			return lost
		case stage == acknowledged && here && s.messageAcknowledged && !s.took:
			return missed
		case accepted && stage != unsent && stage != refused:
			explained = true
		}
	}
	switch {
	case !explained:
		return refusedTookEffect
	case s.took && !s.waitsHere:
		return wrongTaker
	case s.delivered && !s.took:
		return uncommittedSeen
	case s.announced && !s.took && s.subscription == absent:
		return waitNeverConfirmed
	case r.also == needsAnotherShard && s.owes() && !s.messageAcknowledged && s.subscription == provisional && s.calls[0].stage == refused:
		return needsAnotherShard
	default:
		return kept
	}
}
