package view

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestASizeClassIsAtMostASixteenthTooLarge(t *testing.T) {
	for size := MinInstanceBytes + 1; size < 1<<40; size += 1 + size/500 {
		rounded := int(bytesOfClass(uint64(sizeClassOf(size))))
		require.GreaterOrEqual(t, rounded, size)
		require.LessOrEqual(t, rounded, size+size/16)
	}
}

func TestStoredBytesFollowJournalsThroughSnapshotsRebuildsAndErasures(t *testing.T) {
	f := newFixture(t)
	stored := func() int64 {
		f.settle()
		return f.StoredBytes()[api.DefaultTenant]
	}
	started := f.startOrders(3)
	require.EqualValues(t, 3*MinInstanceBytes, stored())

	// The variable is overwritten, so only the journal grows.
	for n := range 50 {
		f.setVariables(started[0], fmt.Sprintf(`{"note":"%d%s"}`, n, strings.Repeat("x", 20_000)))
		if n%7 == 0 {
			f.checkpoint()
			f.reopen()
		}
	}
	grown := stored()
	require.InDelta(t, 1_040_000, grown, 40_000)
	f.Rebuild()
	require.Equal(t, grown, stored())

	f.cancel(started[0])
	require.GreaterOrEqual(t, stored(), grown)
	f.erase(started[0])
	require.EqualValues(t, 2*MinInstanceBytes, stored())
}
