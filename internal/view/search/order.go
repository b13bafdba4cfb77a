package search

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// An Order compares the items of a sorted search.
type Order struct {
	search  *api.Search
	members []member
}

// NewOrder takes a search that CanSort by all its fields.
func NewOrder(s *api.Search) Order {
	o := Order{search: s}
	for _, by := range s.Sort {
		o.members = append(o.members, members[s.Kind][by.Field])
	}
	return o
}

// CanSort reports whether the items of a kind can be sorted by a field.
func CanSort(kind api.Search_Kind, field string) bool { return members[kind][field] != nil }

// Compare puts null last in either direction, as Camunda does. Items that tie are in the search's own order.
func (o Order) Compare(a, b *api.Item) int {
	for i, valueOf := range o.members {
		v := valueOf(a)
		w := valueOf(b)
		order := cmp.Or(cmp.Compare(v.number, w.number), strings.Compare(v.text, w.text), bytes.Compare(v.json, w.json))
		switch {
		case v.null && !w.null:
			return 1
		case w.null && !v.null:
			return -1
		case order != 0 && o.search.Sort[i].Descending:
			return -order
		case order != 0:
			return order
		}
	}
	return Compare(o.search, a.Place, b.Place)
}

// HashOf returns the hash by which a cursor lists an item.
func HashOf(place *api.Place) uint64 {
	encoded, _ := place.MarshalVT()
	return xxhash.Sum64(encoded)
}

// PassesOver reports whether a sorted search leaves an item out.
func PassesOver(s *api.Search, item *api.Item) (found bool) {
	if len(s.PassedOver) > 0 {
		_, found = slices.BinarySearch(s.PassedOver, HashOf(item.Place))
	}
	return found != s.OnlyPassedOver
}

// Unfinished returns the Next of a shard that has yet to look at its instances from a place on. The other slots need not be read again.
func Unfinished(s *api.Search, slots keys.Range, from *api.Place) *api.Place {
	next := end(s)
	next.Gaps = []*api.Gap{{FirstSlot: slots.First, LastSlot: slots.Last, From: from}}
	return next
}

// mergeSorted keeps the first items of both. A part that has more says nothing about what comes after its last item, so the page ends there at the latest.
func mergeSorted(s *api.Search, all, part *api.Found) {
	if part.Next != nil {
		gaps := slices.Concat(all.Next.GetGaps(), part.Next.Gaps)
		slices.SortFunc(gaps, func(a, b *api.Gap) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
		all.Next = end(s)
		all.Next.Gaps = gaps
	}
	var ends []*api.Item
	for _, page := range [...]*api.Found{all, part} {
		if page.HasMore {
			ends = append(ends, page.Items[len(page.Items)-1])
		}
	}
	all.HasMore = len(ends) > 0
	all.Items = append(all.Items, slices.DeleteFunc(slices.Clone(part.Items), func(item *api.Item) bool { return PassesOver(s, item) })...)
	slices.SortFunc(all.Items, NewOrder(s).Compare)
	size := 0
	for at, item := range all.Items {
		if at == int(s.Limit) || size >= PageBytes || at > 0 && slices.Contains(ends, all.Items[at-1]) {
			all.Items = slices.Delete(all.Items, at, len(all.Items)) // The rest must not stay in memory.
			all.HasMore = true
			return
		}
		size += item.SizeVT()
	}
}
