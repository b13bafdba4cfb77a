package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/shard/timers"
)

// A leader whose rows are cold logs slices of 3,000 to 10,000 units. A timer or a delivery must not then cost
// many times what it does in a large slice, or due work loses its share just when it is late.
func TestDueWorkCostsLittleMoreInASmallSlice(t *testing.T) {
	for _, wait := range []string{"duration PT1S", "signal s1"} {
		costOfEach := func(t *testing.T, slice int64) int {
			c := newDayLongCluster(t)
			c.deploy("p", "wait: intermediateCatchEvent; "+wait+"\nstart -> wait -> end")
			instances := c.startMany("p", 2000)
			c.settle()
			batch := &record.Work{Timers: 512, Process: c.definitions["p"], Slice: slice}
			if wait == "signal s1" {
				batch = &record.Work{Deliveries: 256, Slice: slice}
				c.must("signal", "", broadcast("s1", nil))
				for _, m := range c.owner(c.command("signal", "", broadcast("s1", nil)).Slot).outbox() {
					c.deliver(m)
				}
			}
			c.now += 2 * state.Second
			before := c.countCompleted(instances)
			cost := c.commit(c.home(instances[0]), &record.Command{Work: batch})[0].Cost.Work
			moved := c.countCompleted(instances) - before
			require.Positive(t, moved)
			return cost / moved
		}
		t.Run(wait, func(t *testing.T) { require.Less(t, costOfEach(t, 4_000), 3*costOfEach(t, 750_000)) })
	}
}

func (c *cluster) countCompleted(instances []uint64) (n int) {
	for _, key := range instances {
		if c.describe(key).Summary.State == api.State_COMPLETED {
			n++
		}
	}
	return n
}

func suspension(instance uint64, resume bool) *api.Request {
	return &api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: instance, Resume: resume}}}
}

// interrupt keeps an instance's timers from firing for a while, by an outage or by a suspension.
func (c *cluster) interrupt(key uint64, suspend bool, span int64) {
	if suspend {
		c.must("suspend", "", suspension(key, false))
	}
	c.now += span
	if suspend {
		c.must("resume", "", suspension(key, true))
	}
}

func dateAfter(offset int64) string { return time.UnixMilli(epoch + offset).UTC().Format(time.RFC3339) }

func everySecond(count int64) (times []int64) {
	for n := range count {
		times = append(times, (n+1)*state.Second)
	}
	return times
}

const remindersUntilDeadline = `
work: serviceTask; job work
deadline: boundaryEvent; on work; duration PT100.5S
remind: boundaryEvent; on work; cycle R/PT1S; non-interrupting
start -> work`

func TestAnInstancesOverdueTimersFireInTheOrderOfTheirDueTimes(t *testing.T) {
	cases := map[string]struct {
		sketch string
		want   []int64
	}{
		"a cycle and a deadline": {remindersUntilDeadline, append(everySecond(100), 100_500)},
		"a gateway": {`
gate: eventBasedGateway
last: intermediateCatchEvent; duration PT4S
first: intermediateCatchEvent; duration PT2S
middle: intermediateCatchEvent; duration PT3S
start -> gate -> last
gate -> first
gate -> middle`, []int64{2 * state.Second}},
		"dates on both sides of their cause": {fmt.Sprintf(`
first: intermediateCatchEvent; date %s
hold: intermediateCatchEvent; date %s
work: serviceTask; job work
later: boundaryEvent; on work; date %s
earlier: boundaryEvent; on work; date %s
start -> first -> hold -> work`, dateAfter(state.Second), dateAfter(3*state.Second), dateAfter(4*state.Second), dateAfter(2*state.Second)),
			[]int64{state.Second, 3 * state.Second, 2 * state.Second}},
		"dates in a row": {fmt.Sprintf(`
fork: parallelGateway
one: intermediateCatchEvent; date %s
two: intermediateCatchEvent; date %s
three: intermediateCatchEvent; date %s
start -> fork -> one -> two
fork -> three`, dateAfter(state.Second), dateAfter(2*state.Second), dateAfter(3*state.Second)), everySecond(3)},
	}
	for name, test := range cases {
		for _, suspend := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, suspended %t", name, suspend), func(t *testing.T) {
				c := newDayLongCluster(t)
				c.deploy("p", test.sketch)
				c.interrupt(c.must("r", "k1", start("p", "", nil)), suspend, 2*minute)
				c.settle()
				require.Equal(t, test.want, c.firedTimes())
				c.mustLeaveNothing()
			})
		}
	}
}

func TestAWideInstancesTimersFireInOrderAfterASuspension(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `
each: subProcess; each n =for n in 1000..1 return n
  inner: startEvent
  nap: intermediateCatchEvent; duration =duration("PT1S") * n
  inner -> nap
start -> each`)
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	c.interrupt(key, true, hour)
	c.settle()
	require.Equal(t, everySecond(1000), c.firedTimes())
}

func TestALoopOverAPastDateDoesNotKeepADeadlineFromFiring(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", fmt.Sprintf(`
fork: parallelGateway
again: intermediateCatchEvent; date %s
deadline: intermediateCatchEvent; duration PT1S
stop: endEvent; terminate
start -> fork -> again -> again
fork -> deadline -> stop`, dateAfter(-hour)))
	key := c.must("r", "k1", start("p", "", nil))
	c.now += 2 * state.Second
	c.commit(c.home(key), work(10, 0, 0))
	require.NotEqual(t, api.State_ACTIVE, c.describe(key).Summary.State)
}

func TestACycleThatCatchesUpBeforeItsDeadlineDoesNotHoldUpOtherInstances(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `
work: serviceTask; job work
deadline: boundaryEvent; on work; duration =limit
remind: boundaryEvent; on work; cycle =period; non-interrupting
start -> work`)
	c.must("r1", "k1", start("p", "", []byte(`{"limit":"PT1H","period":"R/PT1S"}`)))
	other := c.must("r2", "k1", start("p", "", []byte(`{"limit":"PT2H","period":"R/P1D"}`)))
	c.now += 3 * hour
	c.commit(c.home(other), work(10, 0, 0))
	require.Equal(t, api.State_COMPLETED, c.describe(other).Summary.State)
}

func TestACycleIsLateFromItsDueTimeAndCatchesUp(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nremind: boundaryEvent; on work; cycle R/PT0.001S; non-interrupting\nstart -> work")
	key := c.must("r", "k1", start("p", "", nil))
	r := c.home(key)
	batch := [][]byte{marshal(work(512, 0, 0))}
	commit := func() *Effects {
		c.now += 5
		_, effects := r.apply(entry{earliest: c.now, latest: c.now + 1, commands: batch})
		return effects
	}
	c.now += 6 * state.Second
	commit()
	effects := commit()
	overFiveSeconds := slices.Index(state.LatenessBounds[:], 5000) + 1
	require.Equal(t, uint64(timers.RepeatsPerTurn), effects.Tally.Timers[overFiveSeconds])
	require.Greater(t, effects.Usage[0].CycleLag, 5*time.Second)

	for range 600 {
		effects = commit()
	}
	require.Less(t, effects.Usage[0].CycleLag, 20*time.Millisecond)
}
