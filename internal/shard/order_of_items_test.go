package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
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

// messageOfTheLastItem sends a suspended instance the message of its last item, the first one's result, and then the messages
// of some others. The first item to end wins. It returns what became of the first message.
func messageOfTheLastItem(t *testing.T, items, laterMessages int) api.MessageStatus_State {
	c := newImpatientClient(newDayLongCluster(t), 1)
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
	c.then("j", complete(job, nil))
	for n := range laterMessages {
		c.then("m", publish(fmt.Sprint("cleared", n+2), "k1", hour, nil))
	}
	c.then("resume", suspension(instance, true))
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
	return c.messageStatus(message).State
}

func TestOneItemsQueuedResultDoesNotPassAnothersMessage(t *testing.T) {
	require.Equal(t, api.MessageStatus_DELIVERED, messageOfTheLastItem(t, 2, 0))
	require.Equal(t, api.MessageStatus_DELIVERED, messageOfTheLastItem(t, 500, 50))
}

func TestAQueuedResultPassesNoMessageOfVeryManyItems(t *testing.T) {
	require.Equal(t, api.MessageStatus_DELIVERED, messageOfTheLastItem(t, 500, 100))
}

// The other shards do not answer, because no envelope is delivered.
func TestAResumedItemDoesNotWaitForTheShardOfAnothersKey(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", fmt.Sprintf(`each: subProcess; each key =["k1",%q]
  work: serviceTask; job work
  take: boundaryEvent; on work; message cleared =key
  each-start -> work
start -> each`, c.keyElsewhere()))
	instance := c.tell("r", start("p", "", nil))
	job := c.openJobs()["work"]
	c.tell("suspend", suspension(instance, false))
	c.tell("j", complete(job, nil))
	c.tell("m", publish("cleared", c.keyElsewhere(), hour, nil))
	c.must("resume", "", suspension(instance, true))
	wentOn := c.hasEvent(instance, "JOB_COMPLETED")
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State)
	require.True(t, wentOn)
	c.mustLeaveNothing()
}

// resumeItemsThatShareKeys gives them messages and then a result, and returns those messages. Nothing is delivered after the resumption.
func resumeItemsThatShareKeys(t *testing.T) (c *cluster, instance uint64, messages []uint64) {
	c = newDayLongCluster(t)
	c.deploy("p", `each: subProcess; each n =for i in 1..240 return i
  take: receiveTask; message m ="k"+string(1+modulo(n,3))
  each-start -> take
top: serviceTask; job top
start -> each
start -> top`)
	instance = c.tell("r", start("p", "", nil))
	job := c.openJobs()["top"]
	c.tell("suspend", suspension(instance, false))
	for n, key := range "1231332211123213" {
		messages = append(messages, c.tell(fmt.Sprint(n), publish("m", "k"+string(key), hour, nil)))
	}
	c.tell("j", complete(job, nil))
	c.must("resume", "", suspension(instance, true))
	return c, instance, messages
}

// In each round, all envelopes are sent again. The answers of the items that get no message take three rounds, and so are outdated.
func TestResumedItemsThatShareKeysTakeTheirMessagesInFewRoundTrips(t *testing.T) {
	c, instance, messages := resumeItemsThatShareKeys(t)
	slow := map[int][]*record.Command{}
	rounds := 0
	for ; !c.hasEvent(instance, "JOB_COMPLETED") && rounds < 200; rounds++ {
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				confirmation := c.deliver(m)
				if isIdle := m.Wait.GetSubscription().GetWait() > c.version(instance)/2; confirmation != nil && isIdle && rounds > 0 {
					slow[rounds+3] = append(slow[rounds+3], confirmation)
				} else if confirmation != nil {
					c.commit(r, confirmation)
				}
			}
		}
		for _, confirmation := range slow[rounds] {
			c.commit(c.home(instance), confirmation)
		}
		for c.workOff() {
		}
	}
	require.Equal(t, messages, c.messagesTakenBy(instance), knownissue.Worse)
	require.LessOrEqual(t, rounds, 2*len(messages), knownissue.Worse)
	knownissue.Expect(t, "resumed-items-share-keys-slowly", func(t testing.TB) { require.Less(t, rounds, 6) })
}

// No envelope is sent twice, and no time passes.
func TestResumedItemsThatShareKeysTakeTheirMessagesInOrderWithoutAPause(t *testing.T) {
	c, instance, messages := resumeItemsThatShareKeys(t)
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
	require.Equal(t, messages, c.messagesTakenBy(instance))
	c.settle()
	require.True(t, c.hasEvent(instance, "JOB_COMPLETED"))
	c.mustLeaveNothing()
}

func TestAQueuedResultDoesNotPassTheMessageOfAnotherItemsNextWait(t *testing.T) {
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
	taken := c.countEvents(instance, "MESSAGE_RECEIVED")
	require.NotZero(t, taken, knownissue.Worse)
	require.Equal(t, api.State_COMPLETED, c.describe(instance).Summary.State, knownissue.Worse)
	knownissue.Expect(t, "items-result-passes-message", func(t testing.TB) { require.Equal(t, 2, taken) })
}
