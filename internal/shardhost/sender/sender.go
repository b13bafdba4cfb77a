// Package sender delivers a leader's envelopes to other shards, and answers the callers of its commands.
//
// The two belong together, because a reply waits at its barrier until the envelopes that its request has set off are
// acknowledged. sender.go has the protocol, and replies.go the way of a reply.
package sender

import (
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// window bounds the envelopes in flight to one shard. An envelope weighs one unit, and one more for each
// KiB. What does not fit stays in the outbox, so a shard that is down costs little memory and does not
// delay the envelopes for others.
const window = 2048

// maxWaiting is the part of the window that may wait for the receiver's barriers, as a Settle does. A
// barrier ends only when other envelopes get through, so a window full of waiting envelopes could
// deadlock. The rest is told not to wait, and is sent again when there is room, or else after a pause that doubles from
// firstAskAgain to askAgainAfter. So a barrier that ends soon is settled soon, however many long ones there are.
const (
	maxWaiting, maxNextToWait    = window / 4, 16 * window
	firstAskAgain, askAgainAfter = 20 * time.Millisecond, 500 * time.Millisecond
)

const (
	// A topic with less than topicShare in flight is not held up by a window that other topics have filled.
	// maxLoad bounds the load of all topics together.
	topicShare, maxLoad = window / 8, 2 * window
	// postponeFor is how long a topic's envelopes stay in the outbox after the receiver has refused one.
	postponeFor = 500 * time.Millisecond
	// maxPassedOver bounds the postponed envelopes for one shard that are read in each tick.
	maxPassedOver = 4 * window
)

// A Sender delivers a shard's envelopes to other shards, at least once.
//
// No transaction spans two shards. So a command stores an envelope in the outbox, in the same commit as
// its other effects. The invariant is that the envelope stays there until the receiver has logged it, and
// that at most one attempt to send it is in flight from this leader. The steps are:
//
//  1. Send gets the envelopes of each commit, and transmit hands them to the node, which forwards them to
//     the receiver's leader.
//  2. The receiver logs the envelope and replies with an ack. It recognizes repeats.
//  3. confirm logs a confirmation in this shard, and applying that removes the envelope.
//
// If a step fails or the window is full, the destination is marked as having a backlog, and catchUp later
// finds the envelope in the outbox. A new leader begins in the same way.
type Sender struct {
	*term.Term
	replies       pendingReplies
	directReplies directReplier
	owedCalls     owedCalls

	// destinations has each shard that was written to, by its first slot. all has them in a fixed order, which
	// a simulation needs.
	destinations map[uint32]*destination
	all          []*destination
	// inFlight has the serial numbers of the envelopes that are sent and not yet confirmed in the log.
	inFlight map[uint64]struct{}
	// pauses has the last pause of each envelope that retrySoon has kept back.
	pauses map[uint64]time.Duration

	// bundles has those that dispatch has begun.
	bundles []bundle
	// These gather for the next command of confirmations.
	confirmations []byte
	confirming    []*inFlightEnvelope
	ackedBarriers []uint64
	// unlogged has the confirmations of each barrier's envelopes, from their acks until they are logged.
	unlogged map[uint64][]*record.Confirmation
}

// A destination is the state of the traffic to one other shard.
type destination struct {
	slots keys.Range
	// load is the weight in flight, and waiting the part of it that maxWaiting bounds.
	load, waiting int
	// resting counts the envelopes that are kept back before they are sent again; see retryLater.
	resting int
	// nextToWait has a function for each resting Settle, which sends it at once unless its rest is over already.
	nextToWait []func()
	// retries is the part of the window that the backlog may fill. What waits for a barrier does not count.
	retries flow.RetryWindow
	// backlog says that the outbox has envelopes for these slots that are not in flight. The outbox is then
	// scanned from its start. scanning says that a scan has stopped at cursor and is to go on.
	backlog, scanning bool
	cursor            []byte
	// passedOver counts the postponed envelopes that scans have read since the last tick.
	passedOver int
	// topicLoads has each topic's part of load, and postponed the topics that the shard has lately refused.
	// plainLoad is the part of the zero topic.
	topicLoads map[topic]int
	plainLoad  int
	postponed  map[topic]bool
}

// A topic is the envelopes that share a fate when there are too many of them: the calls of one process,
// or the signals of one name. The zero topic has all the other envelopes, and is never postponed.
type topic struct {
	kind topicKind
	name string
}

type topicKind uint8

const (
	callTopic topicKind = iota + 1
	throwTopic
	signalTopic
)

func topicOf(envelope *record.Envelope) topic {
	switch {
	case envelope == nil:
		return topic{}
	case envelope.Call != nil && !envelope.Call.Cancelled:
		return topic{callTopic, envelope.Binding.GetId()}
	case envelope.BroadcastRequest != nil && !envelope.BroadcastRequest.Confirmed:
		return topic{throwTopic, envelope.BroadcastRequest.Name}
	case envelope.Signal != nil:
		return topic{signalTopic, envelope.Signal.Name}
	case envelope.FanoutResult != nil:
		return topic{signalTopic, envelope.FanoutResult.Name}
	default:
		return topic{}
	}
}

// hasRoomFor reports whether a new envelope may be sent ahead of any backlog, which is left half of the window.
// Very many topics could fill even maxLoad, so the zero topic has its share beyond that.
func (dest *destination) hasRoomFor(t topic) bool {
	if t.kind == 0 {
		return dest.load < window/2 || dest.plainLoad < topicShare
	}
	return dest.load < window/2 || dest.topicLoads[t] < topicShare && dest.load < maxLoad
}

// hasRoomToCancel gives the cancellation of a call room beyond the window, because the window may be full
// of the calls that it is to stop.
func (dest *destination) hasRoomToCancel(envelope *record.Envelope) bool {
	return envelope.GetCall().GetCancelled() && dest.load < window+window/4
}

func (dest *destination) retriesAreFull() bool {
	return dest.load-dest.waiting >= dest.retries.Size()
}

func (dest *destination) addLoad(t topic, weight int) {
	dest.load += weight
	if t.kind == 0 {
		dest.plainLoad += weight
		return
	}
	dest.topicLoads[t] += weight
	if dest.topicLoads[t] == 0 {
		delete(dest.topicLoads, t)
	}
}

// An inFlightEnvelope is the share of the window that one sent envelope holds.
type inFlightEnvelope struct {
	shard.Outgoing
	destination *destination
	topic       topic
	// askAgainAfter is set if the envelope is to be sent again, although its ack is logged.
	askAgainAfter time.Duration
	// waiting equals weight if the envelope may wait for a barrier, and is zero otherwise.
	weight, waiting int
}

// New returns the Sender of a term, which has found the envelopes that earlier terms have left.
func New(t *term.Term) *Sender {
	s := &Sender{Term: t, destinations: map[uint32]*destination{}, inFlight: map[uint64]struct{}{}}
	s.replies.pending = map[uint64][]pendingReply{}
	s.directReplies.Term = t
	s.owedCalls.Term = t
	s.pauses = map[uint64]time.Duration{}
	s.unlogged = map[uint64][]*record.Confirmation{}
	s.findBacklogs(keys.Range{Last: keys.Slots - 1})
	return s
}

// findBacklogs marks each destination among some slots that has envelopes in the outbox. It takes one seek
// for each.
func (s *Sender) findBacklogs(slots keys.Range) {
	for slots.First <= slots.Last {
		found := uint32(keys.Slots)
		s.Shard.Outbox(slots, nil, func(envelope *record.Envelope) bool {
			found = envelope.Slot
			return false
		})
		if found == keys.Slots {
			return
		}
		dest := s.destination(found)
		dest.backlog = true
		slots.First = dest.slots.Last + 1
	}
}

// destination returns the destination that owns a slot, brought up to date with the catalog.
func (s *Sender) destination(slot uint32) *destination {
	slots := s.Node.Owner(slot)
	dest := s.destinations[slots.First]
	if dest == nil {
		dest = &destination{slots: slots, topicLoads: map[topic]int{}, postponed: map[topic]bool{}}
		dest.retries = flow.NewRetryWindow(window, window)
		s.destinations[slots.First] = dest
		s.all = append(s.all, dest)
	}
	if last := dest.slots.Last; slots.Last != last {
		// A move has begun or ended. The slots that now belong to another shard may have envelopes waiting.
		dest.slots = slots
		dest.backlog = true
		if slots.Last < last {
			s.findBacklogs(keys.Range{First: slots.Last + 1, Last: last})
		}
	}
	return dest
}

// Send takes the envelopes of a commit.
func (s *Sender) Send(envelopes ...shard.Outgoing) {
	for n := range envelopes {
		envelope := &envelopes[n]
		dest := s.destination(envelope.Slot)
		switch t := topicOf(envelope.Other); {
		case dest.postponed[t]:
		case dest.hasRoomFor(t) || dest.hasRoomToCancel(envelope.Other):
			s.dispatch(dest, envelope)
		default:
			dest.backlog = true
		}
	}
	s.transmitBundles()
}

// dispatch begins one attempt to deliver an envelope. The caller must then call transmitBundles.
func (s *Sender) dispatch(dest *destination, envelope *shard.Outgoing) {
	sent := inFlightEnvelope{Outgoing: *envelope, destination: dest, topic: topicOf(envelope.Other), weight: 1 + len(envelope.Encoded)/1024}
	if envelope.Other.GetSettle() != nil && dest.waiting+sent.weight <= maxWaiting {
		sent.waiting = sent.weight
	}
	dest.addLoad(sent.topic, sent.weight)
	dest.waiting += sent.waiting
	s.inFlight[envelope.Serial] = struct{}{}
	switch {
	case envelope.Other.GetLastSlot() > dest.slots.Last:
		// The envelope is for a range of slots that more than one shard now owns. This ack makes the shard
		// split it at the border.
		s.confirm(new(sent), shard.ProbableBorder(dest.slots.Last+1))
	case envelope.Other != nil && s.Shard.HoldsBack(envelope.Other):
		s.retrySoon(sent)
	case bundleKindOf(envelope) != notBundled:
		s.bundle(&sent)
	default:
		s.transmit([]inFlightEnvelope{sent})
	}
}

// transmit sends one envelope or a bundle as one command.
func (s *Sender) transmit(all []inFlightEnvelope) {
	first := &all[0]
	cmd := &record.Command{CannotWait: first.Other.GetSettle() != nil && first.waiting == 0}
	if !s.Shard.Slots.Contains(first.Slot) {
		cmd.DirectReplies = s.directRepliesFor(all)
	}
	s.Node.Deliver(first.Slot, first.Other.GetBinding(), commandWith(all, cmd), func(ack *record.Ack, outcome term.Outcome) {
		s.After(0, func() {
			for n := range all {
				s.onReply(&all[n], ackOf(n, ack), outcome)
			}
		})
	})
}

// onReply takes the outcome of an envelope that was sent in some command.
func (s *Sender) onReply(sent *inFlightEnvelope, ack *record.Ack, outcome term.Outcome) {
	dest := sent.destination
	switch {
	case ack.GetUnbundle():
		s.transmit([]inFlightEnvelope{*sent})
	case ack.GetAskAgain() && sent.Other.GetSettle() != nil:
		s.retrySoon(*sent)
	case ack.GetAskAgain():
		dest.retries.Accepted(sent.weight) // Otherwise these repeats could keep a small window full, and the backlog waiting.
		s.retryLater(*sent, askAgainAfter)
	case outcome == term.Logged:
		delete(s.pauses, sent.Serial)
		dest.retries.Accepted(sent.weight)
		s.onStored(sent, ack)
	case (outcome == term.Postponed || outcome == term.NoRoom) && sent.topic != topic{}:
		if outcome == term.Postponed && sent.topic.kind == callTopic {
			s.owedCalls.postponed(sent.Other.Call.Caller.Instance)
		}
		s.postpone(*sent)
	case outcome == term.StartsPostponed:
		if dest.resting >= manyThrows {
			s.owedCalls.postponed(sent.Other.BroadcastRequest.Thrower)
		}
		// Later signals of the name must go on, since running instances may be waiting for them.
		s.retryLater(*sent, askAgainAfter)
	default:
		dest.retries.Refused(s.Runtime.Now())
		s.endAttempt(*sent, false)
	}
}

// postpone keeps a refused envelope, and the others of its topic, in the outbox for a while.
func (s *Sender) postpone(sent inFlightEnvelope) {
	s.release(sent)
	if dest := s.destination(sent.Slot); !dest.postponed[sent.topic] {
		dest.postponed[sent.topic] = true
		s.After(postponeFor, func() {
			delete(dest.postponed, sent.topic)
			dest.backlog = true
		})
	}
}

// retrySoon is retryLater with a pause that doubles each time.
func (s *Sender) retrySoon(sent inFlightEnvelope) {
	pause := min(max(2*s.pauses[sent.Serial], firstAskAgain), askAgainAfter)
	s.pauses[sent.Serial] = pause
	s.After(0, func() { s.retryLater(sent, pause) })
}

// retryLater frees an envelope's share of the window, and keeps it from being sent for a while. The more
// envelopes rest like this, the longer they do, so that repeating them costs the receiver a bounded part of its time.
func (s *Sender) retryLater(sent inFlightEnvelope, pause time.Duration) {
	sent.destination.addLoad(sent.topic, -sent.weight)
	sent.destination.waiting -= sent.waiting
	sent.weight = 0
	sent.waiting = 0
	isSettle := sent.Other.GetSettle() != nil
	sent.Other = nil
	sent.Encoded = nil
	sent.destination.resting++
	retry := sync.OnceFunc(func() {
		sent.destination.resting--
		s.release(sent)
		if envelope := s.Shard.Unconfirmed(sent.Key, sent.Serial); envelope != nil {
			s.Send(shard.OutgoingOf(envelope))
		}
	})
	s.After(pause*time.Duration(1+sent.destination.resting/window), func() {
		retry()
		if sent.destination.resting == 0 {
			sent.destination.nextToWait = nil
		}
	})
	if isSettle && len(sent.destination.nextToWait) < maxNextToWait {
		sent.destination.nextToWait = append(sent.destination.nextToWait, retry)
	}
	s.catchUp(sent.destination)
}

// release takes an envelope out of flight.
func (s *Sender) release(sent inFlightEnvelope) {
	delete(s.inFlight, sent.Serial)
	sent.destination.addLoad(sent.topic, -sent.weight)
	sent.destination.waiting -= sent.waiting
	if dest := sent.destination; dest.load < 0 || dest.waiting < 0 {
		bookkeeping.Broken("shard %d: envelope %d leaves the window to slot %d with a load of %d, and %d waiting",
			s.ID, sent.Serial, dest.slots.First, dest.load, dest.waiting)
		dest.load = max(0, dest.load)
		dest.waiting = max(0, dest.waiting)
	}
}

// endAttempt ends an attempt. An envelope that was not confirmed becomes part of the backlog.
func (s *Sender) endAttempt(sent inFlightEnvelope, confirmed bool) {
	s.release(sent)
	if !confirmed {
		s.destination(sent.Slot).backlog = true
	}
}

// Tick goes on with the backlogs.
func (s *Sender) Tick() {
	for _, dest := range s.all {
		dest.passedOver = 0
		if dest.backlog || dest.scanning {
			s.destination(dest.slots.First) // Its shard may have split.
		}
		s.catchUp(dest)
	}
}

// catchUp sends a destination's backlog, as far as the window allows.
func (s *Sender) catchUp(dest *destination) {
	for len(dest.nextToWait) > 0 && dest.waiting < maxWaiting && dest.hasRoomFor(topic{}) {
		retry := dest.nextToWait[0]
		dest.nextToWait = dest.nextToWait[1:]
		retry()
	}
	if !dest.backlog && !dest.scanning || dest.load > window*3/4 || dest.retriesAreFull() || dest.passedOver >= maxPassedOver {
		return
	}
	if !dest.scanning {
		dest.backlog = false
		dest.cursor = nil
	}
	dest.scanning = false
	s.Shard.Backlog(dest.slots, dest.cursor, s.inFlight, func(envelope *record.Envelope) bool {
		if _, sent := s.inFlight[envelope.Serial]; !sent && !dest.postponed[topicOf(envelope)] {
			outgoing := shard.OutgoingOf(envelope)
			s.dispatch(dest, &outgoing)
		} else if !sent || envelope.BroadcastRequest != nil {
			// Those in flight are few, except for the thrown signals whose starts are postponed.
			dest.passedOver++
		}
		if dest.load >= window || dest.retriesAreFull() || dest.passedOver >= maxPassedOver {
			dest.scanning = true
			dest.cursor = shard.OutboxKey(envelope)
		}
		return !dest.scanning
	})
	s.transmitBundles()
}
