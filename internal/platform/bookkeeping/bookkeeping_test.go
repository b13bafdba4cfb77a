package bookkeeping

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFaultFailsATestButOnlyGoesIntoANodesLog(t *testing.T) {
	estimate := func() {
		defer Survive("the estimate")
		panic("of the count")
	}
	require.PanicsWithValue(t, "the estimate has met a panic: of the count", estimate)

	var log bytes.Buffer
	LogTo(slog.New(slog.NewTextHandler(&log, nil)))
	defer LogTo(nil)
	require.NotPanics(t, estimate)
	require.Contains(t, log.String(), Message)
	require.Contains(t, log.String(), "of the count")
	require.Contains(t, log.String(), "bookkeeping_test.go")
}
