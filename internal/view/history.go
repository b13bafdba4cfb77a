package view

import (
	"iter"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// What has ended is not indexed, because that would make every write dearer. A search for it takes its
// candidates from what their models can have done, and replays the journal of each.

// wantsPast reports whether a filter admits items that have ended.
func wantsPast(kind api.Search_Kind, f search.Filter) bool {
	if kind == api.Search_ELEMENTS && f.Judge(withoutIncident) == search.Fails {
		return false // Only an active element has an incident.
	}
	return search.AdmitsPast(kind, f)
}

// pastClause points to the instances, in any state, that can have had a match.
func (v *View) pastClause(kind api.Search_Kind, f search.Filter) clause {
	var c clause
	for _, count := range v.countsOf(index.State) {
		if v.canHaveHad(count.Term.Definition(), kind, f) {
			c.terms = append(c.terms, count.Term)
		}
	}
	for _, count := range v.countsOf(index.Irregular) {
		if f.Judge(search.OfDefinition(v.shard.Definition(count.Term.Definition()))) != search.Fails {
			c.terms = append(c.terms, count.Term)
		}
	}
	return c
}

func (v *View) countsOf(kind index.Kind) []index.Count {
	return v.serving.Counts(index.NewTerm(kind, 0, 0), index.NewTerm(kind+1, 0, 0))
}

// canHaveHad reports whether an instance of a definition may have had a match, if it has had neither an
// incident nor a migration.
func (v *View) canHaveHad(definition uint64, kind api.Search_Kind, f search.Filter) bool {
	if kind == api.Search_INCIDENTS || f.Judge(search.OfDefinition(v.shard.Definition(definition))) == search.Fails {
		return false
	}
	// A model only rules candidates out, so the search can go on without it.
	model := v.affordableModel(definition)
	return model == nil || slices.ContainsFunc(model.Elements[1:], func(e *bpmn.Element) bool {
		if kind == api.Search_ELEMENTS {
			return f.Judge(ofElement(summarize(e))) != search.Fails
		}
		return canHold(e, kind) && f.Judge(ofElementID(e.ID)) != search.Fails
	})
}

// canHold reports whether an item of some kind can belong to an element.
func canHold(e *bpmn.Element, kind api.Search_Kind) bool {
	switch kind {
	case api.Search_USER_TASKS:
		return e.Kind == bpmn.HumanTask
	case api.Search_JOBS:
		return e.MayHaveJob()
	case api.Search_MESSAGE_SUBSCRIPTIONS, api.Search_CORRELATIONS:
		return e.Trigger != nil && e.Trigger.Kind == bpmn.Message
	case api.Search_DECISION_INSTANCES:
		return e.Decision != nil
	}
	return true
}

// history returns an instance's records. ok is false if its journal is too long.
func (s *Search) history(kept shard.Kept) (records []*process.Record, ok bool) {
	return s.historyOf(kept, s.req.Kind)
}

func (s *Search) historyOf(kept shard.Kept, kind api.Search_Kind) (records []*process.Record, ok bool) {
	s.chargeReads(s.view.shard, func() { records, ok = kept.History(kind) })
	if ok {
		s.chargeUndivided(costOfReplayedEvent * time.Duration(kept.Version))
		s.loadedAt = s.Spent
	}
	return records, ok
}

// chargeUndivided charges for work that, like a load, cannot be divided and is no part of matching.
func (s *Search) chargeUndivided(cost time.Duration) {
	s.Charge(cost)
	s.Limit += cost
}

// explain returns the inputs of a decision instance, and the rules that matched.
func (s *Search) explain(kept shard.Kept, record *process.Record) (explanation *api.EvaluatedDecision) {
	steps := 0
	s.chargeReads(s.view.shard, func() { explanation, steps = kept.Explain(record) })
	s.chargeUndivided(costOfReplayedEvent*time.Duration(record.Rank) + costOfEvaluationStep*time.Duration(steps))
	return explanation
}

// notePartial says in the answer that an instance's ended items are left out.
func (s *Search) notePartial(kept shard.Kept) {
	key := kept.Key
	if !s.mayRead(kept) {
		key = search.Unnamed
	}
	s.found.PartialInstances = search.AddPartial(s.found.PartialInstances, key)
}

// records emits the matching items of an instance's history.
func (s *Search) records(kept shard.Kept, records []*process.Record, emit emitter) {
	for _, record := range records {
		if s.passed(kept, record.Rank) {
			continue
		}
		if s.pauseBefore(kept, record.Rank) {
			return
		}
		item := record.Item
		if item.Decision != nil {
			item.Decision, item.DecisionInstance.Type = s.view.shard.Decision(item.Decision.RequirementsKey, item.Decision.Id)
		}
		if !s.admitsItem(kept, item, record.Owner) {
			continue
		}
		if item.Job != nil && record.HasOwner() {
			item.Job = record.Owner.Job()
		}
		if item.DecisionInstance != nil && s.req.Explain {
			item.Explanation = s.explain(kept, record)
		}
		if !emit(item, record.Rank, record.Name) {
			return
		}
	}
}

// scopes yields the scopes whose variables a search looks at. Those that have ended are among them only if the
// filter names one, or a variable that may be in one.
func (s *Search) scopes(kept shard.Kept) iter.Seq[process.ActiveElement] {
	if !s.namesEndedScope(kept) && !s.namesEndedVariable(kept) {
		return kept.Scopes()
	}
	records, ok := s.history(kept)
	if !ok {
		s.notePartial(kept)
		return kept.Scopes()
	}
	return func(yield func(process.ActiveElement) bool) {
		for _, record := range records {
			if !yield(record.Owner) {
				return
			}
		}
	}
}

// namesEndedScope reports whether the filter names a scope that is not among the instance's active ones.
func (s *Search) namesEndedScope(kept shard.Kept) bool {
	scopes, namesScope := s.filter.Listed(api.FieldScopeKey)
	if !namesScope {
		return false
	}
	current := map[uint64]bool{}
	for scope := range kept.Scopes() {
		current[scope.Key()] = true
	}
	return slices.ContainsFunc(scopes.Operands, func(o *api.Operand) bool { return !current[uint64(o.Number)] })
}

// namesEndedVariable reports whether the filter has the key of a variable that the instance may have had, and has no more.
func (s *Search) namesEndedVariable(kept shard.Kept) bool {
	named, namesVariable := s.filter.Listed(api.FieldVariableKey)
	if !namesVariable {
		return false
	}
	missing := map[uint64]bool{}
	for _, operand := range named.Operands {
		if key := uint64(operand.Number); keys.MayHaveVariable(kept.Key, key) {
			missing[key] = true
		}
	}
	for scope := range kept.Scopes() {
		for name := range scope.Variables() {
			delete(missing, keys.OfVariable(kept.Key, scope.Key(), scope.Version(), name))
		}
	}
	return len(missing) > 0
}

// scopesAtEnd returns the scopes around an element that has ended, as they were then. Somebody who may see only that
// element must not learn what came later.
func (s *Search) scopesAtEnd(kept shard.Kept, key uint64) []process.ActiveElement {
	records, ok := s.historyOf(kept, api.Search_VARIABLES)
	at := slices.IndexFunc(records, func(r *process.Record) bool { return r.EndVersion != 0 && r.Owner.Key() == key })
	then := kept
	if at >= 0 {
		s.chargeUndivided(costOfReplayedEvent * time.Duration(records[at].EndVersion))
		s.chargeReads(s.view.shard, func() { then, ok = kept.At(records[at].EndVersion - 1) })
		s.loadedAt = s.Spent
	}
	if !ok {
		s.found.PartialInstances = search.AddPartial(s.found.PartialInstances, kept.Key) // Whoever may see the element knows that key.
		return nil
	}
	return then.ScopesAround(key)
}
