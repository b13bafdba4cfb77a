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
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// The late attempt is a repeat to the shard, and so renews the message. The test of silent nodes shows that the client
// gives up no such attempt before its timeout.
func TestAPublicationThatOutlastsItsTimeoutReachesNoLaterWait(t *testing.T) {
	ctx := t.Context()
	engine, err := sandbox.Start(ctx, sandbox.Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	var isHeld atomic.Bool
	held := make(chan *api.Request, 1)
	node := gatewaytest.Func(func(ctx context.Context, req *api.Request, done func(*api.Response)) {
		if req.GetPublish() != nil && !isHeld.Swap(true) {
			held <- proto.CloneOf(req)
			done(api.Failure(api.Code_UNKNOWN, "This is what the client makes of its timeout."))
		} else {
			engine.Submit(ctx, req, done)
		}
	})
	c := newCluster(t, []api.Backend{node, node})
	model := bpmntest.Sketch("payment", "paid: intermediateCatchEvent; message paid =ref\nstart -> paid -> end")
	_, err = c.Deploy(ctx, client.DeployRequest{Resources: []client.Resource{{Name: "payment.bpmn", Content: model}}})
	require.NoError(t, err)

	_, err = c.Publish(ctx, client.PublishRequest{Name: "paid", CorrelationKey: "7"})
	require.NoError(t, err)
	time.Sleep(2 * time.Millisecond) // Times are in milliseconds.
	started, err := c.Start(ctx, client.StartRequest{ProcessID: "payment", Variables: map[string]string{"ref": "7"}})
	require.NoError(t, err)
	state := func() client.State {
		instance, err := c.Instance(ctx, started.InstanceKey)
		require.NoError(t, err)
		return instance.State
	}
	require.Equal(t, client.Active, state())

	answered := make(chan *api.Response, 1)
	engine.Submit(ctx, <-held, func(resp *api.Response) { answered <- resp })
	require.Equal(t, api.Code_OK, (<-answered).Code)
	last := state()
	knownissue.Expect(t, "late-attempt-renews-message", "the later wait has taken the message", func(t testing.TB) {
		require.Equal(t, client.Active, last, "the later wait has taken the message")
	})
}
