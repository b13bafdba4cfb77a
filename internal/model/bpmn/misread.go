package bpmn

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// oldExpression matches those of Camunda 7 and other engines, such as ${team}.
var oldExpression = regexp.MustCompile(`[$#]\{[^{}]+\}`)

// warnOfMisread names the values of a node that are valid, but cannot mean what their author did.
func (p *parser) warnOfMisread(n *node) {
	switch {
	case n.Name.Space == zeebeSpace && !n.is("header"):
		for _, name := range extensionAttributes[n.Name.Local] {
			p.warnOfValue(n, name, n.attr(name))
		}
	case n.is("message") || n.is("signal"):
		p.warnOfValue(n, "name", n.attr("name"))
	case n.is("error") || n.is("escalation"):
		p.warnOfValue(n, n.Name.Local+"Code", n.attr(n.Name.Local+"Code"))
	case oneOf(n.Name.Local, "conditionExpression", "completionCondition", "condition", "timeDate", "timeDuration", "timeCycle"):
		p.warnOfValue(n, n.Name.Local, n.content())
	}
}

func (p *parser) warnOfValue(n *node, name, value string) {
	value, isExpression := strings.CutPrefix(strings.TrimSpace(value), "=")
	if isExpression {
		expression, _ := feel.Compile(value)
		for _, failure := range p.review.Failures(expression) {
			p.warn(n, fmt.Sprintf("the %s will fail: %s", name, failure))
		}
		return
	}
	// A mapping may well hand a template or JSON to a worker.
	isData := name == "source"
	switch old := oldExpression.FindString(value); {
	case old != "" && (old == value || !isData):
		p.warn(n, fmt.Sprintf("the %s is the very text %.60q: write an expression in FEEL, as in =%.60s", name, value, old[2:len(old)-1]))
	case !isData && len(value) > 1 && oneOf(value[:1]+value[len(value)-1:], `[]`, `""`):
		p.warn(n, fmt.Sprintf("the %s %.60s is text, with its brackets and quotes: put = in front of it, or leave those out", name, value))
	}
}
