package node

import (
	"context"
	"sync"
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
		e := holdUntil(opening, time.Now(), func(_ context.Context, _ *api.Request, held time.Duration, _ func(*api.Response)) {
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

func TestTheEngineLearnsHowLongARequestMayHaveLainInItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times []time.Duration
		boundAt := time.Now()
		time.Sleep(3 * time.Second)
		opening, opened := context.WithTimeout(t.Context(), time.Second)
		defer opened()
		e := holdUntil(opening, boundAt, func(_ context.Context, _ *api.Request, held time.Duration, _ func(*api.Response)) {
			times = append(times, held)
		})
		e.Submit(t.Context(), new(api.Request), nil)
		<-e.released
		e.Submit(t.Context(), new(api.Request), nil)
		time.Sleep(backlogReadWithin)
		e.Submit(t.Context(), new(api.Request), nil)
		require.Equal(t, []time.Duration{4 * time.Second, 3 * time.Second, 0}, times)
	})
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

// A gRPC call that is past its deadline returns, so one caller can leave any number of requests behind.
func TestRequestsBeyondTheBoundOfTheQueueAreRefused(t *testing.T) {
	const requests, size = 100, 1 << 20
	start := &api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: make([]byte, size)}}}
	answers := map[api.Code]int{}
	opening, opened := context.WithCancel(t.Context())
	e := holdUntil(opening, time.Now(), func(_ context.Context, _ *api.Request, _ time.Duration, done func(*api.Response)) {
		done(new(api.Response))
	})
	submit := func() { e.Submit(t.Context(), start, func(r *api.Response) { answers[r.Code]++ }) }
	for range requests {
		submit()
	}
	opened()
	<-e.released
	submit()
	const held = maxHeldBytes / size
	require.Equal(t, map[api.Code]int{api.Code_OK: held + 1, api.Code_RESOURCE_EXHAUSTED: requests - held}, answers)
}

func TestEachStreamKeepsItsOrderWhileTheQueueIsReleased(t *testing.T) {
	const streams, requests = 8, 2000
	var seen [streams][]uint64
	opening, opened := context.WithCancel(t.Context())
	defer opened()
	e := holdUntil(opening, time.Now(), func(_ context.Context, req *api.Request, _ time.Duration, _ func(*api.Response)) {
		seen[req.Tag%streams] = append(seen[req.Tag%streams], req.Tag)
	})
	var callers sync.WaitGroup
	for stream := range uint64(streams) {
		callers.Go(func() {
			for n := range uint64(requests) {
				if n == requests/2 {
					opened()
				}
				e.Submit(t.Context(), &api.Request{Tag: n*streams + stream}, nil)
			}
		})
	}
	callers.Wait()
	<-e.released
	for _, tags := range seen {
		require.Len(t, tags, requests)
		require.IsIncreasing(t, tags)
	}
}

// The guard asks whether a tenant exists, and submits the request itself when it has the answer.
func TestTheAnswerToAHeldRequestCanSubmitAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opening, opened := context.WithCancel(t.Context())
		e := holdUntil(opening, time.Now(), func(_ context.Context, _ *api.Request, _ time.Duration, done func(*api.Response)) {
			done(new(api.Response))
		})
		answered := false
		e.Submit(t.Context(), new(api.Request), func(*api.Response) {
			e.Submit(t.Context(), new(api.Request), func(*api.Response) { answered = true })
		})
		opened()
		<-e.released
		require.True(t, answered)
	})
}
