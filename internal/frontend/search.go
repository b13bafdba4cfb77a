package frontend

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/view/search"
)

func (f *Frontend) search(op *api.Search, done func(*api.Response)) {
	m := f.Catalog.Map()
	if op.Kind.InCatalog() {
		f.searchDefinitions(op, done)
		return
	}
	if search.AsksWhereEndedInstancesWere(op) {
		done(refuseWhereEndedInstancesWere())
		return
	}
	op.WithoutChildren = false
	slots, mayMissChildren := slotsOf(search.NewFilter(op.Conditions), m.Salt)
	// Instances are spread evenly, so a shard seldom has more of a page than this.
	share := min(op.Limit, 2*op.Limit/uint32(len(m.Shards))+8)
	if slots == allSlots {
		f.searchShards(op, allSlots, share, done)
		return
	}
	first := proto.CloneOf(op)
	first.WithoutChildren = mayMissChildren
	f.searchShards(first, slots, op.Limit, func(response *api.Response) {
		page := response.GetFound()
		if page.GetMayHaveChildren() {
			f.searchShards(op, allSlots, share, done)
			return
		}
		if mayMissChildren && len(page.GetCoverage().GetMissingShards()) > 0 {
			page.Next = search.NextCursor(op, new(api.Found), []keys.Range{allSlots}) // Any shard may yet have to be asked.
		}
		done(response)
	})
}

func refuseWhereEndedInstancesWere() *api.Response {
	return api.Failure(api.Code_INVALID_ARGUMENT,
		"this filter knows the elements and incidents of active instances only: leave out the ended states and the end date, or search element instances or incidents")
}

// searchShards asks each shard for its share of the page. If that was too little to fill the page, it asks
// each for a whole one.
func (f *Frontend) searchShards(op *api.Search, slots keys.Range, share uint32, done func(*api.Response)) {
	asked := proto.CloneOf(op)
	asked.Limit = share
	all := &api.Found{Exact: true, Coverage: new(api.Coverage)}
	shortOfShare := false
	var g *gathering
	g = &gathering{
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
			if g.refusal != nil {
				done(g.refusal)
				return
			}
			whole := len(all.Coverage.MissingShards) == 0
			if whole && shortOfShare && len(all.Items) < int(op.Limit) {
				f.searchShards(op, slots, op.Limit, done)
				return
			}
			if op.From == nil && len(all.Items) == 0 && all.Next == nil && len(all.PartialInstances) > 0 {
				// Stock clients ignore the list of partial instances, and would believe an empty answer.
				done(api.Failure(api.Code_TOO_LARGE, "the journal of instance %d is too long to search for what has ended: "+
					"filter by a current state, or read /api/v1/instances/{key}/journal", all.PartialInstances[0]))
				return
			}
			all.Exact = all.Exact && whole
			all.Next = search.NextCursor(op, all, g.missing)
			done(found(all))
		},
	}
	f.calls.gather(&api.Request{Op: &api.Request_Search{Search: asked}}, slots, g)
}

func found(f *api.Found) *api.Response { return &api.Response{Result: &api.Response_Found{Found: f}} }

// slotsOf returns the slots in which a filter can find anything, unless it names the top of a tree of calls.
// The children may then be in any slot.
func slotsOf(f search.Filter, salt keys.Salt) (_ keys.Range, mayMissChildren bool) {
	only := func(slot uint32) keys.Range { return keys.Range{First: slot, Last: slot} }
	ofKey := func(c search.Condition) keys.Range {
		if len(c.Operands) != 1 || !keys.Valid(uint64(c.Operands[0].Number)) {
			return allSlots
		}
		return only(keys.Slot(uint64(c.Operands[0].Number)))
	}
	if c, ok := f.Listed(search.KeyFields...); ok {
		return ofKey(c), false
	}
	if c, ok := f.Listed(api.FieldRootKey); ok {
		return ofKey(c), !search.ExcludesChildren(f)
	}
	if c, ok := f.Listed(api.FieldBusinessID); ok && len(c.Operands) == 1 {
		return only(keys.SlotOf(salt, c.Operands[0].Text)), !search.ExcludesChildren(f)
	}
	return allSlots, false
}

func (f *Frontend) count(req *api.Request, done func(*api.Response)) {
	all := &api.Counts{Coverage: new(api.Coverage)}
	g := &gathering{
		coverage: all.Coverage,
		absorb: func(response *api.Response) *api.Coverage {
			search.MergeCounts(all, response.GetCounts())
			return response.GetCounts().Coverage
		},
	}
	g.done = func() { done(cmp.Or(g.refusal, &api.Response{Result: &api.Response_Counts{Counts: all}})) }
	f.calls.gather(req, allSlots, g)
}
