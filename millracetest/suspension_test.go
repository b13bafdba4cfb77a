package millracetest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

const gated = `work: serviceTask; job work
late: boundaryEvent; on work; duration P9D
ok: exclusiveGateway
ship: serviceTask; job ship
start -> work -> ok
ok -> ship if =n = 2
ok -> end by default`

func requireRefusal(t *testing.T, err error, code client.Code, text string) {
	t.Helper()
	refusal, is := errors.AsType[*client.Error](err)
	require.True(t, is, "%v", err)
	require.Equal(t, code, refusal.Code, "%v", err)
	require.ErrorContains(t, err, text)
}

func heldAt(i *millracetest.Instance) (ids []string) {
	for _, w := range i.State().Waits {
		if w.Kind == "RESUMPTION" {
			ids = append(ids, w.ElementID)
		}
	}
	return ids
}

func TestATokenIsHeldBeforeANamedElementUntilTheResumption(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", gated))
	i := engine.Start("p", nil)
	job := i.State().Waits[slices.IndexFunc(i.State().Waits, func(w client.Wait) bool { return w.Kind == "JOB" })]
	i.Suspend("ship")
	i.Suspend("ok")
	require.NoError(t, engine.Client().CompleteJob(t.Context(), client.CompleteJobRequest{JobKey: job.Key, Variables: object{"n": 1}}))

	require.Equal(t, []string{"ok"}, heldAt(i))
	require.Equal(t, []string{"ok", "ship"}, i.State().HoldBefore)
	var named [][]string
	for _, e := range i.Journal() {
		if e.Type == "INSTANCE_SUSPENDED" {
			named = append(named, e.HoldBefore)
		}
	}
	require.Equal(t, [][]string{{"ship"}, {"ok", "ship"}}, named)

	require.NoError(t, engine.Client().SetVariables(t.Context(), client.SetVariablesRequest{ScopeKey: i.Key, Variables: object{"n": 2}}))
	i.Resume()
	require.Empty(t, i.State().HoldBefore)
	i.CompleteJob("ship", nil)
	i.AssertCompleted()
}

func TestAHeldEndIsShownAsAWait(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", gated))
	i := engine.Start("p", object{"n": 1})
	i.Suspend()
	i.CompleteJob("work", nil)
	require.Equal(t, []string{""}, heldAt(i))
	i.Resume()
	i.AssertCompleted()
}

func TestASuspensionThatCannotHoldItsElementsChangesNothing(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", gated))
	i := engine.Start("p", nil)
	var many []string
	for n := range 33 {
		many = append(many, fmt.Sprint("e", n))
	}
	for text, ids := range map[string][]string{`"okay"`: {"ok", "okay"}, `"late"`: {"late"}, `"start"`: {"start"}, `"p"`: {"p"}, "missing": {""}, "at most 32": many} {
		requireRefusal(t, engine.Client().Suspend(t.Context(), client.SuspendRequest{InstanceKey: i.Key, HoldBefore: ids}), client.CodeInvalidArgument, text)
		_, err := engine.Client().SuspendProcess(t.Context(), client.ProcessSuspensionRequest{ProcessID: "p", IncludeInstances: true, HoldBefore: ids})
		requireRefusal(t, err, client.CodeInvalidArgument, text)
	}
	_, err := engine.Client().ResumeProcess(t.Context(), client.ProcessSuspensionRequest{ProcessID: "p", HoldBefore: []string{"ok"}})
	requireRefusal(t, err, client.CodeInvalidArgument, "only a suspension")
	require.Equal(t, client.Active, i.State().State)

	i.Suspend("ok")
	requireRefusal(t, engine.Client().Suspend(t.Context(), client.SuspendRequest{InstanceKey: i.Key, HoldBefore: []string{"ok"}}), client.CodeInvalidState, "already")
}

func TestFurtherSuspensionsCannotNameMoreElementsThanOneMay(t *testing.T) {
	var ids []string
	model := "work: serviceTask; job work\nstart -> work\n"
	for n := range 33 {
		ids = append(ids, fmt.Sprint("e", n))
		model += fmt.Sprintf("%s: task\nwork -> %[1]s\n", ids[n])
	}
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", model))
	i := engine.Start("p", nil)
	i.Suspend(ids[1:]...)
	requireRefusal(t, engine.Client().Suspend(t.Context(), client.SuspendRequest{InstanceKey: i.Key, HoldBefore: ids[:1]}), client.CodeTooLarge, "33 elements")
	_, err := engine.Client().SuspendProcess(t.Context(), client.ProcessSuspensionRequest{ProcessID: "p", HoldBefore: ids[1:]})
	require.NoError(t, err)
	_, err = engine.Client().SuspendProcess(t.Context(), client.ProcessSuspensionRequest{ProcessID: "p", HoldBefore: ids[:1]})
	requireRefusal(t, err, client.CodeTooLarge, "33 elements")
}

