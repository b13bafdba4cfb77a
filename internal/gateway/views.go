package gateway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// The usual and the greatest size of a search's page.
const DefaultItems, MaxItems = 100, 1000

// MaxSortFields bounds the fields of one order, and MaxPassedOver the items of earlier pages that a sorted search leaves out.
const MaxSortFields, MaxPassedOver = 8, 50_000

const (
	defaultFeedPage = 1000
	maxTimerHours   = 366 * 24
	// A cursor has at most one gap for each shard that was missing.
	maxGaps = 4096
	// Each condition is tried on every instance that a search passes.
	maxConditions, maxOperands = 32, 1000
	// maxComparedBytes bounds the values of variables in a filter, which can grow when their numbers are written out.
	maxComparedBytes = api.MaxInstanceVariables
)

func (c *check) search(s *api.Search) {
	s.Limit = min(cmp.Or(s.Limit, DefaultItems), MaxItems)
	c.minPosition(s.MinPosition)
	c.minPosition(s.AsOf)
	c.minPosition(s.From.GetFirstPosition())
	c.gaps(s.From.GetGaps())
	if api.Fields[s.Kind] == nil {
		c.invalid("there is no search of kind %d", s.Kind)
	}
	if s.Tally && s.Kind != api.Search_INSTANCES {
		c.invalid("only a search of instances can tally their elements")
	}
	if s.Kind == api.Search_TASK_VARIABLES || s.Kind == api.Search_EFFECTIVE_TASK_VARIABLES {
		c.oneTask(s.Conditions)
	}
	if s.ByEnd && (s.Kind != api.Search_INSTANCES || s.Tally) {
		c.invalid("only a list of instances can be ordered by their ends")
	}
	if s.From != nil && (s.From.ByEnd != s.ByEnd || s.From.EndedAt < 0 || s.From.EndedAt > 0 && !s.ByEnd) {
		c.invalid("the cursor is that of a search in another order: send the same sort with each page")
	}
	c.sorting(s)
	operands := 0
	conditions := c.flatten(s.Kind, s.Conditions)
	c.oneSignal(s.Conditions, conditions)
	for _, condition := range conditions {
		operands += len(condition.Operands)
		c.condition(s.Kind, condition)
	}
	if len(conditions) > maxConditions || operands > maxOperands {
		c.invalid("the filter has %d conditions with %d values: give at most %d with %d", len(conditions), operands, maxConditions, maxOperands)
		return
	}
	c.respellValues(conditions)
}

func (c *check) sorting(s *api.Search) {
	switch {
	case len(s.Sort) > MaxSortFields || len(s.PassedOver) > MaxPassedOver+MaxItems:
		c.invalid("a search can be sorted by %d fields, and pass over %d items", MaxSortFields, MaxPassedOver)
	case len(s.Sort) > 0 && (s.ByEnd || s.Tally || s.Inventory), len(s.Sort) == 0 && (len(s.PassedOver) > 0 || s.OnlyPassedOver):
		c.invalid("only a sorted search can pass over items, and it cannot also go by ends, tally or take an inventory")
	}
	slices.Sort(s.PassedOver)
}

// respellValues gives the JSON that variables are compared with its canonical spelling, which is the one that the shards compare.
// An operand that is not JSON, as most patterns are not, stays as it is.
func (c *check) respellValues(conditions []*api.Condition) {
	size := 0
	for _, condition := range conditions {
		if !api.FiltersVariables(condition.Field) && condition.Field != api.FieldValue {
			continue
		}
		for _, operand := range condition.Operands {
			var compact bytes.Buffer
			if json.Compact(&compact, []byte(operand.Text)) == nil {
				operand.Text = string(variables.Canonical(compact.Bytes()))
			}
			size += len(operand.Text)
		}
	}
	if size > maxComparedBytes {
		c.refuse(api.Code_TOO_LARGE, "the filter compares variables with %d bytes and the limit is %d: give shorter values", size, maxComparedBytes)
	}
}

// flatten returns a filter's conditions, with those of its alternatives in the place of "$or".
func (c *check) flatten(kind api.Search_Kind, conditions []*api.Condition) (flat []*api.Condition) {
	hasOr := false
	for _, condition := range conditions {
		if condition.Field != api.FieldOr || kind != api.Search_INSTANCES {
			flat = append(flat, condition)
			continue
		}
		if hasOr || len(condition.Alternatives) == 0 {
			c.invalid("a filter can have $or once, with at least one alternative")
		}
		hasOr = true
		for _, alternative := range condition.Alternatives {
			if len(alternative.Conditions) == 0 {
				c.invalid("an alternative of $or is empty, so every instance would match: give it a condition, or leave it out")
			}
			if len(api.IncidentConditions(alternative.Conditions)) > 0 {
				c.invalid("an alternative of $or cannot filter by %s or %s: put them beside $or", api.FieldIncidentElementID, api.FieldIncidentMessage)
			}
			flat = append(flat, alternative.Conditions...)
		}
	}
	return flat
}

