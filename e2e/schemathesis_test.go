//go:build clients

package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

var fuzzFor = flag.Int("schemathesis-seconds", 0, "how long to try random requests (default: a few, the same each time)")

const reviewModel = `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0">
  <process id="review" isExecutable="true">
    <startEvent id="begin"/>
    <sequenceFlow id="next" sourceRef="begin" targetRef="look"/>
    <userTask id="look"><extensionElements><zeebe:userTask/></extensionElements></userTask>
  </process>
</definitions>`

// The other statuses from 500 up are answers that the API documents. Keys and names are
// mostly those of things that exist, or nearly every request would end in a 404.
const schemathesisConfig = `
request-timeout = 90
warnings = false
dictionaries.keys.values = %s
dictionaries.shards.values = ["0", "1", "2", "3"]
dictionaries.names.values = ["order", "review", "q", "paid", "pack", "pay", "hold", "look", "recall-q"]
generation.dictionaries.string = { dictionary = "names", probability = 0.2 }

[parameters]
"path.key" = { dictionary = "keys", probability = 0.8 }
"path.id" = { dictionary = "shards", probability = 0.8 }
"body.processDefinitionId" = { dictionary = "names", probability = 0.8 }
"body.requestTimeout" = 1

[checks]
enabled = false
not_a_server_error = { enabled = true, expected-statuses = ["2xx", "4xx", 501, 503, 504] }
status_code_conformance.enabled = true
content_type_conformance.enabled = true
response_schema_conformance.enabled = true
`

// furnish makes instances, jobs, incidents, user tasks, messages and signals, and returns their keys.
func (d endpoint) furnish() (all []rest.Key) {
	for _, deployed := range answer[rest.Deployment](d, deployment(reviewModel)).Deployments {
		all = append(all, deployed.ProcessDefinition.ProcessDefinitionKey)
	}
	for i := range 6 {
		o := order{ref: fmt.Sprint("o-", i), queue: "q"}
		working := d.start(o)
		stuck := answer[rest.Started](d, post(object{"processDefinitionId": "order"}, "/v2/process-instances")).ProcessInstanceKey
		review := answer[rest.Started](d, post(object{"processDefinitionId": "review"}, "/v2/process-instances")).ProcessInstanceKey
		all = append(all, working, d.waitOf(working, "JOB").Key, stuck, d.waitOf(stuck, "INCIDENT").Key, review, d.waitOf(review, "USER_TASK").Key,
			answer[struct{ MessageKey rest.Key }](d, o.payment(nil)).MessageKey,
			answer[struct{ SignalKey rest.Key }](d, post(object{"signalName": "other"}, "/v2/signals/broadcast")).SignalKey)
	}
	return all
}

func TestSchemathesisFindsNo500(t *testing.T) {
	t.Parallel()
	c := found(t, 3, "--backup-dir", t.TempDir(), "--documents", t.TempDir())
	dir := t.TempDir()
	keys, err := json.Marshal(c.endpoint(0).furnish())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "schemathesis.toml"), fmt.Appendf(nil, schemathesisConfig, keys), 0o600))
	program, err := filepath.Abs("../.clients/schemathesis/bin/schemathesis")
	require.NoError(t, err)
	args := []string{"run", "http://" + c.Nodes[0].HTTP + "/openapi.json"}
	if *fuzzFor > 0 {
		args = append(args, "--max-time", fmt.Sprint(*fuzzFor))
	} else {
		args = append(args, "--max-examples", "10", "--generation-deterministic", "--phases", "coverage,fuzzing")
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "no_proxy=*")
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	require.Regexp(t, `\d{3,} generated`, string(output))
	c.digests()
}
