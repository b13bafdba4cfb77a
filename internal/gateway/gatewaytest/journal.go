package gatewaytest

import (
	"context"
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// GrowingJournal answers the waits for a journal that has a new event for every other one, and ends at version 3. The
// fourth wait finds its shard down.
func GrowingJournal() api.Backend {
	var waits atomic.Uint64
	return Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		op := req.GetGetJournal()
		if op.GetAwait() == nil {
			done(api.Failure(api.Code_INVALID_ARGUMENT, "the read does not wait"))
			return
		}
		n := waits.Add(1)
		journal := &api.Journal{JournalVersion: min(3, (n+1)/2), Ended: n >= 5}
		for version := op.From; version <= journal.JournalVersion; version++ {
			journal.Events = append(journal.Events, &api.Event{Version: version, Type: "VARIABLES_SET", Variables: []byte(`{"a":"b\n"}`)})
		}
		if n == 4 {
			done(api.Failure(api.Code_UNAVAILABLE, "the shard is down"))
		} else {
			done(&api.Response{Result: &api.Response_Journal{Journal: journal}})
		}
	})
}