// oneSignal refuses any condition on a signal but one that names a single key, outside "$or".
func (c *check) oneSignal(outer, all []*api.Condition) {
	onSignal := slices.DeleteFunc(slices.Clone(all), func(c *api.Condition) bool { return c.Field != api.FieldSignalKey })
	for n, condition := range onSignal {
		if n > 0 || condition.Operator != api.Condition_IN || len(condition.Operands) != 1 || !slices.Contains(outer, condition) {
			c.invalid("%s takes the key of one signal, and cannot be in $or", api.FieldSignalKey)
		}
	}
}

// oneTask refuses a search for a task's variables unless it names exactly one task.
func (c *check) oneTask(conditions []*api.Condition) {
	onTask := slices.DeleteFunc(slices.Clone(conditions), func(c *api.Condition) bool { return c.Field != api.FieldUserTaskKey })
	if len(onTask) != 1 || onTask[0].Operator != api.Condition_IN || len(onTask[0].Operands) != 1 {
		c.invalid("this search is for the variables of one user task: give its key once")
	}
}

func (c *check) condition(kind api.Search_Kind, condition *api.Condition) {
	datatype := api.Fields[kind][condition.Field]
	if datatype == 0 || len(condition.Alternatives) > 0 || condition.Scope != nil {
		c.invalid("this search cannot filter by %.40q: leave it out", condition.Field)
	}
	if api.FiltersVariables(condition.Field) {
		c.required("name of a variable to filter by", condition.Variable)
	}
	c.optional("name of a variable to filter by", condition.Variable)
	switch condition.Operator {
	case api.Condition_IN, api.Condition_NOT_IN, api.Condition_PRESENT, api.Condition_ABSENT:
	case api.Condition_LIKE, api.Condition_ABOVE, api.Condition_AT_LEAST, api.Condition_BELOW, api.Condition_AT_MOST:
		if len(condition.Operands) != 1 || datatype != api.Text && condition.Operator == api.Condition_LIKE {
			c.invalid("%s cannot be compared like that: $like takes one text, and $gt, $gte, $lt and $lte one value", condition.Field)
		} else if condition.Operator == api.Condition_LIKE {
			c.optional("pattern", condition.Operands[0].Text)
		} else {
			c.bound(kind, condition)
		}
	default:
		c.invalid("there is no operator %d", condition.Operator)
	}
	c.enumerated(enumerationOf(kind, condition.Field), condition)
}

// bound checks the operand of a range.
func (c *check) bound(kind api.Search_Kind, condition *api.Condition) {
	text := condition.Operands[0].Text
	c.optional("text to compare with", text)
	isScalar := json.Valid([]byte(text)) && strings.IndexByte(`"-0123456789`, strings.TrimSpace(text)[0]) >= 0
	switch {
	case enumerationOf(kind, condition.Field).used != nil:
		c.invalid("the values of %s have no order: list them with $in", condition.Field)
	case (api.FiltersVariables(condition.Field) || condition.Field == api.FieldValue) && !isScalar:
		c.invalid("a variable cannot be above or below %.40q: give the JSON of a number or a string", text)
	}
}

func (c *check) counting(count *api.Count) {
	c.position("process definition key", count.DefinitionKey)
	c.minPosition(count.MinPosition)
	if count.Statistics != nil {
		c.statistics(count)
	}
	count.Scope = nil
	count.TimerHours = min(count.TimerHours, maxTimerHours)
}

func (c *check) readFeed(r *api.ReadFeed) {
	r.Scope = nil
	r.Limit = min(cmp.Or(r.Limit, defaultFeedPage), MaxJournalPage)
	if r.Cursor.GetProgress() == nil {
		r.Cursor = &api.FeedCursor{Progress: &api.Progress{LastSlot: keys.Slots - 1}}
	}
	c.slots("cursor", r.Cursor.Progress)
	c.optional("prefix of the process id", r.ProcessIdPrefix)
}

func (c *check) gaps(gaps []*api.Gap) {
	if len(gaps) > maxGaps {
		c.invalid("the cursor has %d gaps, and the limit is %d: send it as an answer gave it", len(gaps), maxGaps)
		return
	}
	for _, gap := range gaps {
		c.slots("cursor", &api.Progress{FirstSlot: gap.FirstSlot, LastSlot: gap.LastSlot})
		c.minPosition(gap.From.GetFirstPosition())
	}
}

func (c *check) minPosition(position []*api.Progress) {
	for _, p := range position {
		c.slots("position", p)
	}
}

func (c *check) slots(what string, p *api.Progress) {
	if p.FirstSlot > p.LastSlot || p.LastSlot >= keys.Slots {
		c.invalid("the %s names the slots %d to %d: send it as an answer gave it", what, p.FirstSlot, p.LastSlot)
	}
}
