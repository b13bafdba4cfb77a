package frontend

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/view/search"
)

func (f *Frontend) search(op *api.Search, done func(*api.Response)) {
	m := f.Catalog.Map()
	for _, by := range op.Sort {
		if !search.CanSort(op.Kind, by.Field) {
			done(api.Failure(api.Code_INVALID_ARGUMENT, "this search cannot be sorted by %.40q: name a member of its items that is no list or object", by.Field))
			return
		}
	}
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
	everywhere := func() {
		f.sharing.do(&api.Request{Op: &api.Request_Search{Search: op}}, done, func(done func(*api.Response)) { f.searchShards(op, allSlots, true, done) })
	}
	if slots == allSlots {
		everywhere()
		return
	}
	first := proto.CloneOf(op)
	first.WithoutChildren = mayMissChildren
	f.searchShards(first, slots, false, func(response *api.Response) {
		page := response.GetFound()
		if page.GetMayHaveChildren() {
			everywhere()
			return
		}
		if mayMissChildren && len(op.Sort) == 0 && len(page.GetCoverage().GetMissingShards()) > 0 {
			page.Next = search.NextCursor(op, new(api.Found), []keys.Range{allSlots}) // Any shard may yet have to be asked.
		}
		done(response)
	})
}

func refuseWhereEndedInstancesWere() *api.Response {
	return api.Failure(api.Code_INVALID_ARGUMENT,
		"this filter knows the elements and incidents of active instances only: leave out the ended states and the end date, filter by hadIncident, or search element instances or incidents")
}

// searchShards asks each shard for a whole page, or else only for its share. If that was too little to fill the page, it asks again.
func (f *Frontend) searchShards(op *api.Search, slots keys.Range, byShares bool, done func(*api.Response)) {
	total := len(f.Catalog.Map().Shards)
	limitFor := func(shards int) uint32 {
		if !byShares || len(op.Sort) > 0 {
			return op.Limit
		}
		// Instances are spread evenly, so some shards seldom have more of a page than this.
		return min(op.Limit, uint32(2*int(op.Limit)*shards/total+8))
	}
	asked := proto.CloneOf(op)
	asked.Limit = limitFor(1)
	page := newMergedPage(op)
	all := page.all
	var g *gathering
	g = &gathering{
		coverage: all.Coverage, limitFor: limitFor,
		absorb: func(response *api.Response, filled bool) *api.Coverage {
			return f.absorbIfRoom(g, page, response, filled)
		},
		done: func() {
			f.dropPage(page)
			if g.refusal != nil {
				done(g.refusal)
				return
			}
			whole := len(all.Coverage.MissingShards) == 0
			if whole && byShares && len(op.Sort) == 0 && page.endsAtShare && len(all.Items) < int(op.Limit) {
				f.searchShards(op, slots, false, done)
				return
			}
			all.PartialInstances = slices.DeleteFunc(all.PartialInstances, func(key uint64) bool { return key == search.Unnamed })
			if op.From == nil && len(all.Items) == 0 && all.Next == nil && len(all.PartialInstances) > 0 {
				// Stock clients ignore the list of partial instances, and would believe an empty answer.
				done(search.TooLongToSearch(all.PartialInstances[0]))
				return
			}
			all.Exact = all.Exact && whole
			if len(op.Sort) == 0 {
				all.Next = search.NextCursor(op, all, g.missing)
			}
			f.unlessKeyless(op, all, done)
		},
	}
	f.calls.gather(&api.Request{Op: &api.Request_Search{Search: asked}}, slots, g)
}

// A mergedPage adds up the pages of some shards.
type mergedPage struct {
	op  *api.Search
	all *api.Found
	// endsAtShare says that it ends where a part does that had as many items as were asked of it.
	endsAtShare bool
	// weight is its part of Frontend.gatheredPages.
	weight int64
}

// smallPage is the size up to which a page is always kept, so that large ones cannot have all searches refused.
const smallPage = 64 << 10

// absorbIfRoom refuses a search unless the node has room for its page to wait for further shards. No client's account
// pays for the page yet, and a shard that is down makes all searches wait.
func (f *Frontend) absorbIfRoom(g *gathering, p *mergedPage, response *api.Response, filled bool) *api.Coverage {
	if g.refusal != nil {
		return response.GetFound().Coverage
	}
	covered := p.absorb(response, filled)
	f.dropPage(p)
	switch size := int64(p.all.SizeVT()); {
	case size <= smallPage || f.GatheredPages == 0:
	case f.gatheredPages.admit(size, int64(f.GatheredPages)):
		p.weight = size
	default:
		g.refusal = tooManyRequests(false)
		p.all.Items = nil
	}
	return covered
}

func (f *Frontend) dropPage(p *mergedPage) {
	f.gatheredPages.release(p.weight)
	p.weight = 0
}

func newMergedPage(op *api.Search) *mergedPage {
	return &mergedPage{op: op, all: &api.Found{Exact: true, Coverage: new(api.Coverage)}}
}

func (p *mergedPage) absorb(response *api.Response, filled bool) *api.Coverage {
	part := response.GetFound()
	end := p.all.Next
	search.MergeFound(p.op, p.all, part)
	if p.all.Next != end {
		p.endsAtShare = p.all.Next == part.Next && filled
	}
	return part.Coverage
}

func fillsLimit(op *api.Search, page *api.Found) bool {
	return len(page.GetItems()) == int(op.GetLimit())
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
	f.sharing.do(req, done, func(done func(*api.Response)) {
		all := &api.Counts{Coverage: new(api.Coverage)}
		g := &gathering{coverage: all.Coverage, absorb: addingTo(all)}
		query := req.GetCount().Statistics
		if query != nil {
			all.Statistics = &api.Statistics{Total: new(api.Runs), GroupBy: query.GroupBy}
		}
		g.done = func() { done(cmp.Or(g.refusal, refuseUnindexed(query, all), counted(all))) }
		f.calls.gather(proto.CloneOf(req), allSlots, g)
	})
}

// refuseUnindexed returns nil unless some versions have runs, and none of them indexes the query's variable.
func refuseUnindexed(query *api.StatisticsQuery, all *api.Counts) *api.Response {
	if !all.Statistics.GetUnindexed() || all.Statistics.Indexed || len(all.Coverage.MissingShards) > 0 {
		return nil
	}
	return api.Failure(api.Code_INVALID_ARGUMENT, "the variable %.40q is not indexed in this process: add an index with `millrace index create`", query.Variable)
}

func addingTo(all *api.Counts) func(*api.Response, bool) *api.Coverage {
	return func(response *api.Response, _ bool) *api.Coverage {
		search.MergeCounts(all, response.GetCounts())
		return response.GetCounts().Coverage
	}
}

func counted(c *api.Counts) *api.Response {
	return &api.Response{Result: &api.Response_Counts{Counts: c}}
}
