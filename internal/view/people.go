package view

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A task list asks for the open tasks of one person or group, which are few of all. So an instance's entry has a term for
// each assignee, candidate user and candidate group of its open tasks.

// peopleFields has the field with the fewest tasks for each value first.
var peopleFields = []string{api.FieldAssignee, api.FieldCandidateUser, api.FieldCandidateGroup}

// maxPeople bounds an entry's terms for people. An instance with more has the term anybody instead, and so has a broad one.
const maxPeople = 32

var anybody = personTerm("", "")

// No variable of a model has such a name.
func personTerm(field, name string) index.Term { return index.ValueTerm("\x00"+field, []byte(name)) }

func appendPeopleTerms(terms []index.Term, inst *process.Instance) []index.Term {
	if inst.Breadth() > maxEagerBreadth {
		return append(terms, anybody)
	}
	before := len(terms)
	for task := range inst.UserTasks() {
		for i, names := range [...][]string{{task.Assignee}, task.CandidateUsers, task.CandidateGroups} {
			if len(terms)-before+len(names) > maxPeople {
				return append(terms[:before], anybody)
			}
			for _, name := range names {
				if name != "" {
					terms = append(terms, personTerm(peopleFields[i], name))
				}
			}
		}
	}
	return terms
}

// peopleClauses returns a clause for each of those fields for which a filter of open tasks lists the values.
func peopleClauses(f search.Filter) (clauses []clause) {
	for _, field := range peopleFields {
		if c, ok := f.Listed(field); ok {
			terms := []index.Term{anybody}
			for _, operand := range c.Operands {
				terms = append(terms, personTerm(field, operand.Text))
			}
			slices.Sort(terms)
			clauses = append(clauses, clause{terms: terms})
		}
	}
	if c, ok := f.Listed(api.FieldScope); ok && len(c.Scope.Processes) == 0 { // The caller is a clerk, and no more.
		terms := []index.Term{anybody, personTerm(api.FieldAssignee, c.Scope.User), personTerm(api.FieldCandidateUser, c.Scope.User)}
		for _, group := range c.Scope.Groups {
			terms = append(terms, personTerm(api.FieldCandidateGroup, group))
		}
		slices.Sort(terms)
		clauses = append(clauses, clause{terms: terms})
	}
	return clauses
}
