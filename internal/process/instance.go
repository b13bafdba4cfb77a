// Package process runs one process instance. An input becomes a step: a run of
// events, encoded, that the caller appends to the instance's journal.
//
// The journal is the instance. A [Runner] only decides which events happen; the
// state changes in one place, Instance.apply, whether the events are being
// decided or replayed. Expressions are never evaluated on replay, so a later
// release folds an old journal to the same state.
//
// Variables are not copied. An instance keeps slices of the documents, journals
// and snapshots that it is given, which must not change afterwards, and what it
// returns may alias them.
package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An Instance is the fold of a journal. Its exported fields are for reading, and
// it must not be copied.
type Instance struct {
	Key           uint64
	Model         *bpmn.Process
	DefinitionKey uint64
	BusinessID    string
	// Version is that of the last event.
	Version            uint64
	State              api.State
	StartedAt, EndedAt int64
	// These are set if a message started the instance.
	StartMessage, StartCorrelationKey string
	// Caller is zero unless a call activity started it.
	Caller Caller

	// Models returns a definition's model, or nil. It is for the caller to set, and
	// needed by an instance that is or was migrated.
	Models func(definitionKey uint64) *bpmn.Process

	migrations []migration
	lastKey    uint64
	// root is the outermost scope. Its variables outlast the execution.
	root token
	execution
	room room
	// closings is set while a step runs.
	closings *closings
}

// room is memory that Reset keeps. An instance that is folded for every step would
// otherwise spend more on allocating than on folding.
type room struct {
	// The first waits and tokens are cut from these, and none is used twice.
	waits  []Wait
	tokens []token
	layers [][]byte
}

func cut[T any](room *[]T) *T {
	n := len(*room)
	if n == cap(*room) {
		return new(T)
	}
	*room = (*room)[:n+1]
	return &(*room)[n]
}

// execution is the part of an instance that is dropped when it ends.
type execution struct {
	// tokens and waits are in ID order, which is the order of their creation.
	tokens []*token
	waits  []*Wait
	// arrivals are the flows taken whose targets are yet to be activated, oldest
	// first. Between steps there are none, unless a step was cut short.
	arrivals []arrival
	inbox    inbox
	// kept is the exact size of all variables outside the root scope.
	kept int
	// These spare a step from looking at every token and wait.
	incidents, incidentBytes int
	waiting                  [len(waitKindNames)]int
	course                   course
	// byKey has the IDs of tokens, once there are too many to search.
	byKey map[uint64]uint64
	// pause is the timer after which a step that was cut short goes on.
	pause *Wait
	// strait is the last that the latest step passed.
	strait strait

	// spare is the last token removed, which the next element will use.
	spare *token
	// first backs the slices above while the instance has one path, as most do.
	first struct {
		tokens   [2]*token
		waits    [2]*Wait
		arrivals [1]arrival
	}
}

// New returns an instance without history, to replay a journal into.
func New(key uint64, model *bpmn.Process) *Instance {
	inst := new(Instance)
	inst.init(key, model)
	return inst
}

// Reset makes inst what New would return, in the same memory and with the same Models.
// Nothing that was taken from it before may be used again.
func (inst *Instance) Reset(key uint64, model *bpmn.Process) {
	r := inst.room
	if r.waits == nil {
		r = room{make([]Wait, 0, 6), make([]token, 0, 2), make([][]byte, 0, maxLayers)}
	}
	clear(r.tokens)
	clear(r.layers[:maxLayers])
	*inst = Instance{Models: inst.Models, room: room{r.waits[:0], r.tokens[:0], r.layers}}
	inst.root.variables.layers = r.layers
	inst.init(key, model)
}

func (inst *Instance) init(key uint64, model *bpmn.Process) {
	inst.Key = key
	inst.Model = model
	inst.lastKey = key
	inst.root.key = key
	inst.root.element = model.Elements[0]
	inst.tokens = inst.first.tokens[:0]
	inst.waits = inst.first.waits[:0]
	inst.arrivals = inst.first.arrivals[:0]
}

// Size estimates the instance's memory in bytes. Equal states can differ in it,
// so replicas must not decide anything by it.
func (inst *Instance) Size() int {
	const instanceSize, tokenSize, waitSize, arrivalSize = 700, 260, 160, 16
	return instanceSize + inst.root.variables.bound + inst.kept + inst.incidentBytes +
		len(inst.tokens)*tokenSize + len(inst.waits)*waitSize + len(inst.arrivals)*arrivalSize
}

// Weight estimates the instance's memory more roughly than Size, but is the same on every replica.
func (inst *Instance) Weight() int {
	const elementSize = 200
	// A store that is larger than its layers can be has an index, and then its bound is exact.
	rootVariables := max(0, inst.root.variables.bound-maxLayerBytes)
	return rootVariables + inst.kept + inst.incidentBytes + inst.load()*elementSize
}

func (inst *Instance) end(state api.State, now int64) {
	for len(inst.waits) > 0 {
		inst.closeWait(inst.waits[len(inst.waits)-1])
	}
	inst.State = state
	inst.EndedAt = now
	inst.execution = execution{}
	inst.root = token{key: inst.Key, element: inst.root.element, variables: inst.root.variables}
}
