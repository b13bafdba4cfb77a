package engine

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
	"github.com/millrace-io/millrace/internal/view/search"
)

// gatherPatience covers an election, and is how long a dead shard holds up the others' answer.
const gatherPatience = 4 * time.Second

var allSlots = keys.Range{Last: keys.Slots - 1}

// A gathering asks the shards that hold some slots, on the control loop. Each answers
// for the slots that it holds now, so one that has split leaves some to be asked again.
type gathering struct {
	engine   *Engine
	body     []byte
	deadline time.Duration
	open     int
	coverage *api.Coverage
	// absorb takes one shard's answer and returns what that reflects.
	absorb func(*api.Response) *api.Coverage
	done   func()
}

func (e *Engine) gather(req *api.Request, slots keys.Range, g *gathering) {
	g.engine = e
	g.body = marshal(req)
	g.deadline = e.Runtime.Now() + gatherPatience
	e.loop.Post(func() { g.ask(slots) })
}

func (g *gathering) ask(slots keys.Range) {
	g.open++
	for first := slots.First; first <= slots.Last; {
		owner := g.engine.catalog.Map().Owner(first)
		part := keys.Range{First: first, Last: min(slots.Last, owner.LastSlot)}
		g.open = g.open + 1
		first = part.Last + 1
		g.engine.send(router.Slot(part.First), wire.Call_READ, g.body, g.deadline, func(response *api.Response) { g.answered(part, response) })
	}
	g.close()
}

func (g *gathering) answered(part keys.Range, response *api.Response) {
	defer g.close()
	if response.Code != api.Code_OK {
		for first := part.First; first <= part.Last; {
			owner := g.engine.catalog.Map().Owner(first)
			g.coverage.MissingShards = append(g.coverage.MissingShards, owner.Id)
			first = owner.LastSlot + 1
		}
		return
	}
	progress := g.absorb(response).Position[0]
	g.coverage.Position = append(g.coverage.Position, progress)
	g.ask(keys.Range{First: progress.LastSlot + 1, Last: part.Last})
}

func (g *gathering) close() {
	g.open--
	if g.open == 0 {
		slices.SortFunc(g.coverage.Position, func(a, b *api.Progress) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
		g.coverage.MissingShards = slices.Compact(slices.Sorted(slices.Values(g.coverage.MissingShards)))
		g.done()
	}
}

func (e *Engine) search(op *api.Search, done func(*api.Response)) {
	m := e.catalog.Map()
	if op.Kind == api.Search_DEFINITIONS {
		e.searchDefinitions(op, done)
		return
	}
	if search.AsksWhereEndedInstancesWere(op) {
		done(refuseEnded(op.Kind))
		return
	}
	slots := slotsOf(search.NewFilter(op.Conditions), m.Salt)
	share := op.Limit
	if slots == allSlots {
		// Instances are spread evenly, so a shard seldom has more of a page than this.
		share = min(share, 2*op.Limit/uint32(len(m.Shards))+8)
	}
	if op.From == nil && search.IncludesEnded(op) {
		done = e.refuseIfOnlyEndedMatch(op, slots, done)
	}
	e.searchShards(op, slots, share, done)
}

// searchShards asks each shard for a share of the page, and again for a whole one if that was too little.
func (e *Engine) searchShards(op *api.Search, slots keys.Range, share uint32, done func(*api.Response)) {
	asked := proto.CloneOf(op)
	asked.Limit = share
	all := &api.Found{Exact: true, Coverage: new(api.Coverage)}
	shortOfShare := false
	e.gather(&api.Request{Op: &api.Request_Search{Search: asked}}, slots, &gathering{
		coverage: all.Coverage,
		absorb: func(response *api.Response) *api.Coverage {
			part := response.GetFound()
			end := all.Next
			search.MergeFound(op, all, part)
			if all.Next != end {
				shortOfShare = all.Next == part.Next && len(part.Items) == int(share)
			}
			return part.Coverage
		},
		done: func() {
			whole := len(all.Coverage.MissingShards) == 0
			if whole && shortOfShare && len(all.Items) < int(op.Limit) {
				e.searchShards(op, slots, op.Limit, done)
				return
			}
			all.Exact = all.Exact && whole
			done(found(all))
		},
	})
}

func found(f *api.Found) *api.Response { return &api.Response{Result: &api.Response_Found{Found: f}} }

// slotsOf returns the slots in which a filter can find anything.
func slotsOf(f search.Filter, salt keys.Salt) keys.Range {
	var slot uint32
	if c, ok := f.Listed(search.KeyFields...); ok && len(c.Operands) == 1 && keys.Valid(uint64(c.Operands[0].Number)) {
		slot = keys.Slot(uint64(c.Operands[0].Number))
	} else if c, ok := f.Listed(api.FieldBusinessID); ok && len(c.Operands) == 1 {
		slot = keys.SlotOf(salt, c.Operands[0].Text)
	} else {
		return allSlots
	}
	return keys.Range{First: slot, Last: slot}
}

func (e *Engine) count(req *api.Request, done func(*api.Response)) {
	all := &api.Counts{Coverage: new(api.Coverage)}
	e.gather(req, allSlots, &gathering{
		coverage: all.Coverage,
		absorb: func(response *api.Response) *api.Coverage {
			search.MergeCounts(all, response.GetCounts())
			return response.GetCounts().Coverage
		},
		done: func() { done(&api.Response{Result: &api.Response_Counts{Counts: all}}) },
	})
}
