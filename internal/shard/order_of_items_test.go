package shard

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// All deadlines are overdue after an outage, and the first item's turn can come while the others' waits are unconfirmed.
func TestOneItemsTurnFiresNoDeadlineAheadOfAnotherItemsMessage(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("p", `each: subProcess; each key =["k2","k3","k1"]
  race: eventBasedGateway
  take: intermediateCatchEvent; message cleared =key
  late: intermediateCatchEvent; duration PT1M
  begin: startEvent
  begin -> race -> take
  race -> late
start -> each`)
		instance := c.must("r", "k1", start("p", "", nil))
		message := c.must("m", "", publish("cleared", "k3", hour, nil))
		c.now += hour / 2
		c.workOff()
		c.settleWithout(c.shards[2])
		c.carryAtRandom(c.random, 100)
		c.settle()
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(message).State)
		require.Equal(t, 2, c.countEvents(instance, "TIMER_FIRED"))
		require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
	})
}

// A suspended instance gets the message of its last item, and then the first one's result. The first item to end wins.
func TestOneItemsResultDoesNotPassAnothersMessageInASuspension(t *testing.T) {
	for _, items := range []int{2, 500} {
		c := newEagerClient(newDayLongCluster(t), 1)
		c.deploy("p", fmt.Sprintf(`each: subProcess; each n =for i in 1..%d return i; until =true
  begin: startEvent
  work: serviceTask; job work
  take: boundaryEvent; on work; message ="cleared"+string(n) =if n = %[1]d then %q else "k1"
  begin -> work
start -> each`, items, c.keyElsewhere()))
		instance := c.then("r", start("p", "", nil))
		c.settle()
		job := c.openJobs()["work"]
		c.then("suspend", suspension(instance, false))
		message := c.then("m", publish(fmt.Sprint("cleared", items), c.keyElsewhere(), hour, nil))
		require.Equal(t, api.Code_NOT_FOUND, c.ask("j", "", complete(job, nil)).Code)
		c.then("resume", suspension(instance, true))
		require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(message).State)
	}
}

const itemsThatShareKeys = `each: subProcess; each n =for i in 1..240 return i
  take: receiveTask; message m ="k"+string(1+modulo(n,3))
  each-start -> take
top: serviceTask; job top
start -> each
start -> top`

// keysOfItems has the keys of some messages for those items, in order.
const keysOfItems = "1231332211123213"

func TestSuspendedItemsThatShareKeysLeaveNoMessageToTheResumption(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", itemsThatShareKeys)
	instance := c.tell("r", start("p", "", nil))
	job := c.openJobs()["top"]
	c.tell("suspend", suspension(instance, false))
	var messages []uint64
	for n, key := range keysOfItems {
		messages = append(messages, c.tell(fmt.Sprint(n), publish("m", "k"+string(key), hour, nil)))
	}
	require.Equal(t, messages, c.messagesTakenBy(instance))
	require.True(t, c.acknowledged("resume", suspension(instance, true)), "it needs no round trip")
	require.True(t, c.acknowledged("j", complete(job, nil)))
}

// No envelope is sent twice, and no time passes.
func TestItemsThatShareKeysTakeBufferedMessagesInOrderWithoutAPause(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", itemsThatShareKeys)
	var messages []uint64
	for n, key := range keysOfItems {
		messages = append(messages, c.tell(fmt.Sprint(n), publish("m", "k"+string(key), hour, nil)))
	}
	instance := c.must("r", "k1", start("p", "", nil))
	c.workOff()
	c.must("j", "", complete(c.openJobs()["top"], nil))
	sent := map[string]bool{}
	for before := -1; c.workOff() || before < len(sent); {
		before = len(sent)
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if id := string(marshal(m)); !sent[id] {
					sent[id] = true
					if confirmation := c.deliver(m); confirmation != nil {
						c.commit(r, confirmation)
					}
				}
			}
		}
	}
	byKey := func(a, b uint64) int { return cmp.Compare(keys.Slot(a), keys.Slot(b)) }
	require.Equal(t, slices.SortedStableFunc(slices.Values(messages), byKey), slices.SortedStableFunc(slices.Values(c.messagesTakenBy(instance)), byKey))
	c.settle()
	require.True(t, c.hasEvent(instance, "JOB_COMPLETED"))
	c.mustLeaveNothing()
}

func TestAResultInASuspensionDoesNotPassTheMessageOfAnotherItemsNextWait(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `each: subProcess; each key =["k2","k3"]; until =true
  work: serviceTask; job work
  stop: endEvent; terminate
  take: receiveTask; message m =key
  next: receiveTask; message n =key
  each-start -> work -> stop
  each-start -> take -> next
start -> each`)
	instance := c.tell("r", start("p", "", nil))
	for n, req := range []*api.Request{
		suspension(instance, false), publish("m", "k2", hour, nil), publish("n", "k2", hour, nil), complete(c.jobsOf(instance)[1], nil), suspension(instance, true),
	} {
		c.tell(fmt.Sprint(n), req)
	}
	require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
	require.Equal(t, 2, c.countEvents(instance, "MESSAGE_RECEIVED"))
}
