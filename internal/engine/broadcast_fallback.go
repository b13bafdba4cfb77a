package engine

import (
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	// fallbackAfter outlasts an election, and leaves most of the promised 5 s for the deliveries.
	fallbackAfter = 1500 * time.Millisecond
	// probeAfter is how long a shard may be silent before it is asked whether it can still commit.
	probeAfter = fallbackAfter / 2
	// maxFallbackLoad bounds the fallback's calls in flight, in the units of maxLoad.
	maxFallbackLoad = 8192
)

// A fallbackSender carries out fallback broadcasts.
//
// Only the shard of a signal's name knows which shards have subscriptions. While it has no quorum,
// instances on healthy shards should still get their signals. So the node sends the signal to every
// other shard, and goes on trying the name's shard too. A shard recognizes a signal that reaches it
// both ways; see shard/signal_fallback.go. Each shard is sent only the signals of the names that
// are down, so its share does not grow with the cluster.
//
// A shard that is merely busy gets no fallback, which would multiply the load that makes it slow. A
// late answer does not tell the two apart. So the node also sends the shard an empty command, the
// probe, and falls back only if the shard has neither committed nor refused anything for fallbackAfter.
//
// A fallbackSender belongs to the control loop.
type fallbackSender struct {
	*core
	// queue has the fallbacks with slots left to send to, oldest first.
	queue []*fallbackBroadcast
	load  int64
	// shards has the shards of names by their ids.
	shards map[uint64]*nameShard
}

// A nameShard is what a node knows about the shard of some signals' names.
type nameShard struct {
	// heardAt is when it last acknowledged a signal, or answered a probe.
	heardAt time.Duration
	probing bool
}

func (s *fallbackSender) stateOf(slot uint32) *nameShard {
	id := s.catalog.Map().Owner(slot).Id
	if s.shards[id] == nil {
		s.shards[id] = new(nameShard)
	}
	return s.shards[id]
}

// watch follows a broadcast until it is answered, or its name's shard has been silent for too long.
func (s *fallbackSender) watch(c *broadcastCall) {
	if c.answer != nil {
		return
	}
	state := s.stateOf(c.nameSlot)
	silence := s.runtime.Now() - max(c.sentAt, state.heardAt)
	switch {
	case silence >= fallbackAfter:
		s.begin(c)
	case silence >= probeAfter:
		s.probe(c.nameSlot, state)
		s.loop.After(fallbackAfter-silence, func() { s.watch(c) })
	default:
		s.loop.After(probeAfter-silence, func() { s.watch(c) })
	}
}

func (s *fallbackSender) probe(slot uint32, state *nameShard) {
	if state.probing {
		return
	}
	state.probing = true
	// The fingerprint only keeps the command from having no bytes.
	body := marshal(&record.Command{Slot: slot, Fingerprint: 1})
	s.router.Send(&router.Request{To: router.Slot(slot), Body: body, Done: func(reply *wire.Reply) {
		state.probing = false
		if reply != nil {
			state.heardAt = s.runtime.Now()
		}
	}})
}

// A fallbackBroadcast is a range of slots that has not been sent a signal yet.
type fallbackBroadcast struct {
	call   *broadcastCall
	unsent keys.Range
}

func (s *fallbackSender) begin(c *broadcastCall) {
	s.queue = append(s.queue, &fallbackBroadcast{c, allSlots})
	s.sendQueued()
}

// sendQueued sends to one shard after another, as far as maxFallbackLoad allows. A fallback stops as
// soon as its call to the name's shard has ended.
func (s *fallbackSender) sendQueued() {
	for len(s.queue) > 0 {
		next := s.queue[0]
		if next.unsent.First > next.unsent.Last || next.call.answer != nil {
			s.queue[0] = nil
			s.queue = s.queue[1:]
			continue
		}
		if s.load >= maxFallbackLoad {
			return
		}
		span := keys.Range{First: next.unsent.First, Last: s.catalog.Map().Span(next.unsent.First).Last}
		next.unsent.First = span.Last + 1
		if !span.Contains(next.call.nameSlot) {
			s.send(next.call, span)
		}
	}
}

func (s *fallbackSender) send(c *broadcastCall, span keys.Range) {
	c.envelope.Slot = span.First
	c.envelope.LastSlot = span.Last
	body := marshal(&record.Command{Envelope: c.envelope})
	s.load += weigh(len(body))
	c.fellBack = true
	c.inFlight++
	s.router.Send(&router.Request{To: router.Slot(span.First), Body: body, Deadline: c.deadline, Done: func(reply *wire.Reply) {
		s.load -= weigh(len(body))
		c.inFlight--
		if s.load < 0 || c.inFlight < 0 {
			panic(fmt.Sprintf("a fallback broadcast to slot %d leaves a load of %d and %d calls in flight", span.First, s.load, c.inFlight))
		}
		if rest := reply.GetReceipt().GetRest(); rest != 0 {
			// The shard has split since this was sent, and has taken it for its own slots only.
			s.queue = append(s.queue, &fallbackBroadcast{c, keys.Range{First: rest, Last: span.Last}})
		}
		c.mayBeDelivered = c.mayBeDelivered || reply.GetResponse().GetCode() != api.Code_NOT_FOUND
		c.conclude()
		s.loop.Post(s.sendQueued)
	}})
}
