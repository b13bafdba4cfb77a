package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// inManyOrders runs a story several times, with the envelopes in another order each time.
func inManyOrders(t *testing.T, story func(t *testing.T, c *impatientClient)) {
	for seed := range uint64(20) {
		c := newImpatientClient(newDayLongCluster(t), seed)
		story(t, c)
		c.mustLeaveNothing()
	}
}

// then sends a request some time after the last was acknowledged, and returns its key.
func (c *impatientClient) then(id string, req *api.Request) uint64 {
	c.now += second
	result := c.ask(id, "k1", req)
	require.Equal(c.t, api.Code_OK, result.Code, result.Detail)
	return result.Key
}

func TestAnAcknowledgedMessageIsNotOvertakenByAJobsResult(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *impatientClient) {
		c.deploy("p", "pack: serviceTask; job pack\nrecall: boundaryEvent; on pack; message recall k2\nstart -> pack")
		parcel := c.then("r", start("p", "", nil))
		job := c.openJobs()["pack"]
		c.settle()
		c.then("m", publish("recall", "k2", hour, nil))
		require.Equal(t, api.Code_NOT_FOUND, c.ask("j", "", complete(job, nil)).Code)
		require.True(t, c.hasEvent(parcel, "MESSAGE_RECEIVED"))
	})
}

func TestASendersNextMessageFindsTheWaitThatItsLastOneLedTo(t *testing.T) {
	const waits = "paid: receiveTask; message paid k2\nsent: receiveTask; message sent k3\nstart -> paid\n"
	for name, model := range map[string]string{
		"directly":                waits + "paid -> sent",
		"through a thrown signal": waits + "cry: endEvent; signal s3\nhear: intermediateCatchEvent; signal s3\npaid -> cry\nstart -> hear -> sent",
		"through a signal start":  "paid: receiveTask; message paid k2\ncry: endEvent; signal s2\nstart -> paid -> cry",
		"in a child":              "paid: receiveTask; message paid k2\ncall: callActivity; call child\nstart -> paid -> call",
		"after a child":           "call: callActivity; call payer\nsent: receiveTask; message sent k3\nstart -> call -> sent",
		"after a pause":           waits + "long: scriptTask; script n =count(for i in 1..4000 return i); each x =[1,2,3,4]; sequential\npaid -> long -> sent",
	} {
		t.Run(name, func(t *testing.T) {
			inManyOrders(t, func(t *testing.T, c *impatientClient) {
				c.deploy("child", "sent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("payer", "paid: receiveTask; message paid k2\nstart -> paid")
				c.deploy("started", "start: startEvent; signal s2\nsent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("p", model)
				c.then("r", start("p", "", nil))
				c.then("paid", publish("paid", "k2", 0, nil))
				sent := c.then("sent", publish("sent", "k3", 0, nil))
				require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
			})
		})
	}
}

func TestNothingOvertakesTheDeliveriesOfAnAcknowledgedSignal(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *impatientClient) {
		c.deploy("crowd", "hear: intermediateCatchEvent; signal s2\nstart -> hear")
		c.deploy("next", "hear: intermediateCatchEvent; signal s2\ntake: receiveTask; message item k3\nstart -> hear -> take")
		c.startMany("crowd", 3*firstBatch)
		c.then("first", start("crowd", "k1", nil))
		c.then("next", start("next", "", nil))
		c.then("g", broadcast("s2", nil))
		c.then("second", start("crowd", "k1", nil))
		message := c.then("m", publish("item", "k3", 0, nil))
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(message).State)
	})
}

func TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *impatientClient) {
		c.deploy("p", "work: serviceTask; job work\nnote: boundaryEvent; on work; message item k2; non-interrupting\n"+
			"hear: intermediateCatchEvent; signal s1\nstart -> work\nnote -> hear")
		const messages = 40 // They take several offers.
		for n := range messages {
			c.then(fmt.Sprint(n), publish("item", "k2", hour, nil))
		}
		require.Equal(t, messages, c.countEvents(c.then("r", start("p", "", nil)), "SIGNAL_WAIT_OPENED"))
	})
}

// Each of these would wait for itself, or for work that never ends, if barriers followed everything.
func TestEveryStartIsAcknowledged(t *testing.T) {
	for name, model := range map[string]string{
		"an instance that catches its own signal for ever": "work: serviceTask; job work\nhear: boundaryEvent; on work; signal s3; non-interrupting\n" +
			"cry: endEvent; signal s3\nfirst: endEvent; signal s3\nstart -> work\nhear -> cry\nstart -> first",
		"two that answer each other": "cry: intermediateThrowEvent; signal s2\nhear: intermediateCatchEvent; signal s3\nstart -> cry -> hear -> cry",
		"a child that signals to its parent": "call: callActivity; call crier\nhear: boundaryEvent; on call; signal s3; non-interrupting\n" +
			"take: receiveTask; message item k2\nstart -> call\nhear -> take",
		"an endless loop":           "add: scriptTask; script n =1\ntake: receiveTask; message item k2\nstart -> add -> add\nstart -> take",
		"an endless loop of throws": "cry: intermediateThrowEvent; signal s1\nstart -> cry -> cry",
	} {
		t.Run(name, func(t *testing.T) {
			c := newImpatientClient(newDayLongCluster(t), 1)
			c.deploy("echo", "hear: intermediateCatchEvent; signal s2\ncry: intermediateThrowEvent; signal s3\nstart -> hear -> cry -> hear")
			c.deploy("crier", "cry: intermediateThrowEvent; signal s3\ntake: receiveTask; message item k3\nstart -> cry -> take")
			c.deploy("p", model)
			c.then("echo", start("echo", "", nil))
			c.then("r", start("p", "", nil))
		})
	}
}

func TestABusyKeyDoesNotHoldUpTheRequestsToItsInstance(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", loopingModel+"\nwork: serviceTask; job work\nother: receiveTask; message other k3\nstart -> work -> other")
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	flood := func(round int) {
		for n := range 2 * maxFollowing {
			c.submit(c.command(fmt.Sprint(round, "-", n), "", publish("tick", "k2", 0, nil)))
		}
		c.carryOnce()
	}
	flood(0)
	barrier := c.submit(c.command("j", "", complete(c.openJobs()["work"], nil))).Barrier
	require.True(t, c.home(key).HasBarrier(barrier))
	flood(1)
	require.False(t, c.home(key).HasBarrier(barrier))
}

func TestARequestWithoutConsequencesIsAcknowledgedWhileAKeysShardIsDown(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message item k2\nwork: serviceTask; job work\nstart -> take\nstart -> work")
	started := c.submit(c.command("r", "k1", start("p", "", nil)))
	c.settleWithout(c.shards[1])
	require.True(t, c.shards[0].HasBarrier(started.Barrier))
	require.True(t, c.acknowledged("j", complete(c.openJobs()["work"], nil)))
	c.mustLeaveNothing()
}
