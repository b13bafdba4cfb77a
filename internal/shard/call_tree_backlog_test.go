package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

func TestASuspendedInstanceTakesMoreResultsThanItsVariablesHaveRoomFor(t *testing.T) {
	c := newBoundedCluster(t)
	c.deploy("p", "scan: serviceTask; job scan\nlog: scriptTask; script route =append(route, depot)\nscan -> log"+strings.Repeat("\nstart -> scan", 7))
	key := c.must("r", "k1", start("p", "", []byte(`{"route":[]}`)))
	c.must("suspend", "", suspension(key, false))
	for n, job := range c.jobsOf(key) {
		require.True(t, c.acknowledged(fmt.Sprint(n), complete(job, fmt.Appendf(nil, `{"depot":%d,"photo":%q}`, n, strings.Repeat("x", 1_000_000)))))
	}
	c.must("resume", "", suspension(key, true))
	c.settle()
	require.True(t, strings.Contains(string(c.describe(key).Variables), `"route":[0,1,2,3,4,5,6]`))
}

func TestACollectedSignalWithLargeVariablesReachesManyWaitsInBoundedEntries(t *testing.T) {
	const waits = 100
	c := newBoundedCluster(t)
	key := c.delayToken("wait: intermediateCatchEvent; signal s2; output seen =true\nwait -> end" + strings.Repeat("\nwork -> wait", waits))
	c.tell("g", broadcast("s2", padded("photo", 500_000)))
	before := c.home(key).store.DirtyBytes()
	c.catchUp(key)
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
	require.InDelta(t, before, c.home(key).store.DirtyBytes(), 5*500_000, "the variables are not stored for each wait")
}

func TestRequestsBesideAnEndlessLoopAreAcknowledgedOnceTheyHaveDrainedTheInbox(t *testing.T) {
	t.Parallel()
	c := newDayLongCluster(t)
	c.deploy("p", "spin: task\nc: receiveTask; message c k2\nd: receiveTask; message d k2\nwork: serviceTask; job work\n"+
		"a: boundaryEvent; on work; message a k2; non-interrupting\nb: boundaryEvent; on work; message b k2; non-interrupting\n"+
		"start -> c -> work\nb -> d\nstart -> spin -> spin")
	network := newDelayingNetwork(c, 1)
	require.True(t, network.acknowledgedWithin(100, "r", start("p", "", nil)))
	key := c.allInstances()[0]
	for name := range strings.FieldsSeq("e f g h i j k l m n o p q r s t u v a b c") {
		require.True(t, network.acknowledgedWithin(100, "send "+name, send(key, name, nil)), name)
	}
	require.NotEmpty(t, c.shards[1].correlationBuffers.Load(keys.SlotOf(testSalt, "k2"), "d", "k2", "").Consumers)
}

func TestTheEventOfAWriteDoesNotPassEarlierInputs(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nalarm: boundaryEvent; on work; when =n = 1\nrest: serviceTask; job rest\nstart -> work -> rest")
	key := c.must("r", "k1", start("p", "", nil))
	c.must("suspend", "", suspension(key, false))
	c.must("at once", "", set(key, numbered(0)))
	c.must("done", "", complete(c.jobsOf(key)[0], nil))
	for range 2 {
		require.True(t, c.acknowledged("watched", set(key, numbered(1))))
	}
	require.JSONEq(t, `{"n":1}`, string(c.describe(key).Variables))
	require.Equal(t, 1, c.countEvents(key, "JOB_COMPLETED"))
	c.must("resume", "", suspension(key, true))
	c.settle()
	require.Contains(t, c.openJobs(), "rest")
	require.Zero(t, c.countEvents(key, "CONDITION_MET"))
	require.JSONEq(t, `{"n":1}`, string(c.describe(key).Variables))
	c.mustLeaveNothing()
}

// The waits are heard of late, and each item is told that it is owed the first message. That is out of date once one has taken it.
func TestAMessageForOneItemDoesNotPassAnEarlierQueuedInput(t *testing.T) {
	for seed := range uint64(30) {
		c := newDayLongCluster(t)
		c.deploy("p", "take: receiveTask; message item k2; each n =[1,2,3]\nstart -> take")
		key := c.must("r", "k1", start("p", "", nil))
		for n, req := range []*api.Request{publish("item", "k2", hour, nil), send(key, "item", nil), publish("item", "k2", hour, nil)} {
			c.now++
			c.must(fmt.Sprint(n), "", req)
		}
		c.carryAtRandom(rand.New(rand.NewPCG(seed, 0)), 100)
		c.settle()
		var taken []string
		for _, e := range c.journal(key, 1) {
			if e.Type == "MESSAGE_RECEIVED" {
				taken = append(taken, e.RequestId)
			}
		}
		require.Equal(t, []string{"0", "1", "2"}, taken, "seed %d", seed)
	}
}
