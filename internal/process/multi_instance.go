package process

import (
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	maxItems    = 100_000
	loopCounter = "loopCounter"
	// These name the variable that carries a list or an item in the journal.
	inputCollection, outputElement = "inputCollection", "outputElement"
)

var null = []byte("null")

// A loop is the state of a multi-instance body.
type loop struct {
	// items are those yet to begin, as they stand in a JSON list.
	items                   []byte
	total, begun, completed int
	// results are the output collection. Kept as one variable, it would be written
	// whole for every item.
	results     [][]byte
	resultBytes int

	// later has the pieces of the list that follow items, which is never empty while there are any.
	// laterBytes counts them, each with the comma before it.
	later      []*blob
	laterBytes int
	// unsaved has the results that came after the last Save. saved is nil unless there are others.
	// While resultsAbsent is set, those are only in their rows, and results is empty.
	unsaved       []itemResult
	saved         *savedResults
	resultsAbsent bool
}

type itemResult struct {
	item  int
	value []byte
}

// savedResults says where the results of a loop are stored.
type savedResults struct {
	paging *paging
	bodyID uint64
}

func (l *loop) queuePiece(piece *blob) {
	l.later = append(l.later, piece)
	l.laterBytes += len(",") + piece.size
}

// takeItem removes the next item from the list.
func (l *loop) takeItem() (item []byte) {
	item, l.items = variables.CutItem(l.items)
	if len(l.items) == 0 && len(l.later) > 0 {
		l.items = l.later[0].load()
		l.later = l.later[1:]
		l.laterBytes -= len(",") + len(l.items)
	}
	return item
}

func (l *loop) allItems() []byte {
	items := slices.Clip(l.items)
	for _, piece := range l.later {
		items = append(append(items, ','), piece.load()...)
	}
	return items
}

func (l *loop) loadResults() {
	saved := l.saved
	if saved == nil {
		return
	}
	saved.paging.rows.Charge(PageKey{resultRow, saved.bodyID, 0}, l.completed, l.resultBytes)
	if !l.resultsAbsent {
		return
	}
	l.resultsAbsent = false
	saved.paging.absentBytes -= l.resultBytes
	saved.paging.rows.Scan(PageKey{resultRow, saved.bodyID, 0}, func(item uint64, value []byte) bool {
		l.setResult(int(item), value)
		return true
	})
	for _, result := range l.unsaved {
		l.setResult(result.item, result.value)
	}
}

func (l *loop) setResult(item int, value []byte) {
	for len(l.results) < item {
		l.results = append(l.results, nil)
	}
	l.results[item-1] = value
}

func (l *loop) size() int {
	if l == nil {
		return 0
	}
	return len(l.items) + l.laterBytes + l.resultBytes
}

// collection returns the results as a list, with null for those to come. If item
// is not zero, result stands in that one's place.
func (l *loop) collection(item int32, result []byte) []byte {
	l.loadResults()
	list := append(make([]byte, 0, l.resultBytes+len("null,")*l.total+2), '[')
	for i := range l.total {
		if i > 0 {
			list = append(list, ',')
		}
		switch {
		case i+1 == int(item):
			list = append(list, result...)
		case i < len(l.results) && l.results[i] != nil:
			list = append(list, l.results[i]...)
		default:
			list = append(list, null...)
		}
	}
	return append(list, ']')
}

// collects reports whether t is a body whose output collection has this name.
func (t *token) collects(name string) bool { return t.loop != nil && name == t.element.Loop.Results }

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
		if value := t.parent.lookup(name); value != nil {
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

func itemsOf(list []byte) []byte {
	if len(list) < len("[]") {
		return nil
	}
	return list[1 : len(list)-1]
}

func countItems(list []byte) (n int) {
	for items := itemsOf(list); len(items) > 0; n++ {
		_, items = variables.CutItem(items)
	}
	return n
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

// collect adds the result of an item, which has had none before.
func (inst *Instance) collect(l *loop, item int, result []byte) {
	if !l.resultsAbsent {
		l.setResult(item, result)
	}
	if len(result) > 0 {
		l.unsaved = append(l.unsaved, itemResult{item, result})
	}
	l.resultBytes += len(result)
	inst.localBytes += len(result)
}
