package process

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Work is counted, not timed, so that every replica pauses a step at the same event. One unit is
// roughly 10 ns.
const (
	// StepWork is what a step may spend before it leaves the rest to a later one.
	StepWork = 1000 * elementWork
	// MaxRunWork is what a run may spend before it stops with an incident.
	MaxRunWork = 500 * StepWork
	// maxWork stops a single element, which cannot be left half done. It is tested
	// between expressions, so the last one can add its own budget to it.
	maxWork = 10 * StepWork
	// BatchWork is for callers that run many steps in a row; see Runner.Work.
	BatchWork = 10 * StepWork
	// maxChangeWork bounds a modification or a migration, which is refused if it needs more.
	// It leaves room to terminate or migrate an instance that is as wide as maxLoad allows.
	maxChangeWork = 10 * maxWork
	// maxNewWaitBytes bounds the texts of the waits that such a change opens.
	maxNewWaitBytes = 4 << 20
	// maxStepBytes stops a step in which nested scopes end one after another, each with a large result.
	maxStepBytes = 4 * api.MaxInstanceVariables
	// requestWork is the work of recording a request that does not count towards StepWork, so that a
	// large request does not pause an instance by its size alone.
	requestWork = api.MaxRequestVariables / bytesPerWork

	elementWork    = 100
	expressionWork = 100
	cycleWork      = 500
	feelStepWork   = 10
	eventWork      = 2
	bytesPerWork   = 8
	// fixedBytesPerWork is for a text of the model, which is copied and checked even if it then does not fit.
	fixedBytesPerWork = 2
	// tokensPerWork is how many tokens a search passes over for one unit.
	tokensPerWork = 8
)

// A Host is what a Runner needs from the shard that holds the instance. Its methods must not run
// steps.
type Host interface {
	// NextKey returns the key that follows last. At first, last is the instance's own key.
	NextKey(instance, last uint64) uint64
	// NewKey returns a key of a slot that leads to no instance.
	NewKey(slot uint32) uint64
	// PredatesRollback reports whether a key is from before a restore or an accepted loss. The lost history may
	// then have handed out any key that is derived from it.
	PredatesRollback(key uint64) bool
	// Listening reports whether a wait for the signal can open at once, because the shard is in the
	// signal's directory already. If not, the wait is Pending until Runner.OpenSignalWait.
	Listening(signal string) bool
	// WaitOpened and WaitClosed are called when a step is complete, the closings
	// first, and never on replay. A wait that lasted for less than a step is not
	// reported.
	WaitOpened(inst *Instance, w *Wait)
	WaitClosed(inst *Instance, w *Wait)
	// WaitServedFromInbox reports one such wait all the same, after the closings: a MessageWait that took a message
	// from the inbox, if the instance may wait for that message again.
	WaitServedFromInbox(inst *Instance, w *Wait)

	// The methods below are called during a step, and never on replay. Their arguments are valid only
	// during the call.

	// Throw passes the error or escalation of a ParentWait to the instance's parent.
	Throw(inst *Instance, waitID uint64, thrown Thrown)
	// Broadcast sends the signal that the instance's latest event has thrown.
	Broadcast(inst *Instance, name string, variables []byte)
	// MustThrottle reports whether so many thrown signals of a name are still on their way that their thrower must wait.
	MustThrottle(inst *Instance, signal string) bool
	// TaskEnded receives the final state of a user task, which the instance does not keep; see DescribeEndedTask.
	TaskEnded(inst *Instance, task *api.UserTask)
	// MustStop reports whether the instance is filling a nearly full disk; see run_incident.go.
	MustStop(inst *Instance) bool
	// RunWork returns Runner.RunWork as it was after the run's previous step, which may have been another instance's.
	// It returns zero if this step begins a run. It is asked once in each step, as is RunIsTooLong.
	RunWork(inst *Instance) int
	// RunIsTooLong reports whether the run must stop although it may not have reached MaxRunWork. So must
	// those that the inbox begins in this step.
	RunIsTooLong(inst *Instance) bool
	// Unserved is called just before the last event of an instance that has ever been suspended. It returns
	// the inputs that an earlier version has journalled as queued, and that have not had their turn.
	Unserved(inst *Instance) []Unserved
	// StartsSuspended reports whether the definition or the parent of a new instance is suspended; see operator_suspend.go.
	StartsSuspended(inst *Instance) bool
	// HeldElements returns the sorted ids that the suspension of a definition has named.
	HeldElements(definition uint64) []string
	// ClusterVariables returns those of the whole cluster, and those of a tenant. The caller must not change them.
	ClusterVariables(tenant string) (global, own []*api.ClusterVariable)
	// ParentIsSuspended reports whether an instance has a suspended parent in its call tree.
	ParentIsSuspended(inst *Instance) bool
	// ContextOfWait returns that of a MessageWait or a ConditionWait which an earlier step has opened.
	ContextOfWait(inst *Instance, w *Wait) TokenContext
	DeferredPaths
	TokenContexts
	ConditionSpans
}

