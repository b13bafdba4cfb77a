package rest

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// startOf returns the cursor for the page before some items, or nil if they have no order.
func startOf(items []*api.Item) *api.Place {
	if len(items) == 0 || items[0].Place == nil {
		return nil
	}
	place := items[0].Place
	if place.SortFields == 0 {
		return place
	}
	return &api.Place{SortFields: place.SortFields, Returned: place.Returned[:len(place.Returned)-len(items)]}
}

// answerBefore returns the last items before op.From. It needs every shard, because a cursor has no gaps in that direction.
func (c *call) answerBefore(op *api.Search, limit int) (resp *api.Response) {
	deadline := time.Now().Add(c.readOnFor())
	for attempt := 0; resp == nil && attempt < maxGatherings; attempt++ {
		if len(c.arrangement.fields) > 0 {
			resp = c.sortedBefore(op, limit, deadline)
		} else {
			resp = c.placedBefore(op, limit, deadline)
		}
	}
	if resp == nil {
		return tooSlowToSort(op)
	}
	if missing := resp.GetFound().GetCoverage().GetMissingShards(); len(missing) > 0 {
		return api.Failure(api.Code_UNAVAILABLE, "the shards %v did not answer, and page.before needs them all: try again", missing)
	}
	return resp
}

// sortedBefore returns those of the last items in the cursor's list that still match, in their present order. Like
// placedBefore, it returns nil if the shards make no progress.
func (c *call) sortedBefore(request *api.Search, limit int, deadline time.Time) *api.Response {
	earlier := request.From.Returned
	op := proto.CloneOf(request)
	op.Sort = c.arrangement.fields
	op.OnlyPassedOver = true
	op.Truncate = op.Truncate && !c.arrangement.byValue
	for {
		first := max(0, len(earlier)-limit)
		op.Limit = uint32(limit)
		op.PassedOver = slices.Sorted(slices.Values(earlier[first:]))
		resp := c.readBest(op, 0, deadline)
		page := resp.GetFound()
		switch {
		case page == nil || len(page.Coverage.GetMissingShards()) > 0:
			return resp
		case page.HasMore && limit > 1: // They have too many bytes.
			limit /= 2
		case len(page.Items) == 0 && first > 0:
			earlier = earlier[:first]
		default:
			cursor := &api.Place{SortFields: request.From.SortFields, Returned: slices.Clone(earlier[:first])}
			for _, item := range page.Items {
				cursor.Returned = append(cursor.Returned, search.HashOf(item.Place))
				item.Place = cursor
				page.Next = cursor
				if request.Truncate && !op.Truncate {
					search.Truncate(item.Variable)
				}
			}
			return resp
		}
		if time.Now().After(deadline) {
			return tooSlowToSort(op)
		}
	}
}

// placedBefore reads the instances in reverse. The items within one do not come in reverse, so it reads on to the end of the last.
func (c *call) placedBefore(request *api.Search, limit int, deadline time.Time) (first *api.Response) {
	end := request.From
	op := proto.CloneOf(request)
	op.NewestFirst = !op.NewestFirst
	op.From = instancePlaceOf(end)
	op.Limit = uint32(max(limit+1, 100))
	var full bool
	for {
		resp := c.readPage(proto.CloneOf(op), first.SizeVT())
		page := resp.GetFound()
		if page == nil || len(page.Coverage.GetMissingShards()) > 0 {
			return resp
		}
		next := page.Next
		if first == nil {
			first = resp
		} else {
			appendPage(first.GetFound(), page)
		}
		all := first.GetFound()
		all.Items = slices.DeleteFunc(all.Items, func(item *api.Item) bool { return search.Compare(request, item.Place, end) >= 0 })
		slices.SortFunc(all.Items, func(x, y *api.Item) int { return search.Compare(request, x.Place, y.Place) })
		all.Items, full = lastPageOf(all.Items, limit)
		switch {
		case next == nil || full && isOfEarlierInstance(request, next, all.Items[0].Place):
			all.Next = nil
			if len(all.Items) > 0 {
				all.Next = end
			}
			return first
		case proto.Equal(next, op.From):
			return nil
		case time.Now().After(deadline):
			return api.Failure(api.Code_TOO_LARGE, "finding the page before takes longer than one request may: %s", remedyFor(op))
		}
		op.From = next
		op.AsOf = all.Coverage.GetPosition()
	}
}

func isOfEarlierInstance(op *api.Search, place, other *api.Place) bool {
	return search.Compare(op, place, instancePlaceOf(other)) < 0
}

// instancePlaceOf returns where the items of a place's instance begin.
func instancePlaceOf(p *api.Place) *api.Place {
	return &api.Place{StartedAt: p.StartedAt, Key: p.Key, ByEnd: p.ByEnd, EndedAt: p.EndedAt}
}

// lastPageOf returns the last items that fit a page, and whether they fill it.
func lastPageOf(items []*api.Item, limit int) (page []*api.Item, full bool) {
	size := 0
	for at, item := range slices.Backward(items) {
		size += item.SizeVT()
		if len(items)-at == limit || size >= search.PageBytes {
			return slices.Delete(items, 0, at), true
		}
	}
	return items, false
}
