package workload

import (
	"encoding/json"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const feedInterval = 250 * time.Millisecond

// A consumer follows the change feed through any node, from its beginning or from that of the run.
type consumer struct {
	mu sync.Mutex
	// parked holds the cursors that nobody follows just now.
	parked []place
	// seen has the instances of which the feed gave events.
	seen map[record.Key]bool
}

// A place is a cursor, or else one shard's part of a position, or else the beginning of the feed.
type place struct{ cursor, position string }

func (c *consumer) note(events []record.FeedEvent) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range events {
		c.seen[e.Instance] = true
	}
}

// consume follows every cursor until the actor's context ends or, in the audit, until each has caught up.
func (a *actor) consume(c *consumer) {
	var followers sync.WaitGroup
	var follow func(a *actor, cursor place)
	follow = func(a *actor, cursor place) {
		for {
			var page feedReply
			a.persist(func() record.Exchange {
				page = a.readFeed(cursor)
				return page.Exchange
			})
			if !page.OK() {
				break
			}
			// A consumer that crashes reads from the same cursor again.
			if a.chance(a.lossRate()) {
				continue
			}
			cursor = place{cursor: page.Cursor}
			if len(page.Events) > 0 {
				a.log.Write(record.Entry{Feed: &page.FeedPage})
				c.note(page.Events)
			}
			if page.Rest != "" {
				other := a.fork()
				followers.Go(func() { follow(other, place{cursor: page.Rest}) })
			}
			if page.CaughtUp && (a.auditing.Load() || !nap.For(a.ctx, feedInterval)) {
				break
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.parked = append(c.parked, cursor)
	}
	cursors := c.parked
	c.parked = nil
	for _, cursor := range cursors {
		follower := a.fork()
		followers.Go(func() { follow(follower, cursor) })
	}
	followers.Wait()
}

type feedReply struct {
	record.FeedPage
	Cursor, Rest string
	CaughtUp     bool
}

// readFeed keeps the events of this run. It accepts loss, since the cluster may be
// older than its retention; a loss within the run shows all the same.
func (a *actor) readFeed(from place) feedReply {
	var answer struct {
		Events       []feedEvent
		Cursor, Rest string
		CaughtUp     bool
	}
	query := url.Values{"acceptLoss": {"true"}, "limit": {oneOf(a, "7", "1000", "1000")}}
	if from.cursor != "" {
		query.Set("cursor", from.cursor)
	}
	if from.position != "" {
		query.Set("position", from.position)
	}
	if a.ownOnly {
		query.Set("processIdPrefix", a.prefix)
	}
	reply := a.exchange(a.ctx, a.anyNode(), get("/api/v1/feed?%s", query.Encode()), &answer)
	page := feedReply{record.FeedPage{Exchange: reply.Exchange}, answer.Cursor, answer.Rest, answer.CaughtUp}
	for _, e := range answer.Events {
		if strings.HasPrefix(e.process, a.prefix) {
			page.Events = append(page.Events, e.FeedEvent)
		}
	}
	return page
}

type feedEvent struct {
	record.FeedEvent
	process string
}

func (f *feedEvent) UnmarshalJSON(raw []byte) error {
	var wire struct {
		wireEvent
		ProcessInstanceKey  record.Key
		ProcessDefinitionID string
	}
	err := json.Unmarshal(raw, &wire)
	e := wire.event()
	*f = feedEvent{record.FeedEvent{Instance: wire.ProcessInstanceKey, Version: e.Version, Gist: e.Gist()}, wire.ProcessDefinitionID}
	return err
}
