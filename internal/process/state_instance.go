package process

import (
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An Instance is the fold of a journal. Its exported fields are for reading, and
// it must not be copied.
type Instance struct {
	Key           uint64
	Model         *bpmn.Process
	DefinitionKey uint64
	BusinessID    string
	// Version is the version of the last event. The first event has version 1.
	Version            uint64
	State              api.State
	StartedAt, EndedAt int64
	// These are set if a message started the instance.
	StartMessage, StartCorrelationKey string
	// Caller is zero unless a call activity started it.
	Caller Caller

	// Models returns a definition's model, or nil. The caller sets it. Only an instance that is being
	// migrated, or has been, needs it.
	Models func(definitionKey uint64) *bpmn.Process

	// lowLoadLimit takes the place of maxLoad if it is set. Only tests set it, to reach the limit with small models.
	lowLoadLimit int

	migrations []migration
	suspension suspension
	// resumedAt is when the last suspension ended, or zero.
	resumedAt int64
	// options is nil unless the start had any.
	options *startOptions
	// hadIncident stays set when the incident is over.
	hadIncident bool
	// leftMessageWait is set once a message wait has closed.
	leftMessageWait bool
	lastKey         uint64
	// notes counts the events that are notes; see run_loop.go.
	notes uint64
	// root is the outermost scope. Its variables outlast the execution.
	root token
	execution
	arena arena
	// paging is nil unless the instance has been saved.
	paging *paging
	// closings and conditions are set while a step runs.
	closings   *closings
	conditions *conditionChecks
	// now is the time of the last event that was folded. milestoneLog is nil unless the milestones are wanted.
	now          int64
	milestoneLog *milestoneLog
	// saving is for TakeSaving.
	saving int
}

// stickyFlagValues is how many values Instance.stickyFlags can have.
const stickyFlagValues = 4

// stickyFlags packs the flags that outlast the elements which set them, for a replay offset or a snapshot.
func (inst *Instance) stickyFlags() uint64 {
	return bit(inst.hadIncident) | bit(inst.leftMessageWait)<<1
}

func (inst *Instance) setStickyFlags(flags uint64) {
	inst.hadIncident = flags&1 != 0
	inst.leftMessageWait = flags&2 != 0
}

// An arena is memory that Reset keeps for reuse. Without it, an instance that is folded anew for
// every step would spend more time allocating than folding.
type arena struct {
	// The first waits and tokens are allocated from these. No element is handed out twice before a
	// Reset.
	waits  []Wait
	tokens []token
	layers []variables.Packed
	texts  *strings.Builder
}

// maxArena bounds the waits and the tokens of an arena.
const maxArena = 64

// emptied returns memory for as many values again, or for more if it has been used up.
func emptied[T any](room []T) []T {
	if len(room) == cap(room) && len(room) < maxArena {
		return make([]T, 0, max(4, 2*len(room)))
	}
	clear(room)
	return room[:0]
}

func allocate[T any](room *[]T) *T {
	n := len(*room)
	if n == cap(*room) {
		return new(T)
	}
	*room = (*room)[:n+1]
	return &(*room)[n]
}

// execution is the part of an instance that is dropped when it ends.
type execution struct {
	// tokens and waits are those in memory, in ID order, which is the order of their creation.
	tokens []*token
	waits  []*Wait
	// arrivals are the flows taken whose targets are yet to be activated, oldest
	// first. Between steps there are none, unless a step was cut short.
	arrivals []arrival
	inbox    inbox
	// published has the inbox's names of published messages, in order.
	published []string
	backlog   backlog
	// resuming has the IDs of the placeholders whose deferred paths the run has yet to begin; see run_incident.go.
	resuming []uint64
	// localBytes is the exact size of all data outside the root scope: local variables, pending results,
	// user tasks, loop state and the inbox.
	localBytes int
	// These counters save a step from scanning every token and wait.
	incidents, incidentBytes int
	waiting                  [len(waitKindNames)]int
	pending                  int
	// turns counts the TurnWaits by their element.
	turns map[*bpmn.Element]int
	// stuckCalls counts the waits with ChildHasIncident.
	stuckCalls uint64
	// byKey maps keys to token IDs. It is built only when there are too many tokens to scan.
	byKey map[uint64]uint64
	// pause is the timer after which a step that was cut short goes on.
	pause *Wait
	// leaving is Runner.leaving as it was at that pause.
	leaving uint64
	// resumePoint is the last one that the latest step passed; see snapshot_replay_offset.go.
	resumePoint resumePoint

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
	r := inst.arena
	if r.layers == nil {
		r.layers = make([]variables.Packed, 0, maxLayers)
		r.texts = new(strings.Builder)
	}
	for layers := r.layers[:maxLayers]; len(layers) > 0 && layers[0].Len() > 0; layers = layers[1:] {
		layers[0] = variables.Packed{}
	}
	models := inst.Models
	*inst = Instance{} // A literal with fields would be built elsewhere, and copied.
	inst.Models = models
	inst.arena = arena{emptied(r.waits), emptied(r.tokens), r.layers, r.texts}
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

// Size estimates the instance's memory in bytes, and is positive. Equal states can differ in it,
// so replicas must not decide anything by it.
func (inst *Instance) Size() int { return inst.sizeWith(inst.root.variables.bound) }

// Memory is Size with packed variables at the size that they have.
func (inst *Instance) Memory() int {
	rootBytes := inst.root.variables.bound
	for _, layer := range inst.root.variables.layers {
		rootBytes -= layer.Saved()
	}
	return inst.sizeWith(rootBytes)
}

func (inst *Instance) sizeWith(rootBytes int) int {
	const instanceSize, tokenSize, waitSize, arrivalSize = 700, 260, 160, 16
	const pageSize = 250
	data := max(0, rootBytes+inst.localBytes+inst.incidentBytes+inst.backlog.bytes)
	if p := inst.paging; p != nil {
		data = min(data, p.arrivedBytes) + len(p.pages)*pageSize
	}
	return instanceSize + data + max(len(inst.tokens), cap(inst.arena.tokens))*tokenSize + max(len(inst.waits), cap(inst.arena.waits))*waitSize + len(inst.arrivals)*arrivalSize
}

// elementWeight is what each token, wait and arrival adds to the weight.
const elementWeight = 200

// Weight estimates the instance's memory more roughly than Size, but is the same on every replica,
// so replicated decisions may depend on it.
func (inst *Instance) Weight() int {
	// A store that is larger than its layers can be has an index, and then its bound is exact.
	rootVariables := max(0, inst.root.variables.bound-maxLayerBytes)
	return rootVariables + inst.localBytes + inst.incidentBytes + inst.backlog.bytes + inst.load()*elementWeight
}

func (inst *Instance) end(state api.State, now int64) {
	inst.touchAll()
	for len(inst.waits) > 0 {
		inst.closeWait(inst.waits[len(inst.waits)-1])
	}
	inst.State = state
	inst.EndedAt = now
	inst.execution = execution{}
	inst.root = token{key: inst.Key, element: inst.root.element, variables: inst.root.variables}
}

func (inst *Instance) load() int { return inst.Breadth() + len(inst.arrivals) }

// Breadth returns how many elements and waits are open.
func (inst *Instance) Breadth() int { return inst.tokenCount() + inst.waitCount() }

// A suspension is the state of a suspended instance. The zero value is that of any other.
type suspension struct {
	since int64
	// holdBefore has the sorted ids of the elements that no token enters.
	holdBefore []string
	// isShared says that the instance was born to a suspended parent, and that nobody has suspended it since.
	isShared bool
}

// Suspended reports whether the instance is suspended, or was when it ended.
func (inst *Instance) Suspended() bool { return inst.suspension.since != 0 }

// startOptions is what a start can ask for beside its variables. Few do, so they have an event of their own.
// It is always the second, which a load reads even if it has a replay offset.
type startOptions struct {
	Tags           []string `json:"tags,omitempty"`
	TerminateAfter []string `json:"terminateAfter,omitempty"`
}

func (inst *Instance) endResuming(t *token) {
	if i := slices.Index(inst.resuming, t.id); i >= 0 {
		inst.resuming = slices.Delete(inst.resuming, i, i+1)
	}
}

func (inst *Instance) sequelOf(t *token) *token {
	if t.termination.sequel == 0 {
		return nil
	}
	return inst.token(t.termination.sequel)
}
