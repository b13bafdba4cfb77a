// Package search holds what the shards and the querying node share: the meaning of a filter, the
// order of items, and the merging of the shards' answers.
package search

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Filter is conditions that must all hold.
type Filter []Condition

// A Condition is ready to be tried. It belongs to one goroutine.
type Condition struct {
	*api.Condition
	meter   *Meter
	matcher *textMatcher
	// anyOf has the alternatives of a condition on api.FieldOr.
	anyOf []Filter
}

// A textMatcher is a condition's operands in the form in which texts are compared with them. That is
// made on first use, because most users of a filter only look at its conditions.
type textMatcher struct {
	pattern *pattern
	texts   map[string]bool
	// initials has the first byte of each text.
	initials [256]bool
	scope    *scopeIndex
	// bound is the operand of a range of a variable's values.
	bound *scalar
}

// NewFilter takes conditions that the gateway has checked. Nothing limits the filter's cost, so it is
// for looking at conditions, and not for trying them on stored data.
func NewFilter(conditions []*api.Condition) Filter {
	return NewMeteredFilter(conditions, &Meter{Limit: math.MaxInt64})
}

// NewMeteredFilter returns a filter that charges a meter for all that it compares.
func NewMeteredFilter(conditions []*api.Condition, meter *Meter) Filter {
	f := make(Filter, len(conditions))
	for i, c := range conditions {
		f[i] = Condition{Condition: c, meter: meter, matcher: new(textMatcher)}
		for _, alternative := range c.Alternatives {
			f[i].anyOf = append(f[i].anyOf, NewMeteredFilter(alternative.Conditions, meter))
		}
	}
	return f
}

// A Verdict is what some facts say about a condition or a filter.
type Verdict uint8

// A filter's verdict is the least of its conditions', and that of "$or" is the greatest of its alternatives'.
const (
	Fails Verdict = iota
	// Unknown says that the facts do not include the field.
	Unknown
	Passes
)

// Facts judge a condition against one object, or return Unknown if it lacks the field.
type Facts func(Condition) Verdict

// Judge gives each condition to the first of the facts that know its field.
func (f Filter) Judge(facts ...Facts) Verdict {
	all := Passes
	for _, c := range f {
		c.meter.Charge(costOfCondition)
		if c.meter.Exceeded() {
			return Fails
		}
		all = min(all, c.judge(facts))
		if all == Fails {
			break
		}
	}
	return all
}

func (c Condition) judge(facts []Facts) Verdict {
	if c.anyOf != nil {
		best := Fails
		for i := 0; i < len(c.anyOf) && best != Passes; i++ {
			best = max(best, c.anyOf[i].Judge(facts...))
		}
		return best
	}
	verdict := Unknown
	for i := 0; i < len(facts) && verdict == Unknown; i++ {
		verdict = facts[i](c)
	}
	return verdict
}

// Branches returns filters without "$or", of which one holds exactly if f does. It is nil if f has no "$or".
func (f Filter) Branches() (branches []Filter) {
	at := slices.IndexFunc(f, func(c Condition) bool { return c.anyOf != nil })
	if at < 0 {
		return nil
	}
	for _, alternative := range f[at].anyOf {
		branches = append(branches, slices.Concat(f[:at], alternative, f[at+1:]))
	}
	return branches
}

// Negative reports whether the condition holds for a field without a value.
func (c Condition) Negative() bool {
	return c.Operator == api.Condition_NOT_IN || c.Operator == api.Condition_ABSENT
}

// Texts judges a field by its values. An empty string counts as no value.
func (c Condition) Texts(values ...string) Verdict {
	for _, text := range values {
		c.meter.Charge(costOfValue + time.Duration(len(text)/bytesPerNanosecond))
	}
	return c.verdict(slices.ContainsFunc(values, func(text string) bool {
		text = api.Bare(text)
		switch {
		case text == "" || c.meter.Exceeded():
			return false
		case c.Operator == api.Condition_LIKE:
			return c.isLike(text)
		case c.Operator.IsRange():
			return c.admitsOrder(strings.Compare(text, c.Operands[0].Text))
		}
		return c.existential() || c.isOperand(text)
	}))
}

// Values judges a variable by its values, which are JSON as some client spelled it. It compares their canonical
// spellings. The gateway has given the operands theirs.
func (c Condition) Values(values ...[]byte) Verdict {
	if c.Operator.IsRange() {
		return c.valuesInRange(values)
	}
	texts := make([]string, len(values))
	for i, value := range values {
		if c.needsCanonical(value) {
			c.meter.Charge(costOfValue + costOfCanonicalByte*time.Duration(len(value)))
			if !c.meter.Exceeded() {
				value = variables.Canonical(value)
			}
		}
		texts[i] = string(value)
	}
	return c.Texts(texts...)
}

// needsCanonical reports whether the spelling of a value could decide the verdict. It cannot for a string, a list
// or an object that no operand is of the same kind as.
func (c Condition) needsCanonical(value []byte) bool {
	if len(value) == 0 || c.existential() || variables.IsPlainString(value) {
		return false
	}
	return c.Operator == api.Condition_LIKE || strings.IndexByte(`"[{`, value[0]) < 0 || c.operands().initials[value[0]]
}

