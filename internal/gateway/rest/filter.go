package rest

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A filter has the members that api.Fields lists for its kind of search. Each kind
// has a type of its own, by which the OpenAPI document finds them.
type (
	filter                 = map[string]json.RawMessage
	instanceFilter         filter
	definitionFilter       filter
	incidentFilter         filter
	elementFilter          filter
	variableFilter         filter
	userTaskFilter         filter
	decisionFilter         filter
	requirementsFilter     filter
	jobFilter              filter
	subscriptionFilter     filter
	taskVariableFilter     filter
	correlationFilter      filter
	decisionInstanceFilter filter
)

var filterKinds = map[reflect.Type]api.Search_Kind{
	reflect.TypeFor[instanceFilter]():         api.Search_INSTANCES,
	reflect.TypeFor[definitionFilter]():       api.Search_DEFINITIONS,
	reflect.TypeFor[incidentFilter]():         api.Search_INCIDENTS,
	reflect.TypeFor[elementFilter]():          api.Search_ELEMENTS,
	reflect.TypeFor[variableFilter]():         api.Search_VARIABLES,
	reflect.TypeFor[userTaskFilter]():         api.Search_USER_TASKS,
	reflect.TypeFor[decisionFilter]():         api.Search_DECISIONS,
	reflect.TypeFor[requirementsFilter]():     api.Search_REQUIREMENTS,
	reflect.TypeFor[jobFilter]():              api.Search_JOBS,
	reflect.TypeFor[subscriptionFilter]():     api.Search_MESSAGE_SUBSCRIPTIONS,
	reflect.TypeFor[taskVariableFilter]():     api.Search_TASK_VARIABLES,
	reflect.TypeFor[correlationFilter]():      api.Search_CORRELATIONS,
	reflect.TypeFor[decisionInstanceFilter](): api.Search_DECISION_INSTANCES,
}

var operators = map[string]api.Condition_Operator{
	"$eq": api.Condition_IN, "$in": api.Condition_IN, "$neq": api.Condition_NOT_IN, "$notIn": api.Condition_NOT_IN,
	"$like": api.Condition_LIKE, "$exists": api.Condition_PRESENT,
	"$gt": api.Condition_ABOVE, "$gte": api.Condition_AT_LEAST, "$lt": api.Condition_BELOW, "$lte": api.Condition_AT_MOST,
}

// unset reports whether a member is one that generated clients send when it is not used.
func unset(member json.RawMessage) bool {
	return len(member) == 0 || string(member) == "null" || isEmpty(member)
}

// isOwnEmptyList reports whether a member is an empty list, and no placeholder of the Java client.
func (c *call) isOwnEmptyList(member json.RawMessage) bool {
	return isEmptyList(member) && !c.isFromJavaClient()
}

func isEmptyList(member json.RawMessage) bool { return isEmpty(member) && member[0] == '[' }

func (c *call) conditions(kind api.Search_Kind, f filter) (all []*api.Condition) {
	for _, field := range slices.Sorted(maps.Keys(f)) {
		switch datatype := api.Fields[kind][field]; {
		case field == api.FieldOr && c.isOwnEmptyList(f[field]):
			c.invalid("filter.$or is empty, so nothing could match: give it an alternative, or leave it out")
		case !isFilterField(field):
			c.invalid("%v", &unknownMember{"filter.", field, slices.Sorted(maps.Keys(api.Fields[kind]))})
		case unset(f[field]):
		case field == api.FieldOr && kind == api.Search_INSTANCES:
			all = append(all, c.alternatives(kind, f[field]))
		case datatype == 0:
			c.invalid("this search cannot filter by %.40q: leave it out", field)
		case field == api.FieldIsLatest && string(f[field]) == "false": // As in Camunda, that asks for all versions.
		case api.FiltersVariables(field):
			all = append(all, c.variableConditions(field, f[field])...)
		case field == api.FieldTags:
			all = append(all, c.tagConditions(f[field])...)
		default:
			all = append(all, c.comparisons(field, datatype, f[field])...)
		}
	}
	return all
}

// alternatives reads a list of filters, one of which an item must match.
func (c *call) alternatives(kind api.Search_Kind, member json.RawMessage) *api.Condition {
	var filters []filter
	if json.Unmarshal(member, &filters) != nil {
		c.invalid("filter.$or must be a list of filters")
	}
	return &api.Condition{Field: api.FieldOr, Alternatives: list(filters, func(f filter) *api.Alternative {
		if !unset(f[api.FieldOr]) {
			c.invalid("an alternative of filter.$or has $or in turn: list all the alternatives in the outer one")
			return new(api.Alternative)
		}
		return &api.Alternative{Conditions: c.conditions(kind, f)}
	})}
}

// tagConditions reads a list of tags, all of which an item must have.
func (c *call) tagConditions(member json.RawMessage) []*api.Condition {
	var tags []string
	if json.Unmarshal(member, &tags) != nil {
		c.invalid("filter.tags must be a list of strings")
	}
	return list(tags, func(tag string) *api.Condition {
		return &api.Condition{Field: api.FieldTags, Operands: []*api.Operand{{Text: tag}}}
	})
}

