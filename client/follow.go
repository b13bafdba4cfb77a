package client

import (
	"context"
	"iter"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// followWait bounds how long a dead node goes unnoticed, beyond the time for an attempt.
const followWait = 15 * time.Second

// Follow yields an instance's events from a version on, once each and in order, and waits for new ones. It ends after the
// instance's last event, or with an error. To go on after that, follow again from the next version.
func (c *Client) Follow(ctx context.Context, instanceKey, from int64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for next := uint64(max(1, from)); ; {
			op := &api.GetJournal{InstanceKey: uint64(instanceKey), From: next, Await: &api.Await{Timeout: followWait.Milliseconds()}}
			resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetJournal{GetJournal: op}}, followWait)
			if err != nil {
				yield(Event{}, err)
				return
			}
			page := resp.GetJournal()
			for _, e := range page.GetEvents() {
				if !yield(eventOf(e), nil) {
					return
				}
				next = e.Version + 1
			}
			if page.GetEnded() && next > page.JournalVersion {
				return
			}
		}
	}
}
