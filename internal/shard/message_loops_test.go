package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func (c *cluster) latestJob(instance uint64) uint64 {
	for _, w := range c.describe(instance).Waits {
		if w.Kind == "JOB" {
			return w.Key
		}
	}
	return 0
}

// The instance is on the first shard, and its key on the second. Envelopes are held up until the message has
// outlived its time to live, and then arrive in any order.
func TestAMessageFollowsAWaitThatIsClosedAndOpenedAgain(t *testing.T) {
	const take = "take: receiveTask; message item k2\n"
	bySignal := func(c *cluster, _ uint64, id string) { c.must(id, "", broadcast("s1", nil)) }
	for name, test := range map[string]struct {
		model  string
		reopen func(c *cluster, instance uint64, id string)
	}{
		"by a signal on its boundary": {take + "news: boundaryEvent; on take; signal s1\nstart -> take\nnews -> take", bySignal},
		"by a signal, as a plain wait": {
			take + "news: boundaryEvent; on take; signal s1\nagain: receiveTask; message item k2\nstart -> take\nnews -> again", bySignal,
		},
		"by a signal after a gateway": {
			"race: eventBasedGateway\ntake: intermediateCatchEvent; message item k2\nnews: intermediateCatchEvent; signal s1\nstart -> race -> take\nrace -> news -> race", bySignal,
		},
		"by a signal on a subprocess": {
			"sub: subProcess\n  begin: startEvent\n  " + take + "  begin -> take\nnews: boundaryEvent; on sub; signal s1\nstart -> sub\nnews -> sub", bySignal,
		},
		"by its deadline": {
			take + "late: boundaryEvent; on take; duration PT1M\nstart -> take\nlate -> take",
			func(c *cluster, _ uint64, _ string) { c.workOff() },
		},
		"by the job that it is attached to": {
			"work: serviceTask; job work\ntake: boundaryEvent; on work; message item k2\nstart -> work -> work",
			func(c *cluster, instance uint64, id string) { c.must(id, "", complete(c.latestJob(instance), nil)) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", test.model)
			random := rand.New(rand.NewPCG(1, 0))
			for round := range 20 {
				instance := c.must("r", "k1", start("p", "", nil))
				c.settle()
				message := c.must("m", "", publish("item", "k2", second, nil))
				for n := range 1 + round%3 {
					c.now += minute
					test.reopen(c, instance, fmt.Sprint(n))
				}
				c.carryAtRandom(random, 30)
				c.settle()
				require.Equal(t, []uint64{message}, c.messagesTakenBy(instance), "round %d", round)
				require.True(t, c.acknowledged("m", publish("item", "k2", second, nil)))
				c.mustEndEverything()
			}
		})
	}
}

// mustEndEverything leaves the shards as they were after their deployments.
func (c *cluster) mustEndEverything() {
	c.cancelAll()
	c.outliveEverything()
	c.must("the end", "", broadcast("s1", nil))
	c.mustLeaveNothing()
}

const workingLoop = "take: receiveTask; message item k2\nwork: serviceTask; job work\nstart -> take -> work -> take"

// A sender publishes a hundred messages a second, which live for 5 s. The loop's job takes 100 ms, and
// envelopes move every 20 ms.
func TestALoopThatWorksBetweenItsWaitsTakesWhatIsAcknowledged(t *testing.T) {
	for name, place := range map[string]string{"on the key's shard": "k2", "on another shard": "k1"} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", workingLoop)
			instance := c.must("r", place, start("p", "", nil))
			var accepted []uint64
			refused := 0
			busyFor := 0
			for tick := range 2000 {
				c.now += 10
				if tick < 1500 {
					if result := c.submit(c.command(fmt.Sprint(tick), "", publish("item", "k2", 5*second, nil))); result.Code == api.Code_OK {
						accepted = append(accepted, result.Key)
					} else {
						require.Equal(t, api.Code_RESOURCE_EXHAUSTED, result.Code)
						refused++
					}
				}
				if tick%2 == 0 {
					c.deliverOnce()
				}
				if job := c.latestJob(instance); job != 0 {
					busyFor++
					if busyFor%10 == 0 {
						c.must("done", "", complete(job, nil))
					}
				}
			}
			taken := c.messagesTakenBy(instance)
			t.Logf("%d accepted, %d refused, %d taken", len(accepted), refused, len(taken))
			require.Equal(t, accepted, taken)
			require.Greater(t, len(taken), 100, "the loop is kept busy")
			c.mustLeaveNothing()
		})
	}
}

