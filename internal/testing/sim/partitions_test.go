package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A side is some nodes that will reach only each other.
type side struct {
	*world
	members []*node
}

func (s side) hasQuorumFor(key uint64) bool {
	return len(without(s.shardOf(record.Key(key)).nodes, func(n *node) bool { return !slices.Contains(s.members, n) })) >= 2
}

// startListeners starts instances on the side's shards, and returns the keys under which they wait. Those belong to its shards too.
func (s side) startListeners() (boxes []string) {
	s.deploy(sketched("listener", "hear: intermediateCatchEvent; message go =box\nstart -> hear -> end"))
	slotKey := func(name string) uint64 { return keys.New(keys.SlotOf(s.catalog().Salt, name), 1) }
	draw := func() string {
		for {
			if name := s.fresh("name"); s.hasQuorumFor(slotKey(name)) {
				return name
			}
		}
	}
	for range 60 {
		boxes = append(boxes, draw())
	}
	all(s.world, boxes, func(box string) {
		start := &api.Start{ProcessId: "listener", BusinessId: draw(), Variables: fmt.Appendf(nil, `{"box":%q}`, box)}
		s.command(&api.Request{Op: &api.Request_Start{Start: start}})
	})
	return boxes
}

// mustServe demands that each member is answered by each shard with a quorum among them. The first round may take longer.
func (s side) mustServe(asksOthers bool) {
	for round := range 4 {
		all(s.world, s.members, func(via *node) {
			all(s.world, s.catalog().Shards, func(shard *stored.Placement) {
				switch key := keys.New(shard.FirstSlot, 1<<30); {
				case s.hasQuorumFor(key):
					limit := 2 * time.Second
					if round == 0 {
						limit = 7 * time.Second
					}
					s.mustAnswerWithin(limit, via, cancellation(key), api.Code_NOT_FOUND)
				case asksOthers:
					s.meanwhile(0, func() { s.exchange(via, cancellation(key)) })
				}
			})
		})
		s.sleep(2 * time.Second)
	}
}

// mustDeliver needs envelopes in both directions, since a correlation is answered only once the instance has taken its message.
func (s side) mustDeliver(boxes []string) {
	all(s.world, boxes, func(box string) {
		publish := &api.Publish{Name: "go", CorrelationKey: box, NeedsReceiver: true}
		s.mustAnswerWithin(3*time.Second, oneOf(s.rand, s.members...), &api.Request{Op: &api.Request_Publish{Publish: publish}}, api.Code_OK)
	})
}

// partitionedPlan has 36 nodes in three zones.
func partitionedPlan(seed uint64) plan {
	p := reliablePlan(seed, 36)
	p.sizes.DirectPeers = 12
	p.zones = map[string]string{}
	for i := range p.size {
		p.zones[address(i)] = fmt.Sprint("z", i%3)
	}
	return p
}

// drawSide returns two nodes of each of three cells, and one of each of a few more.
func (w *world) drawSide() (members []*node) {
	var cells [][]*node
	for _, g := range w.groups()[1:] {
		if !slices.ContainsFunc(cells, func(cell []*node) bool { return slices.Contains(cell, g.nodes[0]) }) {
			cells = append(cells, g.nodes)
		}
	}
	for i, at := range w.rand.Perm(len(cells))[:6] {
		for _, n := range w.rand.Perm(3)[:2-i/3] {
			members = append(members, cells[at][n])
		}
	}
	return members
}

func TestNodesServeTheShardsThatHaveAQuorumAmongThem(t *testing.T) {
	t.Parallel()
	for name, draw := range map[string]func(*world) []*node{
		"partition": (*world).drawSide,
		"dead-zone": func(w *world) []*node { return w.others(w.nodesIn("z1")...) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			runScript(t, partitionedPlan(seed), func(w *world) {
				s := side{w, draw(w)}
				boxes := s.startListeners()
				w.sever(s.members, w.others(s.members...))
				s.mustServe(seed%2 == 0)
				s.mustDeliver(boxes)
			})
		})
	}
}

// A node is cut off from all others but one, whichever that is.
func TestANodeReachesAShardThroughTheOnlyNodeThatReachesBoth(t *testing.T) {
	t.Parallel()
	for bridge := 1; bridge < 9; bridge++ {
		t.Run(fmt.Sprint(bridge), func(t *testing.T) {
			t.Parallel()
			runScript(t, reliablePlan(1, 9), func(w *world) {
				lonely := w.nodes[0]
				w.sever([]*node{lonely}, w.others(lonely, w.nodes[bridge]))
				all(w, w.catalog().Shards, func(shard *stored.Placement) {
					w.mustAnswerWithin(5*time.Second, lonely, cancellation(keys.New(shard.FirstSlot, 1<<30)), api.Code_NOT_FOUND)
				})
			})
		})
	}
}
