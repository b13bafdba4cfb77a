package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// These tests are about what a suspension holds back, and how a resumption releases it.

func holding(instance uint64, elements ...string) *api.Request {
	req := suspension(instance, false)
	req.GetSuspend().HoldBefore = elements
	return req
}

func (c *cluster) stateOf(instance uint64) api.State { return c.describe(instance).Summary.State }

func TestTheTerminationThatAStartAsksForWaitsForTheResumption(t *testing.T) {
	for name, end := range map[string]func(uint64) *api.Request{"resumed": func(key uint64) *api.Request { return suspension(key, true) }, "cancelled": cancel} {
		c := newDayLongCluster(t)
		c.deploy("p", "work: serviceTask; job work\nrest: serviceTask; job rest\nother: serviceTask; job other\nstart -> work -> rest\nstart -> other")
		first := start("p", "", nil)
		first.GetStart().TerminateAfter = []string{"work"}
		key := c.tell("r", first)
		job := c.openJobs()["work"]
		c.tell("suspend", suspension(key, false))
		c.tell("j", complete(job, nil))
		c.tell("set", set(key, numbered(1)))
		require.Equal(t, api.State_SUSPENDED, c.stateOf(key), name)
		c.tell("end", end(key))
		require.Equal(t, api.State_TERMINATED, c.stateOf(key), name)
		require.Equal(t, 2, c.countEvents(key, "JOB_CREATED"), name)
		c.mustLeaveNothing()
	}
}

func TestABatchLeavesAnInstanceThatLacksAnElementAsItWas(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nok: task\nstart -> work -> ok")
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	slice := &record.BatchSlice{BatchKey: 1}
	for n, id := range []string{"p", "p", "q"} {
		slice.Targets = append(slice.Targets, &record.BatchTarget{Instance: c.tell(fmt.Sprint(n), start(id, "", nil))})
	}
	c.tell("suspend", suspension(slice.Targets[1].Instance, false))
	for _, target := range slice.Targets {
		target.Version = c.version(target.Instance)
	}
	r := c.shards[0]
	c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: &api.BatchPlan{Type: api.BatchPlan_SUSPEND_PROCESS_INSTANCE, HoldBefore: []string{"ok"}}}})
	c.commit(r, &record.Command{BatchSlice: slice})

	for _, target := range slice.Targets[:2] {
		require.Equal(t, []string{"ok"}, c.describe(target.Instance).HoldBefore)
	}
	require.Equal(t, api.State_ACTIVE, c.stateOf(slice.Targets[2].Instance))
	failures := r.batches.Read(1, nil).Batches[0].Failures
	require.Len(t, failures, 1)
	require.Contains(t, failures[0].Detail, `"ok"`)
}

func TestHeldTokensAreCountedWhileTheirPagesAreUnread(t *testing.T) {
	const items = 2000
	c := newDayLongCluster(t)
	c.deploy("p", fmt.Sprintf("work: serviceTask; job work\neach: subProcess; each n =for i in 1..%d return i\n  a: task\n  inner-start -> a\nstart -> work -> each", items))
	key := c.tell("r", start("p", "", nil))
	job := c.openJobs()["work"]
	c.tell("suspend", holding(key, "a"))
	c.tell("j", complete(job, nil))
	c.home(key).restart()
	i := c.home(key).instances.Get(key)
	require.NotZero(t, i.PagedTokens())
	require.Equal(t, items, i.Count(process.ResumptionWait))
	require.Equal(t, []string{"a"}, c.describe(key).HoldBefore)
	c.tell("resume", suspension(key, true))
	require.Equal(t, api.State_COMPLETED, c.stateOf(key))
}

// Each message is a run of its own. Together they are more than one run may do.
func TestTokensThatWereHeldOneByOneDoNotShareTheBoundOfOneRun(t *testing.T) {
	short.Skip(t)
	const messages = 12
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nscan: boundaryEvent; on work; message m k2; non-interrupting\ngate: task\n"+
		"busy: scriptTask; script x =count(for i in 1..10000 return i); each n =for i in 1..60 return i; sequential\nstart -> work\nscan -> gate -> busy")
	key := c.tell("r", start("p", "", nil))
	c.tell("suspend", holding(key, "gate"))
	for n := range messages {
		c.tell(fmt.Sprint(n), publish("m", "k2", 0, nil))
	}
	c.tell("resume", suspension(key, true))
	require.Zero(t, c.countEvents(key, "INCIDENT_RAISED"))
	require.Equal(t, messages, c.countEvents(key, "MULTI_INSTANCE_COMPLETED"))
}

