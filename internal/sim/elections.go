package sim

import (
	"context"
	"log/slog"
	"slices"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// An election is the moment at which a replica began to lead.
type election struct {
	at          record.Time
	group, node int
}

// electionWatch learns of elections from the engines' logs. Clients learn of them
// only by asking now and then, and miss one that a crash follows at once.
type electionWatch struct {
	slog.Handler
	world       *world
	group, node int
}

func (h electionWatch) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h electionWatch) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		switch a.Key {
		case "group":
			h.group = int(a.Value.Uint64())
		case "node":
			h.node = int(a.Value.Uint64())
		}
	}
	h.Handler = h.Handler.WithAttrs(attrs)
	return h
}

func (h electionWatch) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == "leading" {
		h.world.elections = append(h.world.elections, election{h.world.moment(), h.group, h.node})
	}
	return h.Handler.Handle(ctx, r)
}

// byLeader deals the leases into records by how often their shard had passed to another
// node when they were received. A lease holds only until its shard changes leader.
func (w *world) byLeader(history record.Record) []record.Record {
	var records []record.Record
	for _, lease := range history.Leases {
		n := w.changesOfLeader(lease.Instance, lease.Done)
		for len(records) <= n {
			records = append(records, history)
			records[len(records)-1].Leases = nil
		}
		records[n].Leases = append(records[n].Leases, lease)
	}
	return records
}

func (w *world) changesOfLeader(key record.Key, by record.Time) (changes int) {
	shards := w.layout().Shards
	shard := shards[slices.IndexFunc(shards, func(s record.Shard) bool { return s.FirstKey <= key && key <= s.LastKey })]
	leader := 0
	for _, e := range w.elections {
		if e.group == shard.ID && e.at <= by && e.node != leader {
			leader, changes = e.node, changes+1
		}
	}
	return changes
}
