package bench

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rpc"
	"github.com/millrace-io/millrace/internal/gateway/stream"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/login"
)

func streamNode(t *testing.T, backend api.Backend) (*streamEndpoint, *rpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.Config{})
	stream.Register(server, backend, gatewaytest.BatchInterval)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	d, err := newStreamEndpoint(login.Login{}, listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d, server
}

func TestTheStreamsEndpointSendsWhatTheGoClientSends(t *testing.T) {
	node := new(gatewaytest.Script)
	own, _ := streamNode(t, node)
	goClient, err := client.Dial([]string{own.line.Address})
	require.NoError(t, err)
	defer goClient.Close()
	w := testWorkload()
	it := item{travelling, 1}
	result := w.result(it, bookCarrier)
	result.JobKey = 1 << 50
	for _, d := range []endpoint{own, goClient} {
		_, _ = d.Start(t.Context(), w.start(it))
		_, _ = d.ActivateJobs(t.Context(), client.ActivateJobsRequest{Type: bookCarrier, Worker: "w", Timeout: lease, MaxJobs: 7, RequestTimeout: pollWait})
		_ = d.CompleteJob(t.Context(), result)
		_, _ = d.Publish(t.Context(), w.clearance(it))
		_, _ = d.Broadcast(t.Context(), w.broadcast(it))
		_, _ = d.View(t.Context(), 1<<50, 2)
	}
	seen := node.Seen()
	require.Len(t, seen, 12)
	for i, req := range seen[:6] {
		req.Tag = seen[6+i].Tag
		require.True(t, proto.Equal(req, seen[6+i]), "%v\n%v", req, seen[6+i])
	}
}

func TestAPostedRequestIsPursuedLikeOneThatIsSent(t *testing.T) {
	for name, c := range map[string]struct {
		failures []api.Code
		outcome  client.Outcome
		figures  [3]int64 // Sent, refused and timed out.
		wrong    int
	}{
		"acknowledged":        {nil, client.Acknowledged, [3]int64{1, 0, 0}, 0},
		"a refusal is final":  {[]api.Code{api.Code_UNAVAILABLE}, client.Refused, [3]int64{1, 1, 0}, 0},
		"a doubt is resolved": {[]api.Code{api.Code_UNKNOWN, api.Code_UNAVAILABLE}, client.Acknowledged, [3]int64{1, 0, 1}, 0},
		"a conflict is wrong": {[]api.Code{api.Code_ALREADY_EXISTS}, client.Refused, [3]int64{1, 1, 0}, 1},
	} {
		node := &gatewaytest.Script{Failures: c.failures}
		d, _ := streamNode(t, node)
		r := testRun(t)
		r.endpoints = []endpoint{d}
		m := newMeter()
		var outcomes []client.Outcome
		r.post(m, r.startRequest(item{travelling, 1}, time.Now(), false), func(_ int64, err error) { outcomes = append(outcomes, client.OutcomeOf(err)) })
		r.pending.Wait()
		figures := m.Requests[kindStart].figures()
		require.Equal(t, []client.Outcome{c.outcome}, outcomes, name)
		require.Equal(t, c.figures, [3]int64{figures.Sent, figures.Refused, figures.TimedOut}, name)
		require.Equal(t, c.wrong, r.wrongCount, name)
	}
}

func TestACallThatNobodyWaitsForEndsWithItsTimeOrItsStream(t *testing.T) {
	heard := make(chan struct{})
	d, server := streamNode(t, gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) { heard <- struct{}{} }))
	ended := make(chan *api.Response)
	body := encode(&api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: 1 << 50}}}, false).Body
	for _, timeout := range []time.Duration{time.Hour, time.Millisecond} {
		d.line.Begin(exchange.Call{Body: body, Timeout: timeout}, func(resp *api.Response, _ bool) { ended <- resp })
		<-heard
	}
	require.Contains(t, (<-ended).Detail, "silent")
	go server.Stop()
	require.Equal(t, api.Code_UNKNOWN, (<-ended).Code)
}
