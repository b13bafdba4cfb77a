package bpmn

import (
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// The rest of the parser looks only for what it supports. checkAttributes finds what that would pass over in silence.

// booleans are the attributes that node.flag reads.
var booleans = []string{
	"isExecutable", "isSequential", "cancelActivity", "isInterrupting", "triggeredByEvent", "isForCompensation", "instantiate",
	"waitForCompletion", "cancelRemainingInstances", "propagateAllParentVariables", "propagateAllChildVariables",
}

// defaultsOnly has the attributes of BPMN for which only the default is supported, and what to do instead.
var defaultsOnly = map[string]struct{ value, remedy string }{
	"startQuantity":      {"1", "join the paths with a parallel gateway"},
	"completionQuantity": {"1", "fork with a parallel gateway"},
	"ordering":           {"Parallel", "connect the activities with sequence flows"},
	"behavior":           {"All", "use a completion condition"},
}

// extensionAttributes has the attributes of each supported zeebe: element.
var extensionAttributes = map[string][]string{
	"taskDefinition":        {"type", "retries"},
	"executionListener":     {"type", "retries", "eventType"},
	"taskListener":          {"type", "retries", "eventType"},
	"header":                {"key", "value"},
	"input":                 {"source", "target"},
	"output":                {"source", "target"},
	"subscription":          {"correlationKey"},
	"script":                {"expression", "resultVariable"},
	"calledElement":         {"processId", "bindingType", "versionTag", "propagateAllParentVariables", "propagateAllChildVariables", "businessId"},
	"calledDecision":        {"decisionId", "bindingType", "versionTag", "resultVariable"},
	"formDefinition":        {"formId", "bindingType", "versionTag", "formKey", "externalReference"},
	"assignmentDefinition":  {"assignee", "candidateUsers", "candidateGroups"},
	"taskSchedule":          {"dueDate", "followUpDate"},
	"priorityDefinition":    {"priority"},
	"jobPriorityDefinition": {"priority"},
	"loopCharacteristics":   {"inputCollection", "inputElement", "outputCollection", "outputElement"},
	"adHoc":                 {"activeElementsCollection", "outputCollection", "outputElement"},
	"conditionalFilter":     {"variableNames", "variableEvents"},
	"versionTag":            {"value"},
	"userTask":              {},
	"ioMapping":             {},
	"taskHeaders":           {},
}

// checkAttributes checks a node and all that is inside it, apart from what belongs to other tools.
func (p *parser) checkAttributes(n *node) {
	if p.stored {
		return
	}
	for _, a := range n.Attr {
		if value := strings.TrimSpace(a.Value); a.Name.Space == "" && value != "" {
			p.checkAttribute(n, a.Name.Local, value)
		}
	}
	if !n.is("documentation") && !n.is("text") && !n.is("script") {
		p.refuseClusterValues(n, n.content())
	}
	conditions := 0
	for _, child := range n.children {
		if child.Name.Space != bpmnSpace && child.Name.Space != zeebeSpace {
			continue
		}
		if oneOf(child.Name.Local, "conditionExpression", "completionCondition", "condition") {
			conditions++
			if conditions == 2 {
				p.refuse(child, "an element can have only one condition: join them with and")
			}
		}
		p.checkAttributes(child)
	}
}

func (p *parser) checkAttribute(n *node, name, value string) {
	if oneOf(name, booleans...) {
		p.checkBoolean(n, name)
	}
	p.refuseClusterValues(n, value)
	if n.Name.Space == bpmnSpace {
		if only, ok := defaultsOnly[name]; ok && value != only.value {
			p.refuse(n, "%s=%.40q is not supported: remove it, and %s", name, value, only.remedy)
		}
	} else if known, supported := extensionAttributes[n.Name.Local]; supported && !oneOf(name, known...) && !oneOf(name, "id", "xmlns") {
		p.refuse(n, "the attribute %.100s of zeebe:%s is not supported: remove it", name, n.Name.Local)
	}
}

func (p *parser) checkBoolean(n *node, name string) {
	if value := strings.TrimSpace(n.attr(name)); !oneOf(value, "", "true", "false", "1", "0") {
		p.refuse(n, "%s=%.40q is not a boolean: write true or false, in lower case", name, value)
	}
}

// refuseClusterValues refuses an expression that reads what the engine provides, in a place where that would be null.
func (p *parser) refuseClusterValues(n *node, value string) {
	source, isExpression := strings.CutPrefix(strings.TrimSpace(value), "=")
	if !isExpression || !strings.Contains(source, feel.Provided) {
		return
	}
	expression, err := feel.Compile(source)
	if err != nil {
		return
	}
	for _, use := range expression.Uses() {
		path := use.Path
		switch {
		case len(path) < 2 || path[0] != feel.Provided:
		case isSecret(path) && !n.is("input"):
			p.refuse(n, "camunda.secrets is resolved only in an input mapping: move it there")
			return
		case oneOf(path[1], "vars", "processInstance") && n.isEvaluatedWithoutInstance():
			p.refuse(n, "camunda.%s would be null in a header, a property or the trigger of a process's start event: map it to a variable, or write the value", path[1])
			return
		}
	}
}

func (n *node) isEvaluatedWithoutInstance() bool {
	if n.is("header") || n.is("property") && n.attr("name") != fairnessProperty {
		return true
	}
	definition := n.parent
	return definition != nil && isEventDefinition(definition.Name.Local) && definition.parent.is("startEvent") && definition.parent.parent.is("process")
}
