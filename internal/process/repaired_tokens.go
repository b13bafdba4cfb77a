package process

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// A token that a repair has moved during a suspension goes on ahead of the inputs that the instance has queued.
//
// The problem: it may go on to end the wait of such an input, which was acknowledged before the repair.
//
// The invariant: it ends no other element and no scope ahead of those inputs. It stops in its element instead,
// and the host queues its turn at the place of the repair.

// TokenTurns is the part of a Host that keeps those turns.
type TokenTurns interface {
	// RepairedAt returns zero, unless a resumed instance is moving a token with some origin ahead of earlier inputs.
	// It then returns a version through which the waits of those inputs had opened.
	RepairedAt(inst *Instance, of Origin) uint64
	// QueueToken has Runner.TakeTurn called once the inputs before an origin have been taken.
	QueueToken(inst *Instance, of Origin, turn Turn)
	// HasTurnQueued reports whether a token waits for that.
	HasTurnQueued(inst *Instance, token uint64) bool
	// QueuedTokens returns all the tokens that do.
	QueuedTokens(inst *Instance) []uint64
	// QueueEvent is QueueToken for the check of a condition.
	QueueEvent(inst *Instance, of Origin, wait uint64)
}

// A Turn is that of one token.
type Turn struct {
	Token uint64
	Move  Move
	// Sources has the variables that the output mappings around it would have read at once, as they were then.
	Sources []Write
}

// A Move is what a token does in its turn. Its values are stored.
type Move uint32

const (
	enterElement Move = iota
	leaveElement
	endScope
)

func (r *Runner) repairedAt(of Origin) uint64 {
	switch inst := r.inst; {
	case inst.Suspended() && r.conditions.passesInputs:
		return r.closings.before
	case inst.Suspended() || inst.resumedAt == 0:
		return 0
	}
	return r.host.RepairedAt(r.inst, of)
}

// awaitsTurn reports whether a move must be left to the token's turn.
func (r *Runner) awaitsTurn(t *token, move Move) bool {
	if r.inst.resumedAt == 0 && !r.inst.Suspended() || r.loan.catch != nil {
		return false
	}
	if version := r.repairedAt(r.Origin()); version != 0 && r.inst.mayEndWaits(t, move, version) {
		r.host.QueueToken(r.inst, r.Origin(), Turn{t.id, move, r.sourcesAround(t)})
		return true
	}
	return move == endScope && r.host.HasTurnQueued(r.inst, t.id) // An earlier input has begun a path in it, which has ended.
}

// sourcesAround returns Turn.Sources. The run that a resumption continues needs none, since it sees all the writes.
func (r *Runner) sourcesAround(t *token) (sources []Write) {
	for ; t != nil && r.inst.Suspended(); t = t.parent {
		for _, output := range t.element.Outputs {
			if output.Source.Expression == nil {
				continue
			}
			for _, name := range output.Source.Expression.Variables() {
				if v := t.variable(name); v.Value != nil && r.work < 2*StepWork {
					sources = append(sources, Write{v.Scope, variables.Append(nil, v.Name, v.Value)})
					r.work += 1 + len(v.Value)/bytesPerWork
				}
			}
		}
	}
	return sources
}

// sourcesAsOfRepair returns the variables that t's output mappings must see in place of those that a later write has set.
func (r *Runner) sourcesAsOfRepair(t *token) (doc []byte) {
	for _, w := range r.turn.sources {
		for name, value := range variables.All(w.Variables) {
			r.work += 1 + len(value)/bytesPerWork
			if now := t.variable(string(name)); now.Scope == w.Scope && r.turn.isLater(now.Scope, name, now.Value) {
				doc = variables.Append(doc, name, value)
			}
		}
	}
	return doc
}

// turnSources is set during the step of a Turn.
type turnSources struct {
	sources []Write
	isLater IsLater
}

// endAwaitsTurn is awaitsTurn for an empty scope, whose tokens have met with some origin.
func (r *Runner) endAwaitsTurn(scope *token, origin Origin) (awaits bool) {
	r.withOrigin(origin, func() { awaits = r.awaitsTurn(scope, endScope) })
	if awaits {
		r.host.Meet(r.inst, Meeting{Scope: scope.id}, origin, false)
	}
	return awaits
}

