package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// spinning is a path from the element "spin" on that never ends. Its turns are costly, so that its journal stays short.
const spinning = "spin: scriptTask; script n =count(for i in 1..500 return i)\nspin -> spin\n"

func (c *cluster) incidentsOfType(instance uint64, errorType string) (found []uint64) {
	for _, w := range c.describe(instance).Waits {
		if w.Kind == "INCIDENT" && w.Name == errorType {
			found = append(found, w.Key)
		}
	}
	return found
}

func TestAnEndlessRunEndsInAnIncidentAndItsQueueGoesOn(t *testing.T) {
	short.Skip(t)
	c := newDayLongCluster(t)
	c.deploy("p", spinning+"c: receiveTask; message c k2\nd: receiveTask; message d k2\n"+
		"work: serviceTask; job work\nb: boundaryEvent; on work; message b k2; non-interrupting\nstart -> c -> work\nb -> d\nstart -> spin")
	key := c.must("r", "k1", start("p", "", nil))
	names := []string{"b", "c"}
	for n := range 20 {
		names = append(names, fmt.Sprint("other", n))
	}
	for _, name := range names {
		require.False(t, c.acknowledged(name, send(key, name, nil)))
	}
	c.settle()
	require.False(t, c.home(key).BarrierIsPending(outbox.BarrierOfStart(key)))
	for _, name := range names {
		require.True(t, c.acknowledged(name, send(key, name, nil)))
	}
	require.True(t, slices.ContainsFunc(c.describe(key).Waits, func(w *api.Wait) bool { return w.Name == "d" }), "b has come out of the inbox")

	incidents := c.incidentsOfType(key, "RUN_TOO_LONG")
	require.Len(t, incidents, 1)
	stoppedAt := c.version(key)
	c.must("again", "", resolve(incidents[0]))
	c.settle()
	require.InEpsilon(t, 2*stoppedAt, c.version(key), 0.05, "a resolution grants another run")
	c.mustLeaveNothing()
}

func TestAllTheWorkAheadOfATimerSharesOneBound(t *testing.T) {
	short.Skip(t)
	c := newDayLongCluster(t)
	c.deploy("p", spinning+"work: serviceTask; job work\ngo: boundaryEvent; on work; message go k1; non-interrupting\n"+
		"late: boundaryEvent; on work; duration PT1S\nstart -> work\ngo -> spin")
	key := c.must("r", "k1", start("p", "", nil))
	for n := range 50 {
		c.must(fmt.Sprint(n), "", send(key, "go", nil))
	}
	c.now += state.Second
	commits := 0
	cost := 0
	for ; c.describe(key).Summary.State == api.State_ACTIVE && c.latestJobIsOpen(key); commits++ {
		cost += c.commit(c.home(key), work(512, 0, 0))[0].Cost.Work
	}
	require.Less(t, cost, process.MaxRunWork*3/2)
	require.Less(t, commits, 50, "a busy shard commits 50 times a second")
	require.Len(t, c.incidentsOfType(key, "RUN_TOO_LONG"), 50, "each input before the timer has had its turn")
	c.mustLeaveNothing()
}

func (c *cluster) latestJobIsOpen(instance uint64) bool {
	return slices.ContainsFunc(c.describe(instance).Waits, func(w *api.Wait) bool { return w.Kind == "JOB" })
}

func TestARunThatIsSuspendedKeepsTheTimeOfItsCause(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "long: "+longScript+"\ntake: receiveTask; message paid k2\nstart -> long -> take")
	key := c.must("r", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("suspend", suspension(key, false)))
	require.False(t, c.awaitsMessage(key))
	c.now += state.Second
	c.must("m", "", publish("paid", "k2", 0, nil))
	c.now += minute
	c.must("resume", "", suspension(key, true))
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
	c.mustLeaveNothing()
}

func TestAStartIsAcknowledgedAlthoughItsScriptsNeverReachTheirThrow(t *testing.T) {
	short.Skip(t)
	isAcknowledged := func(exit string) bool {
		c := newDayLongCluster(t)
		c.deploy("p", "add: scriptTask; script n =1\nchoice: exclusiveGateway\nexit: "+exit+"\nstart -> add -> choice\nchoice -> exit if =n > 1\nchoice -> add by default")
		key := c.must("r", "k1", start("p", "", nil))
		for range 1000 {
			c.now++
			c.commit(c.home(key), work(512, 512, 256))
		}
		return !c.home(key).BarrierIsPending(outbox.BarrierOfStart(key))
	}
	require.True(t, isAcknowledged("endEvent"))
	require.True(t, isAcknowledged("endEvent; signal s1"))
}
