package engine

import (
	"math"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// horizonPausePerShard spaces a node's rounds. It then sends at most 1,000 queries a second, however large the cluster
// is and however many requests wait, and on average receives as many.
const horizonPausePerShard = time.Millisecond

// A horizonFinder learns from all shards what the mailboxes may not have heard yet; shard/message_horizon.go
// explains why. It asks in rounds, each for all the requests that came before it began.
//
// A shard that does not answer cannot be left out, because it may have opened a wait before it fell silent.
//
// A horizonFinder belongs to the control loop.
type horizonFinder struct {
	*core
	// load is the weight of the requests that wait. One silent shard holds up all of them, so they are
	// counted apart from the calls, which they would otherwise crowd out.
	load load
	// waiting has the waits for the next round.
	waiting []*horizonWait
	// busy says that a round is under way, or is about to begin.
	busy bool
	// nextRound is the earliest time for another.
	nextRound time.Duration
}

// A horizonWait lasts until a mailbox has heard of all the message waits that were open when it began.
type horizonWait struct {
	mailbox uint64
	// openedBy is a time by which those had opened. It is zero until a round has been completed.
	openedBy int64
	// done is nil once it has been called.
	done func(horizon int64, ok bool)
}

func (w *horizonWait) end(horizon int64, ok bool) {
	if done := w.done; done != nil {
		w.done = nil
		done(horizon, ok)
	}
}

// await calls done with a mailbox's horizon once the mailbox has heard of all the waits that are open now, or else at the deadline.
// It gives up at once if too many requests are waiting. It is safe on any goroutine.
func (f *horizonFinder) await(mailbox uint64, weight int64, deadline time.Duration, done func(horizon int64, ok bool)) {
	if !f.load.admit(weight, maxLoad) {
		done(0, false)
		return
	}
	w := &horizonWait{mailbox: mailbox, done: func(horizon int64, ok bool) {
		f.load.release(weight)
		done(horizon, ok)
	}}
	f.loop.Post(func() {
		f.loop.After(deadline-f.runtime.Now(), func() { w.end(0, false) })
		f.waiting = append(f.waiting, w)
		f.schedule()
	})
}

func (f *horizonFinder) schedule() {
	if !f.busy && len(f.waiting) > 0 {
		f.busy = true
		f.loop.After(f.nextRound-f.runtime.Now(), f.beginRound)
	}
}

// A horizonRound is one query to each shard, and more to those whose answers do not fit in one reply.
type horizonRound struct {
	// ask queries the first shard that owns some of the slots, and returns which of them that is thought to have. A nil answer stands for none.
	ask   func(slots keys.Range, q *record.HorizonQuery, done func(asked keys.Range, h *record.Horizon)) keys.Range
	waits []*horizonWait
	// done gets the waits that the round has not ended.
	done func(left []*horizonWait)
	// mailboxes has those of the waits, in order, and claimedSince the oldest unheard claim of each.
	mailboxes    []uint64
	claimedSince []int64
	// passed is the least of the shards' times, and now the greatest.
	passed, now int64
	// pending counts the queries in flight, and one more while the round is being begun.
	pending int
	failed  bool
}

func (f *horizonFinder) beginRound() {
	r := &horizonRound{ask: f.ask, done: f.endRound}
	r.waits = slices.DeleteFunc(f.waiting, func(w *horizonWait) bool { return w.done == nil })
	f.waiting = nil
	f.nextRound = f.runtime.Now() + horizonPausePerShard*time.Duration(len(f.catalog.Map().Shards))
	r.begin()
}

func (f *horizonFinder) ask(slots keys.Range, q *record.HorizonQuery, done func(asked keys.Range, h *record.Horizon)) keys.Range {
	slots.Last = min(slots.Last, f.catalog.Map().Owner(slots.First).LastSlot)
	f.router.Send(&router.Request{
		To: router.Slot(slots.First), Body: marshal(&record.Command{HorizonQuery: q}), Deadline: f.runtime.Now() + gatherTimeout,
		InDoubt: true, // A query may be answered any number of times.
		Done:    func(reply *wire.Reply) { done(slots, reply.GetReceipt().GetHorizon()) },
	})
	return slots
}

func (f *horizonFinder) endRound(left []*horizonWait) {
	f.waiting = append(f.waiting, left...)
	f.busy = false
	f.schedule()
}

func (r *horizonRound) begin() {
	for _, w := range r.waits {
		r.mailboxes = append(r.mailboxes, w.mailbox)
	}
	slices.Sort(r.mailboxes)
	r.mailboxes = slices.Compact(r.mailboxes)
	r.claimedSince = slices.Repeat([]int64{math.MaxInt64}, len(r.mailboxes))
	r.passed = math.MaxInt64
	r.pending = 1
	r.askOwners(allSlots, 0)
	r.finishOne()
}

// askOwners asks each shard that owns some of the slots about the round's mailboxes from an index on.
func (r *horizonRound) askOwners(slots keys.Range, from int) {
	for from < len(r.mailboxes) && slots.First <= slots.Last {
		query := &record.HorizonQuery{FirstMailbox: r.mailboxes[from], LastMailbox: r.mailboxes[len(r.mailboxes)-1]}
		r.pending++
		asked := r.ask(slots, query, func(asked keys.Range, h *record.Horizon) { r.answered(asked, from, h) })
		slots.First = asked.Last + 1
	}
}

func (r *horizonRound) answered(slots keys.Range, from int, h *record.Horizon) {
	defer r.finishOne()
	if h == nil {
		r.failed = true
		return
	}
	r.passed = min(r.passed, h.Passed)
	r.now = max(r.now, h.Now)
	for n, mailbox := range h.Mailboxes {
		if at, isWanted := slices.BinarySearch(r.mailboxes, mailbox); isWanted {
			r.claimedSince[at] = min(r.claimedSince[at], h.ClaimedSince[n])
		}
	}
	rest, isCovered := slices.BinarySearch(r.mailboxes, h.LastMailbox)
	if isCovered {
		rest++
	}
	// The shard may have split, and then it speaks only for the first of these slots.
	r.askOwners(keys.Range{First: slots.First, Last: min(slots.Last, h.LastSlot)}, rest)
	r.askOwners(keys.Range{First: h.LastSlot + 1, Last: slots.Last}, from)
}

func (r *horizonRound) finishOne() {
	r.pending--
	if r.pending == 0 {
		r.done(slices.DeleteFunc(r.waits, func(w *horizonWait) bool { return !r.failed && r.ends(w) }))
	}
}

// ends ends a wait if a complete round allows that. Claims that began after its first round do not hold it up.
func (r *horizonRound) ends(w *horizonWait) bool {
	if w.openedBy == 0 {
		w.openedBy = r.now
	}
	at, _ := slices.BinarySearch(r.mailboxes, w.mailbox)
	if r.claimedSince[at] <= w.openedBy {
		return false
	}
	w.end(min(r.passed, r.claimedSince[at]), true)
	return true
}
