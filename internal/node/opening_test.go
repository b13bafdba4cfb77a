package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

type heldEngine struct{ held time.Duration }

func (*heldEngine) Joined() bool { return false }

func (e *heldEngine) SubmitHeld(_ context.Context, _ *api.Request, held time.Duration, _ func(*api.Response)) {
	e.held = held
}

func TestTheEngineLearnsHowLongARequestWasHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opening, opened := context.WithTimeout(t.Context(), 3*time.Second)
		defer opened()
		time.Sleep(time.Second)
		e := new(heldEngine)
		openingEngine{e, opening}.Submit(t.Context(), new(api.Request), nil)
		require.Equal(t, 2*time.Second, e.held)
	})
}

// A stream submits the requests of one batch in turn.
func TestTheEngineLearnsHowLongARequestWaitedBehindAHeldOne(t *testing.T) {
	e := new(heldEngine)
	synctest.Test(t, func(t *testing.T) {
		opening, opened := context.WithTimeout(t.Context(), 3*time.Second)
		defer opened()
		for range 2 {
			openingEngine{e, opening}.Submit(t.Context(), new(api.Request), nil)
		}
	})
	knownissue.Expect(t, "opening-not-counted", func(t testing.TB) { require.Equal(t, 3*time.Second, e.held) })
}
