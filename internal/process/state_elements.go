package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// This file has the state that particular kinds of element keep in a token or a wait, and the changes that the fold makes to it.

// A job's key is zero if there is no job.
type job struct {
	key     uint64
	kind    string
	retries int32
	// These are the versions of the event that created the job, and of its latest update, failure and
	// error, or zero. They let a search describe the job however long the journal is.
	created, updated, failed, threw uint64
	// terms is nil for most jobs.
	terms *JobTerms
}

// JobTerms is what only some jobs have. One that a job points to never changes, because its closed waits share it.
type JobTerms struct {
	Priority    int32
	FairnessKey string
	// LeaseToken is that of the latest activation, if that has asked for one.
	LeaseToken string
	// LeaseEnd is that of the last lease that was stored, or zero.
	LeaseEnd int64
}

// These mark the number of a jobUpdated event that has a priority in its lower half, a lease token in its text, or
// the end of a stored lease in its dueAt.
const setsPriority, setsLeaseToken, setsLeaseEnd = 1 << 32, 1 << 33, 1 << 34

func storedPriority(priority int32) uint64 { return uint64(uint32(priority)) }

func (e *event) priority() int32 { return int32(uint32(e.number)) } // jobCreated and jobUpdated

func (e *event) fairnessKey() string { return e.correlationKey } // jobCreated

func (terms *JobTerms) orNone() JobTerms {
	if terms == nil {
		return JobTerms{}
	}
	return *terms
}

// JobTerms returns those of a JobWait's job, even after the wait has closed.
func (w *Wait) JobTerms() JobTerms { return w.terms.orNone() }

func (t *token) setJobTerms(terms JobTerms) {
	if terms == t.job.terms.orNone() {
		return
	}
	t.job.terms = nil
	if terms != (JobTerms{}) {
		t.job.terms = new(terms)
	}
	if w := t.waitFor(JobWait); w != nil {
		w.terms = t.job.terms
	}
}

func (t *token) applyJobUpdate(e *event) {
	terms := t.job.terms.orNone()
	if e.number&setsPriority != 0 {
		terms.Priority = e.priority()
	}
	if e.number&setsLeaseToken != 0 {
		terms.LeaseToken = e.text
	}
	if e.number&setsLeaseEnd != 0 {
		terms.LeaseEnd = e.dueAt
	}
	t.setJobTerms(terms)
}

func (t *token) appendJobTerms(b []byte) []byte {
	terms := t.job.terms
	if terms == nil {
		return b
	}
	b = appendNumbers(b, jobTermsMark, t.id, storedPriority(terms.Priority), uint64(terms.LeaseEnd))
	return appendBytes(appendBytes(b, terms.FairnessKey), terms.LeaseToken)
}

func (r *restorer) jobTerms() {
	r.knownToken().setJobTerms(JobTerms{Priority: int32(uint32(r.uint())), LeaseEnd: int64(r.uint()), FairnessKey: r.string(), LeaseToken: r.string()})
}

// The types of incident. All but the last six are Camunda's.
const (
	extractValueError       = "EXTRACT_VALUE_ERROR"
	ioMappingError          = "IO_MAPPING_ERROR"
	conditionError          = "CONDITION_ERROR"
	jobNoRetries            = "JOB_NO_RETRIES"
	unhandledError          = "UNHANDLED_ERROR_EVENT"
	calledElementError      = "CALLED_ELEMENT_ERROR"
	calledDecisionError     = "CALLED_DECISION_ERROR"
	decisionEvaluationError = "DECISION_EVALUATION_ERROR"
	formNotFound            = "FORM_NOT_FOUND"
	variablesTooLarge       = "VARIABLES_TOO_LARGE"
	tooManyTokens           = "TOO_MANY_TOKENS"
	pathsDeferred           = "PATHS_DEFERRED"
	diskNearlyFull          = "DISK_NEARLY_FULL"
	runTooLong              = "RUN_TOO_LONG"
	enginePanic             = "ENGINE_PANIC"
	waitStranded            = "WAIT_STRANDED"
)

// A failure is why an element cannot go on.
type failure struct{ kind, message string }

type incident struct {
	key      uint64
	raisedAt int64
	// leaving says that the element's work is done, so resolving retries only the step of leaving it.
	leaving bool
	failure
}

// isStopped reports whether t, which may be nil, has the incident of a run that was stopped.
func (t *token) isStopped() bool {
	return t != nil && t.incident != nil && (t.incident.kind == diskNearlyFull || t.incident.kind == runTooLong || t.incident.kind == enginePanic)
}

