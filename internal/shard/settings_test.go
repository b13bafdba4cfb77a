package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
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

func TestARequestIDThatEndsJustAfterAnOutageLeavesTimeForARepeat(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: hour}})
	c.deploy("p", "start -> end")
	sendAll := func() []uint64 {
		defer c.settle()
		return []uint64{c.must("s", "s", start("p", "", nil)), c.must("m", "", publish("m", "k", 1, nil)), c.must("b", "", broadcast("b", nil))}
	}
	first := sendAll()
	c.now += hour - state.Second
	c.everywhere(&record.Command{BeginsTerm: true})
	c.now += minute - state.Second
	c.settle()
	require.Equal(t, first, sendAll())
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

func TestAShorterDedupWindowKeepsTheIDsOfEarlierStarts(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		c := newCluster(t)
		c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: 10 * hour, Retention: minute}})
		c.deploy("p", "work: serviceTask; job work\nstart -> work -> end")
		first := c.must("a", "a", start("p", "", nil))
		for n := range int64(20) { // That is more changes than a shard remembers one by one.
			c.now += state.Second
			c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: (21 - n) * minute, Retention: minute}})
		}
		c.now += state.Second
		later := c.must("b", "b", start("p", "", nil))
		for _, key := range []uint64{first, later} {
			c.must(fmt.Sprint("cancel", key), "", cancel(key))
			if isErased {
				c.must(fmt.Sprint("erase", key), "", erase(key))
			}
		}
		for range 9 {
			c.now += hour
			require.False(t, c.hasJournal(first))
		}
		require.Equal(t, first, c.must("a", "a", start("p", "", nil)))
		require.NotEqual(t, later, c.must("b", "b", start("p", "", nil)), "the new window holds for later requests")
		c.cancelAll()
		c.mustLeaveNothing()
	}
}

func TestAShorterRetentionKeepsAChildThatEndedEarlier(t *testing.T) {
	c := newCluster(t)
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: 10 * hour}})
	c.deploy("child", "start -> end")
	c.deploy("p", "leg: callActivity; call child\nwork: serviceTask; job work\nstart -> leg -> work -> end")
	parent := c.must("a", "a", start("p", "", nil))
	c.settle()
	events := c.page(parent, 1, 0)
	child := events[slices.IndexFunc(events, func(e *api.Event) bool { return e.Type == "CHILD_COMPLETED" })].Key
	c.now += minute
	c.everywhere(&record.Command{Settings: &record.Settings{DedupWindow: hour, Retention: minute}})
	c.now += minute
	c.must("cancel", "", cancel(parent))
	c.now += hour
	require.False(t, c.hasJournal(parent))
	require.True(t, c.hasJournal(child))
	c.now += 10 * hour
	require.False(t, c.hasJournal(child))
	c.mustLeaveNothing()
}
