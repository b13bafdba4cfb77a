package shard

import (
	"cmp"
	"slices"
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
	knownissue.Expect(t, "new-schedule-waits-for-old", func(t testing.TB) { require.NotNil(t, next) })
}

func TestTheOccurrencesThatTwoVersionsHaveMissedFireInOrder(t *testing.T) {
	const ticks = "start: startEvent; cycle R/PT1S\nstart -> end"
	c := newDayLongCluster(t)
	c.deploy("p", ticks)
	old := c.definitions["p"]
	c.now += hour
	c.schedule(&record.Schedule{ProcessId: "p", CatalogVersion: old, Definition: old, Until: c.now})
	c.deploy("p", ticks)
	c.now += minute
	c.settle()
	var last int64
	all := c.allInstances()
	slices.SortFunc(all, func(a, b uint64) int { return cmp.Compare(keys.Block(a), keys.Block(b)) })
	for _, key := range all {
		for _, e := range c.journal(key, 1) {
			if e.Type == "TIMER_FIRED" {
				require.Greater(t, e.DueAt, last)
				last = e.DueAt
			}
		}
	}
}
