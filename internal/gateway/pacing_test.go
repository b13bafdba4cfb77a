package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An answering backend gives each request one code, which is that request's id.
type answering struct{}

func (answering) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	done(&api.Response{Code: api.Code(api.Code_value[req.RequestId])})
}

// timeAnswers sends some requests at once, and returns how long each answer took, quickest first.
func timeAnswers(ctx context.Context, backend api.Backend, code api.Code, count int) (took []time.Duration) {
	answers := make(chan time.Duration, count)
	sent := time.Now()
	for range count {
		backend.Submit(ctx, &api.Request{RequestId: code.String()}, func(*api.Response) { answers <- time.Since(sent) })
	}
	for range count {
		took = append(took, <-answers)
	}
	slices.Sort(took)
	return took
}

func TestRefusalsWithinTheBudgetAreNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := Paced(answering{}, 4)
		for range 50 {
			require.Zero(t, slices.Max(timeAnswers(t.Context(), backend, api.Code_RESOURCE_EXHAUSTED, 4*refusalsPerCore/10)))
			time.Sleep(time.Second / 10)
		}
	})
}

func TestAFloodOfRefusalsIsSpacedOutForAtMostTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took := timeAnswers(t.Context(), Paced(answering{}, 1), api.Code_RESOURCE_EXHAUSTED, 10*refusalsPerCore)
		require.InDelta(t, time.Second, took[2*refusalsPerCore], float64(time.Millisecond))
		require.LessOrEqual(t, slices.Max(took), 2*time.Second)
	})
}

func TestAFloodOfRefusalsHoldsNoOtherAnswerAndOutlastsNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := Paced(answering{}, 1)
		for range 10 * refusalsPerCore {
			backend.Submit(t.Context(), &api.Request{RequestId: api.Code_RESOURCE_EXHAUSTED.String()}, func(*api.Response) {})
		}
		for _, code := range []api.Code{api.Code_OK, api.Code_UNAVAILABLE, api.Code_UNKNOWN} {
			require.Zero(t, timeAnswers(t.Context(), backend, code, 1)[0], code)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, time.Second/2, timeAnswers(ctx, backend, api.Code_RESOURCE_EXHAUSTED, 1)[0])
	})
}
