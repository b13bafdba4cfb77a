package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A listing gathers the pages of a search.
type listing[Item any] struct {
	Items []Item `json:"items"`
	// More says that the limit cut the list short.
	More          bool     `json:"more"`
	MissingShards []uint64 `json:"missingShards"`
}

// A query is a search of one collection under /v2. A limit of zero stands for all items.
type query struct {
	collection string
	filter     map[string]any
	sort       []map[string]string
	limit      int
}

func sortBy(field, order string) map[string]string {
	return map[string]string{"field": field, "order": order}
}

func searchAll[Item any](ctx context.Context, r *remote, q query) (*listing[Item], error) {
	return searchKeeping(ctx, r, q, func(all []Item) []Item { return all })
}

// searchKeeping lets keep thin out the items after each page.
func searchKeeping[Item any](ctx context.Context, r *remote, q query, keep func([]Item) []Item) (*listing[Item], error) {
	const largestPage = 1000
	l := &listing[Item]{Items: []Item{}, MissingShards: []uint64{}}
	search := map[string]any{"filter": q.filter, "sort": q.sort}
	limit := cmp.Or(max(0, q.limit), math.MaxInt)
	var page rest.Page[Item]
	for l.More = true; l.More && len(l.Items) < limit; l.More = page.Page.HasMore {
		size := min(largestPage, limit-len(l.Items))
		search["page"] = map[string]any{"limit": size, "after": page.Page.EndCursor}
		page = rest.Page[Item]{}
		if err := r.post(ctx, "/v2/"+q.collection+"/search?allowPartial=true", search, &page); err != nil {
			return nil, err
		}
		l.Items = keep(append(l.Items, page.Items...))
		l.noteMissing(page.MissingShards)
		// There is more for as long as a shard is missing, and each page waits for it.
		if len(page.MissingShards) > 0 && len(page.Items) < size {
			page.Page.HasMore = false
		}
	}
	return l, nil
}

func (l *listing[Item]) noteMissing(shards []uint64) {
	l.MissingShards = append(l.MissingShards, shards...)
	slices.Sort(l.MissingShards)
	l.MissingShards = slices.Compact(l.MissingShards)
}

// reportSearch prints what a query finds, as a table with a row for each item.
func reportSearch[Item any](ctx context.Context, r *remote, q query, what string, heading []any, row func(Item) []any) error {
	l, err := searchAll[Item](ctx, r, q)
	if err != nil {
		return err
	}
	return l.report(r, what, heading, row)
}

// report prints the list, and then fails if it lacks some shards. what is the plural of its items.
func (l *listing[Item]) report(r *remote, what string, heading []any, row func(Item) []any) error {
	return r.reportFromShards(l, what, l.MissingShards, func(w io.Writer) {
		if len(l.Items) == 0 {
			fmt.Fprintln(w, "No", what)
			return
		}
		tableRow(w, heading...)
		for _, item := range l.Items {
			tableRow(w, row(item)...)
		}
		if l.More {
			fmt.Fprintln(w, "There are more: raise --limit")
		}
	})
}

// reportFromShards prints an answer, and then fails if it lacks some shards, so that a script cannot take it for the whole.
func (r *remote) reportFromShards(reply any, what string, missing []uint64, describe func(io.Writer)) error {
	if err := r.report(reply, describe); err != nil || len(missing) == 0 {
		return err
	}
	return fmt.Errorf("the list lacks the %s of shards %v, which did not answer: see `millrace status`", what, missing)
}
