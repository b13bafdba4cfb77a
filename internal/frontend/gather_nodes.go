package frontend

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// nodeTimeout is how long the shards of a node that has not answered wait before they are asked one by one.
const nodeTimeout = gatherTimeout / 2

// askNodes groups the shards by their preferred leaders.
func (g *gathering) askNodes() {
	var nodes []uint64
	led := map[uint64][]*record.Placement{}
	m := g.caller.Catalog.Map()
	for _, shard := range m.Shards {
		node := m.Favourite(shard)
		if led[node] == nil {
			nodes = append(nodes, node)
		}
		led[node] = append(led[node], shard)
	}
	for _, node := range nodes {
		if shards := led[node]; len(shards) == 1 {
			g.askShards(catalog.Slots(shards[0]), g.take)
		} else {
			g.askNode(shards)
		}
	}
	questions := g.questions
	if len(*questions) > 0 {
		g.caller.Loop.After(nodeTimeout, func() {
			for _, q := range *questions {
				if !q.ended {
					q.askApart()
				}
			}
		})
	}
}

// A nodeQuestion asks for some shards at once, of whichever node leads the first of them.
type nodeQuestion struct {
	*gathering
	shards []*record.Placement
	// ended says that the node has answered, or never will. askedApart says that the shards were asked before that.
	ended, askedApart bool
	// Then only one of the two may count: the node's answer if it is whole and comes first, or else theirs.
	nodeCounts, shardsCount bool
}

func (g *gathering) askNode(shards []*record.Placement) {
	question := new(wire.Gather)
	var parts []keys.Range
	for _, shard := range shards {
		question.Shards = append(question.Shards, shard.Id)
		parts = append(parts, catalog.Slots(shard))
	}
	question.Request = g.requestFor(parts...)
	if g.limitFor != nil {
		question.Limit = g.limitFor(len(shards))
	}
	g.open++
	q := &nodeQuestion{gathering: g, shards: shards}
	*g.questions = append(*g.questions, q)
	g.caller.Router.Send(&router.Request{
		To: router.Shard(shards[0].Id), Kind: wire.Call_GATHER, Body: wire.Marshal(question), Deadline: g.deadline, FailFast: true,
		OnAnswer:  func(reply *wire.Reply) { q.takeMerged(reply.Response, reply.More) },
		OnFailure: func(router.Failure) { q.takeMerged(nil, false) },
	})
}

// takeMerged takes a node's answer, which may be nil, and asks the shards that it says nothing of.
func (q *nodeQuestion) takeMerged(response *api.Response, more bool) {
	defer q.answered()
	q.ended = true
	if refusesWholeRead(response) {
		q.refusal = response
		return
	}
	covered := cmp.Or(response.GetFound().GetCoverage(), response.GetCounts().GetCoverage(), response.GetBatches().GetCoverage())
	if q.askedApart && (q.shardsCount || len(covered.GetPosition()) < len(q.shards)) {
		return
	}
	q.nodeCounts = true
	if covered != nil {
		q.absorb(response, more)
		q.coverage.Position = append(q.coverage.Position, covered.Position...)
	}
	for _, shard := range q.shards {
		switch {
		case slices.ContainsFunc(covered.GetPosition(), func(p *api.Progress) bool { return p.FirstSlot == shard.FirstSlot }):
		case slices.Contains(covered.GetMissingShards(), shard.Id):
			q.miss(catalog.Slots(shard))
		default:
			q.askShards(catalog.Slots(shard), q.take)
		}
	}
}

// askApart does not give the node up, which may only be far away.
func (q *nodeQuestion) askApart() {
	q.askedApart = true
	for _, shard := range q.shards {
		q.askShards(catalog.Slots(shard), func(part keys.Range, response *api.Response) uint32 {
			if q.nodeCounts {
				return part.Last + 1
			}
			q.shardsCount = true
			return q.take(part, response)
		})
	}
}
