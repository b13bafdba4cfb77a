package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestABacklogOfRefusedReadsComesBackOnlyAsFastAsItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog, refusedKey, otherKey = 5000, 1, 2
		var overloaded atomic.Bool
		var refusals atomic.Int64
		overloaded.Store(true)
		c := newCluster(t, []api.Backend{gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			if req.GetGetJournal().GetInstanceKey() == refusedKey && overloaded.Load() {
				refusals.Add(1)
				time.AfterFunc(200*time.Millisecond, func() { done(api.Failure(api.Code_RESOURCE_EXHAUSTED, "busy")) })
				return
			}
			done(new(api.Response))
		})})
		var reads sync.WaitGroup
		for range backlog {
			reads.Go(func() {
				_, err := c.Journal(t.Context(), refusedKey, 1, 1)
				assert.NoError(t, err)
			})
		}
		time.Sleep(5 * time.Second)
		refusals.Store(0)
		time.Sleep(time.Second)
		repeated := refusals.Load()

		began := time.Now()
		_, err := c.Journal(t.Context(), otherKey, 1, 1)
		assert.NoError(t, err)
		assert.Less(t, time.Since(began), 50*time.Millisecond, "a first attempt waits for no turn")

		shortCtx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = c.Journal(shortCtx, refusedKey, 1, 1)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Less(t, time.Since(began), 1100*time.Millisecond)

		overloaded.Store(false)
		began = time.Now()
		reads.Wait()
		require.Less(t, time.Since(began), 2*time.Second)
		require.Less(t, repeated, int64(400), "reads came again in a second")
	})
}
