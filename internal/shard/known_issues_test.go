package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// Each timer is journalled in time, but the scripts after them are more work than the shard can do in 5 s.
func TestTheCostlyStepsAfterAStormOfTimersRunInTime(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", costlyAfter("duration PT1M")["a script"])
	instances := c.startMany("p", 200)
	c.now += 60 * state.Second
	due := c.now
	c.workSlowly(&record.Work{Timers: 512, Process: c.definitions["p"]}, func() bool { return c.shards[0].FirstTimer() != Never })
	late := c.lastEventAt(instances, "INSTANCE_COMPLETED") - due
	require.LessOrEqual(t, late, int64(60*state.Second), knownissue.Worse)
	knownissue.Expect(t, "steps-after-timers-late", `is not less than or equal to "5000"`, func(t testing.TB) { require.LessOrEqual(t, late, int64(5*state.Second)) })
}

// The steps that were postponed inside a scope must run before its deadline may end it.
func TestADeadlineAroundPostponedStepsFiresInTime(t *testing.T) {
	lateness, _ := missDeadlines(t)
	require.GreaterOrEqual(t, slices.Min(lateness), int64(0), "a timer has fired early")
	require.LessOrEqual(t, slices.Max(lateness), int64(60*state.Second), knownissue.Worse)
	knownissue.Expect(t, "steps-after-timers-late", `is not less than or equal to "5000"`, func(t testing.TB) { require.LessOrEqual(t, slices.Max(lateness), int64(5*state.Second)) })
}

// A client would get 413 for so many copies of these variables, but a thrower cannot be refused.
func TestAThrownSignalWithLargeVariablesArrivesInTime(t *testing.T) {
	c, own, _, sent := throwLargeSignal(t)
	took := c.lastEventAt(own, "SIGNAL_RECEIVED") - sent
	for _, key := range own {
		require.Len(t, c.signalsReceivedBy(key), 1)
	}
	require.LessOrEqual(t, took, int64(40*state.Second), knownissue.Worse)
	knownissue.Expect(t, "unfit-signals-accepted", `is not less than or equal to "5000"`, func(t testing.TB) { require.LessOrEqual(t, took, int64(5*state.Second)) })
}

func TestASuspensionCostsTheSameWithAnyNumberOfJobs(t *testing.T) {
	suspend := func(instance uint64) *api.Request { return suspension(instance, false) }
	const jobs = "serviceTask; job item"
	narrow := costOnWideActivity(t, 1000, jobs, suspend)
	wide := costOnWideActivity(t, 4000, jobs, suspend)
	require.Less(t, wide, 5*narrow, knownissue.Worse)
	knownissue.Expect(t, "unbounded-wide-reads", "is not less than", func(t testing.TB) { require.Less(t, wide, 2*narrow) })
}

// The activity would end by itself, and takes far less than the disk's reserve.
func TestANearlyFullDiskLetsALongMultiInstanceActivityEnd(t *testing.T) {
	incidents := incidentsOfLongMultiInstance(t, &record.DiskState{NearlyFull: true})
	require.LessOrEqual(t, len(incidents), 1, knownissue.Worse)
	knownissue.Expect(t, "low-disk-stops-finite-work", "Should be empty", func(t testing.TB) { require.Empty(t, incidents) })
}

// The instance needs two round trips for each signal, and gets one every 30 ms.
func TestSignalsThatOutrunAnInstanceAreRefusedOrArriveInTime(t *testing.T) {
	const signals = 250
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\non: boundaryEvent; on work; signal s3; non-interrupting\n"+
		"take: receiveTask; message kept =string(n)\nsent: receiveTask; message sent =string(n)\nstart -> work\non -> take -> sent")
	instance := c.must("r", "k1", start("p", "", nil))
	for n := range signals {
		c.must("m", "", publish("kept", fmt.Sprint(n), hour, nil))
	}
	c.settle()
	network := newDelayingNetwork(c, 1)
	sentAt := map[string]int64{}
	for n := range signals {
		if c.submit(c.command(fmt.Sprint(n), "", broadcast("s3", numbered(n)))).Key != 0 {
			sentAt[fmt.Sprint(n)] = c.now
		}
		network.advance(3)
	}
	network.advance(3000)
	require.Len(t, c.signalsReceivedBy(instance), len(sentAt))
	var longest int64
	for _, e := range c.journal(instance, 1) {
		if e.Type == "SIGNAL_RECEIVED" {
			longest = max(longest, e.Time-sentAt[e.RequestId])
		}
	}
	require.LessOrEqual(t, longest, int64(5*state.Second))
}

// The instance waits for a shard that is down. Only a refusal of the name, which would stop its other subscribers, or a loss could bound these.
func TestTheSignalsThatQueueAtAnInstanceAreBounded(t *testing.T) {
	const signals = calltrees.MaxQueued + 100
	c := newDayLongCluster(t)
	c.deploy("p", listensInALoop+"\ntake: receiveTask; message m k3\nstart -> take")
	key := c.must("r", "k1", start("p", "", nil))
	c.settleWithout(c.shards[2])
	var accepted []string
	for n := range signals {
		c.now += 10
		if c.submit(c.command(fmt.Sprint(n), "", broadcast("s2", nil))).Key != 0 {
			accepted = append(accepted, fmt.Sprint(n))
		}
		if n%50 == 49 || n == signals-1 {
			c.carrySlowly(200, c.shards[2])
		}
	}
	queued := c.queuedAt(key)
	require.LessOrEqual(t, queued, len(accepted), knownissue.Worse)
	c.settle()
	require.Equal(t, accepted, c.signalsReceivedBy(key))
	knownissue.Expect(t, "queued-signals-unbounded", `is not less than or equal to "1024"`, func(t testing.TB) { require.LessOrEqual(t, queued, calltrees.MaxQueued) })
}

// acknowledgedWithin reports whether a request is acknowledged before some ticks have passed.
func (n *delayingNetwork) acknowledgedWithin(ticks int, id string, req *api.Request) (acknowledged bool) {
	n.ask(id, req, func() { acknowledged = true })
	for ; ticks > 0 && !acknowledged; ticks-- {
		n.advance(1)
	}
	return acknowledged
}
