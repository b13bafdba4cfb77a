package process

import (
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// checkCollection refuses variables that a client sets on a multi-instance body if they would change its output collection,
// which only the results of its items make up. A copy that comes from inside an item is ignored, like a worker's.
func (t *token) checkCollection(doc []byte) *Refusal {
	if t.loop == nil {
		return nil
	}
	name := t.element.Loop.Results
	if value := variables.Get(doc, name); name != "" && value != nil && !isSameValue(value, t.own(name)) {
		return refuse(api.Code_INVALID_STATE, "%.256q is the output collection of %q, which is still running: set it once that has completed", name, t.element.ID)
	}
	return nil
}

func (r *Runner) enterLoop(t *token) *failure {
	model := t.element.Loop
	list, f := r.evaluatePath(model.Items, model.ItemsPath)
	if f != nil {
		return f
	}
	if list[0] != '[' {
		return fail(extractValueError, "the input collection %.200q is %.60s, but must be a list%s", model.Items, list, r.scope.inputs.explain())
	}
	doc, f := document(inputCollection, list)
	switch total := countItems(list); {
	case f != nil:
		return f
	case total > maxItems:
		return fail(tooManyTokens, "the input collection has %d items and the limit is %d: split it into a list of lists", total, maxItems)
	case !r.inst.hasRoom(len(list)):
		return noRoom()
	}
	if f := r.awaitEvents(t); f != nil {
		return f
	}
	r.emitAbout(t, &event{kind: loopStarted, variables: doc, destination: nowhere})
	r.settle(t)
	return nil
}

// evaluatePath evaluates an expression. If that is just a path into a variable, it reads the JSON
// directly, so that a large collection does not exhaust FEEL's budget.
func (r *Runner) evaluatePath(expression *feel.Expression, path []string) ([]byte, *failure) {
	if path == nil {
		return r.evaluateJSON(expression)
	}
	r.scope.inputs.reset()
	value, _ := r.scope.Variable(path[0])
	value, isDirect := memberAt(value, path[1:])
	if !isDirect {
		return r.evaluateJSON(expression)
	}
	if value == nil {
		return null, nil
	}
	r.work += len(value) / bytesPerWork
	return value, nil
}

// memberAt follows a path into a value, and reports whether that has led through objects alone.
func memberAt(value []byte, path []string) (_ []byte, isDirect bool) {
	for _, name := range path {
		if len(value) == 0 || value[0] != '{' {
			return nil, false
		}
		value = variables.Get(value, name)
	}
	return value, true
}

// presentItem returns the item that t would get from the input collection as it is now, or nil. An input may have replaced the one that it got.
func (t *token) presentItem() (item []byte) {
	list := t.parent.presentCollection()
	if len(list) == 0 || list[0] != '[' {
		return nil
	}
	items := itemsOf(list)
	for range t.item {
		if len(items) == 0 {
			return nil
		}
		item, items = variables.CutItem(items)
	}
	return item
}

// presentCollection evaluates a body's input collection for a read, which has neither a Runner nor a clock.
func (t *token) presentCollection() []byte {
	model := t.element.Loop
	read := variables.Index{}
	for _, name := range model.Items.Variables() {
		scope := t // A listener may have set the variable there.
		if name == model.Results {
			scope = t.parent
		}
		if value := scope.lookup(name); value != nil {
			read[name] = value
		}
	}
	if path := model.ItemsPath; path != nil {
		if list, isDirect := memberAt(read[path[0]], path[1:]); isDirect {
			return list
		}
	}
	value, _, _ := model.Items.Eval(read, time.Unix(0, 0)) // One that fails gives null.
	list, _ := feel.AppendJSON(nil, value)                 // What is no JSON is no list.
	return list
}

// leaveItem is leave for an instance of a multi-instance activity. The expressions
// see the writes, which are not made until nothing can fail.
func (r *Runner) leaveItem(t *token, writes []write) (f *failure) {
	body := t.parent
	model := t.parent.element.Loop
	var result, doc []byte
	if model.Result != nil {
		result, f = r.evaluatePath(model.Result, model.ResultPath)
		if f != nil {
			return f
		}
		// Check the value at the nesting depth that it will have in the collection, which cannot be
		// repaired later.
		_, f = document(model.Results, fmt.Appendf(nil, "[%s]", result))
		if f != nil {
			return f
		}
		if growth := len(result) - t.localBytes(); growth > 0 && !r.inst.hasRoom(growth) {
			return noRoom()
		}
		doc = variables.Append(nil, []byte(outputElement), result)
	}
	done, f := r.loopIsDone(t, result)
	if f != nil {
		return f
	}
	r.write(writes)
	if doc != nil {
		r.emitAbout(t, &event{kind: itemCollected, variables: doc, destination: nowhere})
	}
	if done {
		r.emitAbout(body, &event{kind: completionConditionMet})
	}
	r.emitAbout(t, new(t.completion()))
	if done {
		r.empty(body)
	}
	return nil
}

// loopIsDone evaluates the completion condition as if t had completed.
func (r *Runner) loopIsDone(t *token, result []byte) (bool, *failure) {
	body := t.parent
	if body.element.Loop.Until == nil {
		return false, nil
	}
	l := body.loop
	active := body.children - body.arrivals
	r.scope.result = result
	r.scope.mapped.set(fmt.Appendf(nil,
		`{"numberOfInstances":%d,"numberOfActiveInstances":%d,"numberOfCompletedInstances":%d,"numberOfTerminatedInstances":%d}`,
		l.created(body.element.Loop), l.created(body.element.Loop)-l.begun+active-1, l.completed+1, l.begun-l.completed-active))
	return r.evaluateCondition("completion condition", body.element.Loop.Until)
}

// created counts as Camunda does, where a parallel body creates all its instances at once.
func (l *loop) created(model *bpmn.Loop) int {
	if model.Sequential {
		return l.begun
	}
	return l.total
}
