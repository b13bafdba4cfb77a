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

func TestASampleFollowsTheExtensionOfItsLease(t *testing.T) {
	wait := &api.Wait{Key: 1, Holder: 1, LeasedUntil: 1000}
	instance := &api.Instance{Summary: new(api.View), Waits: []*api.Wait{wait}}
	u := unfinished{holder: 1, server: &server{backend: gatewaytest.Func(func(_ context.Context, _ *api.Request, done func(*api.Response)) {
		done(&api.Response{Result: &api.Response_Instance{Instance: instance}})
	})}}
	lapsed := sample{job: 1, deadline: 1000, leasedUntil: time.Now().Add(-time.Second)}
	require.Equal(t, lost, u.fateOf(t.Context(), lapsed))
	wait.LeasedUntil += time.Hour.Milliseconds()
	require.Equal(t, held, u.fateOf(t.Context(), lapsed))
}

func TestSamplesFollowNoPatternOfJobs(t *testing.T) {
	u := unfinished{window: window{size: maxWindow}}
	for key := range uint64(2000 * streamBatch) {
		u.add(&zeebepb.Job{Key: key})
	}
	places := map[uint64]bool{}
	for _, s := range u.samples {
		places[s.job%streamBatch] = true
	}
	require.Len(t, u.samples, 2000)
	require.Len(t, places, streamBatch)
}
