package search

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A page goes on without a shard that is missing. Its cursor then has a gap, which says where that shard's slots
// stood. The shard's items therefore come late, and out of order, but none is lost or repeated. Shards only split,
// so each lies wholly inside or outside a gap.

// FromIn returns where a search goes on in the slots of one shard. Nil stands for the beginning.
func FromIn(s *api.Search, slots keys.Range) *api.Place {
	for _, gap := range s.From.GetGaps() {
		if gap.FirstSlot <= slots.Last && slots.First <= gap.LastSlot {
			return withoutGaps(gap.From)
		}
	}
	return withoutGaps(s.From)
}

func withoutGaps(p *api.Place) *api.Place {
	if p == nil {
		return nil
	}
	return &api.Place{StartedAt: p.StartedAt, Key: p.Key, Rank: p.Rank, Name: p.Name, ByEnd: p.ByEnd, EndedAt: p.EndedAt}
}

// end returns a place after all items.
func end(s *api.Search) *api.Place {
	if s.NewestFirst {
		return &api.Place{StartedAt: math.MinInt64, ByEnd: s.ByEnd}
	}
	return &api.Place{StartedAt: math.MaxInt64, ByEnd: s.ByEnd}
}

// OnlyMissingRemain reports whether a page lacks some shards, and leaves nothing to be found in the others.
func OnlyMissingRemain(s *api.Search, page *api.Found) bool {
	return len(page.Coverage.GetMissingShards()) > 0 && (page.Next == nil || page.Next.StartedAt == end(s).StartedAt)
}

// NextCursor returns the cursor that follows a merged page, or nil if the search is over. missing has the slots that did not answer.
func NextCursor(s *api.Search, page *api.Found, missing []keys.Range) *api.Place {
	next := nextPlace(s, page, missing)
	if next != nil && s.ByEnd && !AdmitsOnlyEnded(NewFilter(s.Conditions)) {
		next.FirstPosition = FirstPosition(s.From.GetFirstPosition(), page.Coverage.GetPosition())
	}
	return next
}

// FirstPosition adds to the position of some first answers the shards that have now answered for the first time.
func FirstPosition(known, answered []*api.Progress) []*api.Progress {
	all := slices.Clone(known)
	for _, p := range answered {
		if len(ProgressIn(known, keys.Range{First: p.FirstSlot, Last: p.LastSlot})) == 0 {
			all = append(all, p)
		}
	}
	slices.SortFunc(all, func(a, b *api.Progress) int { return cmp.Compare(a.FirstSlot, b.FirstSlot) })
	return all
}

// ProgressIn returns the part of a position, which is in order, that is about some slots.
func ProgressIn(position []*api.Progress, slots keys.Range) []*api.Progress {
	first, _ := slices.BinarySearchFunc(position, slots.First, func(p *api.Progress, slot uint32) int { return cmp.Compare(p.LastSlot, slot) })
	end := first
	for end < len(position) && position[end].FirstSlot <= slots.Last {
		end++
	}
	return position[first:end]
}

func nextPlace(s *api.Search, page *api.Found, missing []keys.Range) *api.Place {
	if len(missing) == 0 && (len(s.From.GetGaps()) == 0 || page.Next == nil && len(page.Items) == 0) {
		return page.Next
	}
	reached := page.Next
	if reached == nil {
		reached = end(s)
	}
	advanced := func(from *api.Place) *api.Place {
		if from != nil && Compare(s, from, reached) > 0 {
			return from
		}
		return reached
	}
	next := withoutGaps(advanced(s.From))
	for _, slots := range pieces(s.From.GetGaps(), missing) {
		from := FromIn(s, slots)
		if !slices.ContainsFunc(missing, func(r keys.Range) bool { return r.Contains(slots.First) }) {
			from = advanced(from)
		}
		if from == nil || Compare(s, from, next) < 0 {
			next.Gaps = appendGap(next.Gaps, slots, from)
		}
	}
	return next
}

// pieces cuts the slots at both ends of each gap and each missing range.
func pieces(gaps []*api.Gap, missing []keys.Range) (all []keys.Range) {
	var cuts []uint32
	for _, gap := range gaps {
		cuts = append(cuts, gap.FirstSlot, gap.LastSlot+1)
	}
	for _, r := range missing {
		cuts = append(cuts, r.First, r.Last+1)
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for n := 1; n < len(cuts); n++ {
		all = append(all, keys.Range{First: cuts[n-1], Last: cuts[n] - 1})
	}
	return all
}

func appendGap(gaps []*api.Gap, slots keys.Range, from *api.Place) []*api.Gap {
	if n := len(gaps) - 1; n >= 0 && gaps[n].LastSlot+1 == slots.First && proto.Equal(gaps[n].From, from) {
		gaps[n].LastSlot = slots.Last
		return gaps
	}
	return append(gaps, &api.Gap{FirstSlot: slots.First, LastSlot: slots.Last, From: from})
}

// CursorAt returns a cursor for a place that lies before another cursor, which may be nil. It keeps the gaps that are still open there.
func CursorAt(s *api.Search, place, later *api.Place) *api.Place {
	cursor := withoutGaps(place)
	cursor.FirstPosition = cmp.Or(later, s.From).GetFirstPosition()
	for _, gap := range later.GetGaps() {
		if gap.From == nil || Compare(s, gap.From, place) < 0 {
			cursor.Gaps = append(cursor.Gaps, gap)
		}
	}
	return cursor
}
