package sim

import (
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func fromMillis(ms int64) record.Time { return record.Time(ms * 1000) }

func (w *world) readJournal(via *node, key record.Key, from int) (*record.Read, []record.Event) {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: uint64(key), From: uint64(from)}}})
	page := response.GetJournal()
	read := &record.Read{Exchange: e, Source: record.FromJournal, Key: key, Version: int(page.GetJournalVersion()), From: from, Count: len(page.GetEvents())}
	var events []record.Event
	for _, event := range page.GetEvents() {
		encoded, _ := event.MarshalVT()
		digest := xxhash.Sum64(encoded)
		read.Digest += digest
		events = append(events, record.Event{
			Version: int(event.Version), Type: event.Type, Time: fromMillis(event.Time), Element: event.ElementId, RequestID: event.RequestId,
			Variables: event.Variables, Local: event.Local, DueAt: fromMillis(event.DueAt), Key: record.Key(event.Key), Digest: digest,
		})
	}
	w.history.Reads = append(w.history.Reads, read)
	return read, events
}

func (w *world) noteSummary(e record.Exchange, source record.Source, key record.Key, summary *api.View) *record.Read {
	read := &record.Read{Exchange: e, Source: source, Key: key}
	if summary != nil {
		read.Version = int(summary.JournalVersion)
		read.State = summary.State.String()
	}
	w.history.Reads = append(w.history.Reads, read)
	return read
}

func (w *world) readInstance(via *node, key record.Key) *record.Read {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: uint64(key)}}})
	instance := response.GetInstance()
	read := w.noteSummary(e, record.FromInstance, key, instance.GetSummary())
	var variables map[string]json.RawMessage
	_ = json.Unmarshal(instance.GetVariables(), &variables) // Whatever is not JSON will not match the journal.
	read.Digest = record.DigestVariables(variables)
	for _, wait := range instance.GetWaits() {
		read.Waits = append(read.Waits, wait.ElementId)
	}
	slices.Sort(read.Waits)
	return read
}

// readView also returns the instance's process.
func (w *world) readView(via *node, key record.Key, minVersion int) (*record.Read, string) {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: uint64(key), MinVersion: uint64(minVersion)}}})
	read := w.noteSummary(e, record.FromView, key, response.GetView())
	read.MinVersion = minVersion
	return read, response.GetView().GetDefinition().GetProcessId()
}

// The moments around a timer's due time at which its instance is read. The checks
// can then tell that it fired early or late without believing the engine's stamps.
var probes = []time.Duration{-15 * time.Millisecond, 100 * time.Millisecond, time.Second, 3 * time.Second, 5010 * time.Millisecond}

// follow reads an instance in every way now and then, until it ends or for a while.
func (w *world) follow(key record.Key, d time.Duration) {
	seen := 0
	due := record.Time(0)
	for end := w.now + d; w.now < end; w.sleep(w.untilNextLook(due)) {
		_, events := w.readJournal(w.anyNode(), key, 1+seen*w.rand.IntN(2))
		for _, e := range events {
			if e.Type == record.InstanceCompleted || e.Type == record.InstanceTerminated {
				end = 0
			}
			seen = max(seen, e.Version)
			due = max(due, e.DueAt)
		}
		switch w.rand.IntN(6) {
		case 0:
			w.readInstance(w.anyNode(), key)
		case 1:
			w.readView(w.anyNode(), key, seen)
		case 2, 3:
			w.readView(w.anyNode(), key, 0)
		}
	}
}

func (w *world) untilNextLook(due record.Time) time.Duration {
	for _, probe := range probes {
		if wait := due.Add(probe).Sub(w.moment()); wait > 0 && wait < 5*time.Second {
			return wait
		}
	}
	return w.between(10*time.Millisecond, 1500*time.Millisecond)
}

// survey records the layout that a node describes, if it has changed.
func (w *world) survey(via *node) record.Exchange {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
	cluster := response.GetCluster()
	if cluster == nil {
		return e
	}
	layout := &record.Layout{Catalog: ints(cluster.CatalogReplicas), CatalogGroup: int(cluster.CatalogGroup), Shards: shardsOf(cluster.Shards...)}
	layout.CatalogArbiter = int(cluster.CatalogArbiter)
	for _, n := range cluster.Nodes {
		layout.Nodes = append(layout.Nodes, record.Node{ID: int(n.Id), Address: n.Address, Machine: n.Machine})
	}
	for _, move := range cluster.Moves {
		layout.Moves = append(layout.Moves, record.Move{From: shardsOf(move.From)[0], To: shardsOf(move.To...), Catalog: move.Catalog})
	}
	if len(w.history.Layouts) == 0 || !reflect.DeepEqual(w.layout().Groups(), layout.Groups()) || len(w.layout().Nodes) != len(layout.Nodes) {
		w.history.Layouts = append(w.history.Layouts, layout)
		layout.At = e.Done
	}
	return e
}

func shardsOf(described ...*api.Shard) (shards []record.Shard) {
	for _, s := range described {
		shards = append(shards, record.Shard{
			ID: int(s.Id), Leader: int(s.Leader), Replicas: ints(s.Replicas), Arbiter: int(s.Arbiter), FirstKey: record.Key(s.FirstKey), LastKey: record.Key(s.LastKey),
		})
	}
	return shards
}

func (w *world) layout() *record.Layout { return w.history.Layouts[len(w.history.Layouts)-1] }

// A group is a shard or the catalog, and the nodes that hold it.
type group struct {
	id    uint64
	nodes []*node
}

// groups lists the catalog and then the shards. Until they move, each is at its id.
func (w *world) groups() (all []group) {
	m := w.catalog()
	for _, p := range m.Groups()[:1+len(m.Shards)] {
		all = append(all, group{p.Id, w.nodesOf(m, p.Replicas)})
	}
	return all
}

func (w *world) nodesOf(m *catalog.Map, ids []uint64) (nodes []*node) {
	for _, id := range ids {
		nodes = append(nodes, w.byAddress[m.Member(id).PeerAddress])
	}
	return nodes
}
