package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const cancelingListener = "vote: userTask; with userTask; listen canceling tell\n"

// No resumption of its parent finds a child whose call is over.
func TestAChildDoesNotShareASuspensionBeyondItsCall(t *testing.T) {
	for _, called := range []string{"q", "between"} {
		for _, isCancelled := range []bool{false, true} {
			c := newDayLongCluster(t)
			c.deploy("q", cancelingListener+"start -> vote")
			c.deploy("between", "ask: callActivity; call q\nstart -> ask")
			c.deploy("p", "go: receiveTask; message go k\nask: callActivity; call "+called+"\nabort: boundaryEvent; on ask; message abort k\nstart -> go -> ask")
			key := c.tell("r", start("p", "", nil))
			c.tell("suspend", suspension(key, false))
			c.tell("go", send(key, "go", nil))
			if isCancelled {
				c.tell("cancel", cancel(key))
			} else {
				c.tell("abort", send(key, "abort", nil))
				c.tell("resume", suspension(key, true))
			}
			for _, member := range c.allInstances() {
				require.NotEqual(t, api.State_SUSPENDED, c.describe(member).Summary.State)
			}
			c.tell("told", complete(c.openJobs()["tell"], nil))
			c.mustLeaveNothing()
		}
	}
}

func TestASuspensionHoldsNoCancellationOfAnInstanceWithStartOptions(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", cancelingListener+"rest: serviceTask; job rest\nstart -> vote -> rest")
	first := start("p", "", nil)
	first.GetStart().TerminateAfter = []string{"rest"}
	key := c.tell("r", first)
	c.tell("cancel", cancel(key))
	listener := c.openJobs()["tell"]
	c.tell("suspend", suspension(key, false))
	c.tell("told", complete(listener, nil))
	require.Equal(t, api.State_TERMINATED, c.describe(key).Summary.State)
}
