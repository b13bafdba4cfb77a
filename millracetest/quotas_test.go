package millracetest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

func TestAQuotaRefusesStartsWhileInstancesGoOn(t *testing.T) {
	t.Parallel()
	engine := millracetest.New(t)
	c := engine.Client()
	engine.Deploy(sketch("p", "call: serviceTask; job call\nstart -> call -> end"))
	running := engine.Start("p", nil)
	quota := client.Quota{Tenant: client.DefaultTenant, StoredBytes: 1000}
	require.NoError(t, c.SetQuota(t.Context(), quota))
	quotas, err := c.Quotas(t.Context())
	require.NoError(t, err)
	require.Equal(t, []client.Quota{quota}, quotas)

	for starts := 0; err == nil; starts++ { // The shard hears of the quota a moment later.
		require.Less(t, starts, 10_000)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err = c.Start(ctx, client.StartRequest{ProcessID: "p"})
		cancel()
		time.Sleep(10 * time.Millisecond)
	}
	requireRefusal(t, err, client.CodeResourceExhausted, "has used up its quota of 1000 stored bytes")
	engine.Stub("call", nil)
	engine.Settle()
	running.AssertCompleted()

	requireRefusal(t, c.SetQuota(t.Context(), client.Quota{StartsPerSecond: -1}), client.CodeInvalidArgument, "startsPerSecond is -1")
	requireRefusal(t, c.SetQuota(t.Context(), client.Quota{Tenant: "nobody", StartsPerSecond: 1}), client.CodeNotFound, "there is no tenant")
	require.NoError(t, c.SetQuota(t.Context(), client.Quota{}))
	engine.Start("p", nil).AssertCompleted()
}
