package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A jobQueue hands out the jobs 1 to total once each, and passes their results to a script.
type jobQueue struct {
	results gatewaytest.Script
	total   uint64
	// delay is how long a poll waits before it gets its jobs.
	delay time.Duration

	mu    sync.Mutex
	given uint64
}

func (q *jobQueue) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	poll := req.GetActivateJobs()
	if poll == nil {
		q.results.Submit(ctx, req, done)
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	jobs := new(api.Jobs)
	wait := time.Duration(poll.RequestTimeout) * time.Millisecond
	for q.given < q.total && len(jobs.Jobs) < int(poll.MaxJobs) {
		q.given++
		jobs.Jobs = append(jobs.Jobs, &api.Job{Key: q.given, Retries: 3})
		wait = q.delay
	}
	time.AfterFunc(wait, func() { done(&api.Response{Result: &api.Response_Jobs{Jobs: jobs}}) })
}

func TestWorkerReportsWhatTheHandlerDid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &jobQueue{total: 5}
		q.results.Failures = []api.Code{api.Code_UNKNOWN}
		var heard []error
		err := oneNode(t, q).Work(within(t, time.Minute), "book", func(_ context.Context, job client.Job) (any, error) {
			switch job.Key {
			case 1:
				return map[string]bool{"booked": true}, nil
			case 2:
				return nil, &client.BPMNError{Code: "FULL", Message: "no space"}
			case 3:
				return nil, errors.New("busy")
			case 4:
				return []int{1}, nil
			}
			panic("boom")
		}, client.WorkOptions{Concurrency: 1, RetryBackOff: time.Second, OnError: func(_ client.Job, err error) { heard = append(heard, err) }})
		require.NoError(t, err)

		results := q.results.Seen()
		require.Len(t, results, 6)
		require.Equal(t, results[0].RequestId, results[1].RequestId)
		for _, req := range results {
			req.RequestId = ""
		}
		requireRequests(t, results[1:4],
			`complete_job {job_key: 1 variables: '{"booked":true}'}`,
			`throw_error {job_key: 2 error_code: "FULL" error_message: "no space"}`,
			`fail_job {job_key: 3 retries: 2 error_message: "busy" retry_back_off: 1000}`)
		require.Contains(t, results[4].GetFailJob().GetErrorMessage(), "result was refused")
		require.Contains(t, results[5].GetFailJob().GetErrorMessage(), "boom")
		require.Len(t, heard, 1)
	})
}

func TestWorkerFillsItsConcurrencyAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &jobQueue{total: 100}
		var (
			mu            sync.Mutex
			running, most int
		)
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			running += change
			most = max(most, running)
		}
		require.NoError(t, oneNode(t, q).Work(within(t, time.Minute), "book", func(context.Context, client.Job) (any, error) {
			count(+1)
			defer count(-1)
			time.Sleep(time.Second)
			return nil, nil
		}, client.WorkOptions{Concurrency: 10}))
		require.Equal(t, 10, most)
		require.Len(t, q.results.Seen(), 100)
	})
}

func TestAWorkerKeepsPollingANodeWhileThatHasJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := []*jobQueue{{total: 20}, {total: 20}, {total: 20}}
		var jobs []int64
		c := newCluster(t, []api.Backend{queues[0], queues[1], queues[2]})
		require.NoError(t, c.Work(within(t, time.Minute), "book", func(_ context.Context, job client.Job) (any, error) {
			jobs = append(jobs, job.Key)
			return nil, nil
		}, client.WorkOptions{Concurrency: 1}))
		require.Len(t, jobs, 60, "it has not moved on from a node without jobs")
		for i, key := range jobs {
			require.EqualValues(t, 1+i%20, key)
		}
	})
}

func TestWorkerFinishesJobsThatArriveAfterItIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &jobQueue{total: 1, delay: time.Second}
		require.NoError(t, oneNode(t, q).Work(within(t, time.Second/2), "book", func(ctx context.Context, _ client.Job) (any, error) {
			time.Sleep(10 * time.Second)
			return nil, ctx.Err()
		}, client.WorkOptions{}))
		require.NotNil(t, q.results.Seen()[0].GetCompleteJob())
	})
}

func TestWorkerStopsWithoutItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := oneNode(t, silence)
		require.NoError(t, c.Work(within(t, time.Minute), "book", nil, client.WorkOptions{}))
		requireFailure(t, c.Work(t.Context(), "", nil, client.WorkOptions{}), client.CodeInvalidArgument, client.Refused)
		time.AfterFunc(time.Second, func() { c.Close() })
		require.ErrorIs(t, c.Work(t.Context(), "book", nil, client.WorkOptions{}), client.ErrClosed)
	})
}

func TestWorkerReportsThatItCannotConnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refuse := func(context.Context, string) (net.Conn, error) { return nil, errors.New("connection refused") }
		c, err := client.Dial([]string{"nowhere:26500"}, client.WithDialOptions(grpc.WithContextDialer(refuse)))
		require.NoError(t, err)
		reports := make(chan error, 1000)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		require.NoError(t, c.Work(ctx, "pack", nil, client.WorkOptions{OnPollError: func(err error) { reports <- err }}))
		require.NoError(t, c.Close())
		time.Sleep(time.Second) // The probe of the node notices that the client is closed.

		require.Len(t, reports, 2, "one at once, and one after ten seconds")
		first := <-reports
		require.ErrorContains(t, first, "nowhere:26500")
		require.ErrorContains(t, first, "connection refused")
	})
}

func TestAReportTakesAPointerAndCutsALongError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		c := oneNode(t, engine)
		job := client.Job{Key: 1, Retries: 3}
		require.NoError(t, c.Report(within(t, time.Minute), job, &client.CompleteJobRequest{Variables: map[string]bool{"booked": true}}, nil, 0))
		require.NoError(t, c.Report(within(t, time.Minute), job, nil, errors.New(strings.Repeat("x", 20<<20)), 0))

		seen := engine.Seen()
		require.JSONEq(t, `{"booked":true}`, string(seen[0].GetCompleteJob().Variables))
		require.EqualValues(t, 2, seen[1].GetFailJob().Retries)
	})
}