func TestASuspendedProcessHoldsTheTokensOfItsOldAndItsNewInstances(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "work: serviceTask; job work\nstart -> work -> end"))
	withoutGateway := engine.Start("p", nil)
	engine.Deploy(sketch("p", gated+"\nrush: startEvent; signal rush\nrush -> ok"))
	old := engine.Start("p", object{"n": 2})
	request := client.ProcessSuspensionRequest{ProcessID: "p", IncludeInstances: true}
	for _, request.HoldBefore = range [][]string{nil, {"ok"}} {
		_, err := engine.Client().SuspendProcess(t.Context(), request)
		require.NoError(t, err)
		engine.Advance(time.Minute)
	}
	old.CompleteJob("work", nil)
	engine.Broadcast("rush", object{"n": 2})

	require.Equal(t, client.Suspended, withoutGateway.State().State)
	gatedOnes := slices.DeleteFunc(engine.Instances("p"), func(i *millracetest.Instance) bool { return i.Key == withoutGateway.Key })
	require.Len(t, gatedOnes, 2)
	for _, i := range gatedOnes {
		require.Equal(t, []string{"ok"}, heldAt(i))
	}
	request.HoldBefore = nil
	_, err := engine.Client().ResumeProcess(t.Context(), request)
	require.NoError(t, err)
	engine.Advance(time.Minute)
	for _, i := range gatedOnes {
		i.AssertWaitsAt("ship")
	}
}

func TestAMigrationTakesTheHeldElementsAlong(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", gated))
	i := engine.Start("p", nil)
	i.Suspend("ok")
	deployed, err := engine.Client().Deploy(t.Context(), client.DeployRequest{Resources: []client.Resource{
		sketch("p", "work: serviceTask; job work\nfine: exclusiveGateway\nstart -> work -> fine -> end"),
	}})
	require.NoError(t, err)
	require.NoError(t, engine.Client().Migrate(t.Context(), client.MigrateRequest{
		InstanceKey: i.Key, DefinitionKey: deployed.Definitions[0].Key, Mappings: map[string]string{"work": "work", "ok": "fine"},
	}))
	i.CompleteJob("work", nil)
	require.Equal(t, []string{"fine"}, heldAt(i))
}

func TestOnlyTheUserTasksOfTheSuspendedMemberOfACallTreeAreRefused(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("child", "sign: userTask; with userTask\nstart -> sign"), sketch("p", "check: userTask; with userTask\nleg: callActivity; call child\nstart -> check\nstart -> leg"))
	parent := engine.Start("p", nil)
	parent.Suspend()
	waits := parent.State().Waits
	task := waits[slices.IndexFunc(waits, func(w client.Wait) bool { return w.Kind == "USER_TASK" })].Key
	c := engine.Client()
	requireRefusal(t, c.CompleteUserTask(t.Context(), client.CompleteUserTaskRequest{UserTaskKey: task}), client.CodeInvalidState, "suspended")
	requireRefusal(t, c.AssignUserTask(t.Context(), client.AssignUserTaskRequest{UserTaskKey: task, Assignee: "ann"}), client.CodeInvalidState, "suspended")
	requireRefusal(t, c.UpdateUserTask(t.Context(), client.UpdateUserTaskRequest{UserTaskKey: task, Priority: new(int32(7))}), client.CodeInvalidState, "suspended")
	engine.Instances("child")[0].CompleteUserTask("sign", nil)
	parent.Resume()
	parent.CompleteUserTask("check", nil)
	parent.AssertCompleted()
}

func TestAChildThatAnOperatorHasSuspendedStaysSoWhenItsParentIsResumed(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("child", gated), sketch("p", "first: serviceTask; job first\nlegs: callActivity; call child; each x =[1,2]\nstart -> first -> legs"))
	parent := engine.Start("p", nil)
	parent.Suspend()
	parent.CompleteJob("first", nil)
	children := engine.Instances("child")
	require.Equal(t, client.Suspended, children[1].State().State)
	children[0].Suspend()
	parent.Resume()
	require.Equal(t, client.Suspended, children[0].State().State)
	require.Equal(t, client.Active, children[1].State().State)
}
