package feel

import (
	"fmt"
	"slices"
	"strconv"
)

// A Requirement is something that holds whenever a condition is true: a variable, or a member of one, has one of
// some values (or is a list of them) or, with IsNegated, none of them. Its texts are equal just where what they stand for is.
type Requirement struct {
	Variable  string
	Values    []string
	IsNegated bool
}

// maxRequirements bounds the work of comparing two conditions. To leave out a requirement is always right.
const maxRequirements = 8

// Requirements returns those that an expression, made by the function Compile, spells out with =, !=, in, and, or.
// It reports false for the literal false, alone or in a conjunction.
func (e *Expression) Requirements() (_ []Requirement, canHold bool) {
	return requirementsOf(parse(e.source, nil, (*parser).expression))
}

func requirementsOf(tree node) (all []Requirement, canHold bool) {
	switch n := tree.(type) {
	case literalNode:
		return nil, n.value != false
	case inNode:
		var operands []node
		for _, test := range n.tests {
			if list, ok := test.operand.(listNode); ok && test.operator == "" && len(list.items) > 0 { // [] in [] is true.
				operands = append(operands, list.items...)
			} else if test.operator == "" {
				operands = append(operands, test.operand)
			} else {
				return nil, true
			}
		}
		return requirementOn(n.value, false, operands...), true
	case binaryNode:
		switch n.operator {
		case "=", "!=":
			return append(requirementOn(n.left, n.operator == "!=", n.right), requirementOn(n.right, n.operator == "!=", n.left)...), true
		case "and", "or":
			return requirementsOfBoth(n)
		}
	}
	return nil, true
}

func requirementsOfBoth(n binaryNode) (all []Requirement, canHold bool) {
	left, leftCanHold := requirementsOf(n.left)
	right, rightCanHold := requirementsOf(n.right)
	if n.operator == "and" {
		all = append(left, right...)
		return all[:min(len(all), maxRequirements)], leftCanHold && rightCanHold
	}
	for _, l := range left {
		if at := slices.IndexFunc(right, func(r Requirement) bool { return r.Variable == l.Variable && !r.IsNegated }); at >= 0 && !l.IsNegated {
			l.Values = append(l.Values, right[at].Values...)
			all = append(all, l)
		}
	}
	return all, leftCanHold || rightCanHold
}

// requirementOn returns nothing unless it is given a variable and only strings, numbers and booleans.
func requirementOn(variable node, isNegated bool, values ...node) []Requirement {
	r := Requirement{IsNegated: isNegated}
	for path, ok := variable.(pathNode); ok; path, ok = variable.(pathNode) {
		r.Variable = strconv.Quote(path.name) + r.Variable
		variable = path.target
	}
	name, ok := variable.(nameNode)
	if !ok {
		return nil
	}
	r.Variable = strconv.Quote(name.name) + r.Variable
	for _, value := range values {
		literal, _ := value.(literalNode)
		switch v := literal.value.(type) {
		case string:
			r.Values = append(r.Values, strconv.Quote(v))
		case Number, bool:
			r.Values = append(r.Values, fmt.Sprint(v))
		default:
			return nil
		}
	}
	return []Requirement{r}
}
