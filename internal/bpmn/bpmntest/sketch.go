// Package bpmntest writes models for tests in a few lines each.
package bpmntest

import (
	"fmt"
	"html"
	"slices"
	"strings"
)

// Sketch returns the XML of a process from lines that declare an element or a chain of flows:
//
//	pack: serviceTask; job pack; input box =order.box
//	late: boundaryEvent; on pack; duration PT1H; non-interrupting
//	start -> pack -> choice
//	choice -> end if =box = "large"
//	choice -> pack by default
//
// "start" and "end" need no declaration.
func Sketch(processID, text string) []byte {
	s := sketcher{defaults: map[string]string{}}
	var declarations []string
	for line := range strings.Lines(text) {
		if id, _, _ := strings.Cut(line, " "); strings.HasSuffix(id, ":") {
			declarations = append(declarations, strings.TrimSpace(line))
		} else {
			s.chain(strings.TrimSpace(line))
		}
	}
	for _, id := range []string{"start", "end"} {
		declared := slices.ContainsFunc(declarations, func(d string) bool { return strings.HasPrefix(d, id+":") })
		if !declared && strings.Contains(s.process, `Ref="`+id+`"`) {
			declarations = append(declarations, id+": "+id+"Event")
		}
	}
	for _, declaration := range declarations {
		s.element(declaration)
	}
	return fmt.Appendf(nil,
		`<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0">
		<process id=%q isExecutable="true">%s</process>%s</definitions>`, processID, s.process, s.roots)
}

type sketcher struct {
	process, roots string
	flows          int
	defaults       map[string]string
}

func tag(name, content string, attrs ...string) string {
	open := name
	for pair := range slices.Chunk(attrs, 2) {
		open += fmt.Sprintf(` %s="%s"`, pair[0], html.EscapeString(pair[1]))
	}
	return "<" + open + ">" + content + "</" + name + ">"
}

func (s *sketcher) chain(line string) {
	line, isDefault := strings.CutSuffix(line, " by default")
	line, condition, _ := strings.Cut(line, " if ")
	ids := strings.Split(line, " -> ")
	for i, target := range ids[1:] {
		s.flows++
		flow := fmt.Sprint("flow", s.flows)
		s.process += tag("sequenceFlow", tag("conditionExpression", html.EscapeString(condition)), "id", flow, "sourceRef", ids[i], "targetRef", target)
		if isDefault {
			s.defaults[ids[i]] = flow
		}
		condition, isDefault = "", false
	}
}

func (s *sketcher) element(declaration string) {
	id, rest, _ := strings.Cut(declaration, ": ")
	properties := strings.Split(rest, "; ")
	attrs := []string{"id", id, "default", s.defaults[id]}
	var extensions, mappings, headers, definition string
	for _, property := range properties[1:] {
		name, value, _ := strings.Cut(property, " ")
		first, second, _ := strings.Cut(value, " ")
		switch name {
		case "job":
			extensions += tag("z:taskDefinition", "", "type", first, "retries", second)
		case "header":
			headers += tag("z:header", "", "key", first, "value", second)
		case "script":
			extensions += tag("z:script", "", "resultVariable", first, "expression", second)
		case "input", "output":
			mappings += tag("z:"+name, "", "target", first, "source", second)
		case "on":
			attrs = append(attrs, "attachedToRef", value)
		case "non-interrupting":
			attrs = append(attrs, "cancelActivity", "false")
		case "duration":
			definition = tag("timerEventDefinition", tag("timeDuration", html.EscapeString(value)))
		case "date":
			definition = tag("timerEventDefinition", tag("timeDate", html.EscapeString(value)))
		case "signal":
			s.roots += tag("signal", "", "id", id+"-signal", "name", value)
			definition = tag("signalEventDefinition", "", "signalRef", id+"-signal")
		case "message":
			s.roots += tag("message", tag("extensionElements", tag("z:subscription", "", "correlationKey", second)), "id", id+"-message", "name", first)
			if attrs = append(attrs, "messageRef", id+"-message"); properties[0] != "receiveTask" {
				definition = tag("messageEventDefinition", "", "messageRef", id+"-message")
			}
		default:
			panic("unknown property " + name)
		}
	}
	extensions += tag("z:ioMapping", mappings) + tag("z:taskHeaders", headers)
	s.process += tag(properties[0], tag("extensionElements", extensions)+definition, attrs...)
}
