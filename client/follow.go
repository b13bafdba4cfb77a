package client

import (
	"context"
	"iter"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// followWait bounds how long a dead node goes unnoticed, beyond the time for an attempt.
const followWait = 15 * time.Second

// Follow yields an instance's events after one, or all after the zero Event, once each and in order, and waits for new ones. It ends after the
// instance's last event, or with an error. To go on after that, follow again after the last event. If a restore may have taken that
// from the journal, the error has CodeInvalidState, and you must begin again.
func (c *Client) Follow(ctx context.Context, instanceKey int64, after Event) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for last := after; ; {
			op := &api.GetJournal{
				InstanceKey: uint64(instanceKey), From: uint64(last.Version + 1), History: uint64(last.History), Await: &api.Await{Timeout: followWait.Milliseconds()},
			}
			resp, err := c.call(ctx, &api.Request{Op: &api.Request_GetJournal{GetJournal: op}}, followWait)
			if err != nil {
				yield(Event{}, err)
				return
			}
			page := resp.GetJournal()
			for _, last = range eventsOf(page) {
				if !yield(last, nil) {
					return
				}
			}
			if page.GetEnded() && uint64(last.Version) >= page.JournalVersion {
				return
			}
		}
	}
}

func eventsOf(page *api.Journal) (events []Event) {
	for _, e := range page.GetEvents() {
		event := eventOf(e)
		event.History = int64(page.History)
		events = append(events, event)
	}
	return events
}
