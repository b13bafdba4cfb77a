package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

func TestCallsAtTheirLimits(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	ctx := boundedContext(t)
	engine, err := client.Dial(c.GRPCAddresses())
	require.NoError(t, err)
	defer engine.Close()
	sketch := func(id, text string) string { return string(bpmntest.Sketch(id, text)) }
	d.must(deployment(
		sketch("double", "times: scriptTask; script twice =2 * item\nstart -> times -> end"),
		sketch("wide", "call: callActivity; call double propagateAllParentVariables false; each item =items; collect all =twice\n"+
			"add: scriptTask; script total =sum(all)\nstart -> call -> add -> end"),
		sketch("review", "check: userTask; with userTask\nstart -> check -> end"),
		sketch("heavy", "gather: userTask; with userTask\ncall: callActivity; call review\nstart -> gather -> call -> end"),
	))

	// A multi-instance of the most items, each with a child.
	wide, err := engine.Start(ctx, client.StartRequest{ProcessID: "wide", Variables: fmt.Appendf(nil, `{"items":[1%s]}`, strings.Repeat(",1", 9999))})
	require.NoError(t, err)
	ended, err := engine.Await(ctx, wide.InstanceKey, "total")
	require.NoError(t, err)
	require.JSONEq(t, `{"total":20000}`, string(ended.Variables))
	require.Len(t, d.census(), 10_001)

	// Nearly all the variables that an instance may have go down, and come up again.
	heavy, err := engine.Start(ctx, client.StartRequest{ProcessID: "heavy"})
	require.NoError(t, err)
	for n := range 4 {
		large := map[string]string{fmt.Sprint("part", n): strings.Repeat("x", 1000<<10)}
		require.NoError(t, engine.SetVariables(ctx, client.SetVariablesRequest{ScopeKey: heavy.InstanceKey, Variables: large}))
	}
	finish := func(instance rest.Key, variables object) {
		task := int64(d.waitOf(instance, "USER_TASK").Key)
		require.NoError(t, engine.CompleteUserTask(ctx, client.CompleteUserTaskRequest{UserTaskKey: task, Variables: variables}))
		done, err := engine.UserTask(ctx, task)
		require.NoError(t, err)
		require.Equal(t, "COMPLETED", done.State)
	}
	parent := rest.Key(heavy.InstanceKey)
	finish(parent, object{})
	await(t, "the child has started", func() bool { return d.waitOf(parent, "CHILD").Key != 0 })
	child := d.waitOf(parent, "CHILD").Key
	require.Equal(t, parent, rest.Key(d.instance(child).ParentProcessInstanceKey))
	finish(child, object{"verdict": "good"})
	ended, err = engine.Await(ctx, heavy.InstanceKey, "verdict")
	require.NoError(t, err)
	require.JSONEq(t, `{"verdict":"good"}`, string(ended.Variables))
}
