package rest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// maxGatherings is how often one request begins to gather.
const maxGatherings = 3

// gather reads a search from its beginning, until it has enough items or all that can be had. Each shard gives
// all its pages as of the position of its first.
func (c *call) gather(op *api.Search, enough int) *api.Response {
	for range maxGatherings {
		if resp := c.gatherAtOnePosition(op, enough); resp != nil {
			return resp
		}
	}
	return tooMuchToGather(op)
}

// gatherAtOnePosition returns nil if a shard can no longer show an instance as it was at that position.
func (c *call) gatherAtOnePosition(op *api.Search, enough int) (first *api.Response) {
	op.From = nil
	op.AsOf = nil
	op.Limit = uint32(min(enough, gateway.MaxItems))
	size := 0
	for range maxGatheredPages {
		resp := c.readPage(op, size)
		page := resp.GetFound()
		if page == nil {
			return resp
		}
		size += page.SizeVT()
		if first == nil {
			first = resp
		} else {
			appendPage(first.GetFound(), page)
		}
		all := first.GetFound()
		gathered := len(all.Items)
		needsAll := enough > maxGatheredItems
		switch {
		case needsAll && max(uint64(gathered), page.Total) > maxGatheredItems || size > maxGatheredBytes:
			return tooMuchToGather(op)
		case page.Next == nil || search.OnlyMissingRemain(op, page):
			all.Total = uint64(gathered)
			all.Exact = len(all.Coverage.GetMissingShards())+len(all.PartialInstances) == 0
			return first
		case gathered >= enough:
			return first
		case proto.Equal(page.Next, op.From):
			return nil
		}
		op.From = page.Next
		op.AsOf = all.Coverage.GetPosition()
	}
	return tooMuchToGather(op)
}

func tooMuchToGather(op *api.Search) *api.Response {
	return api.Failure(api.Code_TOO_LARGE, "this request needs all its matches at once, and they are too many (over %d, or %d MiB) or take too long to find: "+
		"%s, or leave out page.from", maxGatheredItems, maxGatheredBytes>>20, remedyFor(op))
}

func appendPage(all, page *api.Found) {
	all.Items = append(all.Items, page.Items...)
	all.Next = page.Next
	all.Total = max(all.Total, uint64(len(all.Items)))
	all.PartialInstances = search.AddPartial(all.PartialInstances, page.PartialInstances...)
	addCoverage(all.Coverage, page.Coverage)
}

func addCoverage(all, part *api.Coverage) {
	if position := part.GetPosition(); len(position) > 0 {
		all.Position = search.FirstPosition(all.Position, position)
	}
	if missing := part.GetMissingShards(); len(missing) > 0 {
		all.MissingShards = slices.Compact(slices.Sorted(slices.Values(append(missing, all.MissingShards...))))
	}
}
