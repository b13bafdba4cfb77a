// Package connector reads the connectors of a model, as the templates of Camunda Modeler write them.
//
// A deployment's warnings and `millrace connect` both go by it, so what is warned of is what will not run. It
// evaluates no expression, because a node calls it too.
package connector

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// The connectors that Millrace runs: two job types, and two inbound types.
const (
	HTTP         = "io.camunda:http-json:1"
	Kafka        = "io.camunda:connector-kafka:1"
	KafkaInbound = "io.camunda:connector-kafka-inbound:1"
	Webhook      = "io.camunda:webhook:1"
)

// SecretMark matches the mention of a secret, and captures its name.
var SecretMark = regexp.MustCompile(`\{\{\s*secrets\.([^{}\s]*)\s*\}\}`)

// A Set has the connectors of one process. Those of a type that Millrace lacks are only among the findings.
type Set struct {
	// Tasks are by the element's id.
	Tasks    map[string]*Task
	Events   []*Event
	Findings []Finding
	// endpoints has, by webhook id, the first webhook and the first that differs from it. Any other differs from one of them or from none.
	endpoints map[string][]*Event
}

// A Finding is something that will not work as the author expects, with its remedy.
type Finding struct{ ElementID, Text string }

// Fields are an element's inputs, headers or properties, as they stand in the file.
type Fields map[string]string

// A Result says which variables to make of what a connector has got.
type Result struct {
	// Variable, if not empty, gets all of it.
	Variable string
	// Expression, if not nil, gives a context of further variables.
	Expression *feel.Expression
}

// A reader reads one element. It takes each field that it understands, so that those which are left can be named.
type reader struct {
	set       *Set
	elementID string
	fields    Fields
	problems  []error
}

// note records something that is passed over.
func (r *reader) note(format string, args ...any) {
	r.set.Findings = append(r.set.Findings, Finding{r.elementID, fmt.Sprintf(format, args...)})
}

// refuse records something that keeps the connector from running.
func (r *reader) refuse(format string, args ...any) {
	r.problems = append(r.problems, fmt.Errorf(format, args...))
	r.note("this connector will not run, because "+format, args...)
}

func (r *reader) problem() error { return errors.Join(r.problems...) }

// take returns the first of the fields that is set. Later names are those of older templates.
func (r *reader) take(names ...string) (value string) {
	for _, name := range slices.Backward(names) {
		if text, ok := r.fields[name]; ok {
			value = strings.TrimSpace(text)
			delete(r.fields, name)
		}
	}
	return value
}

// word returns a field that is a choice or a check box, or "" if it is computed. Templates write some as FEEL.
func (r *reader) word(name string) string {
	text := strings.TrimSpace(r.fields[name])
	source, isExpression := strings.CutPrefix(text, "=")
	source = strings.TrimSpace(source)
	switch {
	case !isExpression || source == "true" || source == "false":
		return source
	case strings.Count(source, `"`) == 2 && source[0] == '"' && source[len(source)-1] == '"':
		return strings.Trim(source, `"`)
	}
	return ""
}

// only refuses a choice that is not among those supported.
func (r *reader) only(name, remedy string, supported ...string) {
	word := r.word(name)
	if word != "" && !slices.ContainsFunc(supported, func(s string) bool { return strings.EqualFold(s, word) }) {
		r.refuse("%s %.60q is not supported: %s", name, word, remedy)
	}
}

func (r *reader) require(names ...string) {
	for _, name := range names {
		if r.fields[name] == "" {
			r.refuse("%s is missing: fill it in", name)
		}
	}
}

// expression takes a field that is always FEEL, with or without its "=".
func (r *reader) expression(functions feel.Functions, names ...string) *feel.Expression {
	source := strings.TrimPrefix(r.take(names...), "=")
	if source == "" {
		return nil
	}
	e, err := functions.Compile(source)
	if err != nil {
		r.refuse("%s is not valid FEEL: %v", names[0], err)
	}
	if SecretMark.MatchString(source) {
		r.note("a secret in %s is not replaced, since it would be given away: remove it", names[0])
	}
	return e
}

// A Setting is a field that is either text or an expression, and may mention secrets.
type Setting struct {
	// Source is the field as it stands in the file.
	Source string
	// Expression is nil for text.
	Expression *feel.Expression
	Outline    feel.Outline
}

func (s Setting) variables() []string {
	if s.Expression == nil {
		return nil
	}
	return s.Expression.Variables()
}

// members returns the name of a group of fields, and those of the members that are understood.
func members(group string, names ...string) []string {
	all := []string{group}
	for _, name := range names {
		all = append(all, group+"."+name)
	}
	return all
}

// settings takes the fields with the given names. One that ends in .* stands for a field and any member of it.
func (r *reader) settings(lists ...[]string) map[string]Setting {
	names := slices.Concat(lists...)
	settings := map[string]Setting{}
	for _, name := range slices.Sorted(maps.Keys(r.fields)) {
		if slices.ContainsFunc(names, func(known string) bool {
			prefix, isOpen := strings.CutSuffix(known, "*")
			return name == known || isOpen && strings.HasPrefix(name+".", prefix)
		}) {
			settings[name] = r.setting(name)
		}
	}
	return settings
}

func (r *reader) setting(name string) Setting {
	s := Setting{Source: r.fields[name]}
	source, isExpression := strings.CutPrefix(r.take(name), "=")
	s.Outline = feel.Outline{Form: feel.Written, Text: s.Source}
	if isExpression {
		e, err := feel.Compile(source)
		if err != nil {
			r.refuse("%.100s is not valid FEEL: %v", name, err)
			return s
		}
		s.Expression = e
		s.Outline = e.Outline()
	}
	if secret := bareSecretIn(s.Outline); secret != "" {
		r.refuse("%.100s has secrets.%.100s without braces: write {{secrets.%.100[2]s}}", name, secret)
	}
	return s
}

// bareSecret matches the older mention of a secret. Taken as text, it would be a password that anybody can guess.
var bareSecret = regexp.MustCompile(`^(?:\w+ )?secrets\.([\w-]+)(?:/|\s*$)`)

func bareSecretIn(o feel.Outline) string {
	if match := bareSecret.FindStringSubmatch(o.Text); match != nil {
		return match[1]
	}
	for _, part := range o.Parts {
		if secret := bareSecretIn(part); secret != "" {
			return secret
		}
	}
	return ""
}

// missedHeader matches a header that is named with a capital, or in brackets. It captures the name.
var missedHeader = regexp.MustCompile(`get value\(` + httpHeaders + `,\s*"` + withCapital + `|` + httpHeaders + `\.\x60?` + withCapital + `|` + httpHeaders + `\["([\w-]+)"`)

const (
	httpHeaders = `\s*\b(?:request|response)\.headers\s*`
	withCapital = `([\w-]*[A-Z][\w-]*)`
)

// noteMissedHeaders looks through the expressions that are left for an HTTP header that they will not find.
func (r *reader) noteMissedHeaders() {
	for _, name := range slices.Sorted(maps.Keys(r.fields)) {
		if match := missedHeader.FindStringSubmatch(r.fields[name]); match != nil {
			header := strings.Join(match[1:], "")
			r.note("%.100s will not find the header %.100s: write headers.`%.100s`", name, header, strings.ToLower(header))
		}
	}
}

func (r *reader) noteRest(kind string) {
	for _, name := range slices.Sorted(maps.Keys(r.fields)) {
		r.note("the connector's %s %.100s is not supported, and has no effect: remove it", kind, name)
	}
}
