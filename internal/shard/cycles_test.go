package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// firedTimes returns the due times of all timers that have fired, counted from the test's beginning.
func (c *cluster) firedTimes() (dueTimes []int64) {
	for _, r := range c.shards {
		for _, key := range r.listAll() {
			for _, e := range c.journal(key, 1) {
				if e.Type == "TIMER_FIRED" {
					dueTimes = append(dueTimes, e.DueAt-epoch)
				}
			}
		}
	}
	return dueTimes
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
			c.now += 3*minute + 30*state.Second
			c.settle()
			require.ElementsMatch(t, []int64{minute, 2 * minute, 3 * minute}, c.firedTimes())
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

func TestAVersionThatComesLateRepeatsNoTurnOfTheOneBefore(t *testing.T) {
	c := newDayLongCluster(t)
	const everyMinute = "start: startEvent; cycle 0 * * * * *\nstart -> end"
	c.deploy("p", everyMinute)
	c.now += 2*minute + state.Second
	c.settle()

	// The second version was deployed a second after the first, and the shard hears of it only now.
	c.now += 2 * minute
	c.deployments++
	late := proto.CloneOf(c.schedules[0])
	late.Definition = c.deployments
	late.Model.Definition.Key = c.deployments
	late.CatalogVersion = c.deployments
	late.LatestSince = epoch + state.Second
	c.schedule(late)
	c.settle()
	require.ElementsMatch(t, []int64{minute, 2 * minute, 3 * minute, 4 * minute}, c.firedTimes())
}
