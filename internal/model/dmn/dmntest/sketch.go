// Package dmntest writes DMN files for tests in a few lines each.
package dmntest

import (
	"fmt"
	"html"
	"strings"
)

// Sketch returns the XML of a file from lines that declare a decision or draw its table:
//
//	fee: COLLECT SUM; tag v1
//	weight | country => fee; default 0; values 10, 5
//	> 5    | "NL"    => 10
//	total: =fee * 2; requires fee; variable sum
//
// A table's first line has its input expressions and its outputs' names, each perhaps with " as TYPE". Each line
// of the sketch is the same line of the file.
func Sketch(id, text string) []byte {
	var out strings.Builder
	fmt.Fprintf(&out, `<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" xmlns:z="http://camunda.org/schema/zeebe/1.0" id=%q>`, id)
	closing := ""
	row := 0
	for line := range strings.Lines(text) {
		left, right, isRow := strings.Cut(line, "=>")
		row++
		switch {
		case !isRow:
			out.WriteString(closing)
			closing = decision(&out, strings.TrimSpace(line))
			row = 0
		case row == 1:
			header(&out, cells(left), cells(right))
		default:
			rule(&out, cells(left), cells(right))
		}
		out.WriteString("\n")
	}
	return []byte(out.String() + closing + "</definitions>")
}

func cells(text string) []string { return split(text, "|") }

func split(text, separator string) []string {
	parts := strings.Split(text, separator)
	for i := range parts {
		parts[i] = strings.TrimSpace(parts[i])
	}
	return parts
}

func cell(tag, text string) string {
	return fmt.Sprintf("<%s><text>%s</text></%[1]s>", tag, html.EscapeString(text))
}

// decision opens one, and returns what closes it.
func decision(out *strings.Builder, line string) (closing string) {
	id, line, _ := strings.Cut(line, ":")
	parts := split(line, ";")
	fmt.Fprintf(out, `<decision id=%q name=%[1]q>`, id)
	for _, part := range parts[1:] {
		what, value, _ := strings.Cut(part, " ")
		fmt.Fprintf(out, map[string]string{
			"requires": `<informationRequirement><requiredDecision href="#%s"/></informationRequirement>`,
			"variable": `<variable name=%q/>`,
			"tag":      `<extensionElements><z:versionTag value=%q/></extensionElements>`,
		}[what], value)
	}
	if expression, isLiteral := strings.CutPrefix(parts[0], "="); isLiteral {
		out.WriteString(cell("literalExpression", expression))
		return "</decision>"
	}
	policy := parts[0]
	aggregation := ""
	if rest, collects := strings.CutPrefix(policy, "COLLECT "); collects {
		policy = "COLLECT"
		aggregation = rest
	}
	fmt.Fprintf(out, "<decisionTable hitPolicy=%q aggregation=%q>", policy, aggregation)
	return "</decisionTable></decision>"
}

func header(out *strings.Builder, inputs, outputs []string) {
	for _, in := range inputs {
		in, typeRef, _ := strings.Cut(in, " as ")
		fmt.Fprintf(out, "<input><inputExpression typeRef=%q><text>%s</text></inputExpression></input>", typeRef, html.EscapeString(in))
	}
	for _, output := range outputs {
		parts := split(output, ";")
		name, typeRef, _ := strings.Cut(parts[0], " as ")
		fmt.Fprintf(out, "<output name=%q typeRef=%q>", name, typeRef)
		for _, part := range parts[1:] {
			what, value, _ := strings.Cut(part, " ")
			out.WriteString(cell(map[string]string{"default": "defaultOutputEntry", "values": "outputValues"}[what], value))
		}
		out.WriteString("</output>")
	}
}

func rule(out *strings.Builder, tests, entries []string) {
	out.WriteString("<rule>")
	for _, test := range tests {
		out.WriteString(cell("inputEntry", test))
	}
	for _, entry := range entries {
		out.WriteString(cell("outputEntry", entry))
	}
	out.WriteString("</rule>")
}
