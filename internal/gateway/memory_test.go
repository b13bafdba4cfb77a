package gateway

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestADeploymentStopsWaitingOnceItsCallerHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := OneDeploymentAtATime(gatewaytest.Func(func(context.Context, *api.Request, func(*api.Response)) { <-t.Context().Done() }))
		deploy := &api.Request{Op: &api.Request_Deploy{Deploy: new(api.Deploy)}}
		go queue.Submit(t.Context(), deploy, nil)
		synctest.Wait()
		ctx, leave := context.WithCancel(t.Context())
		leave()
		var code api.Code
		queue.Submit(ctx, deploy, func(resp *api.Response) { code = resp.Code })
		require.Equal(t, api.Code_UNAVAILABLE, code)
	})
}
