package millracetest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

func TestHandlersGetAllJobsOfATypeThatHasALimit(t *testing.T) {
	t.Parallel()
	engine := millracetest.New(t)
	c := engine.Client()
	limit := client.JobLimit{Type: "call", PerSecond: 50, MaxActive: 2, Tenant: client.DefaultTenant}
	require.NoError(t, c.SetJobLimit(t.Context(), limit))
	limits, err := c.JobLimits(t.Context())
	require.NoError(t, err)
	require.Equal(t, []client.JobLimit{limit}, limits)

	engine.Deploy(sketch("p", "call: serviceTask; job call; each item =[1,2,3,4,5]\nstart -> call -> end"))
	calls := 0
	engine.Handle("call", func(context.Context, client.Job) (any, error) {
		calls++
		return nil, nil
	})
	engine.Start("p", nil).AssertCompleted()
	require.Equal(t, 5, calls)

	requireRefusal(t, c.SetJobLimit(t.Context(), client.JobLimit{Type: "call", PerSecond: -1}), client.CodeInvalidArgument, "perSecond is -1")
	require.NoError(t, c.SetJobLimit(t.Context(), client.JobLimit{Type: "call"}))
	limits, err = c.JobLimits(t.Context())
	require.NoError(t, err)
	require.Empty(t, limits)
}
