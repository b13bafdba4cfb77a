package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
	"github.com/millrace-io/millrace/internal/view/search"
)

// gatherTimeout covers an election, and is how long a dead shard delays the answer.
const gatherTimeout = 4 * time.Second

// A gathering sends one read to all the shards that own some slots. Each shard answers for the slots that
// it owns now. If it has split, the remaining slots are asked again, so that each slot is counted once. A
// shard that does not answer is listed as missing.
//
// A read of all shards goes first to each node that should lead several shards, which merges their answers
// (gather_nodes.go and gather_own.go). Only the shards that this leaves out are asked one by one.
type gathering struct {
	caller *caller
	// req belongs to the gathering, which sends each shard only its own part of each of positions.
	req       *api.Request
	positions []dividedPosition
	// body is req as it is sent to every shard, or nil if that differs.
	body     []byte
	deadline time.Duration
	coverage *api.Coverage
	// missing has the slots that have not been answered for.
	missing []keys.Range
	// limitFor returns how many items of a page so many shards are asked for. It is nil unless the read is a search.
	limitFor func(shards int) uint32
	// absorb takes the answer of some shards, and returns what that reflects. filled says that a page has ended at its limit.
	absorb func(response *api.Response, filled bool) *api.Coverage
	done   func()
	// questions has those to nodes. It is emptied at the end, so that their timer keeps no page in memory.
	questions *[]*nodeQuestion
	// open counts the questions without an answer, and one more while they are being sent.
	open int
	// weight is its part of the node's load.
	weight int64
	// refusal is set if the node has no room for the read, or a shard has found it too costly.
	refusal *api.Response
}

func (r *caller) gather(req *api.Request, slots keys.Range, g *gathering) {
	g.caller = r
	g.req = req
	g.questions = new([]*nodeQuestion)
	g.deadline = r.Runtime.Now() + gatherTimeout
	g.weight = weigh(req.SizeVT())
	for _, field := range positionsOf(req) {
		if slices.ContainsFunc(*field, func(p *api.Progress) bool { return r.Catalog.Map().IsUnrelatedTo(p.Cluster) }) {
			g.refusal = api.Failure(api.Code_INVALID_ARGUMENT, "the position is from a cluster that this one was not restored from: ask again without it")
			g.done()
			return
		}
		if len(*field) > 1 && isInOrder(*field) {
			g.positions = append(g.positions, dividedPosition{field, *field})
			*field = nil
		}
	}
	if g.positions == nil {
		g.body = wire.Marshal(req)
	}
	if slots == allSlots {
		g.weight += weigh(req.SizeVT()) * int64(r.Catalog.Map().NodeCount()-1)
	}
	if !r.gatherings.admit(g.weight, maxGatherLoad) {
		g.refusal = tooManyRequests(false)
		g.done()
		return
	}
	r.Loop.Post(func() {
		g.open = 1
		if slots == allSlots {
			g.askNodes()
		} else {
			g.askShards(slots, g.take)
		}
		g.answered()
	})
}

// A dividedPosition has been taken out of a field of a request.
type dividedPosition struct {
	field *[]*api.Progress
	whole []*api.Progress
}

// positionsOf returns the fields of a request that have something for each shard.
func positionsOf(req *api.Request) (fields []*[]*api.Progress) {
	switch op := req.Op.(type) {
	case *api.Request_Search:
		fields = append(fields, &op.Search.MinPosition, &op.Search.AsOf)
		if op.Search.From != nil {
			fields = append(fields, &op.Search.From.FirstPosition)
		}
	case *api.Request_Count:
		fields = append(fields, &op.Count.MinPosition)
	}
	return fields
}

// isInOrder holds for any position that an answer has given.
func isInOrder(position []*api.Progress) bool {
	for i := 1; i < len(position); i++ {
		if position[i].FirstSlot <= position[i-1].LastSlot {
			return false
		}
	}
	return true
}

// requestFor returns the request for the owners of some slots. It is valid until the next call.
func (g *gathering) requestFor(parts ...keys.Range) *api.Request {
	for _, p := range g.positions {
		*p.field = nil
		for _, part := range parts {
			*p.field = append(*p.field, search.ProgressIn(p.whole, part)...)
		}
	}
	return g.req
}

// askShards asks the owners of some slots one by one. take is given each answer, and returns as g.take does.
func (g *gathering) askShards(slots keys.Range, take func(keys.Range, *api.Response) uint32) {
	g.open++
	g.caller.askOwners(slots, func(part keys.Range, answered func(rest uint32)) {
		body := g.body
		if body == nil {
			body = wire.Marshal(g.requestFor(part))
		}
		g.caller.send(router.Slot(part.First), wire.Call_READ, body, g.deadline, func(response *api.Response) { answered(take(part, response)) })
	}, g.answered)
}

// refusesWholeRead reports whether a shard's answer, which may be nil, is one that asking again would not change.
func refusesWholeRead(response *api.Response) bool {
	return response.GetCode() == api.Code_TOO_LARGE || response.GetCode() == api.Code_INVALID_STATE || response.IsOverQuota()
}

// take notes a shard's answer, and returns the first slot that is still to be asked for.
func (g *gathering) take(part keys.Range, response *api.Response) uint32 {
	if refusesWholeRead(response) {
		g.refusal = response
	}
	if response.Code != api.Code_OK {
		g.miss(part)
		return part.Last + 1
	}
	progress := g.absorb(response, fillsLimit(g.req.GetSearch(), response.GetFound())).Position[0]
	g.coverage.Position = append(g.coverage.Position, progress)
	return progress.LastSlot + 1
}

func (g *gathering) miss(part keys.Range) {
	g.missing = append(g.missing, part)
	for first := part.First; first <= part.Last; {
		owner := g.caller.Catalog.Map().Owner(first)
		g.coverage.MissingShards = append(g.coverage.MissingShards, owner.Id)
		first = owner.LastSlot + 1
	}
}

func (g *gathering) answered() {
	g.open--
	if g.open == 0 {
		g.finish()
	}
}

func (g *gathering) finish() {
	slices.SortFunc(g.coverage.Position, func(a, b *api.Progress) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	g.coverage.MissingShards = slices.Compact(slices.Sorted(slices.Values(g.coverage.MissingShards)))
	*g.questions = nil
	g.caller.gatherings.release(g.weight)
	g.done()
}
