package zeebe

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAWindowFollowsExtensionsAndSuspensions(t *testing.T) {
	wait := &api.Wait{Key: 1, Holder: 1, LeasedUntil: 1000}
	instance := &api.Instance{Summary: new(api.View), Waits: []*api.Wait{wait}}
	w := window{holder: 1, server: &server{backend: gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
		done(&api.Response{Result: &api.Response_Instance{Instance: instance}})
	})}}
	lapsed := sample{job: 1, deadline: 1000, leasedUntil: time.Now().Add(-time.Second)}
	require.True(t, w.isOver(t.Context(), lapsed))
	wait.LeasedUntil += time.Hour.Milliseconds()
	require.False(t, w.isOver(t.Context(), lapsed))
	instance.Summary.State = api.State_SUSPENDED
	require.True(t, w.isOver(t.Context(), lapsed))
}

func TestAWindowsSamplesFollowNoPatternOfJobs(t *testing.T) {
	var w window
	for key := range uint64(2000 * streamBatch) {
		w.add(&zeebepb.Job{Key: key})
	}
	places := map[uint64]bool{}
	for _, s := range w.samples {
		places[s.job%streamBatch] = true
	}
	require.Len(t, w.samples, 2000)
	require.Len(t, places, streamBatch)
}
