package stream

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// connect serves backend in memory to a client that has none of our options.
func connect(t *testing.T, backend api.Backend, opts ...grpc.DialOption) *grpc.ClientConn {
	listener := bufconn.Listen(1 << 20)
	server := rpc.NewServer(rpc.Config{})
	Register(server, backend, gatewaytest.BatchInterval)
	go server.Serve(listener)
	conn, err := grpc.NewClient("passthrough:///node", append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))...)
	require.NoError(t, err)
	t.Cleanup(func() {
		conn.Close()
		server.Stop()
		time.Sleep(gatewaytest.BatchInterval())
	})
	return conn
}

func open(t *testing.T, backend api.Backend, opts ...grpc.CallOption) api.Millrace_ExchangeClient {
	rpc, err := api.NewMillraceClient(connect(t, backend)).Exchange(t.Context(), opts...)
	require.NoError(t, err)
	return rpc
}

func cancelRequest(tag, key uint64) *api.Request {
	return &api.Request{Tag: tag, Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}}
}

func TestEveryRequestIsAnsweredEvenAfterTheClientHalfCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rpc := open(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			key := req.GetCancel().InstanceKey
			time.AfterFunc(time.Duration(key)*time.Second, func() { done(&api.Response{Key: key}) })
		}))
		require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(1, 2), cancelRequest(2, 1), cancelRequest(3, 0)}}))
		require.NoError(t, rpc.CloseSend())
		for _, want := range []*api.Response{{Tag: 3, Code: api.Code_INVALID_ARGUMENT}, {Tag: 2, Key: 1}, {Tag: 1, Key: 2}} {
			batch, err := rpc.Recv()
			require.NoError(t, err)
			got := batch.Responses[0]
			require.Equal(t, []any{want.Tag, want.Code, want.Key}, []any{got.Tag, got.Code, got.Key})
		}
		_, err := rpc.Recv()
		require.Equal(t, io.EOF, err)
	})
}

func TestAProbeIsAnsweredWithoutCountingAsARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watched []string
		backend := gateway.Watched(nil, api.DefaultRequestVariables, func(checks api.Backend) api.Backend {
			return gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
				watched = append(watched, req.RequestId)
				checks.Submit(ctx, req, done)
			})
		})
		line := &exchange.Line{Conn: connect(t, backend, exchange.DialOptions()...), Open: t.Context(), Linger: -1}
		mistake, err := (&api.Request{RequestId: "without-operation"}).MarshalVT()
		require.NoError(t, err)
		for _, body := range [][]byte{nil, mistake} {
			resp, answered := line.Exchange(t.Context(), exchange.Call{Body: body, Timeout: time.Second})
			require.True(t, answered)
			require.Equal(t, api.Code_INVALID_ARGUMENT, resp.Code)
		}
		require.Equal(t, []string{"without-operation"}, watched)
	})
}

func TestTheKeepAlivesOfStockClientsAreNoReasonToHangUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := connect(t, nil, grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 45 * time.Second, PermitWithoutStream: true}))
		conn.Connect()
		synctest.Wait()
		timeout, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		require.False(t, conn.WaitForStateChange(timeout, connectivity.Ready), "the connection is %s", conn.GetState())
	})
}

func TestReadingStopsAtTheBounds(t *testing.T) {
	files := []*api.Resource{{Name: "big", Content: make([]byte, api.MaxDeployment)}}
	for name, test := range map[string]struct {
		req            *api.Request
		batches, batch int
		bound          int
	}{
		"requests": {cancelRequest(1, 1), 1, maxRequests + 5, maxRequests},
		"bytes":    {&api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: files}}}, 9, 2, maxBytes / api.MaxDeployment},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				held := make(chan func(*api.Response), 2*maxRequests)
				rpc := open(t, gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) { held <- done }))
				batch := new(api.RequestBatch)
				for range test.batch {
					batch.Requests = append(batch.Requests, test.req)
				}
				for range test.batches {
					require.NoError(t, rpc.Send(batch))
				}
				synctest.Wait()
				require.Equal(t, test.bound, len(held))

				(<-held)(new(api.Response))
				synctest.Wait()
				require.Equal(t, test.bound, len(held), "one answer makes room for one request")
			})
		})
	}
}

func TestTheBackendLearnsThatTheCallerHasLeft(t *testing.T) {
	contexts := make(chan context.Context, 1)
	conn := connect(t, gatewaytest.Func(func(ctx context.Context, _ *api.Request, _ func(*api.Response)) { contexts <- ctx }))
	rpc, err := api.NewMillraceClient(conn).Exchange(t.Context())
	require.NoError(t, err)
	require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(1, 1)}}))
	ctx := <-contexts
	require.NoError(t, ctx.Err())
	require.NoError(t, conn.Close())
	<-ctx.Done()
}

func TestGarbageEndsTheStream(t *testing.T) {
	for _, garbage := range []exchange.Raw{{0x0a, 0x05}, {0x0a, 0x01, 0xff}} {
		rpc := open(t, new(gatewaytest.Script), grpc.ForceCodecV2(exchange.Codec{}))
		require.NoError(t, rpc.SendMsg(garbage))
		_, err := rpc.Recv()
		require.Equal(t, codes.InvalidArgument, status.Code(err))
	}
}

func TestADrainingStreamRefusesNewRequestsAtOnce(t *testing.T) {
	held := make(chan func(*api.Response), 1)
	listener := bufconn.Listen(1 << 20)
	server := rpc.NewServer(rpc.Config{})
	drain := Register(server, gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) { held <- done }), gatewaytest.BatchInterval).Drain
	go server.Serve(listener)
	defer server.Stop()
	conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))
	require.NoError(t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	rpc, err := api.NewMillraceClient(conn).Exchange(ctx)
	require.NoError(t, err)
	requireAnswer := func(tag uint64, code api.Code) {
		batch, err := rpc.Recv()
		require.NoError(t, err)
		require.Equal(t, []any{tag, code}, []any{batch.Responses[0].Tag, batch.Responses[0].Code})
	}

	require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(1, 1)}}))
	answerFirst := <-held
	drain()
	require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(2, 1)}}))
	requireAnswer(2, api.Code_UNAVAILABLE)
	answerFirst(new(api.Response))
	requireAnswer(1, api.Code_OK)
	_, err = rpc.Recv()
	require.Equal(t, io.EOF, err)
}

func TestAPanicInARequestEndsOnlyItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rpc := open(t, gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) { panic("planted") }))
		require.NoError(t, rpc.Send(&api.RequestBatch{Requests: []*api.Request{cancelRequest(1, 2)}}))
		_, err := rpc.Recv()
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF)
	})
}