// A Refusal says why a request was not run. The instance is unchanged.
type Refusal struct {
	Code   api.Code
	Detail string
}

func refuse(code api.Code, format string, args ...any) *Refusal {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}

// Limits replace the work that a step and a run may do, unless they are zero. Tests set them, to reach both with small models.
type Limits struct{ Step, Run int }

// A Runner runs steps, one at a time, on any number of instances. Its methods
// take normalized variables and return the encoded step, which is valid until
// the next call.
type Runner struct {
	Limits Limits
	// WallsAhead is how far the wall clocks are ahead of the causes' times. A duration runs from the later of the two.
	WallsAhead int64
	// Quarantine may be nil.
	Quarantine Quarantine
	// Stepping is the instance of the latest step, until the host has stored that and cleared this.
	Stepping *Instance

	host Host
	// earlierWork is the work that counts in Work, but not against the current step's budget.
	earlierWork int
	tally       Tally

	inst         *Instance
	now          int64
	work         int
	step         []byte
	closings     closings
	packing      packing
	milestoneLog milestoneLog
	conditions   conditionChecks
	// servedFromInbox has the waits for Host.WaitServedFromInbox.
	servedFromInbox []*Wait
	// refiled is for Refiled.
	refiled map[uint64]uint64
	// rerouted has the waits that the step has opened in the place of stranded ones.
	rerouted []uint64
	// unmapped is Message.Failure until that has been delivered.
	unmapped string
	// evaluated is the part of the step's work that has gone into expressions.
	evaluated int
	// inboxDue is set while a message in the inbox may have a wait to take it.
	inboxDue bool
	// inboxNeedsRoom is set while such a wait may exist, but the instance is too full to start its
	// path.
	inboxNeedsRoom bool
	// brief and stopped are Cause.Brief and Host.RunIsTooLong.
	brief, stopped bool
	// runBegan is the reading of Work from which the run counts.
	runBegan int
	// draws tells apart the evaluations between two events; see seededScope.
	draws uint64
	// mayExpire says that the step has to call expirePublications.
	mayExpire bool
	// throttled ends the step, and has the next one wait for throttleFor.
	throttled bool
	// leaving is the ID of the token at an event that has happened and is yet to be left, or zero.
	leaving uint64
	// wentOnAt is the version of the event by which the step has gone on from a pause, or zero.
	wentOnAt uint64
	// hadContexts says that the host kept token contexts for the instance as the step began.
	hadContexts bool
	// endWasHeld says that the step has found its instance held at its end, which only the resumption releases.
	endWasHeld bool
	// mustTerminate is set once an element has ended after which the start asked for a termination.
	mustTerminate bool

	scope              expressionScope
	staged             []event
	writes             []write
	transientVariables transientVariables
	// recordedClusterVariables is for Reevaluate, whose runner has no host.
	recordedClusterVariables []byte
	// passedDown has the inputs of the calls that this step has opened, by wait.
	passedDown map[uint64]CallInput
}

// NewRunner returns a runner that reports to host.
func NewRunner(host Host) *Runner {
	return &Runner{host: host, passedDown: map[uint64]CallInput{}, closings: closings{tokenContexts: map[uint64]TokenContext{}}}
}

// Work returns the work of all steps so far. The difference over some steps is
// the same on every replica; the total is not.
func (r *Runner) Work() int { return r.earlierWork + r.work }

