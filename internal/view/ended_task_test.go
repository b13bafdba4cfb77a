package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestTheVariablesOfAnEndedTaskAreThoseAtItsEnd(t *testing.T) {
	const inspection = 3
	f := newFixture(t)
	f.deploy(inspection, "inspection", bpmntest.Sketch("inspection", `
		look: userTask; with userTask; input pallet =pallet + 1
		ship: serviceTask; job ship
		start -> look -> ship`))
	key := f.start(inspection, "", `{"pallet":7}`)
	task := f.find(api.Search_USER_TASKS)[0].UserTask.Key
	variables := func(kind api.Search_Kind, more ...*api.Condition) (all []string) {
		for _, item := range f.find(kind, append(more, is(api.FieldUserTaskKey, task))...) {
			all = append(all, item.Variable.Name+"="+string(item.Variable.Value))
		}
		return all
	}
	f.must(f.command(&api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: &api.CompleteUserTask{UserTaskKey: task, Variables: []byte(`{"sound":true}`)}}}))
	f.setVariables(key, `{"later":1}`)
	f.cancel(key)

	require.Equal(t, []string{"pallet=7", "sound=true", "pallet=8"}, variables(api.Search_TASK_VARIABLES))
	require.Equal(t, []string{"sound=true", "pallet=8"}, variables(api.Search_EFFECTIVE_TASK_VARIABLES))
	require.Empty(t, variables(api.Search_TASK_VARIABLES, (&api.Scope{Processes: []string{"order"}}).Condition()))
}
