package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// newSandboxCluster returns one shard whose clock stands still.
func newSandboxCluster(t testing.TB) *cluster {
	c := newCluster(t)
	c.shards = []*replica{newReplica(t, keys.Range{Last: keys.Slots - 1}, 64<<20)}
	c.shards[0].Config.ClockMayStand = true
	c.shards[0].Reload()
	c.configure(24*time.Hour, 24*time.Hour)
	return c
}

// withEitherClock runs a story on three shards, and on one whose clock stands still.
func withEitherClock(t *testing.T, story func(t *testing.T, c *cluster)) {
	t.Run("running", func(t *testing.T) { story(t, newDayLongCluster(t)) })
	t.Run("standing", func(t *testing.T) { story(t, newSandboxCluster(t)) })
}

func (c *cluster) countAllEvents(eventType string) (count int) {
	for _, key := range c.allInstances() {
		count += c.countEvents(key, eventType)
	}
	return count
}

func TestTheSignalThatStartsAnInstanceDoesNotReachItsLaterWait(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("p", "on: startEvent; signal s2\ntake: receiveTask; message m k3\nhear: intermediateCatchEvent; signal s2\non -> take -> hear")
		c.tell("m", publish("m", "k3", hour, nil))
		c.tell("g", broadcast("s2", nil))
		require.Equal(t, 1, c.countAllEvents("SIGNAL_WAIT_OPENED"))
		require.Equal(t, 1, c.countAllEvents("SIGNAL_RECEIVED"))
	})
}

func TestEachSignalEndsOneCallOfALoop(t *testing.T) {
	short.Skip(t)
	const hears, takes = "hear: intermediateCatchEvent; signal s2\nstart -> hear", "\ntake: receiveTask; message m k3\nhear -> take"
	for name, child := range map[string]string{"at once": hears, "after a buffered message": hears + takes} {
		for _, call := range []string{"", "; each x =[1]"} {
			for _, sent := range []int{1, 40} {
				t.Run(fmt.Sprint(name, call, " ", sent), func(t *testing.T) {
					withEitherClock(t, func(t *testing.T, c *cluster) {
						c.deploy("q", child)
						c.deploy("thrower", "take: receiveTask; message m k3\nthrow: intermediateThrowEvent; signal s2\nstart -> take"+strings.Repeat("\ntake -> throw", sent))
						for n := range 100 {
							c.must(fmt.Sprint(n), "", publish("m", "k3", hour, nil))
						}
						key := c.delayToken("legs: subProcess; each n =for i in 1..90 return i; sequential\n  leg: callActivity; call q" + call + "\n  leg-start -> leg\nwork -> legs")
						for n := range sent {
							c.tell(fmt.Sprint(n), broadcast("s2", nil))
						}
						c.catchUp(key)
						ended := func() int { return c.countEvents(key, "CHILD_COMPLETED") - 1 }
						require.Equal(t, sent, ended())
						c.tell("thrower", start("thrower", "", nil))
						require.LessOrEqual(t, ended(), 2*sent) // Signals of one step have no order.
						require.Greater(t, ended(), sent)
					})
				})
			}
		}
	}
}

func TestAMessageWithoutAKeyBothStartsAProcessAndReachesAnother(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("waiter", "take: receiveTask; message m =\"\"\nstart -> take")
	c.deploy("started", "on: startEvent; message m\non -> end")
	c.tell("first", publish("m", "", 0, nil))
	for n := range 10 {
		key := c.tell(fmt.Sprint("r", n), start("waiter", "", nil))
		c.tell(fmt.Sprint("m", n), publish("m", "", minute, nil))
		require.Equal(t, 1, c.countEvents(key, "MESSAGE_RECEIVED"))
	}
	require.Len(t, c.allInstances(), 21)
}

func TestAMessageThatEndsTheInstanceOfItsKeyStartsNoOther(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("q", "take: receiveTask; message m k2\nstart -> take")
		c.deploy("p", "on: startEvent; message m\nleg: callActivity; call q\non -> leg")
		c.tell("first", publish("m", "k2", 0, nil))
		c.tell("second", publish("m", "k2", 0, nil))
		require.Equal(t, 2, c.countAllEvents("INSTANCE_COMPLETED"))
		require.Len(t, c.allInstances(), 2)
	})
}

func TestABufferedMessageDoesNotHideTheMessageThatCausedAWait(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("q", "take: receiveTask; message m k2\nstart -> take")
		c.deploy("p", "take: receiveTask; message m k2\nmore: receiveTask; message b k3\nleg: callActivity; call q\nstart -> take -> more -> leg")
		c.tell("r", start("p", "", nil))
		c.tell("b", publish("b", "k3", hour, nil))
		c.must("m", "", publish("m", "k2", 0, nil))
		c.settle()
		require.Equal(t, 3, c.countAllEvents("MESSAGE_WAIT_OPENED"))
		require.Equal(t, 2, c.countAllEvents("MESSAGE_RECEIVED"))
	})
}

