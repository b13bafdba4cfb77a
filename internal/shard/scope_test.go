package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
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
	require.Equal(t, unlimited, limited)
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
	require.Equal(t, unlimited, limited)
}

func TestARequestIDIsKnownToItsTenantAndCallerAndToNoOtherTenant(t *testing.T) {
	for _, tenant := range []string{api.DefaultTenant, "acme"} {
		c := newDayLongCluster(t)
		process := api.Qualify(tenant, "p")
		c.deploy(process, "pack: serviceTask; job pack\nstart -> pack")
		key := c.must("s", "home", start(process, "", nil))
		job := c.latestJob(key)
		result := func(variables string, scope *api.Scope) Result {
			cmd := c.command("done", "", complete(job, []byte(variables)))
			cmd.Scope = scope
			answer := c.submit(cmd)
			return Result{Code: answer.Code, Detail: answer.Detail}
		}
		worker := func(name string, tenants ...string) *api.Scope {
			return &api.Scope{User: name, JobTypes: []string{name}, Tenants: tenants}
		}
		const same, other = `{"n":1}`, `{"n":2}`
		hidden := state.NotFound("job", job)
		check := func() {
			for _, own := range []*api.Scope{worker("pack", tenant), worker("pack", "zeta", tenant), worker("pack", api.AllTenants)} {
				require.Zero(t, result(same, own))
				require.Equal(t, state.Reused("done"), result(other, own))
			}
			require.Equal(t, state.Reused("done"), result(same, api.ScopeOfTenants(tenant)))
			outsiders := []*api.Scope{worker("pack", "zeta"), api.ScopeOfTenants("zeta"), worker("ship", tenant)}
			if tenant != api.DefaultTenant {
				outsiders = append(outsiders, worker("pack"), api.ScopeOfTenants())
			}
			for _, outsider := range outsiders {
				require.Equal(t, hidden, result(same, outsider))
				require.Equal(t, hidden, result(other, outsider))
			}
		}
		check()
		c.must("erase", "", &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
		c.settle()
		check()
	}
}

func TestARequestIDThatAnEarlierBuildKeptWithoutItsTenantAnswersOnlyItsRepeat(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "done: endEvent\nstart -> done")
	key := c.must("s", "home", start("p", "", nil))
	const plain, inAcme, inZeta = 11, 13, 15
	s := c.owner(keys.Slot(key))
	s.Begin(c.now, c.now)
	for id, fingerprint := range map[string]uint64{"default": plain, "acme": inAcme} {
		s.Rows.Put(rows.Aux(key, rows.AuxDedupRecord).Number(key).Text(id), rows.NumberValue(fingerprint))
	}
	s.instances.Remove(key, nil)
	answer := func(id string, fingerprint, former uint64, scope *api.Scope) api.Code {
		cmd := c.command(id, "", &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
		cmd.Fingerprint = fingerprint
		cmd.FormerFingerprint = former
		cmd.Scope = scope
		return s.Apply(cmd).Code
	}
	require.Equal(t, api.Code_OK, answer("default", plain, 0, api.ScopeOfTenants()))
	require.Equal(t, api.Code_OK, answer("acme", plain, inAcme, api.ScopeOfTenants("acme")))
	require.Equal(t, api.Code_OK, answer("acme", plain, inAcme, &api.Scope{User: "ada", Tenants: []string{"acme"}}))
	require.Equal(t, api.Code_NOT_FOUND, answer("default", plain, inZeta, api.ScopeOfTenants("zeta")))
	require.Equal(t, api.Code_NOT_FOUND, answer("acme", plain, inZeta, api.ScopeOfTenants("zeta")))
	require.Equal(t, api.Code_NOT_FOUND, answer("acme", plain, 0, api.ScopeOfTenants()))
}

// Such a request is in the log's tail or in a queue when the build changes.
func TestARepeatIsKnownIfAnEarlierBuildLoggedTheFirstAttempt(t *testing.T) {
	c := newDayLongCluster(t)
	process := api.Qualify("acme", "p")
	c.deploy(process, "pack: serviceTask; job pack\nstart -> pack")
	job := c.latestJob(c.must("s", "home", start(process, "", nil)))
	answer := func(user string, fingerprint, former uint64) api.Code {
		cmd := c.command("done", "", complete(job, nil))
		cmd.Fingerprint = fingerprint
		cmd.FormerFingerprint = former
		cmd.Scope = &api.Scope{User: user, JobTypes: []string{"pack"}, Tenants: []string{"acme"}}
		return c.submit(cmd).Code
	}
	const plain, inAcme = 11, 13
	require.Equal(t, api.Code_OK, answer("ada", inAcme, 0))
	require.Equal(t, api.Code_OK, answer("ada", plain, inAcme))
	require.Equal(t, api.Code_NOT_FOUND, answer("bob", plain, inAcme))
}