func (r *Runner) begin(inst *Instance, c *Cause) {
	r.earlierWork += r.work
	r.inst = inst
	r.Stepping = inst
	r.now = c.Time
	r.work = 0
	r.evaluated = 0
	r.scope.work = 0
	r.inboxDue = inst.Running()
	r.inboxNeedsRoom = inst.overfull()
	r.beginRun()
	r.draws = 0
	r.step = beginStep(r.step, inst.Key, c)
	r.brief = c.Brief
	r.stopped = false
	r.mayExpire = len(inst.published) > 0 && !inst.Running() && !inst.overfull()
	r.throttled = false
	r.mustTerminate = false
	r.endWasHeld = inst.Suspended() && inst.IsHeldAtEnd()
	r.leaving = 0
	r.wentOnAt = 0
	r.refiled = nil
	r.rerouted = nil
	r.servedFromInbox = nil
	r.closings.before = inst.Version
	clear(r.closings.writes)
	r.closings.writes = r.closings.writes[:0]
	r.closings.tokenContext = ""
	r.closings.writer = nil
	r.closings.compared = 0
	clear(r.closings.tokenContexts)
	r.hadContexts = false
	if len(inst.arrivals) > 0 {
		r.loadContexts()
	}
	inst.closings = &r.closings
	r.milestoneLog.reset()
	inst.milestoneLog = &r.milestoneLog
	r.conditions.begin(inst)
	inst.resumePoint = resumePoint{}
	clear(r.passedDown)
}

// UsePacked has the following steps store a packed document in place of this JSON. Zero values end that.
func (r *Runner) UsePacked(json []byte, packed variables.Packed) { r.packing = packing{json, packed} }

func (r *Runner) emit(e *event) {
	inst := r.inst
	before := len(r.step)
	at := position{inst.Key, inst.Version + 1, r.now}
	e.ownKey = r.ownKey(e.kind)
	e.packed = r.packing.of(e.variables)
	inst.saving += e.packed.Saved()
	r.step = e.append(r.step, at)
	// The encoded size will not do, because it depends on versions, and so on the notes before the event.
	r.work += eventWork + (len(e.name)+len(e.correlationKey)+len(e.text)+len(e.variables))/bytesPerWork
	r.draws = 0
	r.inboxDue = r.inboxDue || e.kind == messageWaitOpened
	r.tally[e.kind]++
	if e.kind != variablesSet {
		r.closings.writer = e.element
	}
	if (e.kind == elementCompleted || e.kind == elementTerminated) && inst.options.terminatesAfter(e.element) {
		r.mustTerminate = true
	}
	if !inst.apply(e, r.now) {
		panic(fmt.Sprintf("instance %d: %s of %q does not fit version %d", inst.Key, eventKinds[e.kind].name, e.element.ID, inst.Version))
	}
	if r.replacesComputedKey(e) {
		r.step = e.append(r.step[:before], at)
	}
}

// emitAbout emits an event about a token's own element.
func (r *Runner) emitAbout(t *token, e *event) {
	e.element = t.element
	e.subject = t.id
	r.emit(e)
}

// finish runs the instance until it waits, and returns the step.
func (r *Runner) finish() []byte {
	r.joinRun()
	if r.inst.State == api.State_ACTIVE {
		r.run()
	}
	return r.finishWithoutRunning()
}

func (r *Runner) finishWithoutRunning() []byte {
	r.checkStep()
	r.judgeStep()
	r.saveContexts()
	r.reportWaits()
	return endStep(r.step)
}

func (r *Runner) reportWaits() {
	inst := r.inst
	closed := r.closings.waits
	inst.closings = nil
	inst.conditions = nil
	slices.SortFunc(closed, byID)
	for _, w := range closed {
		r.host.WaitClosed(inst, w)
	}
	clear(closed)
	for _, w := range r.servedFromInbox {
		r.host.WaitServedFromInbox(inst, w)
	}
	r.servedFromInbox = nil
	firstNew, _ := inst.waitIndex(r.closings.before + 1)
	// The list is copied, because the host may bring older waits into memory.
	opened := append(closed[:0], inst.waits[firstNew:]...)
	r.closings.waits = opened[:0]
	for _, w := range opened {
		r.withContext(r.closings.tokenContexts[w.ID], func() { r.host.WaitOpened(inst, w) })
	}
	clear(opened)
}

