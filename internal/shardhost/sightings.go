package shardhost

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
)

// sightings remembers when a leader has lately shown the instances of each slot.
//
// The problem: a client that sees a wait may publish before the mailbox has heard of it. If the mailbox's clock is behind by less
// than a round trip can show, the message seems to have expired before the wait opened.
//
// The invariant: a wait counts as open from no later than the earliest time that the mailbox's clock can have shown when the wait
// was first seen. One that nobody has seen goes by the clocks, so it takes no message that had expired.
// A read of one instance waits briefly for the mailbox, so that watching an instance does not change what it takes.
//
// The steps:
//
//  1. A wait's first update says how far behind the mailbox's clock may be.
//  2. If that could decide the fate of a message, the mailbox asks for the update again.
//  3. By then the leader knows whether the wait was seen meanwhile, and backdates it if so.
type sightings struct {
	*leaderState
	// recent is in order of time. All that had happened by forgotten may have been seen at once.
	recent    []sighting
	forgotten int64
	// unanswered has the time of each instance's latest wait, until the mailbox has replied or maxReadHold has passed.
	unanswered map[uint64]int64
	heldReads  int
}

// A sighting says that at some time, a slot was shown as it stood at the log's time through.
type sighting struct {
	slot        uint32
	at, through int64
}

const (
	maxSightings = 4096
	everySlot    = keys.Slots

	// maxReadHold is in milliseconds from the opening of the wait.
	maxReadHold, maxHeldReads = 500, 64
)

func (s *sightings) note(slot uint32) {
	if len(s.recent) == maxSightings {
		s.forgotten = s.recent[maxSightings/2-1].through
		s.recent = slices.Delete(s.recent, 0, maxSightings/2)
	}
	now, _ := s.outbox.shardTime()
	s.recent = append(s.recent, sighting{slot, now, s.shard.Now()})
}

// noting returns a reply that notes what a read shows.
func (s *sightings) noting(req *api.Request, reply replica.Reply) replica.Reply {
	key, _ := req.Target()
	slot := keys.Slot(key)
	if key == 0 || req.GetGetMessage() != nil || req.GetGetSignal() != nil {
		slot = everySlot
	}
	return func(r *wire.Reply) { s.show(slot, key, s.unanswered[key], reply, r) }
}

// show sends the reply to a read once an instance's wait of some time is no longer unanswered.
func (s *sightings) show(slot uint32, instance uint64, opened int64, reply replica.Reply, r *wire.Reply) {
	if opened == 0 || s.unanswered[instance] != opened || s.isOld(opened) || s.heldReads == maxHeldReads || s.ended {
		s.note(slot)
		reply(r)
		return
	}
	s.heldReads++
	s.loop.After(time.Millisecond, func() {
		s.heldReads--
		s.show(slot, instance, opened, reply, r)
	})
}

func (s *sightings) isOld(opened int64) bool {
	age := s.env.Now() - opened
	return age >= maxReadHold || age <= -maxReadHold // The clocks may have been set back.
}

func (s *sightings) answered(sent *shard.Outgoing) {
	if sent.Asks && s.unanswered[sent.Instance] == sent.OpenedAt {
		delete(s.unanswered, sent.Instance)
	}
}

func (s *sightings) tick() {
	maps.DeleteFunc(s.unanswered, func(_ uint64, opened int64) bool { return s.isOld(opened) })
}

// noteSent notes what other shards can show once they have the envelopes of a commit.
func (s *sightings) noteSent(envelopes []shard.Outgoing) {
	for n := range envelopes {
		sent := &envelopes[n]
		if sent.Asks {
			s.unanswered[sent.Instance] = sent.OpenedAt
		}
		if sent.Took {
			s.note(keys.Slot(sent.Instance))
		} else if sent.Other != nil && sent.Other.Settle == nil {
			s.note(everySlot)
		}
	}
}

// first returns the earliest time at which a client can see, or can have seen, what happened in a slot at some time.
func (s *sightings) first(slot uint32, happened int64) int64 {
	if happened <= s.forgotten {
		return happened
	}
	from := sort.Search(len(s.recent), func(n int) bool { return s.recent[n].through >= happened })
	for _, seen := range s.recent[from:] {
		if seen.slot == slot || seen.slot == everySlot {
			return seen.at
		}
	}
	now, _ := s.outbox.shardTime()
	return now
}

// backdated is step 3, for an envelope from the outbox. That needs a round trip which began after its waits had opened.
func (s *sightings) backdated(m *record.Envelope, clock clockOffset) shard.Outgoing {
	done := true
	for t := range shard.Openings(m) {
		seen := func(happened int64) int64 { return s.first(keys.Slot(t.Instance), happened) - clock.unnoticed() }
		caused := t.OpenedAt - t.Lateness
		if clock.lastSentAt < caused-t.Leeway {
			done = false
			continue
		}
		t.Leeway = max(t.Leeway, caused-seen(caused))
		if away := t.Away; away != nil {
			away.Until = min(away.Until, seen(away.Until))
		}
	}
	sent := shard.OutgoingOf(m)
	sent.Backdated = done
	return sent
}
