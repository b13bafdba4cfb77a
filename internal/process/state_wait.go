package process

import (
	"cmp"
	"iter"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// WaitKind says what ends a wait.
type WaitKind uint8

// The kinds of wait. Their values are stored.
const (
	// A JobWait exists exactly while its job can be activated.
	JobWait WaitKind = iota
	// A TimerWait is a timer event, a job's back-off, or the rest of a step that
	// was cut short.
	TimerWait
	MessageWait
	SignalWait
	UserTaskWait
	// A ChildWait belongs to a call activity. When it closes, the host must end the child.
	ChildWait
	// A ParentWait lasts while the calling instances look for a catcher of an error or an escalation.
	ParentWait
	// A DecisionWait lasts until the version of a called decision is known.
	DecisionWait
	// A ConditionWait belongs to a conditional event. The instance's own steps end it.
	ConditionWait
	// A FormWait lasts until the version of a user task's form is known.
	FormWait
	// A TurnWait belongs to a business rule task, and lasts until the other paths of its run have gone as far as they can.
	TurnWait
	// A ResumptionWait holds a token of a suspended instance in front of its element; see operator_suspend.go.
	ResumptionWait
)

var waitKindNames = [...]string{"JOB", "TIMER", "MESSAGE", "SIGNAL", "USER_TASK", "CHILD", "PARENT", "DECISION", "CONDITION", "FORM", "DECISION", "RESUMPTION"}

func (k WaitKind) String() string { return waitKindNames[k] }

// A Wait is an instance's open interest in something outside it, such as a job's result or a timer.
// Only Pending, deferred, Child and ChildHasIncident ever change.
type Wait struct {
	// ID is the version of the event that opened the wait.
	ID   uint64
	Kind WaitKind
	// Pending marks a signal wait that the journal does not yet show as open.
	Pending bool
	// deferred marks a condition that a later step has to check.
	deferred bool
	// wasMet marks a deferred condition that was true during a suspension under cluster version 3, so that its event happens whatever has been written since.
	wasMet bool
	// endsScope marks a deferred condition whose scope is empty, and completes after the check.
	endsScope bool
	// CallHasDeadline is Caller.HasDeadline as a ChildWait's child was told it. A migration does not change it.
	CallHasDeadline bool
	// ChildHasIncident is what a ChildWait's child has last reported of its HasIncident.
	ChildHasIncident bool
	// InCallTree says that a ChildWait's child belongs to its parent's call tree.
	InCallTree      bool
	OpenedAt, DueAt int64
	// Name is a job's type, a message's or a signal's name, a timer's cycle, a called
	// process's, a decision's or a form's id, or a thrown code.
	Name           string
	CorrelationKey string
	// Key is a job's, or a message subscription's unless that is computed.
	Key uint64
	// Child is a ChildWait's instance, once that is known.
	Child uint64

	// token owns the wait, which closes when the token ends. element differs from the token's own for
	// a boundary event, an event subprocess's start event and an event gateway's target.
	token   *token
	element *bpmn.Element
	// next is the token's next older wait.
	next *Wait
	// terms is that of a JobWait's job.
	terms *JobTerms
}

// ProcessID returns the process in which a MessageWait was opened. If a migration closed the wait, the
// instance may belong to another process by now.
func (w *Wait) ProcessID() string {
	e := w.element
	for e.Scope != nil {
		e = e.Scope
	}
	return api.Qualify(api.TenantOf(w.Name), e.ID)
}

// ElementID returns the id of the element that waits.
func (w *Wait) ElementID() string { return w.element.ID }

// Element returns the one that waits.
func (w *Wait) Element() *bpmn.Element { return w.element }

// Resumes reports whether the wait is the timer after which a step that was cut short goes on.
func (w *Wait) Resumes() bool { return w.element.Kind == bpmn.Root }

// Repeats reports whether the wait is an occurrence of a cycle.
func (w *Wait) Repeats() bool { return w.Kind == TimerWait && w.Name != "" }

// isBackOff reports whether the wait is the timer after which a failed job is offered again.
func (w *Wait) isBackOff() bool {
	return w.Kind == TimerWait && w.element == w.token.element && w.token.job.key != 0
}

// Wait returns the wait with an ID, or nil if it is over.
func (inst *Instance) Wait(id uint64) *Wait {
	i, found := inst.waitIndex(id)
	if !found && inst.loadIndexed(idIndexRow, id) {
		i, found = inst.waitIndex(id)
	}
	if !found {
		return nil
	}
	inst.touch(inst.waits[i].token)
	return inst.waits[i]
}

func (inst *Instance) waitCount() int {
	if inst.paging == nil {
		return len(inst.waits)
	}
	return len(inst.waits) + inst.paging.absentWaits
}

// Waits yields the waits in ID order. Steps may run meanwhile: it skips the waits
// that they close, and goes on to those that they open.
func (inst *Instance) Waits() iter.Seq[*Wait] {
	return func(yield func(*Wait) bool) {
		inst.loadAll()
		for i := 0; i < len(inst.waits); {
			w := inst.waits[i]
			if !yield(w) {
				return
			}
			if i < len(inst.waits) && inst.waits[i] == w {
				i++
			} else {
				i, _ = inst.waitIndex(w.ID + 1)
			}
		}
	}
}

// JobWait returns a job's wait, or nil if the job cannot be activated.
func (inst *Instance) JobWait(jobKey uint64) *Wait {
	if t := inst.tokenWith(jobKey); t != nil {
		if w := t.waitFor(JobWait); w != nil && w.Key == jobKey {
			return w
		}
	}
	return nil
}

// waitFor returns the token's newest wait of a kind, or nil.
func (t *token) waitFor(kind WaitKind) *Wait {
	w := t.waits
	for w != nil && w.Kind != kind {
		w = w.next
	}
	return w
}

// Awaits reports whether the instance has a wait of some kind.
func (inst *Instance) Awaits(kind WaitKind) bool { return inst.waiting[kind] > 0 }

// Count returns how many waits of some kind the instance has.
func (inst *Instance) Count(kind WaitKind) int { return inst.waiting[kind] }

// closed returns the event that ends a wait and leaves its token as it is.
func (w *Wait) closed() *event {
	return &event{kind: waitClosed, element: w.element, subject: w.ID, name: w.Name, correlationKey: w.CorrelationKey, dueAt: w.DueAt}
}

func byID(a, b *Wait) int { return cmp.Compare(a.ID, b.ID) }

func (inst *Instance) waitIndex(id uint64) (int, bool) {
	if last := len(inst.waits) - 1; last >= 0 && inst.waits[last].ID == id {
		return last, true
	}
	return slices.BinarySearchFunc(inst.waits, id, func(w *Wait, id uint64) int { return cmp.Compare(w.ID, id) })
}

func (inst *Instance) addWait(w *Wait) {
	w.next, w.token.waits = w.token.waits, w
	inst.waits = append(inst.waits, w)
	inst.waiting[w.Kind]++
	inst.countTurn(w, 1)
	inst.pending += int(bit(w.Pending))
	if w.element.Kind == bpmn.Root {
		inst.pause = w
	}
}

func (inst *Instance) closeWait(w *Wait) {
	link := &w.token.waits
	for *link != w {
		link = &(*link).next
	}
	*link = w.next
	i, _ := inst.waitIndex(w.ID)
	inst.waits = without(inst.waits, i)
	inst.waiting[w.Kind]--
	inst.countTurn(w, -1)
	inst.stuckCalls -= bit(w.ChildHasIncident)
	inst.pending -= int(bit(w.Pending))
	inst.leftMessageWait = inst.leftMessageWait || w.Kind == MessageWait
	if w == inst.pause {
		inst.pause = nil
		inst.leaving = 0
	}
	if c := inst.closings; c != nil && w.ID <= c.before {
		c.waits = append(c.waits, w)
	}
}

func (inst *Instance) countTurn(w *Wait, change int) {
	if w.Kind == TurnWait {
		inst.setTurns(w.element, inst.turns[w.element]+change)
	}
}

func (inst *Instance) setTurns(task *bpmn.Element, count int) {
	switch {
	case count <= 0:
		delete(inst.turns, task)
	case inst.turns == nil:
		inst.turns = map[*bpmn.Element]int{task: count}
	default:
		inst.turns[task] = count
	}
}

// closings collects the waits that a step closes, so that the fold does not depend on the host.
type closings struct {
	// before is the version before the step. The host has not been told of waits with a later ID.
	before uint64
	waits  []*Wait
	// writes has what the step has set, for supersedeByOtherPaths.
	writes []madeWrite
	// writer is the element that is being completed, or that of the latest event which did more than set variables, or nil.
	writer *bpmn.Element
	// compared counts the writes that supersedeByOtherPaths has had.
	compared int
	// tokenContext is that of the token which the step is moving, and tokenContexts has those of its new waits that have any.
	tokenContext  TokenContext
	tokenContexts map[uint64]TokenContext
}

// An inbox holds, by name and oldest first, the messages that were sent to an instance and found no wait in their turn.
// It is drained only between runs, one message at a time, so that each message's path runs before the next one
// overwrites its variables.
type inbox map[string][]inboxMessage

type inboxMessage struct {
	version   uint64
	variables []byte
	// expiresAt is zero, except for a published message that cluster version 1 has left here.
	expiresAt int64
}

// inboxSize is what a message counts against the instance's size limit. It is never zero, so the
// limit bounds the number of empty messages too.
func inboxSize(name string, variables []byte) int { return 32 + len(name) + len(variables) }

func (inst *Instance) addToInbox(name string, l inboxMessage) {
	if inst.inbox == nil {
		inst.inbox = inbox{}
	}
	inst.inbox[name] = append(inst.inbox[name], l)
	inst.localBytes += inboxSize(name, l.variables)
	if l.expiresAt != 0 && len(inst.inbox[name]) == 1 {
		at, _ := slices.BinarySearch(inst.published, name)
		inst.published = slices.Insert(inst.published, at, name)
	}
}

func (inst *Instance) takeFromInbox(name string) (m inboxMessage, ok bool) {
	messages := inst.inbox[name]
	if len(messages) == 0 {
		return m, false
	}
	m = messages[0]
	messages[0] = inboxMessage{}
	inst.inbox[name] = messages[1:]
	if len(messages) == 1 {
		delete(inst.inbox, name)
		if at, found := slices.BinarySearch(inst.published, name); found {
			inst.published = slices.Delete(inst.published, at, at+1)
		}
	}
	inst.localBytes -= inboxSize(name, m.variables)
	return m, true
}
