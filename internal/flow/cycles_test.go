package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cycles are the instances of one process, each with a cycle.
type cycles struct {
	process      uint64
	period, cost time.Duration
	// steps is how many turns an occurrence takes after its firing.
	steps int
	// due has the next occurrence of each instance, earliest first.
	due []time.Duration
}

func (c *cycles) share() float64 { return float64(len(c.due)) * float64(c.cost) / float64(c.period) }

// runCycles fires the cycles on time, and offers some starts of each process in each tick.
func runCycles(a *admission, from, until time.Duration, starts int, all ...*cycles) (refused map[uint64]int) {
	const speed = float64(Tick / nominalNanoseconds)
	refused = map[uint64]int{}
	for now := from; now < until; now += Tick {
		for _, c := range all {
			for len(c.due) > 0 && c.due[0] <= now {
				c.due = append(c.due[1:], c.due[0]+c.period)
				work := Work(c.cost / nominalNanoseconds)
				a.observe(Usage{Process: c.process, Work: work, TimerWork: work, TimersFired: 1 + c.steps, Turns: c.steps, Occurrences: 1, Periods: c.period}, now)
			}
			for range starts {
				if !a.admit(Ticket{Flow: ID{Start, c.process}}, speed, now).Refuses() {
					c.due = append(c.due, now+c.period)
				} else {
					refused[c.process]++
				}
			}
		}
		a.tick(pressure{}, speed, now)
	}
	return refused
}

func TestCyclesAreAcceptedUntilTheyNeedAThirdOfTheShard(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 10 * time.Second, time.Minute, 3 * time.Minute} {
		for _, steps := range []int{0, 3} {
			a := newAdmission()
			c := &cycles{process: 1, period: period, cost: 5 * ms, steps: steps}
			runCycles(&a, 0, 30*period, 1, c)
			require.InDelta(t, 0.37, c.share(), 0.07, "a period of %s", period)
		}
	}
}

func TestTheCyclesOfManyProcessesShareOneBudget(t *testing.T) {
	a := newAdmission()
	var all []*cycles
	for process := range uint64(40) {
		all = append(all, &cycles{process: 1 + process, period: time.Second, cost: 200 * time.Microsecond})
	}
	runCycles(&a, 0, time.Minute, 1, all...)
	var total float64
	for _, c := range all {
		total += c.share()
	}
	require.InDelta(t, 0.4, total, 0.07)
}

func TestCostlyCyclesGetOnlyTheirOwnStartsRefusedAndOnlyWhileTheyRun(t *testing.T) {
	a := newAdmission()
	costly := &cycles{process: 1, period: time.Second, cost: 5 * ms}
	cheap := &cycles{process: 2, period: time.Second, cost: 20 * time.Microsecond}
	refused := runCycles(&a, 0, time.Minute, 1, costly, cheap)
	require.Positive(t, refused[costly.process])
	require.Zero(t, refused[cheap.process])

	costly.due = nil
	runCycles(&a, time.Minute, time.Minute+3*time.Second, 0, costly)
	require.Empty(t, runCycles(&a, time.Minute+3*time.Second, time.Minute+6*time.Second, 1, costly))
}

func TestAStormOfHourlyCyclesRefusesNoStart(t *testing.T) {
	a := newAdmission()
	hourly := &cycles{process: 1, period: time.Hour, cost: 20 * time.Microsecond, due: make([]time.Duration, 150_000)}
	require.Empty(t, runCycles(&a, 0, 10*time.Second, 1, hourly))
}