func (c Condition) isLike(text string) bool {
	if c.matcher.pattern == nil {
		c.matcher.pattern = compile(c.Operands[0].Text)
		c.meter.Charge(costOfCompiling)
	}
	matches, read := c.matcher.pattern.match(text)
	c.meter.Charge(costOfPatternWord * time.Duration(read*(len(c.matcher.pattern.state)+3)))
	return matches
}

func (c Condition) isOperand(text string) bool { return c.operands().texts[text] }

func (c Condition) operands() *textMatcher {
	if c.matcher.texts == nil {
		c.matcher.texts = make(map[string]bool, len(c.Operands))
		for _, o := range c.Operands {
			c.matcher.texts[o.Text] = true
			if o.Text != "" {
				c.matcher.initials[o.Text[0]] = true
			}
			c.meter.Charge(costOfValue + time.Duration(len(o.Text)/bytesPerNanosecond))
		}
	}
	return c.matcher
}

// Number judges a field that always has a value.
func (c Condition) Number(n int64) Verdict {
	c.meter.Charge(costOfOperand * time.Duration(len(c.Operands)))
	from, to := c.span()
	listed := c.Operator == api.Condition_IN || c.Operator == api.Condition_NOT_IN
	return c.verdict(from <= n && n <= to && (!listed || slices.ContainsFunc(c.Operands, func(o *api.Operand) bool { return o.Number == n })))
}

// Optional judges a key or a time, where zero counts as no value.
func (c Condition) Optional(n int64) Verdict {
	if n == 0 {
		return c.verdict(false)
	}
	return c.Number(n)
}

// Presence judges a field of which it is only known whether it has a value.
func (c Condition) Presence(present bool) Verdict {
	if present && !c.existential() {
		return Unknown
	}
	return c.verdict(present)
}

// Truth judges a field that is true or false.
func (c Condition) Truth(truth bool) Verdict {
	if truth {
		return c.Number(1)
	}
	return c.Number(0)
}

func (c Condition) existential() bool {
	return c.Operator == api.Condition_PRESENT || c.Operator == api.Condition_ABSENT
}

func (c Condition) verdict(matched bool) Verdict {
	if matched != c.Negative() {
		return Passes
	}
	return Fails
}

// span returns the least and the greatest number that a comparison lets pass.
func (c Condition) span() (from, to int64) {
	from = math.MinInt64
	to = math.MaxInt64
	switch c.Operator {
	case api.Condition_ABOVE:
		from = min(c.Operands[0].Number, to-1) + 1
	case api.Condition_AT_LEAST:
		from = c.Operands[0].Number
	case api.Condition_BELOW:
		to = max(c.Operands[0].Number, from+1) - 1
	case api.Condition_AT_MOST:
		to = c.Operands[0].Number
	}
	return from, to
}

// Span returns bounds, both inclusive, of the numbers that a field can pass with.
func (f Filter) Span(field string) (from, to int64) {
	from = math.MinInt64
	to = math.MaxInt64
	for _, c := range f {
		if c.Field == field {
			least, greatest := c.span()
			from = max(from, least)
			to = min(to, greatest)
		}
	}
	return from, to
}

// Listed returns the first condition that allows one of the fields only some values.
func (f Filter) Listed(fields ...string) (c Condition, ok bool) {
	at := slices.IndexFunc(f, func(c Condition) bool { return c.Operator == api.Condition_IN && slices.Contains(fields, c.Field) })
	if at < 0 {
		return c, false
	}
	return f[at], true
}

// KeyFields hold keys that lead to an instance, and so to a slot.
var KeyFields = []string{
	api.FieldInstanceKey, api.FieldIncidentKey, api.FieldElementInstanceKey, api.FieldJobKey, api.FieldScopeKey, api.FieldUserTaskKey,
	api.FieldElementScopeKey, api.FieldVariableKey,
}

// OfDefinition returns the facts of a definition, which all that belongs to it shares.
func OfDefinition(d *api.Definition) Facts {
	return func(c Condition) Verdict {
		switch c.Field {
		case api.FieldProcessID:
			return c.Texts(d.ProcessId)
		case api.FieldDefinitionKey:
			return c.Number(int64(d.Key))
		case api.FieldDefinitionVersion:
			return c.Number(int64(d.Version))
		case api.FieldTenant:
			return c.Texts(api.TenantOf(d.ProcessId))
		case api.FieldScope:
			// For a clerk it depends on the task.
			scope := c.ScopeFor(d.ProcessId)
			if whole := scope.HasProcess(d.ProcessId); whole || !scope.MayHaveTasks(d.ProcessId) {
				return c.InScope(whole)
			}
		}
		return Unknown
	}
}

// OfModel returns the facts of a definition that only its model tells.
func OfModel(name, versionTag string) Facts {
	return func(c Condition) Verdict {
		switch c.Field {
		case api.FieldDefinitionName:
			return c.Texts(name)
		case api.FieldDefinitionTag:
			return c.Texts(versionTag)
		}
		return Unknown
	}
}

// ExcludesChildren reports whether only instances without a parent can meet a filter.
func ExcludesChildren(f Filter) bool {
	return slices.ContainsFunc(f, func(c Condition) bool { return c.Field == api.FieldParentKey && c.Operator == api.Condition_ABSENT })
}
