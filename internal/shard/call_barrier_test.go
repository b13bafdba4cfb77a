package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/calls"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// forEachKindOfCall runs a story in many orders, for a call within the call tree and a spread one, with up to two
// instances between the caller and the process "leaf".
func forEachKindOfCall(t *testing.T, story func(t *testing.T, c *eagerClient, call string)) {
	for _, called := range []string{"leaf", "middle", "upper"} {
		for _, loop := range []string{"", "; each x =[1]"} {
			t.Run(called+loop, func(t *testing.T) {
				t.Parallel()
				inManyOrders(t, func(t *testing.T, c *eagerClient) {
					c.deploy("middle", "call: callActivity; call leaf\nstart -> call")
					c.deploy("upper", "call: callActivity; call middle\nstart -> call")
					c.deploy("idle", "start -> end")
					for n := range c.random.IntN(8) { // The parent's key decides where an item goes.
						c.then(fmt.Sprint(n), start("idle", "", nil))
					}
					story(t, c, "call: callActivity; call "+called+loop)
				})
			})
		}
	}
}

func TestTheChildOfAnEndedCallLeavesALaterMessageToItsReplacement(t *testing.T) {
	short.Skip(t)
	forEachKindOfCall(t, func(t *testing.T, c *eagerClient, call string) {
		c.deploy("leaf", "cleared: receiveTask; message cleared k3\nstart -> cleared")
		c.deploy("order", call+"\nclosed: boundaryEvent; on call; signal s2\nstart -> call -> end\nclosed -> call")
		order := c.then("r", start("order", "", nil))
		c.then("closed", broadcast("s2", nil))
		c.then("cleared", publish("cleared", "k3", 0, nil))
		require.Equal(t, api.State_COMPLETED, c.describe(order).Summary.State)
	})
}

func TestARecallDoesNotOvertakeWhatAChildHasDone(t *testing.T) {
	short.Skip(t)
	for ending, event := range map[string]string{"endEvent": "CHILD_COMPLETED", "endEvent; error E": "ERROR_CAUGHT"} {
		forEachKindOfCall(t, func(t *testing.T, c *eagerClient, call string) {
			c.deploy("leaf", "deliver: serviceTask; job deliver\nlast: "+ending+"\nstart -> deliver -> last")
			c.deploy("order", call+"\nrecall: boundaryEvent; on call; message recall k1\nlost: boundaryEvent; on call; error E\nstart -> call")
			order := c.then("r", start("order", "", nil))
			c.then("delivered", complete(c.openJobs()["deliver"], nil))
			c.then("recall", publish("recall", "k1", 0, nil))
			require.True(t, c.hasEvent(order, event))
			require.False(t, c.hasEvent(order, "MESSAGE_RECEIVED"))
		})
	}
}

func TestACallThatEndsInTheRunThatMakesItLeavesNoChild(t *testing.T) {
	short.Skip(t)
	forEachKindOfCall(t, func(t *testing.T, c *eagerClient, call string) {
		c.deploy("leaf", "cleared: receiveTask; message cleared k3\nstart -> cleared")
		c.deploy("order", call+"\nthink: task\nquit: endEvent; terminate\nstart -> call\nstart -> think -> quit")
		require.True(t, c.hasEvent(c.then("r", start("order", "", nil)), "CHILD_REQUESTED"))
		cleared := c.then("cleared", publish("cleared", "k3", hour, nil))
		c.settle()
		require.Empty(t, c.messageStatus(cleared).Deliveries)
	})
}

// A small result comes both in the call's ack and by itself, in either order.
func TestAStartWaitsForWhatFollowsAChildThatEndsAtOnce(t *testing.T) {
	short.Skip(t)
	for _, size := range []int{10, 2 * calls.SmallEnvelope} {
		forEachKindOfCall(t, func(t *testing.T, c *eagerClient, call string) {
			c.deploy("leaf", "start -> end")
			c.deploy("order", call+"\nsent: receiveTask; message sent k3\nstart -> call -> sent")
			order := c.then("r", start("order", "", padded("v", size)))
			c.then("sent", publish("sent", "k3", 0, nil))
			require.Equal(t, api.State_COMPLETED, c.describe(order).Summary.State)
		})
	}
}
