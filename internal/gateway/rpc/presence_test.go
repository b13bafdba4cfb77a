package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestACallerIsNotPresentIfTheResetOfItsCallIsStillUnread(t *testing.T) {
	reports := make(chan bool, 3)
	r := newRig(t, func(ctx context.Context, _ *api.Request, done func(*api.Response)) {
		api.CheckPresence(ctx, func(waits bool) {
			reports <- waits
			done(new(api.Response))
		})
	})
	frames, _ := r.greet(t)
	for _, stream := range []uint32{1, 3, 5} {
		require.NoError(t, frames.WriteHeaders(headersOf(stream)))
		require.NoError(t, frames.WriteData(stream, true, make([]byte, prefixBytes)))
	}
	for pings := 0; pings < 2; {
		f, err := frames.ReadFrame()
		require.NoError(t, err)
		if ping, ok := f.(*http2.PingFrame); ok {
			pings++
			if pings == 1 {
				require.NoError(t, frames.WriteRSTStream(1, http2.ErrCodeCancel))
				require.False(t, <-reports)
			}
			require.NoError(t, frames.WritePing(true, ping.Data))
		}
	}
	require.True(t, <-reports)
	require.True(t, <-reports)
}
