package bpmn

import (
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A Condition is what a conditional event waits for.
type Condition struct {
	Expression *feel.Expression
	// Variables names those whose changes make the engine evaluate the expression again.
	Variables []string
	// OnCreate and OnUpdate say which changes count.
	OnCreate, OnUpdate bool
}

func (p *parser) conditional(definition *node) *Trigger {
	source := ""
	if n := definition.child(bpmnSpace, "condition"); n != nil {
		source = n.content()
	}
	c := &Condition{Expression: p.expression(definition, "condition", source), OnCreate: true, OnUpdate: true}
	if c.Expression != nil {
		c.Variables = c.Expression.Variables()
	}
	if filter := definition.extension("conditionalFilter"); filter != nil {
		p.conditionalFilter(c, filter)
	}
	return &Trigger{Kind: Conditional, Condition: c}
}

func (p *parser) conditionalFilter(c *Condition, filter *node) {
	if names := commaSeparated(filter.attr("variableNames")); names != nil {
		c.Variables = names
	}
	events := commaSeparated(filter.attr("variableEvents"))
	if events == nil {
		return
	}
	c.OnCreate = oneOf("create", events...)
	c.OnUpdate = oneOf("update", events...)
	for _, event := range events {
		if !oneOf(event, "create", "update") {
			p.refuse(filter, "the variable event %.40q is not known: choose create, update or both", event)
		}
	}
}

func commaSeparated(text string) (items []string) {
	for item := range strings.SplitSeq(text, ",") {
		if trimmed := strings.TrimSpace(item); trimmed != "" {
			items = append(items, trimmed)
		}
	}
	return items
}

// condition returns what e waits for if it is a conditional event in a running instance, and otherwise nil.
func (e *Element) condition() *Condition {
	if e.Trigger == nil || e.Kind == StartEvent && !e.StartsEventSubProcess() {
		return nil
	}
	return e.Trigger.Condition
}

// watch adds the variables of a conditional event to Watched.
func (g *graph) watch(e *Element, c *Condition) {
	if g.Watched == nil {
		g.Watched = map[string][]*Element{}
	}
	for _, name := range c.Variables {
		g.Watched[name] = append(g.Watched[name], e)
	}
}