func TestAResumptionThatReleasesNoStepDoesNotWaitForTheShardOfASignal(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.owedASignal()
	require.True(t, c.submit(c.command("blocked", "", set(key, numbered(1)))).Provisional)
	require.True(t, c.acknowledged("suspend", suspension(key, false)))
	require.True(t, c.acknowledged("resume", suspension(key, true)))
	require.Contains(t, c.openJobs(), "rest")
	c.waitWithoutNames(120)
	c.carryAll()
	require.Equal(t, 1, c.countEvents(key, "SIGNAL_RECEIVED"))
	require.Zero(t, c.countEvents(key, "TIMER_FIRED"))
}

// The held token would end the wait, which is owed a signal that was acknowledged before the resumption.
func TestAResumptionThatReleasesAStepPassesNoOwedSignal(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.lateToken("hear: intermediateCatchEvent; signal s2\nstop: endEvent; terminate\nleg -> hear\nleg -> stop")
	c.must("suspend", "", holding(key, "stop"))
	c.must("g", "", broadcast("s2", nil))
	c.workOff()
	c.now += state.Second
	c.waitWithoutNames(1)
	require.False(t, c.acknowledged("resume", suspension(key, true)))
	c.waitWithoutNames(120)
	c.carryAll()
	require.Equal(t, 1, c.countEvents(key, "SIGNAL_RECEIVED"))
	require.True(t, c.stateOf(key).Ended())
}

const loopsThroughAJob = "again: exclusiveGateway\na: receiveTask; message m k2\nwork: serviceTask; job work\nstart -> again -> a -> work -> again"

// lineUp sends short-lived messages to a suspended loop, which takes the first and keeps its place.
func (c *cluster) lineUp(prefix string, messages int) {
	for n := range messages {
		c.tell(fmt.Sprint(prefix, n), publish("m", "k2", 3*state.Second, nil))
	}
}

// takenAfterResumption returns how many messages all instances have taken once the loop has run dry.
func (c *cluster) takenAfterResumption(instances ...uint64) int {
	for _, key := range instances {
		c.passDays(3)
		c.tell("resume", suspension(key, true))
	}
	for job := c.openJobs()["work"]; job != 0; job = c.openJobs()["work"] {
		c.tell("j", complete(job, nil))
	}
	return c.countAllEvents("MESSAGE_RECEIVED")
}

func (c *cluster) suspendedLoop() uint64 {
	c.deploy("p", loopsThroughAJob)
	key := c.tell("r", start("p", "", nil))
	c.tell("suspend", suspension(key, false))
	c.lineUp("m", 3)
	return key
}

func TestAPlaceInLineOutlastsSplits(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.suspendedLoop()
	for _, r := range []*replica{c.shards[0], c.shards[1]} {
		c.splitAt((r.Slots.First + r.Slots.Last) / 2)
	}
	require.Equal(t, 3, c.takenAfterResumption(key))
	c.mustLeaveNothing()
}

func TestAPlaceInLineOutlastsAMigrationToAnotherProcess(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", loopsThroughAJob)
	key := c.suspendedLoop()
	c.tell("migrate", c.migrationTo("q", key, "work"))
	c.lineUp("later", 2)
	require.Equal(t, 5, c.takenAfterResumption(key))
	c.mustLeaveNothing()
}

func TestTheNextWaitTakesThePlaceThatWasKeptUnderAFormerProcess(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", loopsThroughAJob)
	key := c.suspendedLoop()
	c.tell("migrate", c.migrationTo("q", key, "work"))
	c.now += hour
	c.tell("back", moveToken(key, "work", "a"))
	require.Zero(t, c.rowCounts()["parked"])
}

