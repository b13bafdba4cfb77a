package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const startsAndCatches = "byMessage: startEvent; message item\ntake: receiveTask; message item =key\nbyMessage -> take"

func TestAReferredMessageStartsOneInstanceInTheSlotOfItsID(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", startsAndCatches)
	for n := range 30 {
		id := fmt.Sprint(n)
		message := c.must(id, "", publish("item", "", hour, []byte(`{"key":"k1"}`)))
		copies := c.home(message).outbox()
		for range 2 {
			for _, m := range copies {
				if m.MessageStart != nil {
					c.deliver(m)
				}
			}
			c.settle()
		}
		require.Len(t, c.allInstances(), n+1)
		deliveries := c.messageStatus(message).Deliveries
		require.Len(t, deliveries, 1)
		require.Equal(t, keys.SlotOf(testSalt, id), keys.Slot(deliveries[0].InstanceKey))
	}
	c.mustLeaveNothing()
}

func TestTheInstanceThatAReferredMessageStartsTakesTheNextOneAndNoEarlierOne(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		early := c.then("early", publish("item", "", hour*c.random.Int64N(2), nil))
		c.deploy("p", startsAndCatches)
		for n := range 4 {
			first := c.messageStatus(c.then(fmt.Sprint("first", n), publish("item", "", 0, []byte(`{"key":""}`))))
			next := c.then(fmt.Sprint("next", n), publish("item", "", 0, nil))
			require.Equal(t, api.State_COMPLETED, c.describe(first.Deliveries[0].InstanceKey).Summary.State)
			c.settle()
			require.Equal(t, first.Deliveries[0].InstanceKey, c.messageStatus(next).Deliveries[0].InstanceKey)
		}
		require.Empty(t, c.messageStatus(early).Deliveries)
	})
}

func TestAMessageWithoutAKeyNeedsOnlyTheShardOfItsID(t *testing.T) {
	c := newDayLongCluster(t)
	isReferred := func(id string) bool {
		cmd := c.command(id, "", publish("item", "", 0, nil))
		result := c.commit(c.owner(cmd.Slot), cmd)[0]
		referred := result.Ack.GetReferred()
		if referred {
			cmd = Referred(cmd, testSalt)
			result = c.commit(c.owner(cmd.Slot), cmd)[0]
		}
		require.Equal(t, api.Code_OK, result.Code, result.Detail)
		require.False(t, result.Ack.GetReferred(), knownissue.Worse)
		return referred
	}
	c.deploy("starter", "start: startEvent; message item\nstart -> end")
	require.False(t, isReferred("first"))
	c.deploy("never-started", "take: receiveTask; message item =key\nstart -> take")
	referred := isReferred("second")
	knownissue.Expect(t, "keyless-messages-pass-one-shard", "Should be false", func(t testing.TB) { require.False(t, referred) })
}
