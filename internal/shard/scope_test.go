package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestAClerksQueuedRequestIsJudgedAgainInItsTurn(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `fork: parallelGateway
review: userTask; with userTask; with assignmentDefinition candidateGroups desk
wait: receiveTask; message news =ref
start -> fork -> review
fork -> wait`)
	// Requests queue until the shard of the message's key has answered.
	ref := "a"
	for c.owner(keys.SlotOf(testSalt, ref)) == c.owner(keys.SlotOf(testSalt, "home")) {
		ref += "a"
	}
	key := c.must("s", "home", &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "p", Variables: fmt.Appendf(nil, `{"ref":%q}`, ref)}}})
	waits := c.describe(key).Waits
	task := waits[slices.IndexFunc(waits, func(w *api.Wait) bool { return w.Kind == "USER_TASK" })].Key
	for _, clerk := range []string{"ada", "bob"} {
		claim := c.command(clerk, "", &api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: &api.AssignUserTask{UserTaskKey: task, Assignee: clerk}}})
		claim.Scope = &api.Scope{User: clerk, TaskProcesses: []string{"*"}, Groups: []string{"desk"}}
		require.True(t, c.submit(claim).Provisional, "the task is still open to %s", clerk)
	}
	c.settle()
	read := c.read(&api.Request{Op: &api.Request_GetUserTask{GetUserTask: &api.GetUserTask{UserTaskKey: task}}})
	require.Equal(t, "ada", read.GetUserTask().Assignee)
}

func TestAnIDThatIsReusedForAnErasedInstanceIsCalledThatInATenant(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "review: userTask; with userTask\nstart -> review")
	key := c.must("s", "home", &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "p"}}})
	set := func(variables string) *api.Request {
		return &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: []byte(variables)}}}
	}
	c.must("set", "", set(`{"n":1}`))
	c.must("cancel", "", &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
	c.must("erase", "", &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
	c.settle()
	unlimited := c.submit(c.command("set", "", set(`{"n":2}`))).Code
	require.NotContains(t, []api.Code{api.Code_OK, api.Code_NOT_FOUND}, unlimited)
	reuse := c.command("set", "", set(`{"n":2}`))
	reuse.Scope = api.ScopeOfTenants()
	limited := c.submit(reuse).Code
	knownissue.Expect(t, "reused-id-of-erased-instance", func(t testing.TB) { require.Equal(t, unlimited, limited) })
}

func TestAnIDThatAWorkerReusesForAnEndedJobIsCalledThat(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "pack: serviceTask; job pack\nstart -> pack")
	job := c.latestJob(c.must("s", "home", start("p", "", nil)))
	result := func(variables string, scope *api.Scope) api.Code {
		cmd := c.command("done", "", complete(job, []byte(variables)))
		cmd.Scope = scope
		return c.submit(cmd).Code
	}
	worker := &api.Scope{User: "packer", JobTypes: []string{"pack"}}
	for range 2 {
		require.Equal(t, api.Code_OK, result(`{"n":1}`, worker))
	}
	unlimited := result(`{"n":2}`, nil)
	require.NotContains(t, []api.Code{api.Code_OK, api.Code_NOT_FOUND}, unlimited)
	limited := result(`{"n":2}`, worker)
	knownissue.Expect(t, "reused-id-of-ended-job", func(t testing.TB) { require.Equal(t, unlimited, limited) })
}