// isPlaceholder reports whether t, which may be nil, is the placeholder of deferred paths.
func (t *token) isPlaceholder() bool {
	return t != nil && t.incident != nil && t.incident.kind == pathsDeferred
}

// A termination is the part that a token has in one that takes several steps.
type termination struct {
	// sequel is the ID of the token that waits for this one to end, or zero. That token may itself have
	// been terminated since.
	sequel uint64
	// awaited counts the tokens whose sequel this one is.
	awaited int32
	// begun says that this token is terminating.
	begun bool
}

// A stage says which listeners a token runs. Its values are stored.
type stage uint8

const (
	noListeners stage = iota
	starting
	// startingScope runs the start listeners of a start event's process or event subprocess.
	startingScope
	ending
	// endingProcess runs the end listeners of the process.
	endingProcess
	creatingTask
	assigningTask
	updatingTask
	completingTask
	cancelingTask
	// cancelingProcess runs the cancel listeners of the process.
	cancelingProcess
	stageCount
)

func (s stage) isLeaving() bool { return s == ending || s == endingProcess }

func (s stage) changesTask() bool { return s >= creatingTask && s <= cancelingTask }

// listenerProgress says how far a token has come with its listeners. It outlasts the last listener of an
// element's start or end, so that resolving a later incident repeats neither the listeners nor the mappings.
type listenerProgress struct {
	stage stage
	// done counts the listeners of the stage whose jobs have been completed.
	done uint8
}

// hasListenerJob reports whether t's job is a listener's. Creating the element's own job ends the stage.
func (t *token) hasListenerJob() bool { return t.listeners.stage != noListeners && t.job.key != 0 }

// stageAfter has the stages that a task's events begin. Its other events end the stage.
var stageAfter = map[eventKind]stage{
	userTaskCreating: creatingTask, userTaskAssigning: assigningTask, userTaskUpdating: updatingTask, userTaskCompleting: completingTask,
	userTaskCanceling: cancelingTask,
}

// A Caller is a call activity's wait, as its child knows it.
type Caller struct {
	Instance, Wait uint64
	// Element is the key of the call activity's instance.
	Element uint64
	// Depth counts the calls above the child, this one included.
	Depth uint32
	// HasDeadline says that a timer of the parent, or of an instance above it, would end the call.
	HasDeadline bool
	// Top is the call at the top of the call hierarchy. It is zero if that is this call itself.
	Top CallID
	// CallTree is the parent's call tree, if the child belongs to it, and Path is then PathOf the call.
	CallTree uint64
	Path     string
	// InItem says that this call, or one above it, is spread.
	InItem bool
}

func (c Caller) flags() uint64 { return callHasDeadline*bit(c.HasDeadline) | callInItem*bit(c.InItem) }

func (c *Caller) setFlags(flags uint64) {
	c.HasDeadline = flags&callHasDeadline != 0
	c.InItem = flags&callInItem != 0
}

// A CallID names a call by the parent's key and wait.
type CallID struct{ Instance, Wait uint64 }

// TopCall returns the call at the top of the call hierarchy, which an instance without a parent made.
// It is zero for the zero Caller.
func (c Caller) TopCall() CallID {
	if c.Top.Instance != 0 {
		return c.Top
	}
	return CallID{c.Instance, c.Wait}
}

// text encodes the fields for which an event has no others. If all are zero, they take no room.
func (c Caller) text() string {
	if c.Top.Instance == 0 && c.CallTree == 0 {
		return ""
	}
	return string(appendBytes(appendNumbers(nil, c.Top.Instance, c.Top.Wait, c.CallTree), c.Path))
}

// setText reads zeros beyond the end of the text. That of cluster version 1 ends after Top.
func (c *Caller) setText(text string) {
	r := reader{data: []byte(text)}
	c.Top = CallID{r.uint(), r.uint()}
	c.CallTree = r.uint()
	c.Path = r.string()
}

// These bits describe a call in events and snapshots. Cluster version 1 gave the second a meaning that has lapsed.
const (
	callHasDeadline = 1 << iota
	_
	callInCallTree
	callInItem
	callIsStuck
)

func (w *Wait) setCallFlags(flags uint64) {
	w.CallHasDeadline = flags&callHasDeadline != 0
	w.InCallTree = flags&callInCallTree != 0
	w.ChildHasIncident = flags&callIsStuck != 0
}

func (t *token) spawns() bool { return t.loop != nil || t.element.Kind == bpmn.Compensate }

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
	saved.paging.arrivedBytes += l.resultBytes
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
