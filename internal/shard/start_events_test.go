package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A new leader's node may have an older copy of the catalog than the last leader's had.
func TestStartEventsNeverReturnToAnEarlierCatalog(t *testing.T) {
	c := newCluster(t)
	c.deploy("first", "start -> end")
	c.deploy("second", "start -> end")
	r := c.shards[0]
	update := func(version uint64, partial bool, definitions ...uint64) Result {
		events := []*record.StartEvent{{Name: "order", Definitions: definitions}}
		return c.commit(r, &record.Command{StartEvents: &record.StartEvents{CatalogVersion: version, Partial: partial, Events: events}})[0]
	}
	confirmed := func(result Result) uint64 { return result.Ack.StartEvents.CatalogVersion }

	require.EqualValues(t, 5, confirmed(update(5, false, 1)))
	require.EqualValues(t, 5, confirmed(update(9, true, 2)), "a part of a version confirms nothing")
	require.EqualValues(t, 5, confirmed(update(7, false)))
	require.Equal(t, []uint64{2}, r.startEvents.LookUp(false, "order"))

	require.Equal(t, Result{NeedsModel: 3}, update(9, false, 3))
	require.EqualValues(t, 9, confirmed(update(9, false, 2)))
	require.EqualValues(t, 10, confirmed(update(10, false)))
	require.Empty(t, r.startEvents.LookUp(false, "order"))
}
