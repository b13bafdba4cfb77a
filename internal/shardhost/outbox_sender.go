package shardhost

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// window bounds the envelopes in flight to one shard. An envelope weighs one unit, and one more for each
// KiB. What does not fit stays in the outbox, so a shard that is down costs little memory and does not
// delay the envelopes for others.
const window = 2048

// maxAtBarrier is the part of the window that may wait at the receiver's acknowledgement barriers. A
// barrier is released only when other envelopes get through, so a window full of waiting envelopes could
// deadlock. The rest is told not to wait, and is sent again after askAgainAfter.
const maxAtBarrier, askAgainAfter = window / 4, 500 * time.Millisecond

const (
	// A topic with less than topicShare in flight is not held up by a window that other topics have filled.
	// maxLoad bounds the load of all topics together.
	topicShare, maxLoad = window / 8, 2 * window
	// postponeFor is how long a topic's envelopes stay in the outbox after the receiver has refused one.
	postponeFor = 500 * time.Millisecond
	// maxPassedOver bounds the postponed envelopes for one shard that are read in each tick.
	maxPassedOver = 4 * window
)

// An outboxSender delivers a shard's envelopes to other shards, at least once.
//
// No transaction spans two shards. So a command stores an envelope in the outbox, in the same commit as
// its other effects. The invariant is that the envelope stays there until the receiver has logged it, and
// that at most one attempt to send it is in flight from this leader. The steps are:
//
//  1. send gets the envelopes of each commit, and dispatch hands each to the node, which forwards it to
//     the receiver's leader.
//  2. The receiver logs the envelope and replies with a receipt. It recognizes repeats.
//  3. confirm logs a confirmation in this shard, and applying that removes the envelope.
//
// If a step fails or the window is full, the destination is marked as having a backlog, and catchUp later
// finds the envelope in the outbox. A new leader begins in the same way.
type outboxSender struct {
	*leaderState
	// destinations has each shard that was written to, by its first slot. all has them in a fixed order, which
	// a simulation needs.
	destinations map[uint32]*destination
	all          []*destination
	// inFlight has the serial numbers of the envelopes that are sent and not yet confirmed in the log.
	inFlight map[uint64]struct{}

	// These gather for the next command of confirmations.
	confirmations []*record.Confirmation
	confirming    []inFlightEnvelope
	// signalConfirmations has those of each signal's envelopes, from their receipts until they are logged.
	signalConfirmations map[uint64][]*record.Confirmation
}

// A destination is the state of the traffic to one other shard.
type destination struct {
	slots keys.Range
	// load is the weight in flight, and atBarrier the part of it that maxAtBarrier bounds.
	load, atBarrier int
	// resting counts the envelopes that are kept back before they are sent again; see retryLater.
	resting int
	// retries is the part of the window that the backlog may fill. What waits at a barrier does not count.
	retries flow.RetryWindow
	// backlog says that the outbox has envelopes for these slots that are not in flight. The outbox is then
	// scanned from its start. scanning says that a scan has stopped at cursor and is to go on.
	backlog, scanning bool
	cursor            []byte
	// passedOver counts the postponed envelopes that scans have read since the last tick.
	passedOver int
	// topicLoads has each topic's part of load, and postponed the topics that the shard has lately refused.
	topicLoads map[topic]int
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
	return dest.load < window/2 || dest.topicLoads[t] < topicShare && (dest.load < maxLoad || t == topic{})
}

// hasRoomToCancel gives the cancellation of a call room beyond the window, because the window may be full
// of the calls that it is to stop.
func (dest *destination) hasRoomToCancel(envelope *record.Envelope) bool {
	return envelope.Call.GetCancelled() && dest.load < window+window/4
}

func (dest *destination) retriesAreFull() bool {
	return dest.load-dest.atBarrier >= dest.retries.Size()
}

func (dest *destination) addLoad(t topic, weight int) {
	dest.load += weight
	dest.topicLoads[t] += weight
	if dest.topicLoads[t] == 0 {
		delete(dest.topicLoads, t)
	}
}

// An inFlightEnvelope is the share of the window that one sent envelope holds.
type inFlightEnvelope struct {
	destination *destination
	topic       topic
	slot        uint32
	serial      uint64
	// signal is the key of the signal that the envelope carries, or zero.
	signal uint64
	// atBarrier equals weight if the envelope may wait at a barrier, and is zero otherwise.
	weight, atBarrier int
}