// withKeys gives a job's or an incident's event its key, and the token one too
// if it has none.
func (r *Runner) withKeys(t *token, e *event) *event {
	last := r.inst.lastKey
	if t.key == 0 && !r.keepsComputedKey(t) {
		last = r.host.NextKey(r.inst.Key, last)
		e.tokenKey = last
	}
	e.key = r.host.NextKey(r.inst.Key, last)
	return e
}

// withOwnKey has an event give the token a key, if it has none.
func (r *Runner) withOwnKey(t *token, e *event) *event {
	if t.key == 0 {
		e.tokenKey = r.host.NextKey(r.inst.Key, r.inst.lastKey)
	}
	return e
}

// A Tally counts events by kind. It is for metrics, and no part of any state.
type Tally [len(eventKinds)]uint64

// TakeTally returns the events of all steps since it was last called.
func (r *Runner) TakeTally() (t Tally) {
	t = r.tally
	r.tally = Tally{}
	return t
}

// SignalsReceived returns the count of that event.
func (t *Tally) SignalsReceived() uint64 { return t[signalReceived] }

// All yields each type of event with its count, in no order.
func (t *Tally) All() iter.Seq2[string, uint64] {
	byType := map[string]uint64{}
	for kind, count := range t {
		if name := eventKinds[kind].name; name != "" {
			byType[name] += count
		}
	}
	return maps.All(byType)
}

// The next three checks run in live steps only, where a failure means a bug. A journal or a
// snapshot that does not fit is reported as an error by the code that reads it.

// mustWait returns a wait that the caller has promised to exist.
func (inst *Instance) mustWait(id uint64) *Wait {
	w := inst.Wait(id)
	if w == nil {
		panic(fmt.Sprintf("instance %d at version %d: wait %d is not among its %d open waits", inst.Key, inst.Version, id, len(inst.waits)))
	}
	return w
}

// checkDrained runs when the root counts no children, just before the instance completes. A token
// that is left then would be dropped silently.
func (inst *Instance) checkDrained() {
	if len(inst.tokens) != 0 {
		panic(fmt.Sprintf("instance %d at version %d: the root has no children, but there are %d tokens, the newest with ID %d",
			inst.Key, inst.Version, len(inst.tokens), inst.newestToken().id))
	}
}

// checkStep checks, in constant time, what must hold at the end of every step.
func (r *Runner) checkStep() {
	inst := r.inst
	var broken string
	switch {
	case inst.Version <= r.closings.before:
		broken = "the step has no event"
	case len(inst.tokens) > 0 && inst.newestToken().id > inst.Version:
		broken = "a token is newer than the journal"
	case len(inst.waits) > 0 && inst.waits[len(inst.waits)-1].ID > inst.Version:
		broken = "a wait is newer than the journal"
	case len(inst.arrivals) > 0 && !inst.Running():
		broken = "arrivals are left, but nothing will resume them"
	case (len(inst.resuming) > 0 || !inst.backlog.empty()) && !inst.Running():
		broken = "paths are yet to begin, but the run has ended"
	case inst.State == api.State_ACTIVE && inst.root.children <= 0 && !inst.paused() && !inst.Suspended() && inst.resumedAt == 0:
		broken = "the instance is active with nothing to do"
	case inst.incidents < 0 || inst.pending < 0:
		broken = "a counter is negative"
	case inst.localBytes < 0: // It only bounds the instance, and a replay must arrive at the same number.
		bookkeeping.Broken("instance %d counts %d local bytes at version %d", inst.Key, inst.localBytes, inst.Version)
		return
	default:
		return
	}
	panic(fmt.Sprintf("instance %d, step from version %d to %d: %s (state %s, %d tokens, %d waits, %d arrivals, %d children of the root, "+
		"%d local bytes, %d incidents, %d pending waits)",
		inst.Key, r.closings.before, inst.Version, broken, inst.State, len(inst.tokens), len(inst.waits), len(inst.arrivals), inst.root.children,
		inst.localBytes, inst.incidents, inst.pending))
}