func TestALoopRefusesOnlyWhatItWouldReachTooLate(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", workingLoop)
	instance := c.must("r", "k1", start("p", "", nil))
	code := func(id string, timeToLive int64) api.Code {
		return c.submit(c.command(id, "", publish("item", "k2", timeToLive, nil))).Code
	}
	for _, id := range []string{"first", "second", "third"} {
		if job := c.latestJob(instance); job != 0 {
			c.now += second
			c.must("done", "", complete(job, nil))
		}
		c.must(id, "", publish("item", "k2", minute, nil))
		c.settle()
	}
	require.Equal(t, api.Code_OK, code("next in line", 0))
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, code("short", 2*second))
	require.Equal(t, api.Code_OK, code("long", minute))
	require.Equal(t, api.Code_OK, code("next in line", 0), "a repeat is not refused")

	c.must("stop", "", cancel(instance))
	c.now += paceLife + 1
	require.Equal(t, api.Code_OK, code("short", 2*second), "the loop has gone")
	c.mustLeaveNothing()
}

// The reply to the opening of a wait that leads to a signal wait is provisional, so the mailbox gets that
// opening again after the wait has taken its message.
func TestARepeatedOpeningDoesNotHideALoopsPace(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", workingLoop+"\nnews: boundaryEvent; on work; signal s1")
	instance := c.must("r", "k1", start("p", "", nil))
	for n := range 6 {
		c.must(fmt.Sprint(n), "", publish("item", "k2", minute, nil))
	}
	for range 3 {
		envelopes := c.shards[0].outbox()
		c.settle()
		for _, m := range envelopes {
			if opens(m.Wait) {
				c.deliver(m)
			}
		}
		c.settle()
		c.now += second
		c.must("done", "", complete(c.latestJob(instance), nil))
	}
	c.settle()
	require.Len(t, c.messagesTakenBy(instance), 4)
	require.Equal(t, api.Code_RESOURCE_EXHAUSTED, c.submit(c.command("short", "", publish("item", "k2", 2*second, nil))).Code)
	c.must("long", "", publish("item", "k2", minute, nil))
	c.mustEndEverything()
}

// A late copy of a wait's opening once passed for the return of a loop.
func TestALoopThatComesStraightBackHasNoPace(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", loopingModel)
	instance := c.must("r", "k1", start("p", "", nil))
	opening := c.shards[0].outbox()[0]
	for _, id := range []string{"first", "second"} {
		c.must(id, "", publish("tick", "k2", second, nil))
		c.settle()
	}
	c.must("stop", "", cancel(instance))
	c.settle()
	c.now += 5 * second
	c.deliver(opening)
	for n := range 3 {
		c.must(fmt.Sprint(n), "", publish("tick", "k2", second, nil))
	}
	c.mustLeaveNothing()
}

// The loop's own worker publishes a burst, and repeats a refused message before it completes its job.
// The queue cannot drain meanwhile, so only the end of the pace's life lets the worker go on.
func TestAWorkerThatIsRefusedByItsOwnLoopIsLetInAgain(t *testing.T) {
	const turn, burst = 100, 30
	c := newDayLongCluster(t)
	c.deploy("p", workingLoop)
	instance := c.must("r", "k1", start("p", "", nil))
	finishTurn := func() {
		c.now += turn
		if job := c.latestJob(instance); job != 0 {
			c.must("done", "", complete(job, nil))
		}
		c.settle()
	}
	for _, id := range []string{"first", "second", "third"} {
		finishTurn()
		c.must(id, "", publish("item", "k2", 5*second, nil))
		c.settle()
	}
	began := c.now
	for n := range burst {
		for c.submit(c.command(fmt.Sprint(n), "", publish("item", "k2", 5*second, nil))).Code != api.Code_OK {
			require.LessOrEqual(t, c.now-began, int64(paceLife))
			c.now += turn
		}
	}
	require.Greater(t, c.now, began, "the worker was refused")
	stalled := c.now - began
	for range burst {
		finishTurn()
	}
	t.Logf("the worker stood still for %d ms, and %d of its %d messages were taken", stalled, len(c.messagesTakenBy(instance))-3, burst)
	c.mustLeaveNothing()
}
