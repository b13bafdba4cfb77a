package shard

import (
	"fmt"
	"testing"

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
