package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The run takes several commits, and the shard of the name is quick or slow.
func TestTheNextChildGetsItsSiblingsSignalHoweverSlowThatIs(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		c := newDayLongCluster(t)
		c.deploy("first", "work: serviceTask; job work\ndone: intermediateThrowEvent; signal s2\nstart -> work -> done\nnote: eventSubProcess\n  heard: startEvent; non-interrupting; signal s2")
		c.deploy("second", "hear: intermediateCatchEvent; signal s2\nstart -> hear")
		c.deploy("p", "a: callActivity; call first\nlong: task; each n =for i in 1..5000 return i\nb: callActivity; call second\nstart -> a -> long -> b")
		c.tell("r", start("p", "", nil))
		c.must("j", "", complete(c.openJobs()["work"], nil))
		for isSlow && c.workOff() {
		}
		c.settle()
		require.Equal(t, 1, c.countAllEvents("SIGNAL_THROWN"))
		require.Equal(t, 1, c.countAllEvents("SIGNAL_RECEIVED"), "slow: %v", isSlow)
	}
}
