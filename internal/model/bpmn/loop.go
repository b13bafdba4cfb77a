package bpmn

import (
	"regexp"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// loopOf returns what makes an activity multi-instance, or nil.
func loopOf(n *node) *node {
	if !isActivity(n) {
		return nil
	}
	return n.child(bpmnSpace, "multiInstanceLoopCharacteristics")
}

func (p *parser) loop(n *node, activity *Element) *Loop {
	loop := &Loop{Activity: activity, Sequential: n.flag("isSequential", false)}
	p.allowExtensions(n, "loopCharacteristics")
	for child := range n.in(bpmnSpace) {
		switch tag := child.Name.Local; {
		case tag == "completionCondition" && child.content() != "":
			loop.Until = p.expression(child, "completion condition", child.content())
		case tag == "loopCardinality":
			p.warn(child, "loopCardinality is ignored, and the input collection decides how often the activity runs: remove it")
		case tag != "completionCondition" && !isDrawing(tag):
			p.refuseUnsupported(child)
		}
	}
	settings := n.extension("loopCharacteristics")
	if settings == nil {
		p.refuse(n, `the activity has no input collection: add <zeebe:loopCharacteristics inputCollection="=..."/>`)
		return loop
	}
	loop.Items = p.expression(settings, "input collection", settings.attr("inputCollection"))
	if item := strings.TrimSpace(settings.attr("inputElement")); item != "" {
		loop.Item = p.fixed(settings, "input element", item)
	}
	loop.Results, loop.Result = p.outputCollection(settings)
	loop.ItemsPath = pathOf(loop.Items)
	loop.ResultPath = pathOf(loop.Result)
	return loop
}

// outputCollection reads the name of a list of results and the expression for each, or neither.
func (p *parser) outputCollection(settings *node) (string, *feel.Expression) {
	results := strings.TrimSpace(settings.attr("outputCollection"))
	result := strings.TrimSpace(settings.attr("outputElement"))
	if results == "" && result == "" {
		return "", nil
	}
	name := p.fixed(settings, "output collection", results)
	element := p.expression(settings, "output element", result)
	if path := pathOf(element); path != nil && !p.stored { // Each item or path declares a variable of that name.
		p.name(settings, "name of the output element", path[0])
	}
	return name, element
}

var plainPath = regexp.MustCompile(`^[\pL_][\pL\d_]*(\.[\pL_][\pL\d_]*)*$`)

// pathOf returns the names in an expression such as order.items, or nil for any other kind.
func pathOf(expression *feel.Expression) []string {
	if expression == nil {
		return nil
	}
	source := strings.TrimSpace(expression.String())
	if !plainPath.MatchString(source) || oneOf(source, "null", "true", "false") {
		return nil
	}
	path := strings.Split(source, ".")
	if len(path) > 1 && path[0] == feel.Provided && oneOf(path[1], "vars", "processInstance") {
		return nil // That is no variable, and a local one of its name would hide it.
	}
	return path
}
