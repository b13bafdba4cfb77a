package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// All deadlines are overdue at the resumption, and the first item's turn can come while the others' waits are unconfirmed.
func TestOneItemsTurnFiresNoDeadlineAheadOfAnotherItemsMessage(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *impatientClient) {
		c.deploy("p", `each: subProcess; each key =["k1","k2","k3"]
  race: eventBasedGateway
  take: intermediateCatchEvent; message cleared =key
  late: intermediateCatchEvent; duration PT1M
  begin: startEvent
  begin -> race -> take
  race -> late
start -> each`)
		instance := c.then("r", start("p", "", nil))
		c.then("suspend", suspension(instance, false))
		var messages []uint64
		for _, key := range []string{"k2", "k3"} {
			messages = append(messages, c.then(fmt.Sprint("m", key), publish("cleared", key, hour, nil)))
		}
		c.settle()
		c.now += hour / 2
		c.then("resume", suspension(instance, true))
		c.settle()
		for _, message := range messages {
			require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(message).State)
		}
		require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
	})
}