// An IdleHost keeps nothing and sends nothing. A host that needs only a few methods embeds it.
type IdleHost struct{}

// NextKey implements Host.
func (IdleHost) NextKey(_, last uint64) uint64 { return last + 1 }

// NewKey implements Host.
func (IdleHost) NewKey(uint32) uint64 { return 0 }

// PredatesRollback implements Host.
func (IdleHost) PredatesRollback(uint64) bool { return false }

// Listening implements Host.
func (IdleHost) Listening(string) bool { return true }

// WaitOpened implements Host.
func (IdleHost) WaitOpened(*Instance, *Wait) {}

// WaitClosed implements Host.
func (IdleHost) WaitClosed(*Instance, *Wait) {}

// WaitServedFromInbox implements Host.
func (IdleHost) WaitServedFromInbox(*Instance, *Wait) {}

// Throw implements Host.
func (IdleHost) Throw(*Instance, uint64, Thrown) {}

// Broadcast implements Host.
func (IdleHost) Broadcast(*Instance, string, []byte) {}

// MustThrottle implements Host.
func (IdleHost) MustThrottle(*Instance, string) bool { return false }

// TaskEnded implements Host.
func (IdleHost) TaskEnded(*Instance, *api.UserTask) {}

// MustStop implements Host.
func (IdleHost) MustStop(*Instance) bool { return false }

// StartsSuspended implements Host.
func (IdleHost) StartsSuspended(*Instance) bool { return false }

// ParentIsSuspended implements Host.
func (IdleHost) ParentIsSuspended(*Instance) bool { return false }

// ClusterVariables implements Host.
func (IdleHost) ClusterVariables(string) (_, _ []*api.ClusterVariable) { return nil, nil }

// HeldElements implements Host.
func (IdleHost) HeldElements(uint64) []string { return nil }

// ArriveAtJoin implements Host.
func (IdleHost) ArriveAtJoin(*Instance, JoinPoint, TokenContext, bool) TokenContext { return "" }

// ContextOfWait implements Host.
func (IdleHost) ContextOfWait(*Instance, *Wait) TokenContext { return "" }

// MergeContexts implements Host.
func (IdleHost) MergeContexts(_, _ TokenContext) TokenContext { return "" }

// ContextOfStep implements Host.
func (IdleHost) ContextOfStep(*Instance, TokenContext) TokenContext { return "" }

// SaveContexts implements Host.
func (IdleHost) SaveContexts(*Instance, []TokenContext) {}

// ContextOfEvent implements Host.
func (IdleHost) ContextOfEvent(*Instance, uint64) TokenContext { return "" }

// SavedContexts implements Host.
func (IdleHost) SavedContexts(*Instance) []TokenContext { return nil }

// Placeholder implements Host.
func (IdleHost) Placeholder(*Instance, uint64, int) uint64 { return 0 }

// SetPlaceholder implements Host.
func (IdleHost) SetPlaceholder(*Instance, uint64, int, uint64) {}

// DeferPath implements Host.
func (IdleHost) DeferPath(*Instance, uint64, []byte) {}

// TakePath implements Host.
func (IdleHost) TakePath(*Instance, uint64) ([]byte, bool) { return nil, false }

// RunWork implements Host.
func (IdleHost) RunWork(*Instance) int { return 0 }

// RunIsTooLong implements Host.
func (IdleHost) RunIsTooLong(*Instance) bool { return false }

// Unserved implements Host.
func (IdleHost) Unserved(*Instance) []Unserved { return nil }

// NoteCondition implements Host.
func (IdleHost) NoteCondition(_ *Instance, _ uint64, _ string, _ TokenContext, _, _ bool) {}

// JudgeLater implements Host.
func (IdleHost) JudgeLater(*Instance, uint64, TokenContext, []byte) {}

// JudgesLater implements Host.
func (IdleHost) JudgesLater(*Instance) bool { return false }

// SinceCondition implements Host.
func (IdleHost) SinceCondition(_ *Instance, _ uint64, _ string, own TokenContext) TokenContext {
	return own
}
