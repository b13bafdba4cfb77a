package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/view"
)

const (
	// searchTimeout is how long a search may run or wait for the index. It is shorter than the time after
	// which the router takes a call for lost.
	searchTimeout = 1500 * time.Millisecond
	maxSearches   = 256
	// searchPause follows each time slice of a long search, so that all searches together leave half of the
	// time to the shard's writes.
	searchPause = 2 * time.Millisecond
)

// A searchQueue answers searches and counts. Each waits until the index reflects all that was committed
// when it arrived. Leadership was confirmed at that moment, so no answer is older than an earlier one,
// whichever replica gave that.
type searchQueue struct {
	*leaderState
	// jobQueue has the unfinished searches, which get time slices in rotation.
	queue  []*pendingSearch
	posted bool
}

// A pendingSearch is a search or a count that has not been answered.
type pendingSearch struct {
	reply replica.Reply
	since time.Duration
	// change is the commit that the answer must reflect.
	change uint64

	// Exactly one of these is set.
	count  *api.Count
	search *view.Search
}

func (q *searchQueue) ask(req *api.Request, reply replica.Reply) {
	if len(q.queue) >= maxSearches {
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many searches are under way"})
		return
	}
	one := &pendingSearch{reply: reply, since: q.Runtime.Now(), change: q.shard.LastChange(), count: req.GetCount()}
	position := one.count.GetMinPosition()
	if search := req.GetSearch(); search != nil {
		one.search = q.view.Search(search)
		position = search.MinPosition
	}
	for _, p := range position {
		if p.FirstSlot <= q.shard.Slots.Last && q.shard.Slots.First <= p.LastSlot {
			one.change = max(one.change, p.Change)
		}
	}
	q.runSlice(one)
}

// runSlice gives a search one time slice, and queues it if it needs more.
func (q *searchQueue) runSlice(one *pendingSearch) {
	late := q.Runtime.Now()-one.since > searchTimeout
	switch ready := q.ready(one); {
	case ready && one.count != nil:
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_Counts{Counts: q.view.Count(one.count, q.env.Now())}}})
	case ready && (one.search.Step() || late):
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_Found{Found: one.search.Found()}}})
	case late:
		one.reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	default:
		q.queue = append(q.queue, one)
	}
	if len(q.queue) > 0 && !q.posted {
		q.posted = true
		q.after(searchPause, q.next)
	}
}

func (q *searchQueue) next() {
	one := q.queue[0]
	q.queue = q.queue[1:]
	q.posted = false
	q.runSlice(one)
}

// ready reports whether the data is recent enough for a search. It first lets the view catch up.
func (q *searchQueue) ready(one *pendingSearch) bool {
	if one.search != nil && !one.search.NeedsIndex() {
		return q.shard.LastChange() >= one.change
	}
	if !q.viewPaused && !q.view.Reflects(one.change) {
		q.view.Follow()
	}
	return q.view.Reflects(one.change) && (one.count == nil || q.view.Countable())
}

func (q *searchQueue) end() {
	for _, one := range q.queue {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
