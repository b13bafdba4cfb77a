package view

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// NewJudge is for Shard.JudgeWith. A judge reads only the instance, and not the index, and its
// costs are estimates. So it gives the same answer on every replica.
func (v *View) NewJudge(kind api.Search_Kind, conditions []*api.Condition) shard.Judge {
	return v.newJudge(kind, conditions, true)
}

// NewJudgeWithoutSearch is for instances that no search has chosen, so it reads each one's journal for a filter's signal.
func (v *View) NewJudgeWithoutSearch(conditions []*api.Condition) shard.Judge {
	return v.newJudge(api.Search_INSTANCES, conditions, false)
}

func (v *View) newJudge(kind api.Search_Kind, conditions []*api.Condition, followsSearch bool) shard.Judge {
	s := &Search{view: v, req: &api.Search{Kind: kind, Conditions: conditions}}
	s.prepareFilter()
	s.prepareNarrowing()
	return func(kept shard.Kept) shard.Judgement {
		s.beginStep()
		if kind == api.Search_JOBS {
			return s.judgeJobs(kept)
		}
		matches := false
		for range s.items(kept) {
			matches = true
		}
		// A search has found any other instance, but not one that is erased with its parent.
		if matches && s.narrowing.signal != nil && (!followsSearch || kept.State.Ended()) {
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

// judgeJobs differs from Search.jobs in that it never pauses.
func (s *Search) judgeJobs(kept shard.Kept) shard.Judgement {
	var jobs []shard.MatchingJob
	for owner := range kept.ActiveElements() {
		if owner.JobRank() == 0 || s.TooCostly() {
			continue
		}
		s.Charge(costOfItem)
		item := process.ItemOfJob(owner, func(version uint64) *api.Event { return kept.Events(version, 1)[0] })
		if s.admits(search.OfDefinition(kept.Definition()), ofOwner(kept.Instance)) && s.admitsItem(kept, item, owner) {
			jobs = append(jobs, shard.MatchingJob{Key: item.Wait.Key, Rank: owner.JobRank()})
		}
	}
	if s.TooCostly() {
		return shard.Judgement{Refusal: search.TooCostly(), Cost: s.Cost()}
	}
	slices.SortFunc(jobs, func(a, b shard.MatchingJob) int { return cmp.Compare(a.Rank, b.Rank) })
	return shard.Judgement{Matches: len(jobs) > 0, Jobs: jobs, Cost: s.Cost()}
}
