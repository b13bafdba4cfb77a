package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// NewJudge implements shard.Config.NewJudge. A judge reads only the instance, and not the index, and its
// costs are estimates. So it gives the same answer on every replica.
func (v *View) NewJudge(conditions []*api.Condition) shard.Judge {
	s := &Search{view: v, req: &api.Search{Kind: api.Search_INSTANCES, Conditions: conditions}}
	s.filter = search.NewMeteredFilter(conditions, &s.Meter)
	return func(kept shard.Kept) shard.Judgement {
		s.beginStep()
		matches := false
		for range s.items(kept) {
			matches = true
		}
		if s.TooCostly() {
			return shard.Judgement{Refusal: search.TooCostly(), Cost: s.Cost()}
		}
		return shard.Judgement{Matches: matches, Cost: s.Cost()}
	}
}
