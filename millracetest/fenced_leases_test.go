package millracetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

func TestOnlyTheLatestActivationOfAFencedJobMayReport(t *testing.T) {
	t.Parallel()
	engine := millracetest.New(t)
	c := engine.Client()
	ctx := t.Context()
	engine.Deploy(sketch("p", "call: serviceTask; job call\nstart -> call -> end"))
	instance := engine.Start("p", nil)
	take := func(withLease bool) client.Job {
		jobs, err := c.ActivateJobs(ctx, client.ActivateJobsRequest{Type: "call", MaxJobs: 1, Timeout: time.Millisecond, WithLease: withLease})
		require.NoError(t, err)
		require.Len(t, jobs, 1)
		require.Equal(t, withLease, jobs[0].LeaseToken != "")
		return jobs[0]
	}
	requireFencedOff := func(job client.Job) {
		for _, failure := range []error{nil, &client.JobError{Retries: 1}, &client.BPMNError{Code: "E"}} {
			requireRefusal(t, c.Report(ctx, job, nil, failure, 0), client.CodeInvalidState, "lease token")
		}
	}

	plain := take(false)
	first := take(true)
	second := take(true)
	requireFencedOff(plain)
	requireFencedOff(first)
	requireRefusal(t, c.UpdateJob(ctx, client.UpdateJobRequest{JobKey: first.Key, LeaseToken: first.LeaseToken, Timeout: time.Hour}), client.CodeInvalidState, "lease token")
	require.NoError(t, c.UpdateJob(ctx, client.UpdateJobRequest{JobKey: first.Key, Retries: 5}), "an operator needs no token")
	require.NoError(t, c.Report(ctx, second, nil, &client.JobError{Retries: 1}, 0))

	last := take(false)
	requireFencedOff(second)
	require.NoError(t, c.Report(ctx, last, nil, nil, 0))
	instance.AssertCompleted()
}
