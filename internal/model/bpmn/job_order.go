package bpmn

import (
	"strconv"
	"strings"
)

const (
	priorityTag      = "jobPriorityDefinition"
	fairnessProperty = "millrace:fairnessKey"
)

// jobPriority returns the priority of an element's jobs, or else that of its process.
func (p *parser) jobPriority(task *node) Text {
	definition := task.extension(priorityTag)
	if definition != nil && strings.TrimSpace(definition.attr("priority")) != "" {
		return p.priorityFrom(definition)
	}
	if p.defaultPriority == nil {
		priority := p.priorityFrom(p.current.extension(priorityTag))
		p.defaultPriority = &priority
	}
	return *p.defaultPriority
}

func (p *parser) priorityFrom(definition *node) Text {
	priority := p.optional(definition, "priority")
	priority.Static = strings.TrimSpace(priority.Static)
	if _, err := strconv.ParseInt(priority.Static, 10, 32); err != nil && priority.Static != "" {
		p.refuse(definition, "the job priority %.40q is not a whole number of 32 bits: enter one such as 10, or an expression", priority.Static)
	}
	return priority
}

func (p *parser) fairnessKey(task *node) Text {
	for property := range task.extension("properties").in(zeebeSpace) {
		if property.attr("name") != fairnessProperty {
			continue
		}
		known := len(p.problems)
		key := p.name(property, "fairness key", property.attr("value"))
		if p.stored && len(p.problems) > known { // Earlier releases deployed the property without reading it.
			p.problems = p.problems[:known]
			return Text{}
		}
		return key
	}
	return Text{}
}
