package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestRequestsToDeployedKeysAreKnownAsRepeatsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	c := foundWith(t, earlierBuilds(t), 1, "--cores", "1")
	d := c.endpoint(0)
	d.must(post(object{"tenantId": "acme", "name": "Acme"}, "/v2/tenants"))
	first := map[request]string{}
	for _, tenant := range []string{"<default>", "acme"} {
		deploy := func(id string) rest.Key {
			in := d
			in.tenant = tenant
			type definition struct{ ProcessDefinitionKey rest.Key }
			type deployed struct{ ProcessDefinition definition }
			model := string(bpmntest.Sketch(id, "work: serviceTask; job work\nstart -> work -> end"))
			return answer[struct{ Deployments []deployed }](in, deployment(model)).Deployments[0].ProcessDefinition.ProcessDefinitionKey
		}
		plan := object{"targetProcessDefinitionKey": deploy("target"), "mappingInstructions": []object{{"sourceElementId": "work", "targetElementId": "work"}}}
		for _, r := range []request{
			post(object{"filter": object{"processDefinitionId": "target"}, "migrationPlan": plan}, "/v2/process-instances/migration"),
			post(object{"processDefinitionKey": deploy("paused"), "includeProcessInstances": true}, "/v2/process-definitions/suspension"),
			post(object{}, "/v2/resources/%d/deletion", deploy("unused")),
		} {
			first[r] = d.must(r).body
		}
	}

	c.replace(c.Nodes[0], binary, "--cores", "1")
	c.awaitVersion(record.ClusterVersion, c.Nodes...)
	for r, body := range first {
		require.JSONEq(t, body, d.must(r).body, r.path)
	}
}