func (c *call) variableConditions(field string, member json.RawMessage) (all []*api.Condition) {
	var variables []struct {
		Name  string          `json:"name"`
		Value json.RawMessage `json:"value"`
	}
	if unknown := findUnknownIn(member, reflect.TypeOf(variables), false); unknown != nil {
		c.invalid("%v", unknown.within("filter."+field))
	}
	if json.Unmarshal(member, &variables) != nil {
		c.invalid("filter.%s must be a list of objects with a name and a value", field)
	}
	for _, v := range variables {
		conditions := c.comparisons(field, api.Text, v.Value)
		if len(conditions) == 0 {
			c.invalid("filter.%s names %.40q without a value: give its JSON as a string", field, v.Name)
		}
		for _, condition := range conditions {
			condition.Variable = v.Name
			all = append(all, condition)
		}
	}
	return all
}

// comparisons reads a member that is a value, or an object of operators. The Java client sends an empty $in beside every other
// operator, so that one is passed over for it. If there is no other, any client has asked for one of no values.
func (c *call) comparisons(field string, datatype api.Datatype, member json.RawMessage) (all []*api.Condition) {
	var byOperator filter
	if json.Unmarshal(member, &byOperator) != nil {
		byOperator = filter{"$eq": member}
	}
	for _, name := range slices.Sorted(maps.Keys(byOperator)) {
		operator, known := operators[name]
		condition := &api.Condition{Field: field, Operator: operator}
		values := []json.RawMessage{byOperator[name]}
		switch {
		case !known:
			c.invalid("filter.%s has no operator %.40q: %s", field, name, remedy(name, slices.Sorted(maps.Keys(operators))))
		case unset(values[0]):
			continue
		case name == "$exists":
			if c.operand(field+".$exists", operator, api.Truth, values[0]).Number == 0 {
				condition.Operator = api.Condition_ABSENT
			}
			values = nil
		case (name == "$in" || name == "$notIn") && json.Unmarshal(byOperator[name], &values) != nil:
			c.invalid("filter.%s.%s must be a list", field, name)
		}
		condition.Operands = list(values, func(v json.RawMessage) *api.Operand { return c.operand(field, operator, datatype, v) })
		all = append(all, condition)
	}
	switch {
	case len(all) == 0 && isEmptyList(byOperator["$in"]):
		return []*api.Condition{{Field: field, Operator: api.Condition_IN}}
	case c.isOwnEmptyList(byOperator["$in"]):
		c.invalid("filter.%s.$in is empty, so nothing could match the other operators: give it a value, or leave it out", field)
	}
	return all
}

var datatypes = map[api.Datatype]struct {
	expected string
	schema   dict
}{
	api.Text:   {"a string", dict{"type": "string"}},
	api.Number: {"an integer", dict{"type": "integer"}},
	api.Key:    {"a key", digits},
	api.Time:   {"a time such as 2026-03-01T12:00:00Z", dict{"type": "string", "format": "date-time"}},
	api.Truth:  {"true or false", dict{"type": "boolean"}},
}

func (c *call) operand(field string, operator api.Condition_Operator, datatype api.Datatype, value json.RawMessage) *api.Operand {
	var operand api.Operand
	var err error
	switch datatype {
	case api.Text:
		err = json.Unmarshal(value, &operand.Text)
	case api.Time:
		var text string
		_ = json.Unmarshal(value, &text) // Anything else leaves it empty, which is no time.
		var t time.Time
		t, err = api.ParseTime(text)
		bound := operator.Bound(t)
		operand.Number = bound.Number
		operand.RoundedUp = bound.RoundedUp
	case api.Truth:
		var truth bool
		err = json.Unmarshal(value, &truth)
		if truth {
			operand.Number = 1
		}
	default:
		// Unmarshal would take "null" for zero, and that is what a client makes of a key that it lacks.
		operand.Number, err = strconv.ParseInt(string(bytes.Trim(value, `"`)), 10, 64)
	}
	if err != nil {
		c.invalid("filter.%s must be %s", field, datatypes[datatype].expected)
	}
	return &operand
}

func filterSchema(kind api.Search_Kind) dict {
	schema := fieldsSchema(kind)
	if kind == api.Search_INSTANCES {
		schema["properties"].(dict)[api.FieldOr] = dict{"type": "array", "items": fieldsSchema(kind)}
	}
	return schema
}

func fieldsSchema(kind api.Search_Kind) dict {
	properties := dict{}
	for field, datatype := range api.Fields[kind] {
		switch value := comparisonSchema(datatype); {
		case api.FiltersVariables(field):
			properties[field] = dict{"type": "array", "items": dict{
				"type": "object", "required": []string{"name", "value"}, "properties": dict{"name": dict{"type": "string"}, "value": value},
				"additionalProperties": false,
			}}
		case field == api.FieldTags:
			properties[field] = dict{"type": "array", "items": dict{"type": "string"}}
		default:
			properties[field] = value
		}
	}
	return dict{"type": "object", "properties": properties, "additionalProperties": false}
}

func comparisonSchema(datatype api.Datatype) dict {
	one := datatypes[datatype].schema
	many := dict{"type": "array", "items": one}
	properties := dict{"$eq": one, "$neq": one, "$in": many, "$notIn": many, "$exists": datatypes[api.Truth].schema}
	if datatype == api.Text {
		properties["$like"] = one
	}
	maps.Copy(properties, dict{"$gt": one, "$gte": one, "$lt": one, "$lte": one})
	return dict{"oneOf": []dict{one, {"type": "object", "properties": properties, "additionalProperties": false}}}
}
