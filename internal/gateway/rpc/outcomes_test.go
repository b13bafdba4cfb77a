package rpc

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestALongRefusalFitsTheTrailersOfStockClients(t *testing.T) {
	refusal := api.Failure(api.Code_INVALID_ARGUMENT, "%s", strings.Repeat("語", 10_000))
	require.Less(t, len(appendStatus(nil, StatusOf(refusal))), 7500)
}

func TestTheMarginCoversARoundedTimeout(t *testing.T) {
	for actual, sent := range map[time.Duration]time.Duration{100: 101, 120: 121, 1800: 1810} {
		require.Less(t, sent*time.Second-Margin(sent*time.Second), actual*time.Second)
	}
}

func TestAConnectionSpendsLittleOfItsTimeWaitingForAProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := context.WithValue(t.Context(), waitBudgetKey{}, new(waitBudget))
		began := time.Now()
		for range 100 {
			WithWaitBudget(ctx, func(ctx context.Context) { <-ctx.Done() })
		}
		require.Equal(t, longestWait, time.Since(began))
	})
}

func TestAConnectionThatIsNewAtAStopIsDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, repeat)
		socket, err := r.listener.Dial()
		require.NoError(t, err)
		defer socket.Close()
		synctest.Wait()
		go r.GracefulStop()
		synctest.Wait()
		_, err = io.WriteString(socket, http2.ClientPreface)
		require.NoError(t, err)
		frames := http2.NewFramer(socket, socket)
		require.NoError(t, frames.WriteSettings())
		for {
			frame, err := frames.ReadFrame()
			require.NoError(t, err)
			if notice, ok := frame.(*http2.GoAwayFrame); ok {
				require.EqualValues(t, lastPossibleStream, notice.LastStreamID)
				return
			}
		}
	})
}
