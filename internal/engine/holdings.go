package engine

import (
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost"
)

// holdings are the groups that the catalog gives this node.
type holdings struct {
	held []*record.Placement
	// estates has what each shard leaves its heirs on this node, apart from its rows.
	estates map[uint64]*shardhost.LeaseHandoff
	// lastOldGroup is the last group that an earlier run of this node may have heard of. It is
	// set once the copy of the catalog is trusted.
	lastOldGroup uint64
}

// arrange makes the node's replicas those that the latest catalog calls for.
func (e *Engine) arrange() {
	m := e.catalog.Map()
	e.held = slices.DeleteFunc(m.Groups(), func(p *record.Placement) bool {
		return !slices.Contains(p.Replicas, e.self) && !slices.ContainsFunc(m.Successors(p.Id), e.holds)
	})
	shards := 0
	estates := map[uint64]*shardhost.LeaseHandoff{}
	for _, p := range e.held {
		estates[p.Id] = e.estates[p.Id]
		if estates[p.Id] == nil {
			estates[p.Id] = new(shardhost.LeaseHandoff)
		}
		if p == m.Owner(p.FirstSlot) {
			shards++
		}
	}
	// A node that has just joined will soon have as many as any other.
	e.estates = estates
	shards = max(shards, len(m.Catalog.Replicas))
	wanted := replica.Arrangement{LastGroup: m.LastGroup, ClusterVersion: m.ClusterVersion, CheckpointBytes: e.Sizes.CheckpointBytes / shards}
	for _, p := range e.held {
		wanted.Groups = append(wanted.Groups, e.describeGroup(m, p, e.Sizes.InstanceCache/shards))
	}
	e.mesh.HearOfBackup(m.LastBackup)
	e.host.Arrange(wanted)
	e.router.ForgetEnded()
}

func (e *Engine) holds(p *record.Placement) bool { return slices.Contains(p.Replicas, e.self) }

func (e *Engine) describeGroup(m *catalog.Map, p *record.Placement, cacheBytes int) replica.GroupConfig {
	g := replica.GroupConfig{ID: p.Id, Replicas: p.Replicas, Origin: e.originOf(m, p)}
	origin := m.Origin(p.Id)
	if move := m.MoveOf(p.Id); move != nil {
		g.Move = replica.Move{ID: catalog.MoveID(move), Nodes: catalog.NodesOf(move.To...)}
	}
	config := shardhost.Config{
		ID: p.Id, Node: (*stewardsNode)(e), Runtime: e.Runtime, Counters: &e.Counters, Leaves: e.estates[p.Id],
		Shard: shard.Config{Slots: catalog.Slots(p), Salt: m.Salt, Generation: m.Restored().GetGeneration(), CacheBytes: cacheBytes},
	}
	if origin != nil {
		g.Origin = replica.Origin{Move: catalog.MoveID(origin), Pending: m.Move(catalog.MoveID(origin)) != nil}
		g.Origin.Fresh = e.settled.Load() && p.Id > e.lastOldGroup
		config.Successor = true
		config.Inherits = e.estates[origin.From]
	}
	if m.HoldsCatalog(p.Id) {
		g.Open = e.openCatalog
		return g
	}
	g.CreatePart = e.createPart(catalog.Slots(p))
	// Replicas must act alike, so they go by the settings that their leader logs.
	g.Preamble = marshal(&record.Command{Settings: &record.Settings{DedupWindow: e.DedupWindow.Milliseconds(), Retention: e.Retention.Milliseconds()}})
	g.Open = func(seat replica.Env) (replica.StateMachine, error) { return shardhost.Open(seat, config) }
	return g
}

func (e *Engine) openCatalog(seat replica.Env) (replica.StateMachine, error) {
	return catalog.OpenStateMachine(seat, catalog.StateMachineConfig{
		Founding: e.catalog.Map().Founding(),
		Changed: func(latest *catalog.Map) {
			e.loop.Post(func() { e.catalog.Add(0, latest.Changes) })
		},
		RollCall: func(nodes []uint64, done func(silent []uint64)) {
			e.loop.Post(func() { e.gossip.CallRoll(nodes, done) })
		},
		ReplaceSilent: e.ReplaceAfter != 0,
	}), nil
}

// neighbours returns the nodes that this one talks to anyway: on the ring, and in its cell.
func (e *Engine) neighbours() []uint64 {
	ring := &record.Placement{Replicas: e.catalog.Map().Neighbours(e.self)}
	return slices.DeleteFunc(catalog.NodesOf(append(slices.Clip(e.held), ring)...), func(id uint64) bool { return id == e.self })
}
