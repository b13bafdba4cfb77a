package bpmn

import (
	"fmt"
	"strings"
)

// warnOfIgnored names what a model's author may expect to have an effect, although it has none here. Only Warnings calls
// it. So it costs a shard nothing, and can learn of more cases without changing how a stored model parses.
func (p *parser) warnOfIgnored(n *node) {
	if engine := otherEngines[n.Name.Space]; engine != "" && !n.is("properties") {
		p.warn(n, fmt.Sprintf("<%.100s> is %s's, and is ignored: convert the model for Camunda 8, or remove it", n.Name.Local, engine))
	}
	if n.Name.Space != bpmnSpace && n.Name.Space != zeebeSpace || n.is("documentation") || n.is("textAnnotation") {
		return
	}
	for _, a := range n.Attr {
		if engine := otherEngines[a.Name.Space]; engine != "" && !oneOf(a.Value, "", "false") {
			p.warn(n, fmt.Sprintf("the attribute %.100s is %s's, and is ignored: convert the model for Camunda 8, or remove it", a.Name.Local, engine))
		}
	}
	ignored := p.ignoredInBPMN
	if n.Name.Space == zeebeSpace {
		ignored = ignoredInExtension
	}
	if text := ignored(n); text != "" {
		p.warn(n, text)
	}
	p.warnOfMisread(n)
	for _, child := range n.children {
		p.warnOfIgnored(child)
	}
}

// otherEngines has the namespaces whose extensions say how a model runs elsewhere.
var otherEngines = map[string]string{
	"http://camunda.org/schema/1.0/bpmn":  "Camunda 7",
	"http://operaton.org/schema/1.0/bpmn": "Operaton",
	"http://flowable.org/bpmn":            "Flowable",
	"http://activiti.org/bpmn":            "Activiti",
}

func (p *parser) ignoredInBPMN(n *node) string {
	switch {
	case n.is("script") && n.content() != "":
		return "the text of <script> is not run: write it in FEEL in zeebe:script, or do the work in a job worker"
	case n.is("assignment") || n.is("transformation"):
		return "a data association moves no data: use an input or output mapping"
	case n.is("conditionExpression") && n.content() != "" && p.isDefaultFlow(n.parent):
		return "the condition of a default flow is ignored: remove it, or make another flow the default"
	}
	return ""
}

func (p *parser) isDefaultFlow(flow *node) bool {
	source := p.byID[flow.attr("sourceRef")]
	return source != nil && source.attr("default") == flow.attr("id")
}

func ignoredInExtension(n *node) string {
	switch name := n.attr("name"); {
	case n.parent.Name.Space == bpmnSpace && !n.parent.is("extensionElements"):
		return fmt.Sprintf("zeebe:%.100s is ignored here: move it into <extensionElements>", n.Name.Local)
	case n.is("property") && name == fairnessProperty && n.owner().extension("taskDefinition") != nil && !n.owner().is("userTask"):
	case n.is("property") && strings.HasPrefix(name, "millrace:") && (name != indexProperty || !n.owner().is("process")):
		return fmt.Sprintf("the property %.100s has no effect here: a process can have %s, and an element with a job type %s", name, indexProperty, fairnessProperty)
	case n.is("header") && n.attr("key") == "" && n.attr("value") != "":
		return "a header without a key is ignored: give it one, or remove it"
	case n.is("ioMapping") && len(n.children) > 0 && n.owner().is("boundaryEvent") && n.owner().child(bpmnSpace, "compensateEventDefinition") != nil:
		return "the mappings of a compensation boundary event never run: put them on its handler"
	case n.is("priorityDefinition") && n.owner().extension("userTask") == nil:
		return "a user task that is a job has no priority: add <zeebe:userTask/>"
	case n.is("formDefinition"):
		return ignoredInForm(n, n.owner())
	}
	return ""
}

func ignoredInForm(form, owner *node) string {
	linked := form.attr("formId") != ""
	switch {
	case strings.HasPrefix(form.attr("formKey"), "camunda-forms:"):
		return "an embedded form is not shown: save it as a .form file, deploy that, and link it by its formId"
	case owner.is("userTask") && linked && owner.extension("userTask") == nil:
		return "the form of a user task that is a job is not looked up: add <zeebe:userTask/>"
	case owner.is("userTask") || form.attr("formId")+form.attr("formKey")+form.attr("externalReference") == "":
	case !linked || !isNoneStartOfProcess(owner):
		return "this form is never shown: link a deployed form by its formId, on the process's none start event"
	}
	return ""
}

func isNoneStartOfProcess(n *node) bool {
	for child := range n.in(bpmnSpace) {
		if isEventDefinition(child.Name.Local) {
			return false
		}
	}
	return n.is("startEvent") && n.parent.is("process")
}

// warnOfUnreached names the elements that nothing leads to. BPMN would start some of them together with their scope.
func (p *parser) warnOfUnreached(process *Process) {
	for _, e := range process.Elements[1:] {
		triggered := e.Kind == StartEvent || e.Kind == BoundaryEvent || e.Kind == EventSubProcess
		spawned := e.Kind == AdHocPath || e.Scope.Kind == AdHocPath || e.Entry != nil
		if n := p.byID[e.ID]; n != nil && len(e.Incoming) == 0 && !triggered && !spawned {
			p.warn(n, "nothing leads to this element, so it runs only if a modification or a start instruction activates it: connect it, or remove it")
		}
	}
}
