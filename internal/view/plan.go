package view

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A clause is a set of terms. An instance is a candidate only if it has at least one of them.
type clause struct {
	terms            []index.Term
	instances, times int64
	// decisive says that the terms match exactly what the filter asks for, so times is the exact
	// total.
	decisive bool
}

// clauses translates a filter into clauses for the index, the most selective first.
func (v *View) clauses(kind api.Search_Kind, f search.Filter) []clause {
	switch kind {
	case api.Search_INCIDENTS:
		return []clause{v.clause(kind, index.Incident, f)}
	case api.Search_USER_TASKS:
		return append(peopleClauses(f), v.clause(kind, index.Task, f))
	case api.Search_ELEMENTS:
		if f.Judge(withoutIncident) == search.Fails {
			return []clause{v.clause(kind, index.Incident, f)}
		}
		// A token that waits at a join has the gateway's term, but is no element instance yet.
		active := v.clause(kind, index.Element, f)
		active.decisive = active.decisive && !slices.ContainsFunc(active.terms, func(term index.Term) bool { return v.element(term).isJoin })
		return []clause{active}
	case api.Search_VARIABLES:
		all := v.clause(kind, index.State, f)
		all.decisive = false
		return []clause{all}
	case api.Search_JOBS:
		// A job's type is not the type of its element, which is what the index knows.
		withoutType := slices.DeleteFunc(slices.Clone(f), func(c search.Condition) bool { return c.Field == api.FieldType })
		return v.clause(kind, index.Element, withoutType).narrowed(func(term index.Term) bool {
			return term.Has(index.Migrated) || v.element(term).mayHaveJob
		})
	case api.Search_DECISION_INSTANCES: // The filter admits none of their states.
		return []clause{{}}
	case api.Search_MESSAGE_SUBSCRIPTIONS:
		return v.clause(kind, index.State, f).narrowed(func(term index.Term) bool { return !api.State(term.Value()).Ended() })
	}
	return v.instanceClauses(f)
}

// narrowed returns c with only some of its terms, as the sole clause of a search that the index cannot count.
func (c clause) narrowed(keep func(index.Term) bool) []clause {
	return []clause{{terms: slices.DeleteFunc(c.terms, func(term index.Term) bool { return !keep(term) })}}
}

func (v *View) instanceClauses(f search.Filter) []clause {
	const kind = api.Search_INSTANCES
	clauses := []clause{v.clause(kind, index.State, f)}
	if branches := f.Branches(); branches != nil {
		return []clause{v.unionClause(branches), clauses[0]}
	}
	if f.Judge(withoutIncident) == search.Fails {
		clauses = append(clauses, v.clause(kind, index.HasIncident, f))
	}
	if f.Judge(neverHadIncident) == search.Fails {
		clauses = append(clauses, v.clause(kind, index.Irregular, f))
	}
	// Each condition on elements may be met by another of an instance's elements.
	others := slices.DeleteFunc(slices.Clone(f), func(c search.Condition) bool { return c.Field == api.FieldElementID })
	for _, c := range f {
		if c.Field == api.FieldElementID && !c.Negative() {
			at := v.clause(kind, index.Element, append(slices.Clip(others), c))
			// An instance that is at two of the elements must not count twice.
			oneEach := len(slices.CompactFunc(slices.Clone(at.terms), index.Term.MayCoincide)) == len(at.terms)
			at.decisive = at.decisive && oneEach && len(others) == len(f)-1
			at.times = at.instances
			clauses = append(clauses, at)
		}
		if byValue, ok := v.variableClause(clauses[0], c); ok {
			clauses = append(clauses, byValue)
		}
	}
	slices.SortStableFunc(clauses, func(a, b clause) int { return int(a.instances - b.instances) })
	return clauses
}

// unionClause points to the candidates of any of some filters. They may overlap, so it cannot count them.
func (v *View) unionClause(branches []search.Filter) (union clause) {
	for _, branch := range branches {
		union.terms = append(union.terms, v.instanceClauses(branch)[0].terms...)
	}
	slices.Sort(union.terms)
	union.terms = slices.Compact(union.terms)
	return union
}

// withoutIncident is the facts of whatever has no incident.
func withoutIncident(c search.Condition) search.Verdict {
	switch c.Field {
	case api.FieldHasIncident, api.FieldHasOwnIncident:
		return c.Truth(false)
	case api.FieldErrorMessage:
		return c.Texts()
	case api.FieldIncidentKey:
		return c.Optional(0)
	case api.FieldIncidentElementID, api.FieldIncidentMessage:
		return search.Fails
	}
	return search.Unknown
}

func neverHadIncident(c search.Condition) search.Verdict {
	if c.Field == api.FieldHadIncident {
		return c.Truth(false)
	}
	return search.Unknown
}

// stateOf returns the state of the instances that have a term with a definition.
func stateOf(term index.Term) api.State {
	switch {
	case term.Kind() == index.State:
		return api.State(term.Value())
	case term.Kind() == index.Irregular:
		return api.State(term.Value() / 2)
	case term.Has(index.Suspended):
		return api.State_SUSPENDED
	}
	return api.State_ACTIVE
}

// clause gathers the terms of a kind that do not rule a filter out.
func (v *View) clause(kind api.Search_Kind, of index.Kind, f search.Filter) clause {
	c := clause{decisive: true}
	for _, count := range v.countsOf(of) {
		verdict := f.Judge(search.OfDefinition(v.shard.Definition(count.Term.Definition())), v.ofTerm(kind, count.Term))
		if verdict != search.Fails {
			c.terms = append(c.terms, count.Term)
			c.decisive = c.decisive && verdict == search.Passes
			c.instances = c.instances + count.Instances
			c.times = c.times + count.Times
		}
	}
	return c
}

// ofTerm returns what a term tells of the items that have it.
func (v *View) ofTerm(kind api.Search_Kind, term index.Term) search.Facts {
	return func(c search.Condition) search.Verdict {
		switch of := term.Kind(); {
		case c.Field == api.FieldState && of == index.Task && (term.Has(index.Migrated) || v.element(term).hasListeners):
			return search.Unknown // The task may be waiting for its listeners.
		case c.Field == api.FieldState && kind == api.Search_JOBS:
			return search.Unknown // An open job may have failed.
		case c.Field == api.FieldState && kind != api.Search_INSTANCES:
			return c.Texts(api.States[kind].Current[0])
		case c.Field == api.FieldState:
			return c.Texts(stateOf(term).String())
		case c.Field == api.FieldEndDate && kind == api.Search_INSTANCES:
			return c.Presence(stateOf(term).Ended())
		case c.Field == api.FieldHadIncident && of == index.Irregular:
			return c.Truth(term.Value()%2 == 1)
		case c.Field == api.FieldParentKey || c.Field == api.FieldParentElementKey:
			return c.Presence(term.Has(index.Child))
		case c.Field == api.FieldHasIncident && (of == index.HasIncident || of == index.Incident):
			return c.Truth(true)
		case c.Field == api.FieldHasOwnIncident && of == index.HasIncident:
			return c.Truth(term.Value() != onlyBelow)
		case c.Field == api.FieldDefinitionName || c.Field == api.FieldDefinitionTag:
			process := v.processOf(term)
			return search.OfModel(process.processName, process.versionTag)(c)
		case of == index.State || of == index.HasIncident || of == index.Irregular:
			return search.Unknown
		}
		return ofElement(v.element(term))(c)
	}
}
