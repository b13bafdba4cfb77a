// Package bpmntest writes models for tests in a few lines each.
package bpmntest

import (
	"fmt"
	"html"
	"regexp"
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
// What is inside a subProcess or an eventSubProcess follows it, indented. An id that
// ends in "start" or "end" needs no declaration. The line "process: process; listen end audit" gives the process itself
// properties.
func Sketch(processID, text string) []byte {
	s := sketcher{defaults: map[string]string{}}
	process := s.scope(text)
	process = s.processExtensions + process
	return fmt.Appendf(nil,
		`<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:z="http://camunda.org/schema/zeebe/1.0">
		<process id=%q isExecutable="true">%s</process>%s</definitions>`, processID, process, s.roots)
}

func (s *sketcher) scope(text string) (xml string) {
	var declarations, inner []string
	for line := range strings.Lines(text) {
		if indented, ok := strings.CutPrefix(line, "  "); ok {
			inner[len(inner)-1] += indented
		} else if id, _, _ := strings.Cut(line, " "); strings.HasSuffix(id, ":") {
			declarations = append(declarations, strings.TrimSpace(line))
			inner = append(inner, "")
		} else {
			xml += s.chain(strings.TrimSpace(line))
		}
	}
	for _, kind := range []string{"start", "end"} {
		for _, ref := range references.FindAllStringSubmatch(xml, -1) {
			id := ref[1]
			declared := slices.ContainsFunc(declarations, func(d string) bool { return strings.HasPrefix(d, id+":") })
			if !declared && strings.HasSuffix(id, kind) {
				declarations = append(declarations, id+": "+kind+"Event")
				inner = append(inner, "")
			}
		}
	}
	for i, declaration := range declarations {
		xml += s.element(declaration, inner[i])
	}
	return xml
}

var references = regexp.MustCompile(`Ref="(.*?)"`)

type sketcher struct {
	roots             string
	processExtensions string
	flows             int
	defaults          map[string]string
}

func tag(name, content string, attrs ...string) string {
	open := name
	for pair := range slices.Chunk(attrs, 2) {
		open += fmt.Sprintf(` %s="%s"`, pair[0], html.EscapeString(pair[1]))
	}
	return "<" + open + ">" + content + "</" + name + ">"
}

func (s *sketcher) chain(line string) (xml string) {
	line, isDefault := strings.CutSuffix(line, " by default")
	line, condition, _ := strings.Cut(line, " if ")
	ids := strings.Split(line, " -> ")
	for i, target := range ids[1:] {
		s.flows++
		flow := fmt.Sprint("flow", s.flows)
		xml += tag("sequenceFlow", tag("conditionExpression", html.EscapeString(condition)), "id", flow, "sourceRef", ids[i], "targetRef", target)
		if isDefault {
			s.defaults[ids[i]] = flow
		}
		condition = ""
		isDefault = false
	}
	return xml
}

func (s *sketcher) element(declaration, inner string) string {
	id, rest, _ := strings.Cut(declaration, ": ")
	properties := strings.Split(rest, "; ")
	attrs := []string{"id", id, "default", s.defaults[id]}
	var extensions, mappings, headers, definition, beside string
	var executionListeners, taskListeners, filter string
	var loop loop
	for _, property := range properties[1:] {
		name, value, _ := strings.Cut(property, " ")
		first, second, _ := strings.Cut(value, " ")
		switch name {
		case "job":
			extensions += tag("z:taskDefinition", "", "type", first, "retries", second)
		case "priority":
			extensions += tag("z:jobPriorityDefinition", "", "priority", value)
		case "fairness":
			extensions += tag("z:properties", tag("z:property", "", "name", "millrace:fairnessKey", "value", value))
		case "header":
			headers += tag("z:header", "", "key", first, "value", second)
		case "script":
			extensions += tag("z:script", "", "resultVariable", first, "expression", second)
		case "call":
			extensions += tag("z:calledElement", "", append([]string{"processId", first}, strings.Fields(second)...)...)
		case "with":
			extensions += tag("z:"+first, "", strings.Fields(second)...)
		case "listen":
			if slices.Contains([]string{"start", "end", "beforeAll", "cancel"}, first) && (first != "cancel" || properties[0] != "userTask") {
				executionListeners += tag("z:executionListener", "", "eventType", first, "type", second)
			} else {
				taskListeners += tag("z:taskListener", "", "eventType", first, "type", second)
			}
		case "filter": // It must come before the condition.
			filter = tag("extensionElements", tag("z:conditionalFilter", "", strings.Fields(value)...))
		case "when":
			definition = tag("conditionalEventDefinition", filter+tag("condition", html.EscapeString(value)))
		case "completes":
			definition = tag("completionCondition", html.EscapeString(value))
		case "keeps-remaining":
			attrs = append(attrs, "cancelRemainingInstances", "false")
		case "input", "output":
			mappings += tag("z:"+name, "", "target", first, "source", second)
		case "on":
			attrs = append(attrs, "attachedToRef", value)
		case "non-interrupting":
			attrs = append(attrs, "cancelActivity", "false", "isInterrupting", "false")
		case "duration":
			definition = tag("timerEventDefinition", tag("timeDuration", html.EscapeString(value)))
		case "date":
			definition = tag("timerEventDefinition", tag("timeDate", html.EscapeString(value)))
		case "cycle":
			definition = tag("timerEventDefinition", tag("timeCycle", html.EscapeString(value)))
		case "error", "escalation":
			s.roots += tag(name, "", "id", id+"-code", name+"Code", value)
			definition = tag(name+"EventDefinition", "", name+"Ref", id+"-code")
		case "terminate":
			definition = tag("terminateEventDefinition", "")
		case "link":
			definition = tag("linkEventDefinition", "", "name", value)
		case "compensate":
			definition = tag("compensateEventDefinition", "", "activityRef", value)
		case "undo":
			beside = tag("boundaryEvent", tag("compensateEventDefinition", ""), "id", id+"-undo", "attachedToRef", id) +
				tag("association", "", "sourceRef", id+"-undo", "targetRef", value)
		case "handler":
			attrs = append(attrs, "isForCompensation", "true")
		case "each":
			loop.settings = append(loop.settings, "inputElement", first, "inputCollection", second)
		case "collect":
			loop.settings = append(loop.settings, "outputCollection", first, "outputElement", second)
		case "sequential":
			loop.sequential = true
		case "until":
			loop.until = value
		case "signal":
			s.roots += tag("signal", "", "id", id+"-signal", "name", value)
			definition = tag("signalEventDefinition", "", "signalRef", id+"-signal")
		case "message":
			s.roots += tag("message", tag("extensionElements", tag("z:subscription", "", "correlationKey", second)), "id", id+"-message", "name", first)
			attrs = append(attrs, "messageRef", id+"-message")
			if properties[0] != "receiveTask" {
				definition = tag("messageEventDefinition", "", "messageRef", id+"-message")
			}
		default:
			panic("unknown property " + name)
		}
	}
	extensions += tag("z:ioMapping", mappings) + tag("z:taskHeaders", headers)
	if executionListeners != "" {
		extensions += tag("z:executionListeners", executionListeners)
	}
	if taskListeners != "" {
		extensions += tag("z:taskListeners", taskListeners)
	}
	if properties[0] == "process" {
		s.processExtensions = tag("extensionElements", extensions)
		return ""
	}
	if properties[0] == "eventSubProcess" {
		properties[0] = "subProcess"
		attrs = append(attrs, "triggeredByEvent", "true")
	}
	return tag(properties[0], tag("extensionElements", extensions)+definition+loop.xml()+s.scope(inner), attrs...) + beside
}

type loop struct {
	settings   []string
	sequential bool
	until      string
}

func (l loop) xml() string {
	if l.settings == nil {
		return ""
	}
	return tag("multiInstanceLoopCharacteristics",
		tag("extensionElements", tag("z:loopCharacteristics", "", l.settings...))+tag("completionCondition", html.EscapeString(l.until)),
		"isSequential", fmt.Sprint(l.sequential))
}