func TestAWaitBehindABufferedMessageGetsNoSignalFromBeforeItsCauses(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		const model = "take: receiveTask; message m k3\nhear: intermediateCatchEvent; signal s2\nwork -> take -> hear"
		delayed := c.delayToken(model)
		c.tell("m1", publish("m", "k3", hour, nil))
		c.tell("g", broadcast("s2", nil))
		c.catchUp(c.delayToken(model))
		c.tell("m2", publish("m", "k3", hour, nil))
		c.catchUp(delayed)
		require.Equal(t, 2, c.countAllEvents("SIGNAL_WAIT_OPENED"))
		require.Zero(t, c.countAllEvents("SIGNAL_RECEIVED"))
	})
}

func TestAWaitBehindALateResultGetsOnlyTheMessagesSinceThat(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.tell("before", publish("m", "k2", 0, nil))
		key := c.delayToken("take: receiveTask; message m k2\nwork -> take")
		since := c.tell("since", publish("m", "k2", 0, nil))
		c.catchUp(key)
		require.Equal(t, []uint64{since}, c.messagesTakenBy(key))
	})
}

func TestTheSpreadChildrenOfALateParentGetASignalThatATimerHasThrown(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("q", "hear: intermediateCatchEvent; signal s2\nstart -> hear")
		c.deploy("thrower", "nap: intermediateCatchEvent; duration PT1S\nthrow: intermediateThrowEvent; signal s2\nstart -> nap -> throw")
		key := c.delayToken("legs: callActivity; call q; each x =[1,2,3,4,5,6]\nwork -> legs")
		c.tell("thrower", start("thrower", "", nil))
		c.now += minute
		c.settle()
		c.catchUp(key)
		require.Equal(t, 1+6, c.countEvents(key, "CHILD_COMPLETED"))
	})
}

// The signal's own envelope reaches the last shard only after all that it has led to.
func TestASignalDoesNotReachAWaitAtTheEndOfItsOwnLongChain(t *testing.T) {
	takersBehind := func(links int) int {
		c := newDayLongCluster(t)
		c.deploy("q", "hear: intermediateCatchEvent; signal s1\nstart -> hear")
		c.deploy("p", fmt.Sprintf("first: intermediateCatchEvent; signal s1\nchain: subProcess; each n =for i in 1..%d return i; sequential\n", links)+
			"  throw: intermediateThrowEvent; signal s2\n  catch: intermediateCatchEvent; signal s2\n  chain-start -> throw -> catch\n"+
			"legs: callActivity; call q; each x =for i in 1..12 return i\nstart -> first -> chain -> legs")
		c.deploy("other", "hear: intermediateCatchEvent; signal s2\nstart -> hear")
		c.tell("other", start("other", "", nil))
		c.must("listener", "k3", start("q", "", nil))
		key := c.tell("r", start("p", "", nil))
		c.now += 10
		signal := c.must("g", "", broadcast("s1", nil))
		for range 10 * links {
			c.carryExcept(func(_ *replica, m *record.Envelope) bool {
				return m.Signal.GetKey() == signal && c.owner(m.Slot) == c.shards[2]
			})
			c.now++
			c.workOff()
		}
		require.Equal(t, 12, c.countEvents(key, "CHILD_STARTED"))
		c.settle()
		return c.countEvents(key, "CHILD_COMPLETED")
	}
	require.Zero(t, takersBehind(state.MaxListed-1))
	require.Zero(t, takersBehind(state.MaxListed))
	require.Zero(t, takersBehind(40))
	require.Zero(t, takersBehind(100))
}

func TestAMigratedWaitDoesNotTakeTheMessageThatCausedIt(t *testing.T) {
	c := newEagerClient(newDayLongCluster(t), 1)
	const parent = "call: callActivity; call child\nwork: serviceTask; job work\nstop: boundaryEvent; on work; message m k2\nstart -> call -> work"
	c.deploy("child", "take: receiveTask; message m k2\nstart -> take")
	c.deploy("p", parent)
	c.deploy("q", parent)
	instance := c.then("r", start("p", "", nil))
	c.then("m", publish("m", "k2", 0, nil))
	c.then("migrate", c.migrationUnchanged(instance, "q"))
	c.settle()
	require.False(t, c.hasEvent(instance, "MESSAGE_RECEIVED"))
}
