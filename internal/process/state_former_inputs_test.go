package process

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAMigratedJobHasTheSecretsOfTheMappingsThatWereEvaluated(t *testing.T) {
	const model = "book: serviceTask; job book; input text =%s%s\nstart -> book -> end"
	for _, listener := range []string{"", "; listen start audit"} {
		for source, want := range map[string][]string{"camunda.secrets.OLD": {"OLD"}, "name": nil} {
			h, _ := started(t, fmt.Sprintf(model, source, listener), `{"name":"camunda.secrets.NEW"}`)
			h.migrateTo(fmt.Sprintf(model, "camunda.secrets.NEW", listener), "book")
			if listener != "" {
				h.must(end(h.waitAt("book"), nil))
			}
			for _, inst := range []*Instance{h.live, h.restore(h.live.Snapshot())} {
				var names []string
				for _, secret := range inst.Job(h.waitAt("book").Key, nil).SecretInputs {
					names = append(names, secret.Names...)
				}
				require.Equal(t, want, names, source+listener)
			}
		}
	}
}

func TestInputsThatAreEvaluatedAfterAMigrationHaveTheNewSecrets(t *testing.T) {
	h, _ := started(t, "book: serviceTask; job book; input text =assert(1, false)\nstart -> book -> end", "")
	h.migrateTo("book: serviceTask; job book; input text =camunda.secrets.NEW\nstart -> book -> end", "book")
	h.must(request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: h.live.tokens[0].incident.key}))
	require.Equal(t, []string{"NEW"}, h.live.Job(h.waitAt("book").Key, nil).SecretInputs[0].Names)
}

func TestAHeldThrowSendsWhatItEvaluatedBeforeAMigration(t *testing.T) {
	const model = "work: serviceTask; job work\nthrow: intermediateThrowEvent; signal closed; input %s\nstart -> work -> throw -> end"
	h, _ := started(t, fmt.Sprintf(model, `port ="Oslo"`), `{"customer":{"iban":"NO93"}}`)
	h.must(suspend(false))
	h.must(end(h.waitAt("work"), nil))
	h.migrateTo(fmt.Sprintf(model, "customer =customer.name"), "throw")
	require.JSONEq(t, `{"port":"Oslo"}`, string(h.live.tokens[0].mappedInputs()))
	require.JSONEq(t, `{"port":"Oslo"}`, string(h.restore(h.live.Snapshot()).tokens[0].mappedInputs()))
}

func TestATerminatedInstanceWhoseEndIsHeldIsNotMigrated(t *testing.T) {
	const model = "pack: serviceTask; job pack\nship: serviceTask; job ship\nstart -> pack -> ship -> end\n"
	h := newHarness(t, sketch(t, model))
	h.terminateAfter = []string{"pack"}
	h.start(nil)
	h.must(suspend(false))
	h.targets = []*bpmn.Process{sketch(t, model+recalls)}
	runner := NewRunner(IdleHost{}) // The harness takes a terminated instance without a wait for stuck.
	_, refusal := runner.CompleteJob(h.live, Cause{}, &api.CompleteJob{JobKey: h.waitAt("pack").Key})
	require.Nil(t, refusal)
	require.True(t, h.live.Terminating())
	_, refusal = runner.Migrate(h.live, Cause{}, migrationBy())
	require.NotNil(t, refusal)
	require.Equal(t, api.Code_INVALID_STATE, refusal.Code)
}
