package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard/state"
)

// A message or a signal is not the erased instance's alone. No timer fires here until the erasure has had all its effects.
func TestALateWaitGetsItsVariablesAfterAnotherInstanceIsErased(t *testing.T) {
	for name, story := range map[string]struct{ erased, catch string }{
		"a message that it has taken": {takesMessage + "start -> take", takesMessage},
		"a signal that it has thrown": {"cry: endEvent; signal closed; input n =n\nstart -> cry", hearsSignal},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("erased", story.erased)
			c.deploy("late", story.catch+"nap: intermediateCatchEvent; duration PT1M\nstay: serviceTask; job stay\nstart -> nap -> take -> stay")
			late := c.must("late", "", start("late", "", nil))
			passWithoutTimers := func(span int64) {
				c.now += span
				for range 20 {
					for _, r := range c.shards {
						c.commit(r, work(0, 512, 256))
						for _, m := range r.outbox() {
							if confirmation := c.deliver(m); confirmation != nil {
								c.commit(r, confirmation)
							}
						}
					}
				}
			}
			passWithoutTimers(2 * minute)
			c.must("m", "", publish("cleared", "k", state.Second, numbered(7)))
			erased := c.must("erased", "", start("erased", "", numbered(7)))
			passWithoutTimers(0)
			c.must("erase", "", erase(erased))
			passWithoutTimers(minute)
			require.Zero(t, c.countEvents(late, "TIMER_FIRED"))

			c.carryAll()
			require.True(t, c.isWaitingAt(late, "stay"))
			require.Equal(t, "7", c.variable(late, "n"))
		})
	}
}
