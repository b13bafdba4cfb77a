package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// stuckTerminations returns models in which the terminate end event has an incident until the variable kind is set.
func stuckTerminations() map[string]string {
	models := map[string]string{"the process's end listener": "process: process; listen end =kind" + fmt.Sprintf(watchedProcess, "")}
	for name, clauses := range map[string]string{
		"the first start listener": "; listen start =kind",
		"a later start listener":   "; listen start audit; listen start =kind",
		"the first end listener":   "; listen end =kind",
		"a later end listener":     "; listen end audit; listen end =kind",
		"a listener of each kind":  "; listen start audit; listen end =kind",
	} {
		model := fmt.Sprintf(watchedProcess, clauses)
		models[name] = model
		inner := strings.ReplaceAll(model, "\nstart ->", "\nouter-start ->")
		models[name+" in a subprocess"] = "outer: subProcess" + strings.ReplaceAll(inner, "\n", "\n  ") + "\nstart -> outer"
	}
	return models
}

// completeListeners completes the jobs of the terminate end event, and returns the key of its incident, or zero if it has ended.
func (h *harness) completeListeners() uint64 {
	for {
		t := h.live.newestTokenAt("stop")
		switch {
		case t == nil:
			return 0
		case t.incident != nil:
			return t.incident.key
		}
		h.must(end(h.waitAt("stop"), nil))
	}
}

func (inst *Instance) newestTokenAt(elementID string) (found *token) {
	for _, t := range inst.tokens {
		if t.element.ID == elementID {
			found = t
		}
	}
	return found
}

func TestNothingOutlivesATerminateEndEventWhateverItsIncident(t *testing.T) {
	for name, model := range stuckTerminations() {
		for repair, meanwhile := range map[string]func(*harness){
			"resolved": func(h *harness) { h.must(send("b", "")) },
			"resolved in vain": func(h *harness) {
				h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: h.completeListeners()}))
				h.must(send("b", ""))
			},
			"suspended": func(h *harness) {
				h.must(suspend(false))
				h.must(send("b", ""))
				h.must(suspend(true))
				h.catchUp()
			},
			"migrated": func(h *harness) {
				h.targets = []*bpmn.Process{sketch(h.t, model)}
				req := &api.Migrate{DefinitionKey: 1}
				for _, t := range h.live.tokens {
					req.Mappings = append(req.Mappings, &api.ElementMapping{SourceId: t.element.ID, TargetId: t.element.ID})
				}
				h.must(request((*Runner).Migrate, req))
				h.must(send("b", ""))
			},
		} {
			t.Run(name+"/"+repair, func(t *testing.T) {
				h, _ := started(t, model, `{}`)
				h.must(send("a", ""))
				require.NotZero(t, h.completeListeners())
				meanwhile(h)
				h.must(h.set([]byte(`{"kind":"audit"}`)))
				h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: h.completeListeners()}))
				require.Zero(t, h.completeListeners())
				require.Equal(t, api.State_COMPLETED, h.live.State)
				h.checkHistory()
			})
		}
	}
}

func TestAScopeListensAgainWhenATokenIsMovedAwayFromATerminateEndEvent(t *testing.T) {
	for _, listener := range []string{"=kind", "audit"} {
		t.Run(listener, func(t *testing.T) {
			h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen end "+listener), `{}`)
			h.must(send("a", ""))
			require.Zero(t, count(h.must(send("b", "")), "JOB_CREATED"))
			move := &api.Modify{Activate: []*api.Activation{{ElementId: "a"}}}
			h.refuses(request((*Runner).Modify, move), api.Code_INVALID_STATE)
			move.Terminate = []*api.Termination{{ElementId: "stop"}}
			require.Equal(t, 1, count(h.must(request((*Runner).Modify, move)), "MESSAGE_CONSUMED"))
			h.waitAt("note")
			h.checkHistory()
		})
	}
}

func TestAScopeListensDuringTheStartListenerOfATerminateEndEventThatATokenIsMovedTo(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen start audit; listen end audit"), `{}`)
	h.must(send("a", ""))
	h.must(end(h.waitAt("stop"), nil))
	h.must(request((*Runner).Modify, &api.Modify{Activate: []*api.Activation{{ElementId: "stop"}}, Terminate: []*api.Termination{{ElementId: "stop"}}}))
	require.Equal(t, 1, count(h.must(send("b", "")), "JOB_CREATED"))
	require.Zero(t, h.completeListeners())
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

// The message b closes its wait as it is postponed, and lapses because a has left nothing to interrupt. The writes behind it put off the completion.
func TestAModificationDoesNotReviveAProcessWhoseInterruptionHasLapsed(t *testing.T) {
	r := NewRunner(quietHost{})
	c := Cause{Time: epoch}
	inst := New(testKey, sketch(t, `
a: receiveTask; message a k
abort: eventSubProcess
  on: startEvent; message b k
  note: serviceTask; job note
  on -> note
start -> a -> end`))
	must := func(in input) {
		_, _, refusal := in(r, inst, c)
		require.Nil(t, refusal)
	}
	r.Start(inst, testDefinition, c, &api.Start{})
	must(suspend(false))
	must(send("a", ""))
	must(send("b", ""))
	for i := range stepWork / elementWork {
		must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: fmt.Appendf(nil, `{"a":%d}`, i)}))
	}
	must(suspend(true))
	for len(inst.backlog.interruptions) > 0 {
		r.FireTimer(inst, c, inst.pause.ID)
	}
	require.Equal(t, api.State_ACTIVE, inst.State)
	require.False(t, inst.Awaits(MessageWait))
	_, refusal := r.Modify(inst, c, &api.Modify{Activate: []*api.Activation{{ElementId: "a"}}})
	require.NotNil(t, refusal, "the process would go on, and b could not interrupt it")
	require.Equal(t, api.Code_INVALID_STATE, refusal.Code)
}
