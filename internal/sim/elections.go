package sim

import (
	"context"
	"log/slog"
	"slices"

	"github.com/millrace-io/millrace/internal/verify/record"
)

// An election is the moment at which a replica began to lead.
type election struct {
	at    record.Time
	group int
}

// electionWatch learns of elections from the engines' logs. Clients learn of them
// only by asking now and then, and miss one that a crash follows at once.
type electionWatch struct {
	slog.Handler
	world *world
	group int
}

func (h electionWatch) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h electionWatch) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		if a.Key == "group" {
			h.group = int(a.Value.Uint64())
		}
	}
	h.Handler = h.Handler.WithAttrs(attrs)
	return h
}

func (h electionWatch) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == "leading" {
		h.world.elections = append(h.world.elections, election{h.world.moment(), h.group})
	}
	return h.Handler.Handle(ctx, r)
}

// withTrueElections replaces the changes of leader that clients saw by those that
// happened. A lease holds only until its shard changes leader.
func (w *world) withTrueElections(history record.Record) []record.Record {
	latest := history.Layouts[0]
	history.Layouts = []*record.Layout{latest}
	for n, e := range w.elections {
		next := *latest
		next.At, next.Shards = e.at, slices.Clone(latest.Shards)
		for i := range next.Shards {
			if next.Shards[i].ID == e.group {
				next.Shards[i].Leader = -1 - n // All that matters is that it differs.
			}
		}
		latest, history.Layouts = &next, append(history.Layouts, &next)
	}
	return []record.Record{history}
}
