package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/calls"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func (c *cluster) jobsOf(instance uint64) (jobs []uint64) {
	for _, e := range c.journal(instance, 1) {
		if e.Type == "JOB_CREATED" {
			jobs = append(jobs, e.Key)
		}
	}
	return jobs
}

func TestAnUnansweredWaitOfOneItemDoesNotHoldUpTheOthers(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "each: subProcess; each key =[\"k2\",\"k3\",\"k2\",\"k3\"]\n  work: serviceTask; job work\n"+
		"  recall: boundaryEvent; on work; message recall =key\n  inner-start -> work\nstart -> each")
	key := c.must("r", "k1", start("p", "", nil))
	jobs := c.jobsOf(key)
	for n, job := range jobs[:3] {
		require.False(t, c.acknowledged(fmt.Sprint(n), complete(job, nil)))
	}
	c.now += 5
	c.must("m", "", publish("recall", "k2", 0, nil))
	c.settleWithout(c.shards[1])
	for n, job := range jobs {
		require.Equal(t, n%2 == 1, c.acknowledged(fmt.Sprint(n), complete(job, nil)), "item %d", n)
	}
	require.False(t, c.acknowledged("whole", set(key, numbered(1))), "a request to the whole instance waits for every item")
	c.settle()
	require.Equal(t, 4, c.countEvents(key, "JOB_COMPLETED"), "the results came before the recall")
	c.mustLeaveNothing()
}

func TestAFullQueueRefusesRequestsButNotACancellation(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message paid k2\nstart -> take")
	key := c.must("r", "k1", start("p", "", nil))
	for n := range calltrees.MaxQueued {
		c.must(fmt.Sprint(n), "", set(key, numbered(n)))
	}
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, c.submit(c.command("one more", "", set(key, numbered(0)))).Code)
	require.False(t, c.acknowledged("0", set(key, numbered(0))), "a repeat is not refused, since it is stored")
	require.False(t, c.acknowledged("stop", cancel(key)))
	c.now += calltrees.PreemptionTimeout
	c.workOff()
	require.True(t, c.acknowledged("stop", cancel(key)))
	require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("0", "", set(key, numbered(0)))).Code)
	c.mustLeaveNothing()
}

// A long business id and a long causal history together make a cancellation large. Here the id alone stands for both.
func TestAFullQueueTakesALargeCancellationOfASpreadCall(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("child", "take: receiveTask; message paid k2\nstart -> take")
	c.deploy("p", "call: callActivity; call child"+spreadCalls+"\nstart -> call")
	root := c.must("r", "k1", start("p", "", nil))
	deliverCalls := func(businessID string) {
		for _, m := range c.home(root).outbox() {
			if m.Call != nil {
				m.Call.BusinessId = businessID
				c.deliver(m)
			}
		}
	}
	deliverCalls("")
	children := slices.DeleteFunc(c.allInstances(), func(key uint64) bool { return key == root || c.home(key) == c.home(root) || c.home(key) == c.shards[1] })
	require.NotEmpty(t, children, "no child waits for another shard")
	child := children[0]
	for n := range calltrees.MaxQueued {
		c.must(fmt.Sprint(n), "", set(child, numbered(n)))
	}
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, c.submit(c.command("one more", "", set(child, numbered(0)))).Code)
	c.must("stop", "", cancel(root))
	deliverCalls(strings.Repeat("x", calls.SmallEnvelope))
	c.now += calltrees.PreemptionTimeout
	c.workOff()
	require.True(t, c.hasEvent(child, "INSTANCE_TERMINATED"))
}

func TestTimersThatEachOpenAnUnansweredWaitDoNotFallBehind(t *testing.T) {
	short.Skip(t)
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\ntick: boundaryEvent; on work; non-interrupting; cycle R50/PT0.2S\n"+
		"take: receiveTask; message paid k2\nstart -> work\ntick -> take")
	key := c.must("r", "k1", start("p", "", nil))
	for due := 1; due <= 50; due++ {
		c.now += state.Second / 5
		c.settleWithoutMessages()
		require.InDelta(t, max(due-5, 1), c.countEvents(key, "TIMER_FIRED"), 1, "each waits a second")
	}
}

func TestAnEarlierInputDoesNotOverwriteWhatWasSetInASuspension(t *testing.T) {
	for name, earlier := range map[string]func(key, job uint64) *api.Request{
		"a result":      func(_, job uint64) *api.Request { return complete(job, numbered(1)) },
		"a message":     func(key, _ uint64) *api.Request { return send(key, "paid", numbered(1)) },
		"a publication": func(_, _ uint64) *api.Request { return publish("paid", "k2", 0, numbered(1)) },
	} {
		c := newDayLongCluster(t)
		c.deploy("p", "work: serviceTask; job work\ntake: receiveTask; message paid k2\nstart -> work\nstart -> take")
		key := c.must("r", "k1", start("p", "", nil))
		c.settle()
		job := c.openJobs()["work"]
		for n, req := range []*api.Request{suspension(key, false), earlier(key, job), set(key, numbered(2)), set(key, numbered(3))} {
			c.now++
			c.must(fmt.Sprint(n), "", req)
			c.settle()
		}
		require.JSONEq(t, `{"n":3}`, string(c.describe(key).Variables), name)
		c.must("resume", "", suspension(key, true))
		c.settle()
		require.Equal(t, 1, c.countEvents(key, "JOB_COMPLETED")+c.countEvents(key, "MESSAGE_RECEIVED"), name)
		require.JSONEq(t, `{"n":3}`, string(c.describe(key).Variables), name)
		require.Equal(t, 2, c.countEvents(key, "VARIABLES_UPDATED"), name)
		c.mustLeaveNothing()
	}
}

func TestAJobThatHasEndedInASuspensionTakesNoFailure(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nstart -> work")
	key := c.must("r", "k1", start("p", "", nil))
	job := c.openJobs()["work"]
	c.must("suspend", "", suspension(key, false))
	c.must("done", "", complete(job, nil))
	require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("failed", "", failJob(job, 0, 0))).Code)
}
