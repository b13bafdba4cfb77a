package rest

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

var operatorNames = map[api.Condition_Operator]string{
	api.Condition_IN: "$in", api.Condition_NOT_IN: "$notIn", api.Condition_LIKE: "$like", api.Condition_PRESENT: "$exists", api.Condition_ABSENT: "$exists",
	api.Condition_ABOVE: "$gt", api.Condition_AT_LEAST: "$gte", api.Condition_BELOW: "$lt", api.Condition_AT_MOST: "$lte",
}

// filterOf turns stored conditions back into the filter of a search. It returns nil if there are none.
func filterOf(kind api.Search_Kind, conditions []*api.Condition) json.RawMessage {
	members := filterMembers(kind, conditions)
	if len(members) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(members) // Maps and lists of plain values can be encoded.
	return encoded
}

func filterMembers(kind api.Search_Kind, conditions []*api.Condition) dict {
	members := dict{}
	addTo := func(field string, item any) {
		items, _ := members[field].([]any)
		members[field] = append(items, item)
	}
	for _, c := range conditions {
		switch {
		case c.Field == api.FieldScope: // It is no part of what the client sent.
		case c.Field == api.FieldOr:
			members[c.Field] = list(c.Alternatives, func(a *api.Alternative) dict { return filterMembers(kind, a.Conditions) })
		case api.FiltersVariables(c.Field):
			addTo(c.Field, dict{"name": c.Variable, "value": withComparison(nil, c, api.Text)})
		case c.Field == api.FieldTags && c.Operator == api.Condition_IN && len(c.Operands) == 1:
			addTo(c.Field, c.Operands[0].Text)
		case c.Field == api.FieldTags: // Only the stream can send this.
			addTo(c.Field, withComparison(nil, c, api.Text))
		default:
			earlier, _ := members[c.Field].(dict)
			members[c.Field] = withComparison(earlier, c, api.Fields[kind][c.Field])
		}
	}
	return members
}

func withComparison(byOperator dict, c *api.Condition, datatype api.Datatype) dict {
	if byOperator == nil {
		byOperator = dict{}
	}
	values := list(c.Operands, func(o *api.Operand) any { return operandValue(o, datatype) })
	name := operatorNames[c.Operator]
	ofOne, takesList := map[string]string{"$in": "$eq", "$notIn": "$neq"}[name]
	switch {
	case name == "$exists":
		byOperator[name] = c.Operator == api.Condition_PRESENT
	case !takesList:
		byOperator[name] = values[0]
	case len(values) == 1 && byOperator[ofOne] == nil:
		byOperator[ofOne] = values[0]
	default:
		byOperator[name] = values
	}
	return byOperator
}

func operandValue(o *api.Operand, datatype api.Datatype) any {
	switch datatype {
	case api.Text:
		return o.Text
	case api.Key:
		return Key(o.Number)
	case api.Time:
		return timeOf(o.Number)
	case api.Truth:
		return o.Number != 0
	}
	return o.Number
}
