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

// tally counts all the runs of a matching instance's elements. A multi-instance body counts as in countElement.
func (s *Search) tally(kept shard.Kept) {
	records, ok := s.historyOf(kept, api.Search_ELEMENTS)
	if !ok {
		s.notePartial(kept)
	}
	for _, record := range records {
		e := record.Item.Element
		if e.Type == bpmn.BodyType && e.Incident == nil {
			continue
		}
		count := s.countOf(e.ElementId)
		switch record.Item.State {
		case "COMPLETED":
			count.Completed++
		case "TERMINATED":
			count.Terminated++
		default:
			count.Active++
		}
		if e.Incident != nil {
			count.Incidents++
		}
	}
	for join := range kept.Joins() {
		s.countOf(join.Gateway.ID).Active += uint64(join.Tokens)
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
