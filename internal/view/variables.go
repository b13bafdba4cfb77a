package view

import (
	"iter"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A model or an operator can declare that a variable is indexed. An instance's entry then has a term for each
// value that the variable has in one of its scopes. An index never changes what a search finds. It only
// spares the search from reading the instances that cannot match.
//
// An operator's declaration also covers the instances that exist already, so it makes the view rebuild its
// index. Until that is done, searches go on without it.

// indexedVariables yields the variables that are indexed in a model's instances. Of the declarations that
// operators have made, it counts those up to a version of the settings.
func indexedVariables(model *bpmn.Process, settings *record.ProcessSettings, upTo uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, name := range model.IndexedVariables {
			if !yield(name) {
				return
			}
		}
		for _, declared := range settings.GetIndexes() {
			if declared.ProcessId == model.ID && declared.Since <= upTo && !yield(declared.Variable) {
				return
			}
		}
	}
}

// appendVariableTerms appends the terms for the values of an instance's indexed variables.
func appendVariableTerms(terms []index.Term, inst *process.Instance, settings *record.ProcessSettings) []index.Term {
	for name := range indexedVariables(inst.Model, settings, settings.GetVersion()) {
		if inst.Breadth() > maxEagerBreadth {
			// Reading all its scopes would make each of its steps cost as much as its width.
			return append(terms, index.AnyValue)
		}
		for scope := range inst.Scopes() {
			if value := scope.Variable(name); value != nil {
				terms = append(terms, valueTerm(name, value))
			}
		}
	}
	return terms
}

// maxRespelled bounds the values that a step gives their canonical spelling for the index.
const maxRespelled = 4 << 10

// valueTerm returns the term under which the index has a stored value. Every search by value reads an instance whose value is too long for that.
func valueTerm(name string, value []byte) index.Term {
	if len(value) > maxRespelled && !variables.IsPlainString(value) {
		return index.AnyValue
	}
	return index.ValueTerm(name, variables.Canonical(value))
}

// rebuildForNewIndexes begins a rebuild if an operator has declared an index that no generation has.
func (v *View) rebuildForNewIndexes() {
	version := v.shard.ProcessSettingsVersion()
	if version == v.checkedSettings {
		return
	}
	v.checkedSettings = version
	if hasIndexAfter(v.shard.ProcessSettings(), max(v.state.ServingSettings, v.state.BuildingSettings)) {
		v.rebuildIndex()
	}
	v.statistics.recountForNewIndexes()
}

// hasIndexAfter reports whether an operator has declared an index after some version of the settings.
func hasIndexAfter(settings *record.ProcessSettings, version uint64) bool {
	return slices.ContainsFunc(settings.GetIndexes(), func(declared *record.VariableIndex) bool { return declared.Since > version })
}

// variableClause narrows the clause of an instance's state by a condition on a variable. The definitions that
// do not index the variable keep their terms. It reports false if none of them indexes it.
func (v *View) variableClause(states clause, c search.Condition) (narrowed clause, ok bool) {
	if c.Field != api.FieldVariables || c.Operator != api.Condition_IN {
		return narrowed, false
	}
	for _, term := range states.terms {
		if v.indexes(term.Definition(), c.Variable) {
			ok = true
		} else {
			narrowed.terms = append(narrowed.terms, term)
			narrowed.instances += v.serving.Count(term).Instances
		}
	}
	narrowed.terms = append(narrowed.terms, index.AnyValue)
	for _, operand := range c.Operands {
		narrowed.terms = append(narrowed.terms, index.ValueTerm(c.Variable, []byte(operand.Text)))
	}
	slices.Sort(narrowed.terms)
	return narrowed, ok
}

// indexes reports whether the serving index is known to have the values of a variable in all instances of a definition.
func (v *View) indexes(definition uint64, variable string) bool {
	model := v.affordableModel(definition)
	if model == nil {
		return false
	}
	for name := range indexedVariables(model, v.shard.ProcessSettings(), v.state.ServingSettings) {
		if name == variable {
			return true
		}
	}
	return false
}
