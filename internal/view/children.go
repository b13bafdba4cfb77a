package view

import (
	"encoding/binary"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A child has the business id and the root of its tree of calls, but may be on any shard, where neither leads to
// a row. So its entry has a term for each. An instance without a parent needs none, and pays nothing.

// No variable of a model has such a name.
func rootTerm(key uint64) index.Term {
	return index.ValueTerm("\x00root", binary.BigEndian.AppendUint64(nil, key))
}

func businessIDTerm(id string) index.Term { return index.ValueTerm("\x00business id", []byte(id)) }

func appendChildTerms(terms []index.Term, inst *process.Instance) []index.Term {
	if inst.RootKey() == 0 {
		return terms
	}
	if inst.BusinessID != "" {
		terms = append(terms, businessIDTerm(inst.BusinessID))
	}
	return append(terms, rootTerm(inst.RootKey()))
}

// wantChildren reports whether a search has to find the children that meet a condition on the business id or the root.
// It then reads the index, in which it takes the instances that it has named as candidates too.
func (s *Search) wantChildren(c search.Condition) bool {
	if s.req.WithoutChildren || search.ExcludesChildren(s.filter) {
		return false
	}
	s.children = new(clause)
	for _, operand := range c.Operands {
		term := businessIDTerm(operand.Text)
		if c.Field == api.FieldRootKey {
			term = rootTerm(uint64(operand.Number))
		}
		s.children.terms = append(s.children.terms, term)
	}
	slices.Sort(s.children.terms)
	s.roots = map[uint64]bool{}
	for _, key := range append(s.instances, s.unresolved...) {
		s.roots[key] = true
		s.mustRead(key)
	}
	s.instances = nil
	return true
}
