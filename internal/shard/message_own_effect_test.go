package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMessageReachesAWaitThatItHasCausedOnlyIfItHasATimeToLive(t *testing.T) {
	const waits = "take: receiveTask; message m k2\n"
	shapes := map[string]struct{ parent, child string }{
		"a parent after its child":   {waits + "call: callActivity; call q\nstart -> call -> take -> end", waits + "start -> take -> end"},
		"a child after its parent":   {waits + "call: callActivity; call q\nstart -> take -> call -> end", waits + "start -> take -> end"},
		"a spread child":             {waits + "call: callActivity; call q; each x =[1]\nstart -> take -> call -> end", waits + "start -> take -> end"},
		"a parent of a spread child": {waits + "call: callActivity; call q; each x =[1]\nstart -> call -> take -> end", waits + "start -> take -> end"},
	}
	for name, shape := range shapes {
		for _, home := range []string{"k1", "k2"} {
			for timeToLive, takers := range map[int64]int{0: 1, minute: 2} {
				t.Run(fmt.Sprint(name, " at ", home, " for ", timeToLive), func(t *testing.T) {
					c := newDayLongCluster(t)
					c.deploy("q", shape.child)
					c.deploy("p", shape.parent)
					c.must("r", home, start("p", "", nil))
					c.settle()
					c.now += 10
					c.must("m", "", publish("m", "k2", timeToLive, nil))
					c.settle()
					took := 0
					for _, key := range c.allInstances() {
						took += c.countEvents(key, "MESSAGE_RECEIVED")
					}
					require.Equal(t, takers, took)
					c.mustLeaveNothing()
				})
			}
		}
	}
}
