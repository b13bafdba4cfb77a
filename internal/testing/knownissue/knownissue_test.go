package knownissue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACheckThatFailsSkipsItsTest(t *testing.T) {
	var inner *testing.T
	t.Run("open", func(t *testing.T) {
		inner = t
		Expect(t, "example", "actual : 2", func(t testing.TB) {
			require.Equal(t, 1, 2)
			panic("the check went on after it had failed")
		})
	})
	require.True(t, inner.Skipped())
}

func TestACheckThatPassesFailsItsTest(t *testing.T) {
	failures := run(t, func(t testing.TB) { Expect(t, "example", "anything", func(testing.TB) {}) })
	require.Len(t, failures, 1)
	require.Contains(t, failures[0], `"example" no longer shows`)
}

func TestAnotherFailureThanTheKnownOneFailsItsTest(t *testing.T) {
	for _, mark := range []func(testing.TB, string, string, func(testing.TB)){Expect, Limit} {
		failures := run(t, func(t testing.TB) {
			mark(t, "example", "is late", func(t testing.TB) {
				t.Error("the timer is late")
				t.Error("the timer is lost")
			})
		})
		require.Len(t, failures, 1)
		require.Contains(t, failures[0], "the timer is lost")
	}
}
