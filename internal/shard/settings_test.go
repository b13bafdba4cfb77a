package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func (c *cluster) hasJournal(key uint64) bool {
	c.settle()
	return len(c.page(key, 1, 0)) > 0
}

func TestALeaderWithOlderSettingsDeletesNothing(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{Version: 9, DedupWindow: hour, Retention: 10 * hour}})
	c.everywhere(&record.Command{Settings: &record.Settings{Version: 8, DedupWindow: minute, Retention: minute}})
	c.deploy("p", "start -> end")
	key := c.must("a", "a", start("p", "", nil))
	c.now += 9 * hour
	require.True(t, c.hasJournal(key))
}

func TestALongerRetentionKeepsTheInstancesThatHaveEndedAlready(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: hour}})
	c.deploy("p", "start -> end")
	key := c.must("a", "a", start("p", "", nil))
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: 10 * hour}})
	c.now += 9 * hour
	require.True(t, c.hasJournal(key))
	c.now += 2 * hour
	require.False(t, c.hasJournal(key))
	c.mustLeaveNothing()
}

func TestRequestIDsOutlastAnOutage(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: minute}})
	c.deploy("p", "start -> end")
	sendAll := func() []uint64 {
		defer c.settle()
		return []uint64{c.must("s", "s", start("p", "", nil)), c.must("m", "", publish("m", "k", minute, nil)), c.must("b", "", broadcast("b", nil))}
	}
	first := sendAll()
	for range 2 {
		c.now += 72 * hour
		c.everywhere(&record.Command{BeginsTerm: true})
		c.settle()
		later := c.must(fmt.Sprint(c.now), "", start("p", "", nil))
		c.now += hour - minute
		require.False(t, c.hasJournal(later), "what is stored after the outage expires as usual")
		require.Equal(t, first, sendAll())
	}
	c.now += 2 * hour
	require.False(t, c.hasJournal(first[0]))
	c.mustLeaveNothing()
}

func TestAnIdleShardsNewLeaderPostponesNothing(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: hour}})
	c.deploy("p", "start -> end")
	key := c.must("s", "s", start("p", "", nil))
	c.now += hour - minute
	c.settle()
	c.everywhere(&record.Command{BeginsTerm: true})
	c.now += 2 * minute
	require.False(t, c.hasJournal(key))
}
