package bpmn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// maxProblems and maxProblemLength keep a refusal small enough to send and read.
	maxProblems      = 50
	maxProblemLength = 500
	// maxFanOut bounds an element's flows, boundary events and mappings. A step
	// can be cut short only between elements, so one element's work must be bounded.
	maxFanOut = 250
)

// Parse returns the executable processes of a BPMN file. Its error lists every
// problem, one a line, as "file:line: element: what is wrong: what to do".
func Parse(resourceName string, xml []byte) ([]*Process, error) {
	return new(Usage).Parse(resourceName, xml)
}

// A Usage counts what the constants of a deployment's files have cost. They share the limits, since a small file can reach them.
type Usage struct {
	// constantSteps is bounded by maxConstantSteps, and parameterBytes by maxParameterBytes.
	constantSteps, parameterBytes int
	// stored says that the file was deployed earlier, so that what has only since become a reason to refuse it must pass.
	stored bool
}

// Parse is the function Parse for one of several files.
func (u *Usage) Parse(resourceName string, xml []byte) ([]*Process, error) {
	processes, _, err := u.parse(resourceName, xml, everyProcess)
	return processes, err
}

// Warnings lists what Parse accepts in a file although it will not work as its author may expect. They have
// the same form as the problems.
func Warnings(resourceName string, xml []byte) []string {
	return WarningsWith(func(_, _ string) bool { return true }, resourceName, xml)
}

// WarningsWith is Warnings for a caller that knows more of the decisions.
func WarningsWith(decisionReads DecisionReads, resourceName string, xml []byte) []string {
	processes, p, _ := new(Usage).parse(resourceName, xml, everyProcess)
	if p == nil {
		return nil
	}
	races := raceFinder{parser: p, decisionReads: decisionReads, warned: map[write]bool{}}
	for _, process := range processes {
		races.search(process)
		p.warnOfIgnored(p.byID[process.ID])
		p.warnOfUnreached(process)
		p.warnOfConnectors(process)
	}
	for n := range p.root.in(bpmnSpace) {
		if p.named[n] != nil {
			p.warnOfIgnored(n)
		}
	}
	return describe(resourceName, p.warnings, "warnings")
}

func everyProcess(*node) bool { return true }

func (u *Usage) parse(resourceName string, xml []byte, wanted func(process *node) bool) (processes []*Process, p *parser, err error) {
	doc, line, err := readXML(xml)
	if err != nil {
		return nil, nil, fmt.Errorf("%s:%d: not a well-formed BPMN file: %w", resourceName, line, err)
	}
	root := doc.root
	if root.Name.Space != bpmnSpace || root.Name.Local != "definitions" {
		return nil, nil, fmt.Errorf("%s:%d: not a BPMN 2.0 file: its root must be <definitions xmlns=%q>", resourceName, root.line, bpmnSpace)
	}
	p = &parser{
		document:   doc,
		Usage:      u,
		byID:       map[string]*node{},
		named:      map[*node]*Trigger{},
		keyed:      map[*node]bool{},
		startNames: map[*feel.Expression]string{},
		associated: map[string][]*node{},
	}
	p.findAssociations(root)
	processes = p.definitions(root, wanted)
	for i := 0; i < len(processes) && len(p.problems) == 0 && !u.stored; i++ {
		p.connectors(processes[i])
	}
	if len(p.problems) > 0 {
		return nil, p, errors.New(strings.Join(describe(resourceName, p.problems, "problems"), "\n"))
	}
	return processes, p, nil
}

// A parser goes on after a problem, so that one deployment shows them all.
type parser struct {
	document
	*Usage
	byID     map[string]*node
	problems []problem
	warnings []problem
	review   feel.Review
	// These keep a message that many events share from being
	// compiled, evaluated and complained about for each of them.
	named      map[*node]*Trigger
	keyed      map[*node]bool
	startNames map[*feel.Expression]string
	// associated has the associations by the id of their source.
	associated map[string][]*node
	// needed has the parts of the file that the current process needs.
	needed map[*part]bool
	// current is that process, and defaultPriority its priority for jobs, once a job has needed it.
	current         *node
	defaultPriority *Text
}

