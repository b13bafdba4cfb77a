package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// forEachTree runs a test on a parent that has finished its calls, and waits for a job. Each child has had a child of its own.
func forEachTree(t *testing.T, test func(t *testing.T, c *cluster, parent uint64)) {
	for name, loop := range map[string]string{
		"one": "", "spread": "; each x =[1,2,3,4]", "wide": "; each x =for i in 1..700 return i", "long": "; each x =for i in 1..700 return i; sequential",
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.configure(24*time.Hour, time.Minute)
			c.deploy("leaf", "start -> end")
			c.deploy("child", "call: callActivity; call leaf\nstart -> call")
			c.deploy("p", "call: callActivity; call child"+loop+"\nwork: serviceTask; job work\nstart -> call -> work")
			parent := c.must("r", "k1", start("p", "", padded("address", 4<<10)))
			c.settle()
			test(t, c, parent)
			c.mustLeaveNothing()
		})
	}
}

func TestChildrenAreKeptForAsLongAsTheirParent(t *testing.T) {
	forEachTree(t, func(t *testing.T, c *cluster, parent uint64) {
		all := c.allInstances()
		c.now += hour
		c.settle()
		c.must("done", "", complete(c.latestJob(parent), nil))
		c.now += minute - state.Second
		c.settle()
		require.Equal(t, all, c.allInstances())
		c.now += 2 * state.Second
		c.settle()
		require.Empty(t, c.allInstances())
	})
}

func TestAnErasureIsAcknowledgedOnceAllBelowTheInstanceAreGone(t *testing.T) {
	forEachTree(t, func(t *testing.T, c *cluster, parent uint64) {
		c.must("stop", "", cancel(parent))
		for turn := 0; !c.acknowledged("erase", erase(parent)); turn++ {
			require.Less(t, turn, 20)
			c.deliverOnce()
			c.commit(c.home(parent), work(0, 0, 4))
		}
		require.Empty(t, c.allInstances())
	})
}

// The parent never hears that its children have started, and they are still active when it is erased.
func TestAnErasureReachesChildrenThatTheJournalDoesNotShow(t *testing.T) {
	for _, settlesFirst := range []bool{false, true} {
		c := newDayLongCluster(t)
		c.deploy("child", "work: serviceTask; job work\nstart -> work")
		c.deploy("p", "call: callActivity; call child; each x =[1,2,3,4]\nstart -> call")
		parent := c.must("r", "k1", start("p", "", nil))
		for _, m := range c.shards[0].outbox() {
			c.deliver(m)
		}
		c.must("stop", "", cancel(parent))
		require.Len(t, c.allInstances(), 5)
		if settlesFirst {
			c.settle()
		}
		c.must("erase", "", erase(parent))
		c.settle()
		require.Empty(t, c.allInstances())
		c.mustLeaveNothing()
	}
}

func TestAChildWhoseErasureOvertakesItsTerminationGoesWhenItEnds(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("child", "work: serviceTask; job work\nstart -> work")
	c.deploy("p", "call: callActivity; call child; each x =[1,2,3,4]\nstart -> call")
	parent := c.must("r", "k1", start("p", "", nil))
	c.settle()
	c.must("stop", "", cancel(parent))
	c.must("erase", "", erase(parent))
	overtaking := 0
	for _, m := range c.shards[0].outbox() {
		if m.Erasure != nil {
			overtaking++
			c.commit(c.shards[0], c.deliver(m))
			require.Equal(t, api.State_ACTIVE, c.describe(m.Erasure.Child).Summary.State)
		}
	}
	require.Positive(t, overtaking)
	c.settle()
	require.Empty(t, c.allInstances())
	c.mustLeaveNothing()
}

// The parent's own journal grows too slowly for it to be stopped.
func TestALoopOfCallsIsStoppedOnAFullDiskAndGivesItsSpaceBack(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("child", "start -> end")
	c.deploy("p", "nap: intermediateCatchEvent; duration PT1S\ncall: callActivity; call child propagateAllChildVariables false\nstart -> nap -> call -> nap")
	parent := c.must("r", "k1", start("p", "", largeDocument))
	c.workFor(20)
	c.reportDisk(true)
	c.workFor(5)
	stopped := c.allInstances()
	c.workFor(5)
	require.Equal(t, stopped, c.allInstances())
	c.must("stop", "", cancel(parent))
	c.must("erase", "", erase(parent))
	c.settle()
	require.Empty(t, c.allInstances())
	c.mustLeaveNothing()
}
