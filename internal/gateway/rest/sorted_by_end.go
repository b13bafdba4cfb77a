package rest

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// answerSortedOrByEnd leaves the order to the index of ends from the first page on for which the matches are many.
func (c *call) answerSortedOrByEnd(op *api.Search, limit int) *api.Response {
	returned := op.From.GetReturned()
	byEnd := proto.CloneOf(op)
	byEnd.From = nil
	probe := proto.CloneOf(byEnd)
	probe.Limit = 1
	if c.readPage(probe, 0).GetFound().GetTotal() <= maxGatheredItems {
		if resp := c.answerSorted(op, limit); resp.Code != api.Code_TOO_LARGE {
			return resp
		}
	}
	byEnd.ByEnd = true
	byEnd.NewestFirst = c.arrangement.fields[0].Descending
	c.arrangement = &arrangement{skip: c.arrangement.skip, passOver: returned}
	return c.answerArranged(byEnd)
}

// answerPassingOver returns the next instances in the shards' order that no earlier page has had. It reads on while
// it finds none, because stock clients take an empty page for the end.
func (c *call) answerPassingOver(op *api.Search, limit int) *api.Response {
	ahead := map[uint64]bool{}
	for _, hash := range c.arrangement.passOver {
		ahead[hash] = true
	}
	if op.From != nil {
		op.From.Returned = nil
	}
	op.Limit = uint32(min(limit+len(ahead), gateway.MaxItems))
	for reads := 1; ; reads++ {
		if reads >= maxGatheredPages {
			op.Limit = uint32(limit)
		}
		resp := c.readPage(op, 0)
		page := resp.GetFound()
		if page == nil {
			return resp
		}
		all := page.Items
		page.Items = slices.DeleteFunc(slices.Clone(all), func(item *api.Item) bool { return ahead[hashWithoutEnd(item.Place)] })
		if len(page.Items) > limit {
			op.Limit = uint32(slices.Index(all, page.Items[limit])) // A cursor that is cut here would lose track of missing shards.
			continue
		}
		for _, item := range all {
			delete(ahead, hashWithoutEnd(item.Place))
		}
		if len(page.Items) == 0 && page.Next != nil && !search.OnlyMissingRemain(op, page) && reads < maxGatheredPages {
			op.From = page.Next
			continue
		}
		if page.Next != nil {
			page.Next.Returned = slices.Sorted(maps.Keys(ahead))
		} else if len(page.Items) > 0 {
			page.Items[len(page.Items)-1].Place = all[len(all)-1].Place // The last page's cursor is made of that.
		}
		return resp
	}
}

// hashWithoutEnd returns the hash that an instance's place has in the order of starts.
func hashWithoutEnd(place *api.Place) uint64 {
	return search.HashOf(&api.Place{StartedAt: place.StartedAt, Key: place.Key, Rank: place.Rank, Name: place.Name})
}
