package view

import (
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
)

// maxTallied is about as many short journals as a shard can replay before a read runs out of time. If the index
// shows that more instances match, the shard does not begin.
const maxTallied = 10_000

// tally counts all the runs of a matching instance's elements. Those that have ended of a multi-instance are its items.
func (s *Search) tally(kept shard.Kept) {
	records, ok := s.historyOf(kept, api.Search_ELEMENTS)
	if !ok {
		s.notePartial(kept)
	}
	for _, record := range records {
		switch e := record.Item.Element; {
		case e.Type == bpmn.BodyType:
		case record.Item.State == "COMPLETED":
			s.countOf(e.ElementId).Completed++
		case record.Item.State == "TERMINATED":
			s.countOf(e.ElementId).Terminated++
		}
	}
	for _, current := range kept.CountElements() {
		s.countOf(current.ElementId).Active += current.Active
		s.countOf(current.ElementId).Incidents += current.Incidents
	}
}

func (s *Search) countOf(elementID string) *api.ElementCount {
	if s.tallied[elementID] == nil {
		s.tallied[elementID] = &api.ElementCount{ElementId: elementID}
	}
	return s.tallied[elementID]
}

func (s *Search) sortedTally() (counts []*api.ElementCount) {
	for _, id := range slices.Sorted(maps.Keys(s.tallied)) {
		counts = append(counts, s.tallied[id])
	}
	return counts
}
