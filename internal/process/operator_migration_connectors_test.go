package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var scanHook = ct.Fields{"inbound.type": "io.camunda:webhook:1", "inbound.context": "scan", "correlationKeyExpression": "=request.body.parcel"}

func withConnectors(t *testing.T, id string, hold ct.Element) *bpmn.Process {
	model, err := bpmn.ParseProcess("m.bpmn", id, ct.Process(id, ct.Start("", nil), hold))
	require.NoError(t, err)
	return model
}

func TestAProposalNamesWhatAMigrationRefusesForAConnector(t *testing.T) {
	from := withConnectors(t, "p", ct.Hold("scan", scanHook))
	both := withConnectors(t, "p", ct.Hold("scan", scanHook).And("second", "other", scanHook))
	for name, c := range map[string]struct {
		to      *bpmn.Process
		chosen  []*api.ElementMapping
		refusal string
	}{
		"another message":        {withConnectors(t, "p", ct.Hold("other", scanHook)), nil, "twice or late"},
		"another process":        {withConnectors(t, "q", ct.Hold("scan", scanHook)), nil, "both wait for the inputs"},
		"a mapping to a sibling": {both, []*api.ElementMapping{{SourceId: "on-scan", TargetId: "second"}}, "an empty target"},
		"a further event":        {both, nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			proposal, _ := ProposeMigration(from, c.to, &api.ProposeMigration{Chosen: c.chosen})
			h := newHarness(t, from)
			h.targets = []*bpmn.Process{c.to}
			h.businessID = ""
			h.start([]byte(`{"parcel":"a"}`))
			_, refusal := h.do(func(r *Runner, inst *Instance, cause Cause) (*Instance, []byte, *Refusal) {
				step, refusal := r.Migrate(inst, cause, &api.Migrate{DefinitionKey: 1, Mappings: c.chosen, MapUnchanged: true})
				return inst, step, refusal
			})
			if c.refusal == "" {
				require.Nil(t, refusal)
				require.Empty(t, proposal.Refusals)
				return
			}
			require.Contains(t, refusal.Detail, c.refusal)
			require.Equal(t, []string{refusal.Detail}, proposal.Refusals)
		})
	}
}

func TestEachInputThatWasNotMappedHasAnIncidentThoughItsPathWasDeferred(t *testing.T) {
	const inputs = 40
	h := newHarness(t, withConnectors(t, "p", ct.Hold("scan", scanHook)))
	h.loadLimit = 12
	h.start([]byte(`{"parcel":"a"}`))
	var unmapped, deferred int
	count := func(events []*api.Event) {
		for _, e := range events {
			unmapped += int(bit(e.Type == "INCIDENT_RAISED" && e.Name == ioMappingError))
			deferred += int(bit(e.Type == "PATH_DEFERRED"))
		}
	}
	for n := range uint64(inputs) {
		count(h.must(func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
			failed := Message{Key: n + 1, Name: "scan", CorrelationKey: "a", Variables: []byte(`{"millraceInput":{}}`), Failure: "it fails"}
			return inst, r.Correlate(inst, c, inst.oldestMessageWait("scan").ID, failed), nil
		}))
	}
	require.NotZero(t, deferred)
	for i := 0; h.live.HasOwnIncident() && i < 4*inputs; i++ {
		repair := new(api.Modify)
		var holder uint64
		for _, token := range h.live.tokens {
			if token.isPlaceholder() {
				holder = token.incident.key
			} else if token.incident != nil {
				repair.Terminate = append(repair.Terminate, &api.Termination{ElementInstanceKey: token.key})
			}
		}
		count(h.must(func(r *Runner, inst *Instance, c Cause) (_ *Instance, step []byte, refusal *Refusal) {
			if len(repair.Terminate) > 0 { // This makes room.
				step, refusal = r.Modify(inst, c, repair)
			} else {
				step, refusal = r.ResolveIncident(inst, c, &api.ResolveIncident{IncidentKey: holder})
			}
			return inst, step, refusal
		}))
	}
	require.False(t, h.live.HasOwnIncident())
	require.Equal(t, inputs, unmapped)
	require.NotContains(t, string(h.live.Snapshot()), "millraceInput")
}
