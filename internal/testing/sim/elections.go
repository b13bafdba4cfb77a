package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// An election is the moment at which a replica began to lead.
type election struct {
	at    record.Time
	node  int
	group uint64
	slots keys.Range
}

// electionWatch learns of elections from the engines' logs. Clients learn of them
// only by asking now and then, and miss one that a crash follows at once.
type electionWatch struct {
	slog.Handler
	world *world
	at    *node
	group uint64
	node  int
}

func (h electionWatch) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h electionWatch) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, a := range attrs {
		switch a.Key {
		case "group":
			h.group = a.Value.Uint64()
		case "at":
			h.at = h.world.byAddress[a.Value.String()]
		case "node":
			h.node = int(a.Value.Uint64())
		}
	}
	h.Handler = h.Handler.WithAttrs(attrs)
	return h
}

func (h electionWatch) Handle(ctx context.Context, r slog.Record) error {
	h.world.logged[r.Message]++
	// A replica recovers from a panic, so only its log shows one.
	if r.Message == replica.PanicMessage && !h.world.expectsPanics {
		var details []string
		for a := range r.Attrs {
			details = append(details, a.String())
		}
		h.world.failf("the replica of group %d on %s has panicked: %s", h.group, h.at, strings.Join(details, "\n"))
	}
	if h.at != nil && h.at.process != nil && h.at.process.engine != nil {
		switch m := h.at.process.engine.Catalog(); r.Message {
		case "leading":
			h.elected(m)
		case "sealed for a move":
			h.sealed(m)
		case replica.ForkMessage:
			if !h.world.expectsFork {
				h.world.failf("%s finds that group %d has lost committed entries", h.at, h.group)
			}
		case replica.FenceMessage:
			h.fenceChanged(r)
		case replica.DifferenceMessage:
			// Logs that fork within one term look alike to Raft, and show only in their rows.
			if !h.world.plantsRows && !h.world.expectsFork {
				h.world.failf("%s finds that the replicas of group %d differ", h.at, h.group)
			}
		}
	}
	return h.Handler.Handle(ctx, r)
}

func (h electionWatch) elected(m *catalog.Map) {
	if p := m.Placement(h.group); p != nil && !m.HoldsCatalog(h.group) {
		h.world.elections = append(h.world.elections, election{h.world.moment(), h.node, h.group, catalog.Slots(p)})
	}
}

func (h electionWatch) fenceChanged(r slog.Record) {
	h.at.fences = slices.DeleteFunc(h.at.fences, func(group uint64) bool { return group == h.group })
	for a := range r.Attrs {
		if a.Key == "to" && a.Value.Uint64() != 0 {
			h.at.fences = append(h.at.fences, h.group)
		}
	}
}

func (h electionWatch) sealed(m *catalog.Map) {
	w := h.world
	successors := m.Successors(h.group)
	if w.sealed[h.group] || successors == nil {
		return
	}
	w.sealed[h.group] = true
	parties := handOver{w.nodesOf(m, m.Placement(h.group).Replicas), w.nodesOf(m, catalog.NodesOf(successors...))}
	for _, tell := range w.handOverWaiters {
		tell(parties)
	}
	w.handOverWaiters = nil
}

// byLeader divides the leases into records by how often their shard had changed leader when they
// were received. A lease is exclusive only until its shard changes leader.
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
	var last election
	for _, e := range w.elections {
		// A group that has ended may still have elections.
		if e.slots.Contains(keys.Slot(uint64(key))) && e.at <= by && e.group >= last.group {
			if e.node != last.node {
				changes++
			}
			last = e
		}
	}
	return changes
}
