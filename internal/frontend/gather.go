package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// gatherTimeout covers an election, and is how long a dead shard delays the answer.
const gatherTimeout = 4 * time.Second

// A gathering sends one read to all the shards that own some slots. Each shard answers for the slots that
// it owns now. If it has split, the remaining slots are asked again, so that each slot is counted once. A
// shard that does not answer is listed as missing.
type gathering struct {
	caller   *caller
	body     []byte
	deadline time.Duration
	coverage *api.Coverage
	// missing has the slots that have not been answered for.
	missing []keys.Range
	// absorb takes one shard's answer and returns what that reflects.
	absorb func(*api.Response) *api.Coverage
	done   func()
	// weight is its part of the node's load.
	weight int64
	// refusal is set if the node has no room for the read, or a shard has found it too costly.
	refusal *api.Response
}

func (r *caller) gather(req *api.Request, slots keys.Range, g *gathering) {
	g.caller = r
	g.body = wire.Marshal(req)
	g.deadline = r.Runtime.Now() + gatherTimeout
	g.weight = weigh(len(g.body))
	if slots == allSlots {
		g.weight *= int64(len(r.Catalog.Map().Shards))
	}
	if !r.gatherings.admit(g.weight, maxGatherLoad) {
		g.refusal = tooManyRequests(false)
		g.done()
		return
	}
	r.Loop.Post(func() { r.askOwners(slots, g.ask, g.finish) })
}

func (g *gathering) ask(part keys.Range, answered func(rest uint32)) {
	g.caller.send(router.Slot(part.First), wire.Call_READ, g.body, g.deadline, func(response *api.Response) { answered(g.take(part, response)) })
}

// take notes a shard's answer, and returns the first slot that is still to be asked for.
func (g *gathering) take(part keys.Range, response *api.Response) uint32 {
	if response.Code == api.Code_TOO_LARGE {
		g.refusal = response
	}
	if response.Code != api.Code_OK {
		g.missing = append(g.missing, part)
		for first := part.First; first <= part.Last; {
			owner := g.caller.Catalog.Map().Owner(first)
			g.coverage.MissingShards = append(g.coverage.MissingShards, owner.Id)
			first = owner.LastSlot + 1
		}
		return part.Last + 1
	}
	progress := g.absorb(response).Position[0]
	g.coverage.Position = append(g.coverage.Position, progress)
	return progress.LastSlot + 1
}

func (g *gathering) finish() {
	slices.SortFunc(g.coverage.Position, func(a, b *api.Progress) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	g.coverage.MissingShards = slices.Compact(slices.Sorted(slices.Values(g.coverage.MissingShards)))
	g.caller.gatherings.release(g.weight)
	g.done()
}
