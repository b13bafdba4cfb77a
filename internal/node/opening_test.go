package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// heldTimes opens an engine after 3 s, and returns how long it is told that each request of a caller was held.
func heldTimes(t *testing.T, caller func(submit func())) (times []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		opening, opened := context.WithTimeout(t.Context(), 3*time.Second)
		defer opened()
		e := holdUntil(opening, func(_ context.Context, _ *api.Request, held time.Duration, _ func(*api.Response)) {
			times = append(times, held)
		})
		caller(func() { e.Submit(t.Context(), new(api.Request), nil) })
		<-e.released
	})
	return times
}

func TestTheEngineLearnsHowLongARequestWasHeld(t *testing.T) {
	require.Equal(t, []time.Duration{2 * time.Second, 0}, heldTimes(t, func(submit func()) {
		time.Sleep(time.Second)
		submit()
		time.Sleep(time.Minute)
		submit()
	}))
}

// A stream submits the requests of one batch in turn, and then reads the next batch.
func TestTheEngineLearnsHowLongARequestWaitedBehindAHeldOne(t *testing.T) {
	require.Equal(t, []time.Duration{3 * time.Second, 3 * time.Second, 2 * time.Second}, heldTimes(t, func(submit func()) {
		submit()
		submit()
		time.Sleep(time.Second)
		submit()
	}))
}
