package knownissue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACheckThatFailsSkipsItsTest(t *testing.T) {
	var inner *testing.T
	t.Run("open", func(t *testing.T) {
		inner = t
		Expect(t, "example", func(t testing.TB) {
			require.Equal(t, 1, 2)
			panic("the check went on after it had failed")
		})
	})
	require.True(t, inner.Skipped())
}

func TestACheckThatPassesFailsItsTest(t *testing.T) {
	failures := run(t, func(t testing.TB) { Expect(t, "example", func(testing.TB) {}) })
	require.Len(t, failures, 1)
	require.Contains(t, failures[0], `"example" no longer shows`)
}
