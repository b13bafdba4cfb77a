package dmn

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A boxed expression is FEEL drawn as a table, so the parser writes it out as FEEL and compiles that. Each
// literal expression in it is first compiled alone. That gives a problem its own line, and makes sure that
// no cell can close a bracket that it has not opened.

// expression compiles the one boxed or literal expression in a box.
func (p *parser) expression(at element, source func() string) *feel.Expression {
	before := p.problems.count()
	text := source()
	if p.problems.count() > before {
		return nil
	}
	if strings.Contains(text, conformName) {
		if checked, err := append(slices.Clip(p.functions), conformName).Compile(text); err == nil {
			p.compiled += len(text)
			p.note(cellElement{element: at}, "the boxed expression", checked)
			return checked
		}
		p.warn(at, "the boxed expression is too large to have the types inside it checked: split it")
		p.withoutChecks = true
		text = source()
		p.withoutChecks = false
	}
	return p.compile(cellElement{element: at, Text: text}, "the boxed expression", p.functions.Compile)
}

// source returns the FEEL of a box. callable is a stack of the names around it that may be functions.
func (p *parser) source(at element, b boxElement, callable feel.Functions) string {
	switch {
	case p.refuseUnsupported(b.Others):
	case b.count() != 1:
		p.refuse(at, "the <%s> needs exactly one expression: choose it in the modeler", at.Tag)
	case len(b.Tables) == 1:
		p.refuse(b.Tables[0].element, "a decision table must be a whole decision: move it to a decision of its own, and require that")
	case len(b.Literals) == 1:
		return p.cell(b.Literals[0], callable)
	case len(b.Contexts) == 1:
		return p.context(b.Contexts[0], callable)
	case len(b.Lists) == 1:
		return "[" + strings.Join(p.cells(b.Lists[0], callable), ",") + "]"
	case len(b.Relations) == 1:
		return p.relation(b.Relations[0], callable)
	case len(b.Invocations) == 1:
		return p.invocation(b.Invocations[0], callable)
	default:
		return p.function(b.Functions[0], element{}, callable)
	}
	return ""
}

// cell ends a line before its bracket, because the text may end in a comment.
func (p *parser) cell(c cellElement, callable feel.Functions) string {
	if p.compile(c, "the literal expression", callable.Compile) == nil {
		return "null"
	}
	return "(" + c.Text + "\n)"
}

// cells reads the items of a list or of a relation's row, which must be literal expressions.
func (p *parser) cells(list listElement, callable feel.Functions) (sources []string) {
	if list.count() != len(list.Literals) {
		p.refuse(list.element, "a <%s> can hold only literal expressions: write its items in FEEL", list.Tag)
	}
	p.refuseUnsupported(list.Others)
	for _, c := range list.Literals {
		sources = append(sources, p.cell(c, callable))
	}
	return sources
}

// context gives the value of its last entry if that has no name, and otherwise all its entries.
func (p *parser) context(c contextElement, callable feel.Functions) string {
	const result = "`#result`"
	var entries []string
	suffix := ""
	for i, entry := range c.Entries {
		key := result
		if entry.Variable.Name == "" && i == len(c.Entries)-1 {
			suffix = "." + result
		} else {
			key = p.quoted(entry.element, entry.Variable.Name)
			callable = p.withName(entry.element, callable, entry.Variable.Name)
		}
		value := p.source(entry.element, entry.boxElement, callable)
		if len(entry.Functions) == 0 { // Some modelers give a function the type of its result.
			value = p.checked(entry.Variable, value)
		}
		entries = append(entries, key+":"+value)
	}
	return "{" + strings.Join(entries, ",") + "}" + suffix
}

// maxNames bounds the names around one expression, since each cell is compiled with all of them.
const maxNames = 1000

func (p *parser) withName(at element, callable feel.Functions, name string) feel.Functions {
	if len(callable) >= maxNames {
		p.refuse(at, "there are more than %d entries and parameters around it: split the decision", maxNames)
		return callable
	}
	return append(callable, name)
}

// relation gives a context for each row. The cells pass through a function, so that a column's name does not
// hide a variable from the cells to its right.
func (p *parser) relation(r relationElement, callable feel.Functions) string {
	var parameters, entries, rows []string
	for i, column := range r.Columns {
		parameter := "`#" + strconv.Itoa(i) + "`"
		parameters = append(parameters, parameter)
		entries = append(entries, p.quoted(column, column.Name)+":"+p.checked(column, parameter))
	}
	for _, row := range r.Rows {
		cells := p.cells(row, callable)
		if len(cells) != len(r.Columns) {
			p.refuse(row.element, "the row has %d cells for %d columns: give it one for each", len(cells), len(r.Columns))
		}
		rows = append(rows, "`#row`("+strings.Join(cells, ",")+")")
	}
	return fmt.Sprintf("{`#row`: function(%s) {%s}, `#rows`: [%s]}.`#rows`", strings.Join(parameters, ","), strings.Join(entries, ","), strings.Join(rows, ","))
}

func (p *parser) invocation(call invocationElement, callable feel.Functions) string {
	name := strings.TrimSpace(call.Callee.Text)
	if !slices.Contains(callable, name) {
		p.refuse(call.element, "it invokes %q, which is not a business knowledge model that it requires: draw the arrow, or check the spelling", name)
	}
	var arguments []string
	for _, b := range call.Bindings {
		arguments = append(arguments, p.quoted(b.element, b.Parameter.Name)+":"+p.source(b.element, b.boxElement, callable))
	}
	return p.quoted(call.element, name) + "(" + strings.Join(arguments, ",") + ")"
}

// function has its result checked against the type that result declares.
func (p *parser) function(f functionElement, result element, callable feel.Functions) string {
	if f.Kind != "" && f.Kind != "FEEL" {
		p.refuse(f.element, "the function's kind is %q: rewrite it in FEEL", f.Kind)
	}
	var parameters []string
	for _, parameter := range f.Parameters {
		parameters = append(parameters, p.quoted(parameter, parameter.Name))
		callable = p.withName(parameter, callable, parameter.Name)
		if p.types.named(parameter.TypeRef) != nil {
			callable = typed(callable)
			p.functions = typed(p.functions)
		}
	}
	head := "function(" + strings.Join(parameters, ",") + ") "
	body := p.checked(result, p.source(cmp.Or(f.element, p.owner), f.boxElement, callable))
	arguments := slices.Clone(parameters)
	for i, parameter := range f.Parameters {
		arguments[i] = p.checkedParameter(parameter, parameters[i])
	}
	if slices.Equal(arguments, parameters) {
		return head + body
	}
	return fmt.Sprintf("%s{`#body`: %[1]s%s, `#result`: `#body`(%s)}.`#result`", head, body, strings.Join(arguments, ","))
}

// typed has the expressions that are compiled with some names expect declared types.
func typed(names feel.Functions) feel.Functions {
	if slices.Contains(names, feel.Typed) {
		return names
	}
	return append(slices.Clip(names), feel.Typed)
}

// quoted returns a name as FEEL writes one that may have spaces.
func (p *parser) quoted(at element, name string) string {
	if name == "" || strings.ContainsAny(name, "`#") {
		p.refuse(at, "%q is not a name: give it one without ` or #", name)
	}
	return "`" + p.short(at, "name", name) + "`"
}
