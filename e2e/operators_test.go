package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/testing/localcluster"
)

func useOperatorRoutes(d endpoint) {
	o := order{ref: "held", hold: "PT1H"}
	start := func() request {
		return post(object{"processDefinitionId": "order", "variables": o.variables()}, "/v2/process-instances")
	}
	key := answer[rest.Started](d, start()).ProcessInstanceKey
	becomes := func(state string) {
		await(d.t, "the instance is "+state, func() bool { return d.instance(key).State == state })
	}
	d.must(post(nil, "/v2/process-instances/%d/suspension", key))
	require.NotEmpty(d.t, d.instance(key).SuspendedDate)
	d.must(post(nil, "/v2/process-instances/%d/resumption", key))

	index := object{"processDefinitionId": "order", "variable": "ref"}
	d.must(post(index, "/api/v1/variable-indexes"))
	filter := object{"filter": object{"variables": []object{{"name": "ref", "value": `"held"`}}}}
	d.must(post(filter, "/v2/process-instances/suspension"))
	becomes("SUSPENDED")
	d.must(post(filter, "/v2/process-instances/resumption"))
	becomes("ACTIVE")

	process := object{"processDefinitionId": "order", "includeProcessInstances": true}
	suspended := answer[rest.ProcessSuspension](d, post(process, "/v2/process-definitions/suspension")).ProcessDefinitions[0]
	require.Equal(d.t, "SUSPENDED", suspended.Outcome)
	definition := read[rest.ProcessDefinition](d, "/v2/process-definitions/%d", suspended.ProcessDefinitionKey)
	require.Equal(d.t, []any{"SUSPENDED", []string{"ref"}}, []any{definition.State, definition.IndexedVariables})
	require.Contains(d.t, d.send(start()).body, "is suspended")
	becomes("SUSPENDED")
	d.must(post(process, "/v2/process-definitions/resumption"))
	becomes("ACTIVE")
	d.must(post(index, "/api/v1/variable-indexes/deletion"))

	require.Empty(d.t, read[rest.Identity](d, "/api/v1/caller").Name)
	var actions []string
	for _, entry := range read[rest.AuditLog](d, "/api/v1/audit-log").Entries[:4] {
		actions = append(actions, entry.Action)
	}
	require.Equal(d.t, []string{"DROP_INDEX", "RESUME", "SUSPEND", "CREATE_INDEX"}, actions)
	d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
}

func TestTheCommandsOfAnOperatorAreRecordedUnderTheirTokensName(t *testing.T) {
	t.Parallel()
	tokens := t.TempDir() + "/tokens"
	tokenOf := func(name string) string {
		token, err := auth.AddToken(tokens, name, api.RoleAdmin, time.Time{})
		require.NoError(t, err)
		return "--token=" + token
	}
	ada := tokenOf("ada")
	bob := tokenOf("bob")
	d := launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--tokens", tokens}}).endpoint(0)
	d.run("deploy", ada, "testdata/order.bpmn")
	start := d.run("start", ada, "order", "--json", "--variables", `{"ref": "o-1", "queue": "q", "count": 3, "hold": "PT1H"}`)
	key := fmt.Sprint(decode[rest.Started](t, start).ProcessInstanceKey)

	d.run("index", "create", bob, "order", "ref")
	require.Regexp(t, `1 +ref`, d.run("index", "list", bob, "order"))
	d.run("suspend", bob, key)
	require.Regexp(t, key+` +order +1 +SUSPENDED`, d.run("instances", bob, "--variable", "ref=o-1"))
	require.Regexp(t, `COMPLETED .* ada`, d.run("resume", ada, "--process", "order", "--wait"))
	d.run("cancel", bob, key)
	require.Regexp(t, `(?s)INSTANCE_SUSPENDED +by bob.*INSTANCE_RESUMED +by ada.*INSTANCE_TERMINATED +by bob`, d.run("journal", bob, key))
	require.Regexp(t, `(?s)bob +CREATE_INDEX +variable ref of process order.*ada +DEPLOY +process order version 1`, d.run("audit", bob))
}