// mayEndWaits reports whether a move may end a wait that had opened by some version, and for which an input can be queued.
func (inst *Instance) mayEndWaits(t *token, move Move, version uint64) bool {
	scope := t.parent
	if move == enterElement {
		kind := t.element.Kind
		return kind == bpmn.Throw || kind == bpmn.TerminateEnd || kind == bpmn.CallActivity && !inst.Suspended() && inst.mayCatchAround(scope)
	}
	switch around := scope.element; {
	case t.hearsSince(version), inst.options.terminatesAfter(t.element):
		return true
	case t.item > 0:
		return around.Loop.Until != nil && scope.id <= version
	case around.AdHoc != nil:
		return (around.AdHoc.Until != nil || around.Job != nil) && scope.id <= version
	}
	return scope.parent == nil && scope.children == 1 && len(t.element.Outgoing) == 0 && (scope.hearsSince(version) || inst.Key != inst.Family())
}

// mayCatchAround reports whether an error or an escalation can be caught by a scope, or further out.
func (inst *Instance) mayCatchAround(scope *token) bool {
	for scope != nil && len(scope.element.Handlers) == 0 {
		scope = scope.parent
	}
	return scope != nil || inst.Caller.Instance != 0
}

// hearsSince reports whether t has a wait for a message, a signal or a condition that had opened by some version.
func (t *token) hearsSince(version uint64) bool {
	for w := t.waits; w != nil; w = w.next {
		if w.ID <= version && (w.Kind == MessageWait || w.Kind == SignalWait || w.Kind == ConditionWait) {
			return true
		}
	}
	return false
}

// TakeTurn makes the move that a token has queued. It returns nil if an earlier input or a later repair has dealt with the token.
func (r *Runner) TakeTurn(inst *Instance, c Cause, turn Turn, isLater IsLater) []byte {
	t := inst.running(turn.Token)
	if t == nil || t.children > 0 || t.incident != nil || t.job.key != 0 {
		return nil
	}
	r.begin(inst, &c)
	r.turn = turnSources{turn.Sources, isLater}
	switch turn.Move {
	case enterElement:
		for t.waits != nil { // A migration has taken it for entered.
			r.emit(t.waits.closed())
		}
		r.enter(t)
	case leaveElement:
		r.depart(t)
	case endScope:
		r.settle(t)
	}
	if inst.Version == r.closings.before {
		r.reportWaits()
		return nil
	}
	return r.finish()
}

// doomedScopes has those that the queued turns will end, with true, or only empty, with false. A later modification must put nothing there.
type doomedScopes map[*token]bool

// around reports whether t is within such a scope, and whether within one that will end.
func (d doomedScopes) around(t *token) (isDoomed, ends bool) {
	for ; t != nil && len(d) > 0 && !ends; t = t.parent {
		var found bool
		ends, found = d[t]
		isDoomed = isDoomed || found
	}
	return isDoomed, ends
}

// findDoomedScopes leaves out the turns of some tokens that are about to be terminated.
func (r *Runner) findDoomedScopes(withdrawn []uint64) doomedScopes {
	if !r.inst.Suspended() {
		return nil
	}
	doomed := doomedScopes{}
	withdrawn = slices.Sorted(slices.Values(withdrawn))
	for _, id := range r.host.QueuedTokens(r.inst) {
		_, isWithdrawn := slices.BinarySearch(withdrawn, id)
		switch t := r.inst.running(id); {
		case t == nil || isWithdrawn:
		case t.element.Kind == bpmn.TerminateEnd:
			doomed[t.parent] = t.parent.parent != nil
		case t.element.Kind == bpmn.Throw:
			r.scope.reset(t)
			code, _ := r.evaluateCode("code", t.element.Trigger.Name)
			if c := t.catcher(thrown{kind: t.element.Trigger.Kind, code: code}); c != nil && !c.event.NonInterrupting {
				doomed[c.owner] = doomed[c.owner] || c.event.Kind == bpmn.BoundaryEvent
			}
		default:
			doomed[t] = true
		}
	}
	return doomed
}
