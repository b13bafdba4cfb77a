package bpmn

import (
	"cmp"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

type namedStart struct {
	kind TriggerKind
	name string
}

// StartFor returns the start event for a name that was among the MessageStarts or SignalStarts when the process was deployed.
//
// The cluster goes by those names, although an expression may give another one, or none, under a later release. So a name that
// no event has is that of a computed one: the first that has none, or else the first that could have given it.
func (p *Process) StartFor(kind TriggerKind, name string) *Element {
	name = api.Bare(name)
	if e := p.namedStarts[namedStart{kind, name}]; e != nil {
		return e
	}
	var nameless, renamed *Element
	for _, e := range p.computedStarts {
		switch {
		case e.Trigger.Kind != kind || !strings.HasPrefix(name, e.Trigger.nameFrom.Prefix()):
		case p.namedStarts[namedStart{kind, api.Bare(e.StaticName())}] != e:
			nameless = cmp.Or(nameless, e)
		default:
			renamed = cmp.Or(renamed, e)
		}
	}
	return cmp.Or(nameless, renamed)
}

// startEvent reads a start event of the process itself.
func (p *parser) startEvent(e *Element, definition *node) {
	switch {
	case definition == nil:
		e.Kind = StartEvent
	case definition.is("messageEventDefinition"):
		e.Kind = StartEvent
		e.Trigger = p.namedStart(definition, "message", Message)
	case definition.is("signalEventDefinition"):
		e.Kind = StartEvent
		e.Trigger = p.namedStart(definition, "signal", Signal)
	case definition.is("timerEventDefinition"):
		e.Trigger = p.timer(definition)
		if e.Trigger == nil {
			return
		}
		e.Kind = StartEvent
		if e.Trigger.Time.Expression != nil && !isTime(e.Trigger.Kind, p.constant(definition, e.Trigger.Time.Expression)) && p.constantSteps <= maxConstantSteps && !p.stored {
			p.refuse(definition, "the timer of a start event must give its date, duration or cycle without any variables: enter a fixed one")
		}
	case definition.is("conditionalEventDefinition"):
		e.Kind = StartEvent
		e.Trigger = p.conditional(definition)
	default:
		p.refuse(definition, "%.100s is not supported on a start event: use a none, message, signal, timer or conditional start event", definition.Name.Local)
	}
}

func (p *parser) namedStart(definition *node, tag string, kind TriggerKind) *Trigger {
	start := &Trigger{Kind: kind}
	if named, trigger := p.referredTrigger(definition, tag); trigger != nil {
		start.Name.Static = p.startName(definition, named, trigger.Name)
		start.nameFrom = trigger.Name.Expression
	}
	return start
}

// startName fixes a message or signal start's name now, since no instance exists yet
// when that arrives.
func (p *parser) startName(at, named *node, name Text) string {
	if name.Expression == nil {
		return name.Static
	}
	static, ok := p.startNames[name.Expression]
	if !ok {
		static, _ = p.constant(named, name.Expression).(string)
		p.startNames[name.Expression] = static
	}
	if static == "" || len(static) > api.MaxName {
		if !p.stored { // Its expression may have given a name under an earlier release.
			p.refuse(at, "the name that starts a process must give 1 to %d bytes of text without any variables: enter a fixed name", api.MaxName)
		}
		return ""
	}
	return static
}

type noVariables struct{}

func (noVariables) Variable(string) ([]byte, bool) { return nil, false }

// maxConstantSteps bounds the evaluation of the names and the timers of all a deployment's start events.
const maxConstantSteps = 1_000_000

// constant returns what the expression of a node gives without an instance, or nil.
func (p *parser) constant(at *node, expression *feel.Expression) feel.Value {
	if p.constantSteps > maxConstantSteps {
		return nil
	}
	value, steps, _ := expression.Eval(noVariables{}, time.Unix(0, 0).UTC())
	at.part.work += steps * stepWork
	p.constantSteps += steps
	if p.constantSteps > maxConstantSteps && !p.stored {
		p.refuse(at, "the expressions of the file's start events need more than %d steps together, with those of any files before it: enter fixed values", maxConstantSteps)
	}
	return value
}

func isTime(kind TriggerKind, value feel.Value) bool {
	var err error
	switch value := value.(type) {
	case feel.DateTime:
		return kind == Date && feel.SuitsTimers(value.Instant())
	case interface{ Period() feel.Period }:
		return kind == Duration
	case string:
		switch kind {
		case Date:
			_, err = feel.ParseDateTime(value)
		case Duration:
			_, err = feel.ParsePeriod(value)
		default:
			_, err = cycle.Parse(value)
		}
		return err == nil
	}
	return false
}

func (g *graph) addStart(e *Element, n *node) {
	switch {
	case e.Trigger == nil && g.NoneStart != nil:
		g.refuse(n, "the process already has the none start event %.256q: remove one or make it a message start event", g.NoneStart.ID)
	case e.Trigger == nil:
		g.NoneStart = e
	case e.Trigger.Kind == Message:
		g.MessageStarts = g.addNamedStart(e, n, "message", g.MessageStarts)
	case e.Trigger.Kind == Signal:
		g.SignalStarts = g.addNamedStart(e, n, "signal", g.SignalStarts)
	case e.Trigger.Kind == Conditional && len(g.ConditionalStarts) == maxFanOut:
		g.refuse(n, "a process can have at most %d conditional start events: join some conditions with or", maxFanOut)
	case e.Trigger.Kind == Conditional:
		g.ConditionalStarts = append(g.ConditionalStarts, e)
	case len(g.TimerStarts) == maxFanOut:
		g.refuse(n, "a process can have at most %d timer start events: join some into a cycle", maxFanOut)
	default:
		g.TimerStarts = append(g.TimerStarts, e)
	}
}

func (g *graph) addNamedStart(e *Element, n *node, what string, names []string) []string {
	start := namedStart{e.Trigger.Kind, e.StaticName()}
	switch first := g.namedStarts[start]; {
	case first != nil && !g.stored:
		g.refuse(n, "%s %q already starts the process at %.256q: remove one of them", what, start.name, first.ID)
	case start.name != "" && (first == nil || e.Trigger.fixedLength() > first.Trigger.fixedLength()):
		g.namedStarts[start] = e
	}
	if e.Trigger.nameFrom != nil {
		g.computedStarts = append(g.computedStarts, e)
	}
	return append(names, start.name)
}

// fixedLength returns how much of a start event's name is spelt out, and so cannot have changed since its deployment.
func (t *Trigger) fixedLength() int {
	if t.nameFrom != nil {
		return len(t.nameFrom.Prefix())
	}
	return len(t.Name.Static)
}
