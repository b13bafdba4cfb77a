package stream

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A client takes a refusal as final, but repeats with a new token what a broken stream has left unanswered.
func TestAStreamWhoseTokenLapsesWithinABatchEndsWithoutRefusingTheRest(t *testing.T) {
	// The writer chooses at random between its answers and the end of its stream, so one round would prove little.
	for range 64 {
		synctest.Test(t, func(t *testing.T) {
			var lapse context.CancelCauseFunc
			server := rpc.NewServer(rpc.Config{Admit: func(ctx context.Context, _, _ string, end context.CancelCauseFunc) (context.Context, func(), *api.Response) {
				lapse = end
				return api.WithCaller(ctx, api.Caller{Role: api.RoleAdmin}), nil, nil
			}})
			// The first request's answer keeps the writer here until the second has been refused.
			batchInterval := func() time.Duration {
				time.Sleep(time.Second)
				return time.Millisecond
			}
			var taken []uint64
			engine := gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
				taken = append(taken, req.Tag)
				done(new(api.Response))
				time.Sleep(time.Millisecond)
				lapse(api.ErrCredentialLapsed)
			})
			// This keeps the reader within the batch, as thousands of further requests would.
			Register(server, gateway.Watched(engine, api.DefaultRequestVariables, func(checked api.Backend) api.Backend {
				return gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
					checked.Submit(ctx, req, done)
					if req.Tag == 2 {
						time.Sleep(time.Minute)
					}
				})
			}), batchInterval)
			defer time.Sleep(time.Hour) // A bubble may not end while a goroutine sleeps.
			listener := bufconn.Listen(1 << 20)
			go server.Serve(listener)
			defer server.Stop()
			conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))
			require.NoError(t, err)
			defer conn.Close()

			rpc, err := api.NewMillraceClient(conn).Exchange(t.Context())
			require.NoError(t, err)
			require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(1, 1), cancelRequest(2, 2)}}))
			for err == nil {
				var batch *api.ResponseBatch
				batch, err = rpc.Recv()
				for _, answer := range batch.GetResponses() {
					require.Equal(t, api.Code_OK, answer.Code)
				}
			}
			require.Equal(t, codes.Unknown, status.Code(err))
			require.Equal(t, []uint64{1}, taken)
		})
	}
}
