package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

func TestANewVersionsTimerStartDoesNotWaitForTheBacklogOfTheLast(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "start: startEvent; cycle R/PT1S\nstart -> end")
	old := c.definitions["p"]
	c.now += 30 * 24 * hour
	orders := []*record.Schedule{
		{ProcessId: "p", CatalogVersion: old, Definition: old, Until: c.now},
		{ProcessId: "p", CatalogVersion: old + 1, Definition: old + 1, LatestSince: c.now},
	}
	c.schedule(orders[0])
	for range 60 {
		c.now += state.Second / 10
		c.everywhere(work(512, 0, 0))
	}
	require.NotEmpty(t, c.allInstances(), "the backlog is worked off")
	next, _ := c.owner(keys.SlotOf(testSalt, "p")).NextOrder(orders)
	knownissue.Expect(t, "new-schedule-waits-for-old", "Expected value not to be nil", func(t testing.TB) { require.NotNil(t, next) })
}