func newOutboxSender(l *leaderState) *outboxSender {
	s := &outboxSender{leaderState: l, destinations: map[uint32]*destination{}, inFlight: map[uint64]struct{}{}}
	s.signalConfirmations = map[uint64][]*record.Confirmation{}
	s.findBacklogs(keys.Range{Last: keys.Slots - 1})
	return s
}

// findBacklogs marks each destination among some slots that has envelopes in the outbox. It takes one seek
// for each.
func (s *outboxSender) findBacklogs(slots keys.Range) {
	for slots.First <= slots.Last {
		found := uint32(keys.Slots)
		s.shard.Outbox(slots, nil, func(envelope *record.Envelope) bool {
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
func (s *outboxSender) destination(slot uint32) *destination {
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

// send takes the envelopes of a commit.
func (s *outboxSender) send(envelopes []*record.Envelope) {
	for _, envelope := range envelopes {
		dest := s.destination(envelope.Slot)
		switch t := topicOf(envelope); {
		case dest.postponed[t]:
		case dest.hasRoomFor(t) || dest.hasRoomToCancel(envelope):
			s.dispatch(dest, envelope)
		default:
			dest.backlog = true
		}
	}
}

// dispatch makes one attempt to deliver an envelope.
func (s *outboxSender) dispatch(dest *destination, envelope *record.Envelope) {
	cmd := &record.Command{Envelope: envelope}
	sent := inFlightEnvelope{destination: dest, topic: topicOf(envelope), slot: envelope.Slot, serial: envelope.Serial, weight: 1 + envelope.SizeVT()/1024}
	sent.signal = envelope.Signal.GetKey()
	if mayWait := shard.MayWaitAtBarrier(envelope); mayWait && dest.atBarrier+sent.weight > maxAtBarrier {
		cmd.SkipBarrierWait = true
	} else if mayWait {
		sent.atBarrier = sent.weight
	}
	command, _ := cmd.MarshalVT()
	dest.addLoad(sent.topic, sent.weight)
	dest.atBarrier += sent.atBarrier
	s.inFlight[envelope.Serial] = struct{}{}
	if envelope.LastSlot > dest.slots.Last {
		// The envelope is for a range of slots that more than one shard now owns. This receipt makes the shard
		// split it at the border.
		s.confirm(sent, envelope, shard.ProbableBorder(dest.slots.Last+1))
		return
	}
	s.Node.Deliver(envelope.Slot, envelope.Binding, command, func(receipt *record.Receipt, outcome Outcome) {
		s.after(0, func() {
			switch {
			case receipt.GetAskAgain():
				s.retryLater(sent)
			case outcome == Logged:
				dest.retries.Accepted(sent.weight)
				s.confirm(sent, envelope, receipt)
			case outcome == Postponed && sent.topic != topic{}:
				s.postpone(sent)
			case outcome == StartsPostponed:
				// Later signals of the name must go on, since running instances may be waiting for them.
				s.retryLater(sent)
			default:
				dest.retries.Refused(s.Runtime.Now())
				s.settle(sent, false)
			}
		})
	})
}

// postpone keeps a refused envelope, and the others of its topic, in the outbox for a while.
func (s *outboxSender) postpone(sent inFlightEnvelope) {
	s.release(sent)
	if dest := s.destination(sent.slot); !dest.postponed[sent.topic] {
		dest.postponed[sent.topic] = true
		s.after(postponeFor, func() {
			delete(dest.postponed, sent.topic)
			dest.backlog = true
		})
	}
}

// retryLater frees an envelope's share of the window, and keeps it from being sent for askAgainAfter. The more
// envelopes rest like this, the longer they do, so that repeating them costs the receiver a bounded part of its time.
func (s *outboxSender) retryLater(sent inFlightEnvelope) {
	sent.destination.addLoad(sent.topic, -sent.weight)
	sent.weight = 0
	sent.destination.resting++
	s.after(askAgainAfter*time.Duration(1+sent.destination.resting/window), func() {
		sent.destination.resting--
		s.settle(sent, false)
	})
	s.catchUp(sent.destination)
}

// confirm queues a confirmation. Those that arrive together are logged as one command.
func (s *outboxSender) confirm(sent inFlightEnvelope, envelope *record.Envelope, receipt *record.Receipt) {
	if len(s.confirming) == 0 {
		s.after(0, s.logConfirmations)
	}
	if envelope.Signal != nil && sent.destination.load >= window/2 {
		receipt = cmp.Or(receipt, new(record.Receipt))
		receipt.Crowded = true
	}
	s.confirming = append(s.confirming, sent)
	confirmation := shard.Confirmation(envelope, receipt)
	s.confirmations = append(s.confirmations, confirmation)
	if sent.signal != 0 {
		s.signalConfirmations[sent.signal] = append(s.signalConfirmations[sent.signal], confirmation)
	}
}

// signalsIn returns the keys of the signals that some envelopes carry.
func signalsIn(batch []inFlightEnvelope) (signals []uint64) {
	for _, sent := range batch {
		if sent.signal != 0 {
			signals = append(signals, sent.signal)
		}
	}
	slices.Sort(signals)
	return slices.Compact(signals)
}

// acknowledgeEarly answers the broadcasts whose last receipts have come, one commit before their barriers end.
func (s *outboxSender) acknowledgeEarly(signals []uint64) {
	for _, signal := range signals {
		if s.barriers.holds(signal) && s.shard.IsDeliveredEverywhere(signal, s.signalConfirmations[signal]) {
			s.barriers.release(signal)
		}
	}
}

// forgetSettled removes the confirmations of some signals that have been logged, or have failed to be.
func (s *outboxSender) forgetSettled(signals []uint64) {
	for _, signal := range signals {
		s.signalConfirmations[signal] = slices.DeleteFunc(s.signalConfirmations[signal], func(c *record.Confirmation) bool {
			_, inFlight := s.inFlight[c.Serial]
			return !inFlight
		})
		if len(s.signalConfirmations[signal]) == 0 {
			delete(s.signalConfirmations, signal)
		}
	}
}

func (s *outboxSender) logConfirmations() {
	batch := s.confirming
	signals := signalsIn(batch)
	s.propose(&record.Command{Confirmations: s.confirmations}, func(ok bool) {
		for _, sent := range batch {
			s.settle(sent, ok)
		}
		s.forgetSettled(signals)
		if ok {
			for _, sent := range batch {
				s.catchUp(sent.destination)
			}
		}
	})
	s.acknowledgeEarly(signals)
	s.confirming = make([]inFlightEnvelope, 0, min(len(batch), window))
	s.confirmations = s.confirmations[:0]
}

// release takes an envelope out of flight.
func (s *outboxSender) release(sent inFlightEnvelope) {
	delete(s.inFlight, sent.serial)
	sent.destination.addLoad(sent.topic, -sent.weight)
	sent.destination.atBarrier -= sent.atBarrier
	if dest := sent.destination; dest.load < 0 || dest.atBarrier < 0 {
		panic(fmt.Sprintf("shard %d: envelope %d leaves the window to slot %d with a load of %d, and %d at barriers",
			s.ID, sent.serial, dest.slots.First, dest.load, dest.atBarrier))
	}
}

// settle ends an attempt. An envelope that was not confirmed becomes part of the backlog.
func (s *outboxSender) settle(sent inFlightEnvelope, confirmed bool) {
	s.release(sent)
	if !confirmed {
		s.destination(sent.slot).backlog = true
	}
}

func (s *outboxSender) tick() {
	for _, dest := range s.all {
		dest.passedOver = 0
		if dest.backlog || dest.scanning {
			s.destination(dest.slots.First) // Its shard may have split.
		}
		s.catchUp(dest)
	}
}

// catchUp sends a destination's backlog, as far as the window allows.
func (s *outboxSender) catchUp(dest *destination) {
	if !dest.backlog && !dest.scanning || dest.load > window*3/4 || dest.retriesAreFull() || dest.passedOver >= maxPassedOver {
		return
	}
	if !dest.scanning {
		dest.backlog = false
		dest.cursor = nil
	}
	dest.scanning = false
	s.shard.Outbox(dest.slots, dest.cursor, func(envelope *record.Envelope) bool {
		if _, sent := s.inFlight[envelope.Serial]; !sent && !dest.postponed[topicOf(envelope)] {
			s.dispatch(dest, envelope)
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
}
