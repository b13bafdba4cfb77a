package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/view"
)

const (
	// inquiryTime is how long a search may take, or wait for the index. It ends before
	// the router would take the call for lost.
	inquiryTime  = 1500 * time.Millisecond
	maxInquiries = 256
	// inquiryPause follows each slice of a long search, so that all of them together
	// leave the shard's writes half of the time.
	inquiryPause = 2 * time.Millisecond
)

// inquiries answers searches and counts. Each waits until the index has all that was
// committed when it came. Its leadership was confirmed then, so no answer reflects less
// than an earlier one, whichever replica or shard gave that.
type inquiries struct {
	*leaderState
	// queue has those that take turns.
	queue  []*inquiry
	posted bool
}

type inquiry struct {
	reply  replica.Reply
	since  time.Duration
	change uint64

	// It has one of these.
	count  *api.Count
	search *view.Search
}

func (q *inquiries) ask(req *api.Request, reply replica.Reply) {
	if len(q.queue) >= maxInquiries {
		reply(&wire.Reply{Status: wire.Reply_OVERLOADED, Reason: "too many searches are under way"})
		return
	}
	one := &inquiry{reply: reply, since: q.Runtime.Now(), change: q.shard.LastChange(), count: req.GetCount()}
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
	q.turn(one)
}

// turn gives an inquiry a slice of time, and queues it if it needs more.
func (q *inquiries) turn(one *inquiry) {
	late := q.Runtime.Now()-one.since > inquiryTime
	switch ready := q.ready(one); {
	case ready && one.count != nil:
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_Counts{Counts: q.view.Count(one.count, q.seat.Now())}}})
	case ready && (one.search.Step() || late):
		one.reply(&wire.Reply{Response: &api.Response{Result: &api.Response_Found{Found: one.search.Found()}}})
	case late:
		one.reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	default:
		q.queue = append(q.queue, one)
	}
	if len(q.queue) > 0 && !q.posted {
		q.posted = true
		q.after(inquiryPause, q.next)
	}
}

func (q *inquiries) next() {
	one := q.queue[0]
	q.queue = q.queue[1:]
	q.posted = false
	q.turn(one)
}

func (q *inquiries) ready(one *inquiry) bool {
	if one.search != nil && !one.search.NeedsIndex() {
		return q.shard.LastChange() >= one.change
	}
	if !q.viewPaused && !q.view.Reflects(one.change) {
		q.view.Follow()
	}
	return q.view.Reflects(one.change) && (one.count == nil || q.view.Countable())
}

func (q *inquiries) end() {
	for _, one := range q.queue {
		one.reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
	}
}
