package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// recoverAt has the catalog act on a loss at some time, in seconds.
func (c *catalog) recoverAt(seconds int64) {
	c.machine.now = 1000 * seconds
	c.machine.beginTerm(&record.TermStart{LostAfter: c.Version()})
}

func TestWhatFollowsALossIsLaterThanAllThatWasLost(t *testing.T) {
	const today = 1_800_000_000
	index := func(c *catalog, variable string) {
		c.machine.commit(&record.Change{Index: &api.IndexVariable{ProcessId: "a", Variable: variable}})
	}
	// The history that is lost has had a recovery of its own.
	lost := newCatalog(t)
	index(lost, "kept")
	lost.recoverAt(today)
	for id := range uint64(10) {
		lost.machine.recordLoss(&record.Loss{Id: id})
	}

	c := newCatalog(t)
	index(c, "kept")
	c.recoverAt(today + 60)
	events, isWhole := c.StartEvents(keys.Range{Last: keys.Slots - 1}, lost.Stamp())
	require.True(t, isWhole)
	require.Greater(t, events.CatalogVersion, lost.Stamp())
	require.Greater(t, events.ProcessSettings.Version, lost.Stamp())
	require.Greater(t, events.ProcessSettings.Indexes[0].Since, lost.Stamp(), "the views would trust an index that a lost change may have dropped")
	c.machine.recordLoss(&record.Loss{Id: 100})
	require.Greater(t, c.UnrepairedLoss(), lost.UnrepairedLoss())

	restored := new(Map).With(append([]*record.Change{founding()}, c.ResourceChanges()...)...)
	require.Equal(t, c.Stamp(), restored.Stamp())

	for _, wrongTime := range []int64{-1, 1 << 50, 1 << 50, today} {
		before := c.StartEventsVersion()
		c.recoverAt(wrongTime)
		require.Greater(t, c.StartEventsVersion()>>32, before>>32)
	}
}
