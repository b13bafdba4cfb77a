package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/auth"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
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

func TestAnOperatorMendsAnInstanceAndDoesItsTasksFromTheCommandLine(t *testing.T) {
	t.Parallel()
	const sketch = `
weigh: serviceTask; job =kind; input kind =kinds[1]
routine: userTask; with userTask; with priorityDefinition priority 10
urgent: userTask; with userTask; with priorityDefinition priority 90
start -> weigh
start -> routine
start -> urgent`
	d, _, _ := launchDev(t)
	deploy := func(sketch string) string {
		deployed := answer[rest.Deployment](d, deploymentOf(file{"claim.bpmn", bpmntest.Sketch("claim", sketch)}))
		return fmt.Sprint(deployed.Deployments[0].ProcessDefinition.ProcessDefinitionKey)
	}
	deploy(sketch)
	instance := decode[rest.Started](t, d.run("start", "claim", "--json", "--business-id", "C-1")).ProcessInstanceKey
	key := fmt.Sprint(instance)
	require.Len(t, strings.Fields(d.run("flows", key)), 3)

	require.Regexp(t, `1 +claim +1 +weigh +the job type`, d.run("incidents"))
	d.run("variables", "set", key, "--variables", `{"kinds": ["scales"]}`)
	d.run("incidents", "resolve", fmt.Sprint(d.waitOf(instance, "INCIDENT").Key))
	require.Equal(t, "No incidents\n", d.run("incidents"))
	scope := fmt.Sprint(d.waitOf(instance, "JOB").ElementInstanceKey)
	d.run("variables", "set", scope, "--variables", `{"kinds": 2}`)
	require.Regexp(t, `(?s)`+key+` +kinds +\["scales"\].*`+scope+` +kinds +2`, d.run("variables", key))

	tasks := decode[struct{ Items []rest.UserTask }](t, d.run("tasks", "--json")).Items
	require.Equal(t, []string{"urgent", "routine"}, []string{tasks[0].ElementID, tasks[1].ElementID})
	task := fmt.Sprint(tasks[0].UserTaskKey)
	d.run("tasks", "claim", task, "ada")
	require.Contains(t, d.refuses("tasks", "claim", task, "bob"), "already assigned")
	require.Regexp(t, task+` .*90 +ada +claim +C-1\n$`, d.run("tasks", "--assignee", "ada"))
	d.run("tasks", "release", task)
	require.Equal(t, "No tasks\n", d.run("tasks", "--assignee", "ada"))
	d.run("tasks", "complete", task, "--variables", `{"approved": true}`)
	require.Regexp(t, `approved +true`, d.run("variables", key))

	d.run("modify", key, "--terminate", "weigh,routine", "--activate", "urgent")
	d.run("migrate", key, "--to", deploy("later: userTask; with userTask\nstart -> later"), "--map", "urgent=later")
	require.Regexp(t, `(?s)claim version 2.*USER_TASK at later[^\n]*\n$`, d.run("instances", key))
}
