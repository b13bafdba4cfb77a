package zeebe

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// awkwardJobs leaves the first poll in doubt, and gives the second a job that is too large and one that is not.
type awkwardJobs struct {
	polls  chan *api.Response
	failed chan *api.FailJob
}

func newAwkwardJobs() awkwardJobs {
	b := awkwardJobs{make(chan *api.Response, 2), make(chan *api.FailJob, 1)}
	b.polls <- api.Failure(api.Code_UNKNOWN, "in doubt")
	b.polls <- &api.Response{Result: &api.Response_Jobs{Jobs: &api.Jobs{Jobs: []*api.Job{{Key: 1, Retries: 3, Variables: make([]byte, api.MaxInstanceVariables)}, {Key: 2}}}}}
	return b
}

func (b awkwardJobs) Submit(ctx context.Context, req *api.Request, done func(*api.Response)) {
	if failure := req.GetFailJob(); failure != nil {
		b.failed <- failure
		done(new(api.Response))
		return
	}
	select {
	case answer := <-b.polls:
		done(answer)
	case <-ctx.Done():
		done(new(api.Response))
	}
}

func TestAJobThatClientsCannotReceiveFails(t *testing.T) {
	backend := newAwkwardJobs()
	gateway := zeebepb.NewGatewayClient(connect(t, backend))
	poll := &zeebepb.Poll{Type: "book", Timeout: 1, MaxJobs: 2}
	rpc, err := gateway.ActivateJobs(t.Context(), poll)
	require.NoError(t, err)
	_, err = rpc.Recv()
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))

	rpc, err = gateway.ActivateJobs(t.Context(), poll)
	require.NoError(t, err)
	for _, want := range []int{0, 1} {
		message, err := rpc.Recv()
		require.NoError(t, err)
		require.Len(t, message.Jobs, want)
	}
	failure := <-backend.failed
	require.EqualValues(t, 1, failure.JobKey)
	require.EqualValues(t, 2, failure.Retries)
}

func TestAStreamOutlivesAPollInDoubtAndAJobThatIsTooLarge(t *testing.T) {
	rpc, err := zeebepb.NewGatewayClient(connect(t, newAwkwardJobs())).StreamActivatedJobs(t.Context(), &zeebepb.Subscription{Type: "book", Timeout: 30_000})
	require.NoError(t, err)
	job, err := rpc.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 2, job.Key)
}
