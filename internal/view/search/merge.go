package search

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// PageBytes ends a page early. Its first item may be larger.
const PageBytes = 2 << 20

// MaxShownValue is where Camunda cuts a variable's value.
const MaxShownValue = 8191

// Truncate cuts a variable's value if it is long.
func Truncate(v *api.Variable) {
	if len(v.Value) > MaxShownValue {
		v.Truncated = true
		v.Value = bytes.ToValidUTF8(v.Value[:MaxShownValue], nil)
	}
}

// Compare orders places as a search does. NewestFirst reverses the order of instances, but not of
// the items within one.
func Compare(s *api.Search, a, b *api.Place) int {
	if (a.EndedAt == 0) != (b.EndedAt == 0) {
		return cmp.Compare(b.EndedAt, a.EndedAt) // What has not ended comes last.
	}
	byInstance := cmp.Or(cmp.Compare(a.EndedAt, b.EndedAt), cmp.Compare(a.StartedAt, b.StartedAt), cmp.Compare(keys.Age(a.Key), keys.Age(b.Key)))
	if s.NewestFirst {
		byInstance = -byInstance
	}
	return cmp.Or(byInstance, cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Name, b.Name))
}

// Skips reports whether a place belongs to an earlier page.
func Skips(s *api.Search, place *api.Place) bool {
	return s.From != nil && Compare(s, place, s.From) < 0
}

// MergeFound adds one part of an answer to the others, and cuts them to a page. A
// part says nothing about what lies beyond its Next, so the page ends there at the latest.
func MergeFound(s *api.Search, all, part *api.Found) {
	all.Total = all.Total + part.Total
	all.Exact = all.Exact && part.Exact && len(part.PartialInstances) == 0
	all.PartialInstances = AddPartial(all.PartialInstances, part.PartialInstances...)
	all.MayHaveChildren = all.MayHaveChildren || part.MayHaveChildren
	all.KeylessUntil = max(all.KeylessUntil, part.KeylessUntil)
	all.Tally = mergeElements(all.Tally, part.Tally)
	if len(s.Sort) > 0 {
		mergeSorted(s, all, part)
		return
	}
	if all.Next == nil || part.Next != nil && Compare(s, part.Next, all.Next) < 0 {
		all.Next = part.Next
	}
	all.Items = append(all.Items, part.Items...)
	slices.SortFunc(all.Items, func(a, b *api.Item) int { return Compare(s, a.Place, b.Place) })
	size := 0
	for at, item := range all.Items {
		beyond := all.Next != nil && Compare(s, item.Place, all.Next) >= 0
		if beyond || at == int(s.Limit) || size >= PageBytes {
			all.Items = slices.Delete(all.Items, at, len(all.Items)) // The rest must not stay in memory.
			if !beyond {
				all.Next = item.Place
			}
			return
		}
		size += item.SizeVT()
	}
}

// MergeCounts adds one part of an answer to the others.
func MergeCounts(all, part *api.Counts) {
	if part.Statistics != nil {
		all.Statistics = cmp.Or(all.Statistics, &api.Statistics{Total: new(api.Runs)})
		all.Statistics.Add(part.Statistics)
	}
	all.Definitions = merge(all.Definitions, part.Definitions, func(d *api.DefinitionCount) uint64 { return d.Definition.Key }, addDefinition)
	all.Hours = merge(all.Hours, part.Hours, func(h *api.HourCount) int64 { return h.Hour }, func(to, h *api.HourCount) { to.Timers += h.Timers })
}

func addDefinition(to, d *api.DefinitionCount) {
	to.Active = to.Active + d.Active
	to.WithIncident = to.WithIncident + d.WithIncident
	to.Suspended = to.Suspended + d.Suspended
	to.Completed = to.Completed + d.Completed
	to.Terminated = to.Terminated + d.Terminated
	to.ProcessName = cmp.Or(to.ProcessName, d.ProcessName)
	to.Elements = mergeElements(to.Elements, d.Elements)
}

func mergeElements(sorted, counts []*api.ElementCount) []*api.ElementCount {
	return merge(sorted, counts, func(e *api.ElementCount) string { return e.ElementId }, func(to, e *api.ElementCount) {
		to.Active = to.Active + e.Active
		to.Incidents = to.Incidents + e.Incidents
		to.Completed = to.Completed + e.Completed
		to.Terminated = to.Terminated + e.Terminated
	})
}

// merge adds each of some values to the one in sorted that has its key, or else inserts it.
func merge[T any, K cmp.Ordered](sorted, values []T, key func(T) K, add func(to, value T)) []T {
	for _, value := range values {
		if at, found := slices.BinarySearchFunc(sorted, key(value), func(t T, k K) int { return cmp.Compare(key(t), k) }); found {
			add(sorted[at], value)
		} else {
			sorted = slices.Insert(sorted, at, value)
		}
	}
	return sorted
}
