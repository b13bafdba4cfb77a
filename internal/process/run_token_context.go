package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// A TokenContext is the causal context of one token, as far as it goes beyond that of the step which moves the token.
// Only the host can read it. It is empty for most tokens.
//
// The problem: an input can be taken after a later one, as when an outage has delayed a child's result. The host lets the waits
// that it leads to count from its own time. But a token that has passed a join on the way could not have got there so early.
//
// The invariant: a token's context includes all that it has had to wait for. That is the other tokens at a join or at the end of a
// scope, a message in the inbox, the write that made its condition true, and the repair that moved it.
// Token contexts are no part of the journal, so the host keeps them between steps.
type TokenContext string

// A JoinPoint is a place at which one token may have to wait for another.
type JoinPoint struct {
	// Scope is the version that began a scope, put a message in the inbox or opened a ConditionWait.
	Scope uint64
	// Join is the index of a gateway or of a conditional event, or zero.
	Join int
}

// TokenContexts is the part of a Host that keeps them.
type TokenContexts interface {
	// ArriveAtJoin adds the context of a token to a join point, and returns that of all which have come. The last one ends the join point.
	ArriveAtJoin(inst *Instance, at JoinPoint, own TokenContext, isLast bool) TokenContext
	// MergeContexts returns the context of a token that has had to wait for two others.
	MergeContexts(a, b TokenContext) TokenContext
	// ContextOfStep adds the cause of the running step to a context, if the rest of the run may have an earlier one.
	ContextOfStep(inst *Instance, own TokenContext) TokenContext
	// SaveContexts stores those of the tokens that a step leaves on flows, in order. They are nil if all are empty.
	SaveContexts(inst *Instance, tokenContexts []TokenContext)
	// ContextOfEvent returns that of a result which cluster version 1 has postponed.
	ContextOfEvent(inst *Instance, version uint64) TokenContext
	// SavedContexts returns what SaveContexts has stored.
	SavedContexts(inst *Instance) []TokenContext
}

// TokenContext returns that of the token which the running step is moving. After a step that has completed its instance, it returns that of the end.
func (r *Runner) TokenContext() TokenContext { return r.closings.tokenContext }

// arriveAtJoin is called as a token comes to a join point.
func (r *Runner) arriveAtJoin(scope uint64, join *bpmn.Element, isLast bool) TokenContext {
	at := JoinPoint{Scope: scope}
	if join != nil {
		at.Join = join.Index
	}
	return r.host.ArriveAtJoin(r.inst, at, r.closings.tokenContext, isLast)
}

// withContext moves a token that has another context than the present one.
func (r *Runner) withContext(tokenContext TokenContext, move func()) {
	outer := r.closings.tokenContext
	r.closings.tokenContext = tokenContext
	move()
	r.closings.tokenContext = outer
}

// contextAt returns the context with which a token enters the target of its flow.
func (r *Runner) contextAt(a arrival) (tokenContext TokenContext) {
	gateway := a.flow.Target
	if len(gateway.Incoming) < 2 || gateway.Kind != bpmn.ParallelGateway && gateway.Kind != bpmn.InclusiveGateway {
		return a.tokenContext
	}
	r.withContext(a.tokenContext, func() { tokenContext = r.arriveAtJoin(a.scope.id, gateway, !a.mustJoin()) })
	return tokenContext
}

// contextAfter returns the context with which a token leaves a wait, whose event has a context of its own.
func (r *Runner) contextAfter(w *Wait, event TokenContext) TokenContext {
	if w.ID > r.closings.before {
		return r.host.MergeContexts(r.closings.tokenContexts[w.ID], event)
	}
	return r.host.MergeContexts(r.host.ContextOfWait(r.inst, w), event)
}

// deferredCheck is where the context of a write waits for the check that a later step makes.
func (w *Wait) deferredCheck() JoinPoint { return JoinPoint{Scope: w.ID, Join: w.element.Index} }

// endMatters reports whether anything follows from the end of the instance.
func (inst *Instance) endMatters() bool {
	return inst.Caller.Instance != 0 || inst.StartCorrelationKey != ""
}

// loadContexts begins a step of a paused instance. Tokens leave their flows only in steps, so they are as they were kept.
func (r *Runner) loadContexts() {
	kept := r.host.SavedContexts(r.inst)
	r.hadContexts = len(kept) > 0
	for n := range r.inst.arrivals {
		a := &r.inst.arrivals[n]
		a.tokenContext = ""
		a.isNew = false
		if len(kept) == len(r.inst.arrivals) {
			a.tokenContext = kept[n]
		}
	}
}

// saveContexts ends a step.
func (r *Runner) saveContexts() {
	var tokenContexts []TokenContext
	widened := map[TokenContext]TokenContext{}
	for n, a := range r.inst.arrivals {
		if a.isNew {
			if _, known := widened[a.tokenContext]; !known {
				widened[a.tokenContext] = r.host.ContextOfStep(r.inst, a.tokenContext)
			}
			a.tokenContext = widened[a.tokenContext]
		}
		if a.tokenContext != "" && tokenContexts == nil {
			tokenContexts = make([]TokenContext, len(r.inst.arrivals))
		}
		if tokenContexts != nil {
			tokenContexts[n] = a.tokenContext
		}
	}
	if tokenContexts != nil || r.hadContexts {
		r.host.SaveContexts(r.inst, tokenContexts)
	}
}
