package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/batches"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The first turn of one item's cycle opens a wait whose shard is away. The other item's timer was due after the second turn.
func TestATimerWaitsBehindAnEarlierOverdueOneOfABlockedItem(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `each: subProcess; each beat =["R1/PT25S","R2/PT10S"]
  work: serviceTask; job work
  nudge: boundaryEvent; on work; non-interrupting; cycle =beat
  take: receiveTask; message m k3
  each-start -> work
  nudge -> take
start -> each`)
	key := c.must("r", "k1", start("p", "", nil))
	began := c.now
	fired := func() (due []int64) {
		for _, e := range c.journal(key, 1) {
			if e.Type == "TIMER_FIRED" {
				due = append(due, (e.DueAt-began+state.Second/2)/state.Second)
			}
		}
		return due
	}
	c.now += minute
	c.workOff()
	require.Equal(t, []int64{10}, fired())
	c.settle()
	require.Equal(t, []int64{10, 20, 25}, fired())
}

// The message was acknowledged before the batch operation, but its shard has not answered the wait.
func TestTheTurnOfABatchOperationWaitsBehindAnAcknowledgedMessage(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message m k2\nwork: serviceTask; job work\nstart -> take -> work")
	key := c.must("r", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("m", publish("m", "k2", hour, nil)))
	r := c.home(key)
	r.JudgeWith(func(api.Search_Kind, []*api.Condition) batches.Judge {
		return func(instances.Kept) batches.Judgement { return batches.Judgement{Matches: true} }
	})
	c.now++
	c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: &api.BatchPlan{Type: api.BatchPlan_CANCEL_PROCESS_INSTANCE}}})
	c.commit(r, &record.Command{BatchSlice: &record.BatchSlice{BatchKey: 1, Targets: []*record.BatchTarget{{Instance: key}}}})
	require.Equal(t, api.State_ACTIVE, c.describe(key).Summary.State)
	require.Equal(t, api.Batch_ACTIVE, r.batches.Read(1, nil).Batches[0].State)

	c.settle()
	require.Equal(t, 1, c.countEvents(key, "MESSAGE_RECEIVED"))
	require.Equal(t, api.State_TERMINATED, c.describe(key).Summary.State)
	done := r.batches.Read(1, nil).Batches[0]
	require.Equal(t, api.Batch_COMPLETED, done.State)
	require.EqualValues(t, 1, done.Completed)
}

// The instance was resumed before the upgrade, and had not yet worked off its backlog.
func TestWhatAnEarlierVersionQueuedLapsesWhenItsInstanceEnds(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nstart -> work")
	key := c.tell("r", start("p", "", nil))
	job := c.latestJob(key)
	c.tell("suspend", suspension(key, false))
	c.tell("resume", suspension(key, true))
	c.queueAsVersion2(key, "result", complete(job, nil), throwError(job))
	c.settle()
	var ending []string
	for _, e := range c.journal(key, 1) {
		if e.Type == "JOB_COMPLETED" || e.Type == "INPUT_LAPSED" || e.Type == "INSTANCE_COMPLETED" {
			ending = append(ending, e.Type+" "+e.RequestId)
		}
	}
	require.Equal(t, []string{"JOB_COMPLETED result0", "INPUT_LAPSED result1", "INSTANCE_COMPLETED "}, ending)
	c.mustLeaveNothing()
}
