package zeebe

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

type node struct {
	*grpc.ClientConn
	drain func()
}

// connect serves backend in memory, with a node's options, to a client that has none.
func connect(t *testing.T, backend api.Backend) node {
	return connectAs(t, backend, api.Caller{Role: api.RoleAdmin})
}

func connectAs(t *testing.T, backend api.Backend, caller api.Caller) node {
	listener := bufconn.Listen(1 << 20)
	server := rpc.NewServer(rpc.Config{Admit: func(ctx context.Context, _, _ string, _ context.CancelCauseFunc) (context.Context, func(), *api.Response) {
		return api.WithCaller(ctx, caller), nil, nil
	}})
	drain := Register(server, backend)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return node{conn, drain}
}

var methods = zeebepb.File_zeebe_gateway_proto.Services().Get(0).Methods()

// TestScripts plays the calls in testdata, compressed as the JavaScript client's
// are. Each shows what the engine got and what the client did, and together they
// must use every method.
//
//	METHOD [id=IDEMPOTENCY-KEY] [engine=CODE] [role=read|write]
//	MESSAGE
func TestScripts(t *testing.T) {
	reached := map[string]bool{}
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			ctx := t.Context()
			engine := new(gatewaytest.Script)
			caller := api.Caller{Role: api.RoleAdmin}
			var id, code, role string
			if d.MaybeScanArgs(t, "id", &id) {
				ctx = metadata.AppendToOutgoingContext(ctx, "Idempotency-Key", id)
			}
			if d.MaybeScanArgs(t, "engine", &code) {
				engine.Failures = []api.Code{api.Code(api.Code_value[code])}
			}
			if d.MaybeScanArgs(t, "role", &role) {
				caller.Role = map[string]api.Role{"read": api.RoleRead, "write": api.RoleWrite}[role]
			}
			answers := call(ctx, t, connectAs(t, engine, caller), d.Cmd, d.Input)
			var out strings.Builder
			for _, req := range engine.Seen() {
				reached[d.Cmd] = true
				if poll := req.GetActivateJobs(); poll != nil {
					poll.Holder = 0 // It is random.
				}
				fmt.Fprintln(&out, "engine:", text(req))
			}
			return out.String() + answers
		})
	})
	require.Len(t, reached, methods.Len())
}

// call makes any kind of call as a stream, which is all the same on the wire.
func call(ctx context.Context, t *testing.T, conn node, name, message string) (answers string) {
	method := methods.ByName(protoreflect.Name(name))
	in := dynamicpb.NewMessage(method.Input())
	require.NoError(t, prototext.Unmarshal([]byte(message), in))
	rpc, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/gateway_protocol.Gateway/"+name, grpc.UseCompressor("gzip"))
	require.NoError(t, err)
	require.NoError(t, rpc.SendMsg(in))
	for {
		out := dynamicpb.NewMessage(method.Output())
		if err := rpc.RecvMsg(out); err == io.EOF {
			return answers + "OK"
		} else if err != nil {
			return answers + describe(status.Convert(err))
		}
		answers += "{" + text(out) + "}\n"
	}
}

func describe(s *status.Status) string {
	line := fmt.Sprintf("%s: %s", s.Code(), s.Message())
	for _, detail := range s.Details() {
		line += " [" + text(detail.(*errdetails.ErrorInfo)) + "]"
	}
	return line
}

// text undoes the spacing that prototext varies on purpose.
func text(m proto.Message) string {
	return strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(m)), " ")
}

func TestAMethodThatIsNotServedIsNamed(t *testing.T) {
	err := connect(t, new(gatewaytest.Script)).Invoke(t.Context(), "/gateway_protocol.Gateway/Foretell", new(zeebepb.Nothing), new(zeebepb.Nothing))
	require.Equal(t, codes.Unimplemented, status.Code(err))
	require.ErrorContains(t, err, "Foretell is not implemented")
}

func TestHealthIsServedForTheNodeAndTheGateway(t *testing.T) {
	health := healthpb.NewHealthClient(connect(t, new(gatewaytest.Script)))
	for _, service := range []string{"", "gateway_protocol.Gateway"} {
		resp, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: service})
		require.NoError(t, err)
		require.Equal(t, healthpb.HealthCheckResponse_SERVING, resp.Status)
	}
}

func TestAWriteIsUnknownBeforeTheCallersDeadlinePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) {})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := zeebepb.NewGatewayClient(connect(t, silent)).CreateProcessInstance(ctx, &zeebepb.Start{ProcessId: "p"})
		require.Equal(t, codes.Aborted, status.Code(err))
		require.NoError(t, ctx.Err())
	})
}

func TestAStoppingNodeSaysSoAndCallsAnAwaitedResultUnknown(t *testing.T) {
	var n node
	n = connect(t, gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) { n.drain() }))
	require.Contains(t, call(t.Context(), t, n, "CreateProcessInstanceWithResult", `start {process_id: "p"}`), "Aborted: ")
	resp, err := healthpb.NewHealthClient(n).Check(t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_NOT_SERVING, resp.Status)
}

func TestTheTableOfCoverageNamesEveryMethod(t *testing.T) {
	document, err := os.ReadFile("../../../docs/coverage.md")
	require.NoError(t, err)
	for i := range methods.Len() {
		require.Contains(t, string(document), fmt.Sprintf("`%s`", methods.Get(i).Name()))
	}
}

func TestWaitsEndBeforeTheCallersDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := new(gatewaytest.Script)
		conn := connect(t, engine)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		call(ctx, t, conn, "ActivateJobs", `type: "book" timeout: 1 max_jobs: 1`)
		call(ctx, t, conn, "CreateProcessInstanceWithResult", `start {process_id: "p"} timeout: 60000`)
		require.EqualValues(t, 4250, engine.Seen()[0].GetActivateJobs().RequestTimeout)
		require.EqualValues(t, 4250, engine.Seen()[1].GetStart().Await.Timeout)
	})
}

// A backlog answers every poll in full.
type backlog struct {
	variables []byte
	leased    atomic.Uint64
}

func (b *backlog) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	jobs := new(api.Jobs)
	for range req.GetActivateJobs().MaxJobs {
		key := b.leased.Add(1)
		jobs.Jobs = append(jobs.Jobs, &api.Job{Key: key, InstanceKey: key, Variables: b.variables})
	}
	done(&api.Response{Result: &api.Response_Jobs{Jobs: jobs}})
}

func TestLargeJobsComeInMessagesThatAClientAccepts(t *testing.T) {
	gateway := zeebepb.NewGatewayClient(connect(t, &backlog{variables: make([]byte, 900_000)}))
	rpc, err := gateway.ActivateJobs(t.Context(), &zeebepb.Poll{Type: "book", Timeout: 1, MaxJobs: 7})
	require.NoError(t, err)
	for _, want := range []int{3, 3, 1} {
		message, err := rpc.Recv()
		require.NoError(t, err)
		require.Len(t, message.Jobs, want)
	}
}

func TestAResultThatAStockClientWouldRefuseIsUnknown(t *testing.T) {
	for size, want := range map[int]codes.Code{4<<20 - 100: codes.OK, 4 << 20: codes.Aborted} {
		n := connect(t, gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			resp := gatewaytest.Sample(req)
			resp.GetInstance().Variables = make([]byte, size)
			done(resp)
		}))
		_, err := zeebepb.NewGatewayClient(n).CreateProcessInstanceWithResult(t.Context(), &zeebepb.AwaitedStart{Start: &zeebepb.Start{ProcessId: "p"}})
		require.Equal(t, want, status.Code(err), err)
	}
}
