package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAClusterThatTheLastReleaseHasHaltedComesBackByAnUpgrade(t *testing.T) {
	t.Parallel()
	c := foundWith(t, earlierBuilds(t), 3, "--cores", "1")
	d := c.endpoint(0)
	d.must(deployment(string(bpmntest.Sketch("slip", `work: serviceTask; job work
visit: serviceTask; job visit; each port =camunda.env.ports
start -> work -> visit -> end`))))
	bystander := order{ref: "kept"}
	bystanderKey := d.start(bystander)
	key := answer[struct{ ProcessInstanceKey rest.Key }](d, post(object{"processDefinitionId": "slip"}, "/v2/process-instances")).ProcessInstanceKey
	result := completion(d.waitOf(key, "JOB").Key)
	require.False(t, d.try(result).final())
	for _, n := range c.Nodes {
		await(t, n.Name+" has halted", func() bool { return bytes.Contains(c.log(n), []byte("this replica has halted")) })
	}

	for _, n := range c.Nodes {
		require.NoError(t, n.Stop())
		require.NoError(t, os.Truncate(n.LogFile, 0)) // Any later panic fails the test.
		n.Binary = binary
		require.NoError(t, n.Start())
	}
	c.awaitVersion(record.ClusterVersion, c.Nodes...)

	d.waitOf(key, "INCIDENT")
	d.must(result)
	require.Equal(t, 1, causedBy(d.journal(key), result.id))
	d.finish(bystanderKey, bystander)
}
