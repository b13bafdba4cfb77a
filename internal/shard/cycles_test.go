package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/api"
)

// eventsOfType returns the events of one type in all journals, instance by instance.
func (c *cluster) eventsOfType(eventType string) (found []*api.Event) {
	for _, r := range c.shards {
		for _, key := range r.listAll() {
			for _, e := range c.journal(key, 1) {
				if e.Type == eventType {
					found = append(found, e)
				}
			}
		}
	}
	return found
}

const reminders = `
work: serviceTask; job work
remind: boundaryEvent; on work; cycle R/PT1M; non-interrupting
start -> work`

func TestEveryTurnOfACycleFiresAfterAnOutage(t *testing.T) {
	for name, sketch := range map[string]string{"start event": "start: startEvent; cycle R/PT1M\nstart -> end", "boundary event": reminders} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deploy("p", sketch)
			if sketch == reminders {
				c.must("r", "k1", start("p", "", nil))
			}
			c.now += 3*minute + 30*second
			c.settle()

			var dueTimes []int64
			for _, e := range c.eventsOfType("TIMER_FIRED") {
				dueTimes = append(dueTimes, e.DueAt-epoch)
			}
			require.ElementsMatch(t, []int64{minute, 2 * minute, 3 * minute}, dueTimes)
		})
	}
}

func TestACycleThatCatchesUpDoesNotHoldUpOtherTimers(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("busy", reminders)
	c.deploy("sleeper", "nap: intermediateCatchEvent; duration PT10H\nstart -> nap")
	c.must("r1", "k1", start("busy", "", nil))
	sleeper := c.must("r2", "k1", start("sleeper", "", nil))
	c.now += 11 * hour

	// One turn of the cycle is due before the nap ends. The other 659 queue behind the nap.
	c.commit(c.home(sleeper), work(1, 0, 0))
	c.commit(c.home(sleeper), work(1, 0, 0))
	require.Equal(t, api.State_COMPLETED, c.describe(sleeper).Summary.State)
}
