package process

import (
	"fmt"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An expressionScope is the variables that an element's expressions see.
type expressionScope struct {
	token *token
	// runner and uses are for what the engine provides; see run_provided.go.
	runner *Runner
	uses   []feel.Use
	// masksSecrets has camunda.secrets give something else than placeholders; see refuseSpelledSecrets.
	masksSecrets bool
	// clusterVariables is what the latest expression or decision was given of those.
	clusterVariables []byte
	// mapped holds the results of the mappings once all have run, and assigned what the sources see of them until then.
	mapped   store
	assigned *feel.Assignments
	// transient holds variables that are visible as the token's own, but not journalled; see transientVariables.
	transient store
	seed      feel.Seed
	// result is what the token is about to add to its body's output collection.
	result []byte
	// inputs is what the latest expression has read.
	inputs inputs
	// read, unless it is nil, collects the names of all the variables that are asked for.
	read map[string]bool
	// work is what the element's expressions have cost so far.
	work int
}

// resetScope begins the expressions of a token, which is nil before there is an instance.
func (r *Runner) resetScope(t *token) {
	r.scope.inputs.reset()
	r.scope = expressionScope{token: t, runner: r, inputs: r.scope.inputs}
}

// Variable implements feel.Scope.
func (s *expressionScope) Variable(name string) ([]byte, bool) {
	value := s.mapped.get(name)
	if value == nil {
		value = s.transient.get(name)
	}
	switch t := s.token; {
	case s.result != nil && t.parent.collects(name):
		value = t.parent.loop.collection(t.item, s.result)
	case value == nil:
		value = t.lookup(name)
	}
	if value == nil && name == feel.Provided {
		value = s.provided()
	}
	s.inputs.note(name, value)
	if s.read != nil {
		s.read[name] = true
	}
	return value, value != nil
}

// Assignments implements feel.AssignedScope.
func (s *expressionScope) Assignments() *feel.Assignments { return s.assigned }

// Causes implements feel.Inquisitive.
func (s *expressionScope) Causes() *feel.Causes { return &s.inputs.causes }

// Seed implements feel.Seeded.
func (s *expressionScope) Seed() feel.Seed { return s.seed }

// seededScope returns the scope with a seed for FEEL's random functions. Each evaluation gets another,
// and none depends on where the steps have ended.
func (r *Runner) seededScope() *expressionScope {
	r.scope.inputs.reset()
	r.scope.uses = nil
	r.scope.seed = feel.Seed{r.inst.Key, r.inst.Version - r.inst.notes, r.draws}
	r.draws++
	return &r.scope
}

func (r *Runner) clock() time.Time { return time.UnixMilli(r.timersFrom()).UTC() }

// chargeExpression charges for work on the current element's expressions.
func (r *Runner) chargeExpression(work int) {
	r.work += work
	r.scope.work += work
	r.evaluated += work
}

// mayEvaluate reports whether there is room for another expression. Other work of the step, such as a wide
// termination, does not count. The second limit is for a step that cannot pause between its elements.
func (r *Runner) mayEvaluate() bool { return r.scope.work <= maxWork && r.evaluated <= maxChangeWork }

func (r *Runner) evaluate(expression *feel.Expression) (feel.Value, *failure) {
	if !r.mayEvaluate() {
		return nil, tooMuchWork()
	}
	scope := r.seededScope()
	scope.uses = expression.Uses()
	value, steps, err := expression.Eval(scope, r.clock())
	r.chargeExpression(expressionWork + steps*feelStepWork)
	if err != nil {
		return nil, fail(extractValueError, "evaluating %.200q failed: %v%s", expression, err, r.scope.inputs.explain())
	}
	return value, nil
}

func (r *Runner) evaluateJSON(expression *feel.Expression) ([]byte, *failure) {
	value, f := r.evaluate(expression)
	if f != nil {
		return nil, f
	}
	return r.encodeResult(expression, value)
}

func (r *Runner) encodeResult(expression *feel.Expression, value feel.Value) ([]byte, *failure) {
	json, err := feel.AppendJSON(nil, value)
	if err != nil {
		return nil, fail(extractValueError, "the result of %.200q cannot be a variable: %v", expression, err)
	}
	r.chargeExpression(len(json) / bytesPerWork)
	return json, nil
}

func (r *Runner) evaluateCondition(what string, condition *feel.Expression) (bool, *failure) {
	value, f := r.evaluate(condition)
	holds, ok := value.(bool)
	if f == nil && !ok {
		f = r.wrongType(what, condition, value, "true or false")
	}
	return holds, f
}

func (r *Runner) evaluateText(text bpmn.Text) (feel.Value, *failure) {
	if text.Expression == nil {
		r.work += len(text.Static) / fixedBytesPerWork
		return text.Static, nil
	}
	return r.evaluate(text.Expression)
}

// evaluateName gives a name in the instance's tenant, such as a job type or the id of a process.
func (r *Runner) evaluateName(what string, text bpmn.Text) (string, *failure) {
	name, f := r.evaluateCode(what, text)
	return r.inst.Model.Qualified(name), f
}

func (r *Runner) evaluateCode(what string, text bpmn.Text) (string, *failure) {
	if text.Expression == nil {
		return text.Static, nil
	}
	value, f := r.evaluate(text.Expression)
	if f != nil {
		return "", f
	}
	name := textOf(value)
	if name == "" || len(name) > api.MaxName {
		return "", r.wrongType(what, text.Expression, value, "a string or number of 1 to 256 bytes")
	}
	return name, nil
}

// evaluateKey gives a correlation key, which may be the empty string.
func (r *Runner) evaluateKey(text bpmn.Text) (string, *failure) {
	if text.Expression == nil {
		return text.Static, nil
	}
	value, f := r.evaluate(text.Expression)
	if f != nil {
		return "", f
	}
	key := textOf(value)
	if _, isString := value.(string); key == "" && !isString || len(key) > api.MaxName {
		return "", r.wrongType("correlation key", text.Expression, value, "a string or number of up to 256 bytes")
	}
	return key, nil
}

// textOf returns "" for anything but a string or a number.
func textOf(value feel.Value) string {
	switch value := value.(type) {
	case string:
		return value
	case feel.Number:
		return value.String()
	}
	return ""
}

// wrongType returns the failure for a value of the wrong type. expression is the one that was evaluated
// last, or nil for a static value.
func (r *Runner) wrongType(what string, expression *feel.Expression, value feel.Value, want string) *failure {
	got := feel.TypeName(value)
	if text := textOf(value); text != "" || value == "" {
		got = fmt.Sprintf("the %s %.60q", got, text)
	}
	if expression == nil {
		return fail(extractValueError, "the %s is %s, but must be %s", what, got, want)
	}
	return fail(extractValueError, "the %s %.200q is %s, but must be %s%s", what, expression, got, want, r.scope.inputs.explain())
}

func tooMuchWork() *failure {
	return fail(extractValueError, "the element's expressions together take too long: give them less data, or spread them over several elements")
}

// inputs remembers some of the variables that an expression has read, and why its operations have given null. FEEL
// turns a missing variable or an operand of the wrong type into null, so only these show an incident's cause.
type inputs struct {
	// missing is the first name that was no variable.
	missing string
	first   [3]variableRead
	count   int
	causes  feel.Causes
}

func (in *inputs) reset() {
	in.causes.Reset()
	*in = inputs{causes: in.causes}
}

type variableRead struct {
	name string
	// value is JSON.
	value []byte
}

func (in *inputs) note(name string, value []byte) {
	switch {
	case value == nil && in.missing == "":
		in.missing = name
	case value != nil && in.count < len(in.first):
		in.first[in.count] = variableRead{name, value}
		in.count++
	}
}

// explain returns an ending for an incident's message, or nothing if there is nothing to tell.
func (in *inputs) explain() string {
	const maxValueBytes = 60
	var facts []string
	if in.missing != "" {
		facts = append(facts, fmt.Sprintf("there is no variable %.60q", in.missing))
	}
	facts = append(facts, in.causes.Texts()...)
	for _, read := range in.first[:in.count] {
		value := string(read.value[:min(len(read.value), maxValueBytes)])
		if len(read.value) > maxValueBytes {
			value = strings.ToValidUTF8(value, "") + "…"
		}
		facts = append(facts, fmt.Sprintf("%.60s is %s", read.name, value))
	}
	if facts == nil {
		return ""
	}
	return " (" + strings.Join(facts, "; ") + ")"
}
