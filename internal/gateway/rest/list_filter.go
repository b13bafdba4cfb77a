package rest

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Some searches fetch a whole list, and filter it here. Their members take the same operators as those of any other search.

// A textTerm or a keyTerm is a member of such a filter: a value, or an object of operators.
type (
	textTerm string
	keyTerm  string
)

// UnmarshalJSON implements json.Unmarshaler.
func (t *textTerm) UnmarshalJSON(data []byte) error {
	*t = textTerm(data)
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *keyTerm) UnmarshalJSON(data []byte) error { return (*textTerm)(t).UnmarshalJSON(data) }

// term returns the conditions of such a member.
func (c *call) term(field string, datatype api.Datatype, member json.RawMessage) []*api.Condition {
	var key Key
	if unset(member) || string(member) == `""` || datatype == api.Key && key.UnmarshalJSON(member) == nil && key == 0 {
		return nil
	}
	all := c.comparisons(field, datatype, member)
	if datatype != api.Text && slices.ContainsFunc(all, func(c *api.Condition) bool { return c.Operator == api.Condition_LIKE }) {
		c.invalid("filter.%s is no text, so it has no $like: use $eq or $in", field)
		return nil
	}
	return all
}

// A listField ties a member of a filter to the items' values.
type listField[Item any] struct {
	conditions []*api.Condition
	judge      func(search.Condition, Item) search.Verdict
}

func textField[Item any](c *call, field string, t textTerm, of func(Item) string) listField[Item] {
	return listField[Item]{c.term(field, api.Text, []byte(t)), func(c search.Condition, item Item) search.Verdict { return c.Texts(of(item)) }}
}

func keyField[Item any](c *call, field string, t keyTerm, of func(Item) Key) listField[Item] {
	return listField[Item]{c.term(field, api.Key, []byte(t)), func(c search.Condition, item Item) search.Verdict { return c.Optional(int64(of(item))) }}
}

// listFilterWork bounds what one such filter may cost.
const listFilterWork = time.Second

// matching returns the items that pass all fields.
func matching[Item any](c *call, items []Item, fields ...listField[Item]) []Item {
	meter := &search.Meter{Limit: listFilterWork}
	for _, field := range fields {
		f := search.NewMeteredFilter(field.conditions, meter)
		items = slices.DeleteFunc(items, func(item Item) bool {
			return f.Judge(func(c search.Condition) search.Verdict { return field.judge(c, item) }) != search.Passes
		})
	}
	if meter.Exceeded() {
		c.invalid("the filter takes too long to try: give it fewer values or shorter patterns")
	}
	return items
}
