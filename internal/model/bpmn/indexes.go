package bpmn

import (
	"slices"
	"strings"
)

// indexProperty is the name of the extension property by which a process declares its indexed variables.
const indexProperty = "millrace:index"

// maxIndexedVariables bounds what a model adds to the cost of each step.
const maxIndexedVariables = 16

// indexedVariables returns the names in a process's index properties, each of which has a list with commas.
func (p *parser) indexedVariables(process *node) (names []string) {
	for property := range process.extension("properties").in(zeebeSpace) {
		if property.attr("name") != indexProperty {
			continue
		}
		for name := range strings.SplitSeq(property.attr("value"), ",") {
			names = append(names, p.fixed(property, "name of an indexed variable", strings.TrimSpace(name)))
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	if len(names) > maxIndexedVariables {
		p.refuse(process, "%s names %d variables: name at most %d", indexProperty, len(names), maxIndexedVariables)
	}
	return names
}
