package serve

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAClientThatHasClosedItsConnectionIsNotPresent(t *testing.T) {
	asked := make(chan struct{})
	defer close(asked)
	reports := make(chan bool, 1)
	_, connect := serveWith(t, patient(), func(_ http.ResponseWriter, r *http.Request) {
		for range asked {
			api.CheckPresence(r.Context(), func(waits bool) { reports <- waits })
		}
	})
	isPresent := func() bool {
		asked <- struct{}{}
		return <-reports
	}
	c := connect(knownRequest)
	require.True(t, isPresent())
	require.NoError(t, c.Close())
	require.Eventually(t, func() bool { return !isPresent() }, waitCtx, time.Millisecond)
}
