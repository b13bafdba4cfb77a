package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Most tokens are explained by a wait or an incident, or by the tokens inside them. This file shows the others to readers.

// isOptional reports whether the wait's token goes on without it, as with a boundary event or an event subprocess.
func (w *Wait) isOptional() bool {
	return w.element != nil && w.element != w.token.element && w.token.element.Kind != bpmn.EventGateway
}

// describeIdleTokens needs all tokens to be in memory.
func (inst *Instance) describeIdleTokens() (idle []*api.Wait) {
	for _, t := range inst.tokens {
		w := t.neededWait()
		if t.incident != nil || t.hasChildTokens() || len(t.joined) > 0 || w != nil && !w.Pending {
			continue
		}
		shown := &api.Wait{Kind: "UNKNOWN", ElementId: t.element.ID, ElementInstanceKey: t.shownKey(), Key: t.key}
		switch {
		case w != nil:
			shown.Kind = "SUBSCRIPTION"
			shown.Name = w.Name
		case t.termination.awaited > 0:
			shown.Kind = "TERMINATION"
		case inst.Running():
			shown.Kind = "RUN"
		case t.element.AdHoc != nil && !t.interrupted && !t.finished:
			shown.Kind = "ACTIVATION"
		}
		idle = append(idle, shown)
	}
	return idle
}

// neededWait returns a wait whose end would move t on, or nil. It prefers one that is open.
func (t *token) neededWait() (needed *Wait) {
	for w := t.waits; w != nil; w = w.next {
		if !w.isOptional() && (needed == nil || needed.Pending) {
			needed = w
		}
	}
	return needed
}
