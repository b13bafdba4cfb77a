package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/state"
)

func TestASuspendedParentTakesAMessageBeforeTheResultThatItHasCaused(t *testing.T) {
	for _, key := range []string{"k1", "k2", "k3"} {
		withEitherClock(t, func(t *testing.T, c *cluster) {
			c.deploy("q", "take: receiveTask; message m "+key+"\nstart -> take")
			c.deploy("p", "leg: callActivity; call q\nstop: boundaryEvent; on leg; message m "+key+"\nstart -> leg")
			parent := c.tell("r", start("p", "", nil))
			for n, req := range []*api.Request{suspension(parent, false), publish("m", key, hour, nil), suspension(parent, true)} {
				c.tell(fmt.Sprint(n), req)
			}
			require.Equal(t, 1, c.countEvents(parent, "MESSAGE_RECEIVED"), key)
		})
	}
}

func TestAResumedChildsResultKeepsItsPlaceBeforeALaterMessage(t *testing.T) {
	for _, key := range []string{"k1", "k2", "k3"} {
		withEitherClock(t, func(t *testing.T, c *cluster) {
			c.deploy("q", "pay: serviceTask; job pay\nstart -> pay")
			c.deploy("p", "leg: callActivity; call q\nstop: boundaryEvent; on leg; message m "+key+"\nstart -> leg")
			parent := c.tell("r", start("p", "", nil))
			child := c.instanceWith("pay")
			for n, req := range []*api.Request{
				suspension(parent, false), suspension(child, false), complete(c.openJobs()["pay"], nil), publish("m", key, hour, nil), suspension(child, true), suspension(parent, true),
			} {
				c.tell(fmt.Sprint(n), req)
			}
			require.Zero(t, c.countEvents(parent, "MESSAGE_RECEIVED"), key)
		})
	}
}

func TestRepairsDoNotReviveTheMessageThatHasLedToAWait(t *testing.T) {
	for _, story := range []string{"mm", "(mm)", "mmm", "qmm", "mqm", "(mqmpm)"} {
		for _, key := range []string{"k1", "k2"} {
			c := newDayLongCluster(t)
			c.deploy("child", "take: receiveTask; message m "+key+"\nstart -> take")
			for _, id := range []string{"p", "q"} {
				c.deploy(id, "leg: callActivity; call child\nnext: receiveTask; message m "+key+"\nstart -> leg -> next")
			}
			parent := c.tell("r", start("p", "", nil))
			c.must("m", "", publish("m", key, 0, nil))
			c.settle()
			for n, step := range story {
				c.now += state.Second
				c.tell(fmt.Sprint(n), map[rune]*api.Request{
					'(': suspension(parent, false), ')': suspension(parent, true), 'm': moveToken(parent, "next", "next"),
					'p': c.migrationTo("p", parent, "next"), 'q': c.migrationTo("q", parent, "next"),
				}[step])
			}
			require.Zero(t, c.countEvents(parent, "MESSAGE_RECEIVED"), story)
		}
	}
}

// The task's canceling listener gets its result before or after the instance is cancelled.
func TestACancellationDoesNotWaitForTheResumptionToTakeAListenersResult(t *testing.T) {
	for _, story := range []string{"msrc", "mscr", "csr", "scr", "sjgvcr", "msjrvc", "mscfr", "sacr", "sjacr"} {
		withEitherClock(t, func(t *testing.T, c *cluster) {
			c.deploy("p", "vote: userTask; with userTask; listen canceling tell\nrest: serviceTask; job rest\npay: serviceTask; job pay\n"+
				"note: boundaryEvent; on pay; signal s2\nstart -> vote -> rest\nstart -> pay\non: task\nstart -> on -> rest")
			key := c.tell("r", start("p", "", numbered(0)))
			pay := c.openJobs()["pay"]
			for n, step := range story {
				var listener uint64
				for _, w := range c.describe(key).Waits {
					if w.ElementId == "vote" && w.Kind == "JOB" {
						listener = w.Key
					}
				}
				c.tell(fmt.Sprint(n), map[rune]*api.Request{
					'm': moveToken(key, "vote", "rest"), 's': suspension(key, false), 'c': cancel(key), 'r': complete(listener, nil), 'f': failJob(listener, 1, 0),
					'a': activation(key, "on", ""), 'j': complete(pay, numbered(1)), 'g': broadcast("s2", nil), 'v': set(key, numbered(2)),
				}[step])
			}
			require.Equal(t, api.State_TERMINATED, c.describe(key).Summary.State, story)
			require.Equal(t, 1, c.countEvents(key, "JOB_COMPLETED"), story)
			require.NotEqual(t, "1", c.variable(key, "n"), story)
			c.mustLeaveNothing()
		})
	}
}
