package rest

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// sortedPage returns a page of a sorted search, and the hashes of all items up to its end. Each shard gives all its parts
// as of the position of its first.
func (c *call) sortedPage(op *api.Search, earlier []uint64, limit int) (*api.Response, []uint64) {
	deadline := time.Now().Add(c.readOnFor())
	for range maxGatherings {
		if resp, returned := c.sortedPageAtOnePosition(op, slices.Clone(earlier), limit, deadline); resp != nil {
			return resp, returned
		}
	}
	return tooSlowToSort(op), nil
}

// sortedPageAtOnePosition returns nil if a shard can no longer show an instance as it was at that position.
func (c *call) sortedPageAtOnePosition(op *api.Search, returned []uint64, limit int, deadline time.Time) (*api.Response, []uint64) {
	op.AsOf = nil
	var first *api.Found
	for skip := c.arrangement.skip; ; {
		op.Limit = uint32(min(skip+limit, gateway.MaxItems))
		op.PassedOver = slices.Sorted(slices.Values(returned))
		resp := c.readBest(op, first.SizeVT(), deadline)
		page := resp.GetFound()
		if page == nil {
			return resp, nil
		}
		for _, item := range page.Items {
			returned = append(returned, search.HashOf(item.Place))
		}
		skipped := min(skip, len(page.Items))
		skip -= skipped
		page.Items = page.Items[skipped:]
		if first == nil {
			first = &api.Found{Coverage: page.Coverage, Total: page.Total, Exact: page.Exact}
		}
		appendPage(first, page)
		limit -= len(page.Items)
		if skipped == 0 || limit == 0 || !page.HasMore {
			first.HasMore = page.HasMore
			first.Exact = first.Exact && len(first.Coverage.GetMissingShards()) == 0
			resp.Result = &api.Response_Found{Found: first}
			return resp, returned
		}
		if time.Now().After(deadline) {
			return tooSlowToSort(op), nil
		}
	}
}

// readBest reads on until the shards have looked at all that can be among the first matches. It adds their positions to op.AsOf.
// It returns nil if they make no progress. The call keeps so many bytes besides.
func (c *call) readBest(op *api.Search, kept int, deadline time.Time) (first *api.Response) {
	for op.From = nil; ; {
		resp := c.readPage(proto.CloneOf(op), kept+first.SizeVT())
		part := resp.GetFound()
		if part == nil {
			return resp
		}
		if first == nil {
			first = resp
		} else {
			first.GetFound().Next = nil
			search.MergeFound(op, first.GetFound(), part)
			addCoverage(first.GetFound().Coverage, part.Coverage)
		}
		op.AsOf = search.FirstPosition(op.AsOf, part.Coverage.GetPosition())
		switch {
		case c.arrangement.mayGoByEnd && first.GetFound().Total > maxGatheredItems:
			return tooSlowToSort(op)
		case part.Next == nil:
			return first
		case time.Now().After(deadline):
			return tooSlowToSort(op)
		case proto.Equal(part.Next, op.From):
			return nil
		}
		op.From = part.Next
	}
}

func tooSlowToSort(op *api.Search) *api.Response {
	return api.Failure(api.Code_TOO_LARGE, "finding the first matches in this order takes longer than one request may: %s, or leave out sort", remedyFor(op))
}
