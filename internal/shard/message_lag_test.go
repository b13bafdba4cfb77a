package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// messagesTakenInALoop runs a loop at the key k2 for a minute, and returns the numbers of the messages
// that it took. Ten messages, each of which lives for 4.5 s, are acknowledged before the instance starts.
// Its jobs take 1 s. Envelopes move once in each period of lag, or at once if that is zero.
func messagesTakenInALoop(t *testing.T, sketch, place string, lag int64) (taken []int) {
	c := newDayLongCluster(t)
	c.deploy("p", sketch)
	numbers := map[uint64]int{}
	for n := range 10 {
		numbers[c.must(fmt.Sprint(n), "", publish("tick", "k2", 4500, nil))] = n
	}
	key := c.must("r", place, start("p", "", nil))
	for elapsed := int64(0); elapsed < 2*minute; elapsed += second {
		c.now = epoch + elapsed
		c.workOff()
		for _, w := range c.describe(key).Waits {
			if w.Kind == "JOB" && c.now >= w.Since+second {
				c.must(fmt.Sprint("job ", w.Key), "", complete(w.Key, nil))
			}
		}
		if lag == 0 {
			c.settle()
		} else if elapsed%lag == lag-second {
			c.carryOnce()
		}
	}
	for _, message := range c.messagesTakenBy(key) {
		taken = append(taken, numbers[message])
	}
	c.mustLeaveNothing()
	return taken
}

func TestWhichMessagesALoopTakesDoesNotDependOnShardsOrLag(t *testing.T) {
	const tick = "tick: receiveTask; message tick k2\n"
	for _, test := range []struct {
		name, sketch string
		want         []int
	}{
		{"straight back", loopingModel, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}},
		// These spend 1 s on each message, so the other five expire while nobody waits.
		{"a job", tick + "work: serviceTask; job work\nstart -> tick -> work -> tick", []int{0, 1, 2, 3, 4}},
		{"a timer", tick + "rest: intermediateCatchEvent; duration PT1S\nstart -> tick -> rest -> tick", []int{0, 1, 2, 3, 4}},
		{"two waits in a row", tick + "tock: receiveTask; message tick k2\nstart -> tick -> tock", []int{0, 1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.want, messagesTakenInALoop(t, test.sketch, "k2", 0), "on the key's shard")
			require.Equal(t, test.want, messagesTakenInALoop(t, test.sketch, "k1", 0), "on another shard")
			require.Equal(t, test.want, messagesTakenInALoop(t, test.sketch, "k1", 2*second), "with some lag")
			require.Equal(t, test.want, messagesTakenInALoop(t, test.sketch, "k1", 10*second), "with outages")
		})
	}
}

func TestLagGivesNoClaimToAMessageThatExpiredDuringTheInstancesOwnWork(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "tick: receiveTask; message tick k2\nrest: intermediateCatchEvent; duration PT5S\nstart -> tick -> rest -> tick")
	key := c.must("r", "k1", start("p", "", nil))
	c.now += minute // Waiting for a message that has not been published is not lag.
	first := c.must("first", "", publish("tick", "k2", 0, nil))
	c.must("too short", "", publish("tick", "k2", 5*second-1, nil))
	last := c.must("long enough", "", publish("tick", "k2", 5*second, nil))
	for _, pause := range []int64{minute, 5 * second, 5 * second} {
		c.now += pause
		c.settle()
	}
	require.Equal(t, []uint64{first, last}, c.messagesTakenBy(key))
	c.mustLeaveNothing()
}

// In each model, something other than the first tick decides when the wait tock opens. That tick is
// published at minute 0, and reaches an instance on another shard at minute 10.
func TestLagGivesNoClaimWhenAnotherInputDecidesWhenAWaitOpens(t *testing.T) {
	const waits = "tick: receiveTask; message tick k2\ntock: receiveTask; message tick k2\n"
	const inSequence = "\nstart -> tick -> other -> tock"
	const joined = "\njoin: parallelGateway\nstart -> tick -> join -> tock\nstart -> other -> join"
	const thenRest = "\nrest: intermediateCatchEvent; duration PT8M\nstart -> tick -> other -> rest -> tock"
	publishOther := func(c *cluster, _ uint64) { c.must("other", "", publish("other", "k2", 0, nil)) }
	sendOther := func(c *cluster, key uint64) { c.must("other", "", send(key, "other", nil)) }
	signalOther := func(c *cluster, _ uint64) { c.must("other", "", broadcast("other", nil)) }
	completeOther := func(c *cluster, key uint64) {
		for _, w := range c.describe(key).Waits {
			if w.Kind == "JOB" {
				c.must("other", "", complete(w.Key, nil))
			}
		}
	}
	inAnHour := time.UnixMilli(epoch + 60*minute).UTC().Format(time.RFC3339)
	for _, test := range []struct {
		name, sketch string
		// The second tick is published at the minute secondAt, and lives for 1 s.
		secondAt, inputAt int64
		input             func(c *cluster, instance uint64)
	}{
		{"another message", "other: receiveTask; message other k2" + inSequence, 51, 60, publishOther},
		{"another message and then a timer", "other: receiveTask; message other k2" + thenRest, 55, 52, publishOther},
		{"a message in the inbox", "other: receiveTask; message other k2" + inSequence, 3, 5, sendOther},
		{"a signal", "other: intermediateCatchEvent; signal other" + inSequence, 51, 60, signalOther},
		{"a date timer", "other: intermediateCatchEvent; date " + inAnHour + inSequence, 51, 0, nil},
		{"a join with a timer", "other: intermediateCatchEvent; duration PT1H" + joined, 51, 0, nil},
		{"a join with a timer that fires during the lag", "other: intermediateCatchEvent; duration PT5M" + joined, 3, 0, nil},
		{"a join with a job", "other: serviceTask; job other" + joined, 51, 60, completeOther},
	} {
		for _, place := range []string{"k2", "k1"} {
			t.Run(test.name+" at "+place, func(t *testing.T) {
				c := newDayLongCluster(t)
				c.deploy("p", waits+test.sketch)
				key := c.must("r", place, start("p", "", nil))
				c.settle()
				first := c.must("first", "", publish("tick", "k2", second, nil))
				var expired uint64
				for now := int64(1); now <= 70; now++ {
					c.now = epoch + now*minute
					if now == test.secondAt {
						expired = c.must("second", "", publish("tick", "k2", second, nil))
					}
					if now == test.inputAt {
						test.input(c, key)
					}
					c.workOff()
					if now >= 10 {
						c.settle()
					}
				}
				require.Equal(t, "EXPIRED", c.messageStatus(expired).State.String())
				require.Equal(t, "tock", c.describe(key).Waits[0].ElementId)
				require.Contains(t, c.messagesTakenBy(key), first)
				c.mustLeaveNothing()
			})
		}
	}
}
