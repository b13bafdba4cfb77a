package check

import (
	"net/http"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// isChild reports whether a call activity started the instance.
func (in *instance) isChild() bool {
	return len(in.steps) > 1 && in.steps[1].Type == record.CallReceived
}

func (h *history) children() []*instance { return where(h.instances, (*instance).isChild) }

// parentOf returns nil if the parent that a child names has no journal.
func (h *history) parentOf(child *instance) *instance { return h.byKey[child.steps[1].Key] }

// announcements returns the steps in which a parent learnt of the child of a call.
func (call *wait) announcements() []*step {
	return where(call.opened.in.steps, func(s *step) bool {
		return s.Type == record.ChildStarted && s.Version > call.opened.Version && (call.closed == nil || s.Version < call.closed.Version)
	})
}

// childOf returns nil unless the parent has learnt of a child.
func (h *history) childOf(call *wait) *instance {
	if news := call.announcements(); len(news) > 0 {
		return h.byKey[news[0].Key]
	}
	return nil
}

// callsOf returns the calls that can have started a child: the one that names it, or else all that name none.
func (h *history) callsOf(child *instance) []*wait {
	parent := h.parentOf(child)
	if parent == nil {
		return nil
	}
	calls := parent.waitsOpenedBy(record.ChildRequested)
	if named := where(calls, func(call *wait) bool { return h.childOf(call) == child }); len(named) > 0 {
		return named
	}
	return where(calls, func(call *wait) bool { return len(call.announcements()) == 0 })
}

// callsStartOneChild lets only a call that was interrupted from its own side go without one.
func callsStartOneChild(h *history, t *tally) {
	for _, call := range h.waitsOpenedBy(record.ChildRequested) {
		news := call.announcements()
		child := h.childOf(call)
		interrupted := call.closed != nil && call.closed.Type != record.ChildCompleted && call.closed.Type != record.ErrorCaught
		ok := len(news) == 0 && interrupted || len(news) == 1 && child != nil && child.isChild() && h.parentOf(child) == call.opened.in
		t.expect(ok, call.opened.Time, "%s, closed by %v, has the children %v", call.opened, call.closed, news)
	}
}

func childrenHaveTheirOwnCall(h *history, t *tally) {
	for _, siblings := range groupBy(h.children(), h.parentOf) {
		for _, child := range siblings {
			calls := h.callsOf(child)
			rivals := where(siblings, func(other *instance) bool { return slices.Equal(h.callsOf(other), calls) })
			ok := len(rivals) <= len(calls) && (len(calls) == 1 || h.childOf(calls[0]) == nil) &&
				calls[0].opened.after <= child.steps[0].by && child.started() == calls[0].opened.in.started()
			t.expect(ok, child.steps[0].Time, "%s, with the variables %s, is one of %d children for %d calls of instance %d",
				child.steps[0], child.steps[0].Variables, len(rivals), len(calls), child.steps[1].Key)
		}
	}
}

func resultsReachTheParent(h *history, t *tally) {
	for _, call := range h.waitsOpenedBy(record.ChildRequested) {
		child := h.childOf(call)
		if child == nil {
			continue
		}
		end := child.end()
		if call.closed == nil {
			t.expect(end == nil, call.opened.Time, "%s still waits, after %v", call.opened, end)
		} else if result := call.closed; result.Type == record.ChildCompleted {
			ok := end != nil && end.Type == record.InstanceCompleted && end.after <= result.by && result.Key == child.Key &&
				record.DigestVariables(result.variables()) == record.DigestVariables(child.variablesAt(end.Version))
			t.expect(ok, result.Time, "%s has the result %s of child %d, but child %d ended with %v", result, result.Variables, result.Key, child.Key, end)
		}
	}
}

// throwBelow returns the error that a call's child threw, or else one further down.
func (h *history) throwBelow(call *wait) *step {
	child := h.childOf(call)
	if child == nil {
		return nil
	}
	for _, inner := range child.waitsOpenedBy(record.ChildRequested) {
		if thrown := h.throwBelow(inner); thrown != nil {
			return thrown
		}
	}
	return child.first(func(s *step) bool { return s.Type == record.ThrownToParent })
}

// errorsReachTheParent relies on every outermost call of the models catching them.
func errorsReachTheParent(h *history, t *tally) {
	for _, in := range h.instances {
		calls := in.waitsOpenedBy(record.ChildRequested)
		for _, call := range calls {
			if thrown := h.throwBelow(call); thrown != nil {
				t.expect(call.closed != nil, thrown.Time, "%s still waits, after %s", call.opened, thrown)
			}
		}
		for _, caught := range where(in.steps, func(s *step) bool { return s.Type == record.ErrorCaught }) {
			t.expect(slices.ContainsFunc(calls, func(call *wait) bool {
				thrown := h.throwBelow(call)
				return call.closed == caught && thrown != nil && thrown.after <= caught.by
			}), caught.Time, "%s ends no call whose child had thrown", caught)
		}
	}
}

func noChildIsLeftBehind(h *history, t *tally) {
	for _, child := range h.children() {
		if !slices.ContainsFunc(h.callsOf(child), func(call *wait) bool { return call.closed == nil }) {
			t.expect(child.end() != nil, child.steps[0].Time, "%s is still active, although no call of instance %d is", child.steps[0], child.steps[1].Key)
		}
	}
}

func onlyItsCallTerminatesAChild(h *history, t *tally) {
	for _, child := range h.children() {
		if end := child.end(); end != nil && end.Type == record.InstanceTerminated {
			t.expect(slices.ContainsFunc(h.callsOf(child), func(call *wait) bool { return openUntil(call.closed) <= end.by }),
				end.Time, "%s came while the call of instance %d was open", end, child.steps[1].Key)
		}
	}
	for _, c := range h.Calls {
		if in := h.byKey[c.Target]; c.Op == record.Cancel && in != nil && in.isChild() && c.Conclusive() {
			ended := c.Status == http.StatusNotFound && openUntil(in.end()) <= c.Done
			t.expect(c.Status == http.StatusConflict || ended, c.Done, "the cancellation of the child %d got %s", in.Key, &c.Exchange)
		}
	}
}
