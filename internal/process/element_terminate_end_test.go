package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// watchedProcess starts an event subprocess for each b, until a ends the process.
const watchedProcess = `
a: receiveTask; message a k
stop: endEvent; terminate%s
trip: subProcess
  travel: serviceTask; job travel
  inner-start -> travel
abort: boundaryEvent; on trip; message b k
watch: eventSubProcess
  on: startEvent; message b k; non-interrupting
  note: serviceTask; job note
  on -> note
start -> a -> stop
start -> trip`

func TestNoEventSubprocessStartsDuringTheListenerOfATerminateEndEvent(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen end audit"), `{}`)
	h.must(send("a", ""))
	h.must(send("b", ""))
	h.must(end(h.waitAt("stop"), nil))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

func TestNoEventSubprocessOutlivesATerminateEndEventWithAnIncident(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, "; listen end =kind"), `{}`)
	h.must(send("a", ""))
	incident := h.live.newestToken().incident.key
	h.must(send("b", ""))
	h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: []byte(`{"kind":"audit"}`)}))
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: incident}))
	h.must(end(h.waitAt("stop"), nil))
	require.Equal(t, api.State_COMPLETED, h.live.State)
	h.checkHistory()
}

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

// The instance is suspended after its terminate end event, and so cannot complete.
func TestAModificationDoesNotReviveAProcessWhoseEventSubprocessesHaveStopped(t *testing.T) {
	h, _ := started(t, fmt.Sprintf(watchedProcess, ""), `{}`)
	h.must(suspend(false))
	h.must(move("a", "stop"))
	require.Equal(t, api.State_ACTIVE, h.live.State)
	h.refuses(request((*Runner).Modify, &api.Modify{Activate: []*api.Activation{{ElementId: "a"}}}), api.Code_INVALID_STATE)
}
