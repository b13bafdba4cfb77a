// Package feel evaluates FEEL, the expression language of BPMN and DMN, in Camunda 8's dialect.
//
// Every replica of a shard evaluates the same expression and must reach the same result, or
// the same error. So the package reads no clock, file or setting of the host, computes in
// decimal only, and measures its limits in steps and bytes rather than in time.
//
// Source text passes through the lexer, the parser and the compiler, which turns each syntax
// node into a closure. The closures share nothing mutable: all the state of one evaluation is
// in its machine.
package feel

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Scope supplies the variables of one evaluation.
type Scope interface {
	// Variable returns raw JSON. It is called only if evaluation reaches the name, and at most
	// once for each name. The bytes are not kept.
	Variable(name string) (json []byte, ok bool)
}

// An Experiment is a Scope that finds out what a result owes to the results of built-in functions, by replacing those.
type Experiment interface {
	Replace(returned Value) Value
}

// Expression is compiled FEEL. It is immutable, so goroutines may share it.
type Expression struct {
	source    string
	run       code
	variables int
	// nodes is the size of the syntax tree.
	nodes int
	// reads is the price of running each node once.
	reads int
	// names are those of the variables that it may read, in order.
	names []string
	// aiCalls has the arguments of each call of fromAi.
	aiCalls [][]node
	prefix  string
	uses    []Use
	// patternCalls are for a Review.
	patternCalls []patternCall
}

// Compile checks source, which has no leading "=". Its error names the column and a remedy.
func Compile(source string) (*Expression, error) { return Functions(nil).Compile(source) }

// CompileTests checks unary tests, such as `< 5, [10..20]`: what a cell of a decision table
// demands of an input. They are evaluated by Series.Test.
func CompileTests(source string) (*Expression, error) { return Functions(nil).CompileTests(source) }

// Functions names the functions that an expression may call although it does not define them. They are
// supplied through Series.Bind, and hide built-in functions of the same name. It may also have the names of
// variables for which IsAmbiguous holds, which declares them, and such names of members after MemberPrefix.
type Functions []string

// MemberPrefix marks a name among Functions that is declared only after a dot.
const MemberPrefix = "."

// Compile is like the function Compile.
func (f Functions) Compile(source string) (*Expression, error) {
	return f.compile(source, (*parser).expression)
}

// CompileTests is like the function CompileTests.
func (f Functions) CompileTests(source string) (*Expression, error) {
	return f.compile(source, (*parser).cell)
}

func (f Functions) compile(source string, grammar func(*parser) node) (*Expression, error) {
	if len(source) > maxSourceBytes {
		return nil, fmt.Errorf("the expression has %d bytes and the limit is %d: move data into variables", len(source), maxSourceBytes)
	}
	return f.assemble(source, func() node { return parse(source, f, grammar) })
}

// assemble compiles a syntax tree of the source. Both read and the compiler may refuse it.
func (f Functions) assemble(source string, read func() node) (e *Expression, err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case refusal:
			err = fmt.Errorf("%s: %s", position(source, r.offset), r.message)
		default:
			panic(r)
		}
	}()
	c := compiler{slots: map[string]int{}, outside: f, typed: slices.Contains(f, Typed), mayReadProvided: strings.Contains(source, Provided)}
	tree := read()
	run := c.compile(tree)
	names := slices.Sorted(maps.Keys(c.slots))
	reads := c.readingNodes + (c.nodes-c.readingNodes)*readsPerStep
	return &Expression{
		source: source, run: run, variables: len(names), nodes: c.nodes, reads: reads, names: names,
		aiCalls: c.aiCalls, prefix: prefixOf(tree), uses: c.uses, patternCalls: c.patternCalls,
	}, nil
}

// Eval computes the expression; a nil scope has no variables. As in Camunda, a missing variable
// or an operand of the wrong type gives null, whose cause an Inquisitive scope is told. An error is an exceeded
// budget, a failed assert or a pattern that cannot be used. Either way it reports its work in steps,
// each of which takes in the order of 100 ns.
func (e *Expression) Eval(scope Scope, now time.Time) (result Value, steps int, err error) {
	return e.EvalWithin(maxSteps, scope, now)
}

// EvalWithin is Eval that also fails once it needs more than some steps.
func (e *Expression) EvalWithin(limit int, scope Scope, now time.Time) (result Value, steps int, err error) {
	m := acquireMachine(scope, now, e.variables)
	withheld := maxSteps - min(max(limit, 0), maxSteps)
	m.steps -= int64(withheld)
	defer func() {
		steps = m.spent() - withheld
		m.release()
	}()
	defer catchAbort(&err)
	m.read(e.reads)
	v := e.run(m, nil)
	m.measure(v)
	return v, 0, nil
}

// Variables returns, in order, the names of all variables that an evaluation may read. The caller must
// not change the list.
func (e *Expression) Variables() []string { return e.names }

// Prefix returns what the result surely begins with, if it is a string.
func (e *Expression) Prefix() string { return e.prefix }

// prefixOf knows only of a literal at the beginning of a sum.
func prefixOf(n node) string {
	switch n := n.(type) {
	case literalNode:
		text, _ := n.value.(string)
		return text
	case binaryNode:
		if n.operator == "+" {
			return prefixOf(n.left)
		}
	}
	return ""
}

// String returns the source.
func (e *Expression) String() string { return e.source }

// refusal unwinds the lexer, parser and compiler to Compile.
type refusal struct {
	offset  int
	message string
}

func refuse(offset int, format string, args ...any) refusal {
	return refusal{offset, fmt.Sprintf(format, args...)}
}

func position(source string, offset int) string {
	before := source[:offset]
	column := utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:]) + 1
	if line := strings.Count(before, "\n") + 1; line > 1 {
		return fmt.Sprintf("line %d, column %d", line, column)
	}
	return fmt.Sprintf("column %d", column)
}
