package millracetest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

const ranked = "call: serviceTask; job call; priority =priority; fairness =customer\nstart -> call -> end"

func TestAHandlerGetsJobsByPriorityAndThenEachKeyInTurn(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", ranked))
	for _, customer := range []string{"big", "big", "big", "small", "small"} {
		engine.Start("p", object{"priority": 0, "customer": customer})
	}
	engine.Start("p", object{"priority": 7, "customer": "premium"})
	engine.Start("p", object{"priority": 9, "customer": nil})
	demoted := engine.Start("p", object{"priority": 8, "customer": "demoted"})
	require.NoError(t, engine.Client().UpdateJob(t.Context(), client.UpdateJobRequest{JobKey: demoted.State().Waits[0].Key, Priority: new(int32(-1))}))

	var order []string
	engine.Handle("call", func(_ context.Context, job client.Job) (any, error) {
		order = append(order, job.FairnessKey)
		return nil, nil
	})
	engine.Settle()
	require.Equal(t, []string{"", "premium"}, order[:2])
	require.ElementsMatch(t, []string{"big", "small"}, order[2:4])
	require.ElementsMatch(t, []string{"big", "small"}, order[4:6])
	require.Equal(t, []string{"big", "demoted"}, order[6:])
}

func TestAPriorityOrAFairnessKeyOfTheWrongTypeRaisesAnIncident(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", ranked))
	for _, priority := range []any{1.5, "high", nil, 1 << 31} {
		engine.Start("p", object{"priority": priority}).AssertIncident("call", "job priority")
	}
	engine.Start("p", object{"priority": 1, "customer": object{"id": 1}}).AssertIncident("call", "fairness key")
}

func TestAProcessGivesItsPriorityToTasksWithoutOne(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("p", "process: process; priority 4\na: serviceTask; job call\nb: serviceTask; job call; priority -2\nstart -> a -> b -> end"))
	var priorities []int32
	engine.Handle("call", func(_ context.Context, job client.Job) (any, error) {
		priorities = append(priorities, job.Priority)
		return nil, nil
	})
	engine.Start("p", nil).AssertCompleted()
	require.Equal(t, []int32{4, -2}, priorities)

	_, err := engine.Client().Deploy(t.Context(), client.DeployRequest{Resources: []client.Resource{sketch("q", "a: serviceTask; job call; priority high\nstart -> a")}})
	requireRefusal(t, err, client.CodeInvalidArgument, "not a whole number")
}

func TestAJobKeepsItsPriorityKeyAndLeaseTokenThroughAMigrationAndASuspension(t *testing.T) {
	engine := millracetest.New(t)
	c := engine.Client()
	ctx := t.Context()
	engine.Deploy(sketch("p", ranked))
	instance := engine.Start("p", object{"priority": 3, "customer": "ada"})
	take := func() client.Job {
		jobs, err := c.ActivateJobs(ctx, client.ActivateJobsRequest{Type: "call", MaxJobs: 1, Timeout: time.Hour, WithLease: true})
		require.NoError(t, err)
		return jobs[0]
	}
	first := take()
	engine.Deploy(sketch("q", "call: serviceTask; job call\nstart -> call -> end"))
	target := engine.Start("q", nil)
	target.CompleteJob("call", nil)
	require.NoError(t, c.Migrate(ctx, client.MigrateRequest{InstanceKey: instance.Key, DefinitionKey: target.State().Definition.Key, Mappings: map[string]string{"call": "call"}}))
	instance.Suspend()
	require.NoError(t, c.Report(ctx, first, nil, &client.JobError{Retries: 1}, 0))
	instance.Resume()

	second := take()
	require.Equal(t, []any{first.Key, int32(3), "ada"}, []any{second.Key, second.Priority, second.FairnessKey})
}