func TestAChildKeepsItsPlaceWhenItsParentIsResumedFirst(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", loopsThroughAJob)
	c.deploy("p", "leg: callActivity; call q\nstart -> leg")
	parent := c.tell("r", start("p", "", nil))
	child := c.describe(parent).Waits[0].Key
	c.tell("suspend", suspension(parent, false))
	c.tell("suspend", suspension(child, false))
	c.lineUp("m", 3)
	require.Equal(t, 3, c.takenAfterResumption(parent, child))
	c.mustLeaveNothing()
}

func TestAPlaceThatItsBufferHasLostIsAnnouncedAgain(t *testing.T) {
	c := newLosingCluster(t, loopsThroughAJob)
	key := c.begin("r")
	c.tell("suspend", suspension(key, false))
	c.lose(2, func() { c.lineUp("lost", 1) })
	c.repair()
	c.lineUp("m", 2)
	require.Equal(t, 3, c.takenAfterResumption(key))
	c.mustLeaveNothing()
}

func TestAPlaceThatItsInstanceHasLostHoldsNoMessageForEver(t *testing.T) {
	c := newLosingCluster(t, loopsThroughAJob)
	key := c.begin("r")
	c.lose(1, func() {
		c.tell("suspend", suspension(key, false))
		c.lineUp("m", 2)
	})
	c.repair()
	require.Equal(t, 1, c.rowCounts()["parked"])
	c.mustLeaveNothing()
}

func TestThePlaceOfAnInstanceThatIsSetAsideHoldsNoMessageForEver(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.suspendedLoop()
	c.commit(c.home(key), &record.Command{SetAside: &record.SetAside{Instance: key}})
	c.passDays(3)
	require.Zero(t, c.rowCounts()["parked"])
}

func TestManyPlacesAreLeftOverSeveralEntries(t *testing.T) {
	short.Skip(t)
	const items = 3 * state.RowsPerItem
	for name, ends := range map[string][]func(uint64) *api.Request{
		"resumed": {func(key uint64) *api.Request { return suspension(key, true) }}, "cancelled": {cancel}, "erased at once": {cancel, erase},
	} {
		c := newBoundedCluster(t)
		c.deploy("p", fmt.Sprintf("again: exclusiveGateway\neach: subProcess; each n =for i in 1..%d return i\n", items)+
			"  a: receiveTask; message m =string(n)\n  inner-start -> a\nstop: boundaryEvent; on each; signal s1\nwork: serviceTask; job work\n"+
			"start -> again -> each\nstop -> work -> again")
		key := c.tell("r", start("p", "", nil))
		c.tell("suspend", suspension(key, false))
		c.tell("stop", broadcast("s1", nil))
		require.Equal(t, items, c.rowCounts()["parked"], name)
		for n, end := range ends {
			c.must(fmt.Sprint(n), "", end(key))
		}
		c.passDays(len(ends) - 1)
		c.settle()
		require.Zero(t, c.rowCounts()["parked"], name)
		c.mustLeaveNothing()
	}
}

func TestManyLargeHeldThrowsAreReleasedOverSeveralEntries(t *testing.T) {
	short.Skip(t)
	const throws = 100
	c := newBoundedCluster(t)
	c.deploy("leaf", "work: serviceTask; job work\nstart -> work")
	c.deploy("q", "legs: callActivity; call leaf"+fmt.Sprintf("; each x =for i in 1..%d return i", throws)+"\nstart -> legs")
	c.deploy("p", "leg: callActivity; call q\nfailed: boundaryEvent; on leg; error E\nstart -> leg")
	key := c.tell("r", start("p", "", nil))
	middle := c.describe(key).Waits[0].Key
	c.tell("suspend", suspension(middle, false))
	for _, w := range c.describe(middle).Waits {
		req := throwError(c.describe(w.Key).Waits[0].Key)
		req.GetThrowError().Variables = padded("why", nearlyMaximal)
		c.tell("error", req)
	}
	require.Zero(t, c.countEvents(key, "ERROR_CAUGHT"))
	c.tell("resume", suspension(middle, true))
	require.Equal(t, 1, c.countEvents(key, "ERROR_CAUGHT"))
	c.mustLeaveNothing()
}
