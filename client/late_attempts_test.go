package client_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/sandbox"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var payment = client.PublishRequest{Name: "paid", CorrelationKey: "7", RequestID: "m"}

// A holdingCluster has a real engine. It holds one attempt at a publication back, and tells the client that it has timed out.
type holdingCluster struct {
	*testCluster
	engine *sandbox.Sandbox
	held   chan *api.Request
}

// holding counts the attempts from 1.
func holding(t *testing.T, attempt int32, opts ...client.Option) holdingCluster {
	engine, err := sandbox.Start(t.Context(), sandbox.Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	var attempts atomic.Int32
	held := make(chan *api.Request, 1)
	node := gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
		if req.GetPublish() == nil {
			engine.Submit(ctx, req, done)
			return
		}
		time.Sleep(2 * time.Millisecond) // Times are in milliseconds, and the message is to have expired.
		if attempts.Add(1) == attempt {
			held <- proto.CloneOf(req)
			done(api.Failure(api.Code_UNKNOWN, "This is what the client makes of its timeout."))
		} else {
			engine.Submit(ctx, req, done)
		}
	})
	c := newCluster(t, []api.Backend{node, node}, opts...)
	model := bpmntest.Sketch("payment", "paid: intermediateCatchEvent; message paid =ref\nstart -> paid -> end")
	_, err = c.Deploy(t.Context(), client.DeployRequest{Resources: []client.Resource{{Name: "payment.bpmn", Content: model}}})
	require.NoError(t, err)
	return holdingCluster{c, engine, held}
}

func (c holdingCluster) pay(t *testing.T) {
	_, err := c.Publish(t.Context(), payment)
	require.NoError(t, err)
}

// openWait starts an instance after the message has expired, and returns a function that reads its state.
func (c holdingCluster) openWait(t *testing.T) func() client.State {
	time.Sleep(2 * time.Millisecond)
	started, err := c.Start(t.Context(), client.StartRequest{ProcessID: "payment", Variables: map[string]string{"ref": "7"}})
	require.NoError(t, err)
	state := func() client.State {
		instance, err := c.Instance(t.Context(), started.InstanceKey)
		require.NoError(t, err)
		return instance.State
	}
	require.Equal(t, client.Active, state())
	return state
}

func (c holdingCluster) submit(t *testing.T, req *api.Request) *api.Response {
	answered := make(chan *api.Response, 1)
	c.engine.Submit(t.Context(), req, func(resp *api.Response) { answered <- resp })
	resp := <-answered
	require.Equal(t, api.Code_OK, resp.Code)
	return resp
}

func TestAPublicationThatOutlastsItsTimeoutReachesNoLaterWait(t *testing.T) {
	for name, test := range map[string]struct {
		held  int32
		calls int
	}{
		"the first attempt":                     {1, 1},
		"the first attempt, after another call": {1, 2},
		"the first attempt of a repeat":         {2, 2},
		"a renewal":                             {3, 2},
		"a renewal, after another call":         {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := holding(t, test.held)
			for range test.calls {
				c.pay(t)
			}
			state := c.openWait(t)
			c.submit(t, <-c.held)
			require.Equal(t, client.Active, state(), "the later wait has taken the message")

			c.pay(t)
			require.Equal(t, client.Completed, state(), "a deliberate repeat renews it")
		})
	}
}

func TestTheNodeRenewsAMessageForACallerThatDoesNot(t *testing.T) {
	c := holding(t, 0)
	c.pay(t)
	state := c.openWait(t)
	resp := c.submit(t, &api.Request{RequestId: payment.RequestID, Op: &api.Request_Publish{Publish: &api.Publish{Name: payment.Name, CorrelationKey: payment.CorrelationKey}}})
	require.Zero(t, resp.ExpiredPosition)
	require.Equal(t, client.Completed, state())
}

func TestAClientWithoutRetriesRenewsAMessage(t *testing.T) {
	c := holding(t, 0, client.WithoutRetries())
	c.pay(t)
	state := c.openWait(t)
	c.pay(t)
	require.Equal(t, client.Completed, state())
}

// The node may have stored the message for this very call, and lost the reply.
func TestAMessageWhoseRenewalIsRefusedIsInDoubt(t *testing.T) {
	c := newCluster(t, []api.Backend{gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		if req.GetPublish().GetRenews() == 0 {
			done(&api.Response{Key: 7, ExpiredPosition: 1})
		} else {
			done(api.Failure(api.Code_RESOURCE_EXHAUSTED, "busy"))
		}
	})}, client.WithoutRetries())
	_, err := c.Publish(t.Context(), payment)
	requireFailure(t, err, client.CodeUnknown, client.Unknown)
}

func TestTheNodeRenewsNothingForACallerThatHasLeft(t *testing.T) {
	c := holding(t, 0)
	c.pay(t)
	state := c.openWait(t)
	answered := make(chan *api.Response, 1)
	hungUp := api.WithPresenceCheck(t.Context(), func(report func(bool)) { report(false) })
	late := &api.Request{RequestId: payment.RequestID, Op: &api.Request_Publish{Publish: &api.Publish{Name: payment.Name, CorrelationKey: payment.CorrelationKey}}}
	c.engine.Submit(hungUp, late, func(resp *api.Response) { answered <- resp })
	require.Equal(t, api.Code_UNKNOWN, (<-answered).Code)
	require.Equal(t, client.Active, state())
}