type problem struct {
	at   *node
	text string
}

func (p *parser) refuse(at *node, format string, args ...any) {
	var text string
	if len(p.problems) < maxProblems {
		text = fmt.Sprintf(format, args...)
	}
	p.problems = append(p.problems, problem{at, text})
}

// warn notes something that Camunda accepts and ignores, and so do we.
func (p *parser) warn(at *node, text string) { p.warnings = append(p.warnings, problem{at, text}) }

// describe returns a line for each of the first problems or warnings, and counts the rest.
func describe(resourceName string, all []problem, what string) []string {
	shown := all[:min(len(all), maxProblems)]
	slices.SortStableFunc(shown, func(a, b problem) int { return cmp.Compare(a.at.line, b.at.line) })
	var lines []string
	for _, problem := range shown {
		owner := problem.at.owner()
		lines = append(lines, fmt.Sprintf("%s:%d: %.100s %.256q: %.*s",
			resourceName, problem.at.line, owner.Name.Local, owner.attr("id"), maxProblemLength, problem.text))
	}
	if more := len(all) - len(shown); more > 0 {
		lines = append(lines, fmt.Sprintf("%s: and %d more %s", resourceName, more, what))
	}
	return lines
}

func (p *parser) definitions(root *node, wanted func(process *node) bool) (processes []*Process) {
	var executable []*node
	for n := range root.in(bpmnSpace) {
		switch tag := n.Name.Local; {
		case oneOf(tag, "message", "signal", "error", "escalation"):
			p.identify(n)
		case tag == "process" && n.flag("isExecutable", false) && wanted(n):
			executable = append(executable, n)
			p.checkAttributes(n)
		case tag == "process":
			p.checkBoolean(n, "isExecutable")
		}
	}
	if len(executable) == 0 {
		p.refuse(root, `no process is executable: set isExecutable="true" on one`)
	}
	for _, n := range executable {
		processes = append(processes, p.process(n))
	}
	return processes
}

// identify registers a node's id and returns it.
func (p *parser) identify(n *node) string {
	id := n.attr("id")
	switch first := p.byID[id]; {
	case id == "":
		p.refuse(n, "a %s has no id: give it one", n.Name.Local)
	case len(id) > api.MaxName:
		p.refuse(n, "the id is longer than %d bytes: shorten it", api.MaxName)
	case first != nil:
		p.refuse(n, "the id is also used on line %d: change one of them", first.line)
	default:
		p.byID[id] = n
	}
	return id
}

// text reads a value that is static or an expression, and must not be blank.
func (p *parser) text(at *node, what, value string) Text {
	source, isExpression := strings.CutPrefix(strings.TrimSpace(value), "=")
	if strings.TrimSpace(source) == "" {
		p.refuse(at, "the %s is missing: enter one", what)
		return Text{}
	}
	if !isExpression {
		return Text{Static: value}
	}
	at.part.work += len(source) * sourceWork
	expression, err := feel.Compile(source)
	if err != nil {
		p.refuse(at, "the %s is not valid FEEL: %v", what, err)
	}
	return Text{Expression: expression}
}

// name reads a text within the limit on names.
func (p *parser) name(at *node, what, value string) Text {
	text := p.text(at, what, value)
	if len(text.Static) > api.MaxName {
		p.refuse(at, "the %s is longer than %d bytes: shorten it", what, api.MaxName)
		return Text{}
	}
	return text
}

func (p *parser) expression(at *node, what, value string) *feel.Expression {
	text := p.text(at, what, value)
	if text.Static != "" {
		p.refuse(at, `the %s is not an expression: write it in FEEL, starting with "="`, what)
	}
	return text.Expression
}

func oneOf(tag string, tags ...string) bool { return slices.Contains(tags, tag) }
