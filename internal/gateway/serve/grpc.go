package serve

import (
	"context"
	"runtime"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// maxCalls bounds the calls of one connection. A client queues the rest by itself.
const maxCalls = 2048

// workersPerThread is how many goroutines are kept for calls. A new one must grow its stack several times,
// which is a tenth of a call's cost. A call that finds them all waiting gets a new one all the same.
const workersPerThread = 128

var refusalCodes = map[api.Code]codes.Code{
	api.Code_UNAUTHENTICATED: codes.Unauthenticated, api.Code_PERMISSION_DENIED: codes.PermissionDenied, api.Code_UNAVAILABLE: codes.Unavailable,
}

// GRPC returns the options of a server that enforces the rules. roles gives the role that each
// method needs by its full name, such as /grpc.health.v1.Health/Check. The server takes a listener from Listen.
func (r Rules) GRPC(roles map[string]api.Role) []grpc.ServerOption {
	transport := insecure.NewCredentials()
	if r.TLS != nil {
		transport = credentials.NewTLS(r.TLS)
	}
	return []grpc.ServerOption{
		grpc.Creds(accountingCredentials{transport, r.Memory, r.Strangers}), grpc.StatsHandler(callAccounting{}), grpc.ChainUnaryInterceptor(admitUnary),
		grpc.ForceServerCodecV2(boundedCodec{pool: r.Memory}), grpc.ReadBufferSize(0), experimental.BufferPool(exchange.Buffers),
		//lint:ignore SA1019 Its replacement is one decompressor for the whole process, clients included.
		grpc.RPCDecompressor(deferredGzip{}),
		// Unlike an interceptor, this refuses an unauthenticated caller before the request is read.
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			return r.admit(ctx, call.Header, roles[call.FullMethodName])
		}),
		grpc.ChainStreamInterceptor(r.watch),
		grpc.NumStreamWorkers(uint32(workersPerThread * runtime.GOMAXPROCS(0))),
		grpc.MaxConcurrentStreams(maxCalls), grpc.MaxHeaderListSize(maxHeaderBytes), grpc.ConnectionTimeout(r.greeting()),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, MaxConnectionIdle: idleTimeoutFactor * r.Timeout}),
	}
}

func (r Rules) admit(ctx context.Context, header metadata.MD, needed api.Role) (context.Context, error) {
	ctx, end := context.WithCancelCause(ctx)
	ctx = r.authenticate(ctx, strings.Join(header["authorization"], ","), end)
	if refusal := api.Forbids(ctx, needed); refusal != nil {
		end(nil)
		return ctx, status.Error(refusalCodes[refusal.Code], refusal.Detail)
	}
	return connOf(ctx).openCall(ctx, header, end)
}

// watch ends a stream whose client does not read.
func (r Rules) watch(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	call := callOf(stream.Context())
	if !call.take() {
		return noMemory()
	}
	stalled := time.AfterFunc(r.Timeout, func() { call.end(nil) })
	stalled.Stop()
	return handle(server, &timeoutStream{stream, r.Timeout, stalled})
}

type timeoutStream struct {
	grpc.ServerStream
	timeout time.Duration
	stalled *time.Timer
}

func (s *timeoutStream) SendMsg(message any) error {
	s.stalled.Reset(s.timeout)
	defer s.stalled.Stop()
	return s.ServerStream.SendMsg(message)
}
