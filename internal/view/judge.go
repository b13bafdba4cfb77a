package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// NewJudge is for Shard.JudgeWith. A judge reads only the instance, and not the index, and its
// costs are estimates. So it gives the same answer on every replica.
func (v *View) NewJudge(conditions []*api.Condition) shard.Judge {
	s := &Search{view: v, req: &api.Search{Kind: api.Search_INSTANCES, Conditions: conditions}}
	s.prepareFilter()
	s.prepareNarrowing()
	return func(kept shard.Kept) shard.Judgement {
		s.beginStep()
		matches := false
		for range s.items(kept) {
			matches = true
		}
		// A search has found any other instance, but not one that is erased with its parent.
		if matches && s.narrowing.signal != nil && kept.State.Ended() {
			matches = s.hasSignalIn(kept, 0, kept.Version)
		}
		var incidents []uint64
		if matches && len(s.ofIncidents) > 0 {
			incidents = s.incidentsMeant(kept)
		}
		if s.TooCostly() {
			return shard.Judgement{Refusal: search.TooCostly(), Cost: s.Cost()}
		}
		return shard.Judgement{Matches: matches, Incidents: incidents, Cost: s.Cost()}
	}
}
