package api

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
)

// An erasure's filter names what it erases, such as an address. So each shard redacts its copy of the plan as its part ends,
// and no reply shows those conditions.

// QuotesErasedData reports whether a plan is that of an erasure, and has conditions that Redact would take out.
func (p *BatchPlan) QuotesErasedData() bool {
	return p.Type == BatchPlan_DELETE_PROCESS_INSTANCE && slices.ContainsFunc(p.Conditions, (*Condition).quotesData)
}

// Redact returns a plan without the conditions that quote instances' data.
func (p *BatchPlan) Redact() *BatchPlan {
	redacted := proto.CloneOf(p)
	redacted.Conditions = slices.DeleteFunc(redacted.Conditions, (*Condition).quotesData)
	redacted.Redacted = true
	return redacted
}

// Unredact undoes Redact, with the plan of a repeat of the same request. The other conditions stay the first request's.
func (p *BatchPlan) Unredact(repeat *BatchPlan) *BatchPlan {
	if !p.Redacted {
		return p
	}
	whole := proto.CloneOf(p)
	whole.Redacted = false
	for _, c := range repeat.Conditions {
		if c.quotesData() {
			whole.Conditions = append(whole.Conditions, c)
		}
	}
	return whole
}

func (c *Condition) quotesData() bool {
	return c.comparesData() || slices.ContainsFunc(c.Alternatives, func(a *Alternative) bool { return slices.ContainsFunc(a.Conditions, (*Condition).comparesData) })
}

// comparesData reports whether a condition's operands are texts that do not come from a model.
func (c *Condition) comparesData() bool {
	switch c.Field {
	case FieldProcessID, FieldTenant, FieldState, FieldElementID, FieldIncidentElementID, FieldDefinitionName, FieldDefinitionTag:
		return false
	}
	return Fields[Search_INSTANCES][c.Field] == Text
}

// QuotedData returns the values from instances' data that some conditions have. A JSON string is without its quotation marks.
func QuotedData(conditions []*Condition) (values []string) {
	for _, c := range conditions {
		for _, a := range c.Alternatives {
			values = append(values, QuotedData(a.Conditions)...)
		}
		for _, operand := range c.Operands {
			if c.comparesData() {
				values = append(values, strings.Trim(operand.Text, `"`))
			}
		}
	}
	return values
}
