package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// The starts alone would fit several times over. Their cold steps come only after more than a minute of them has been accepted.
func TestAStartIsChargedForItsWaitsBeforeAnyInstanceHasEnded(t *testing.T) {
	short.Skip(t)
	const coldStep, fits = 150 * time.Microsecond, 1600
	l := newLeader()
	l.RunsOn(Machine{Share: 0.5})
	load := func() {
		l.offer(40, job{flow: heavyStarts, cost: 20 * time.Microsecond, results: 4, waits: 4, ofResult: coldStep})
		l.offer(1, job{flow: lightStarts, cost: 20 * time.Microsecond, results: 1, waits: 1, ofResult: coldStep})
	}
	for generation := range 8 {
		l.forget()
		l.run(realWait, load)
		require.Greater(t, l.done[heavyStarts], fits/2*int(realWait.Seconds()), generation)
		require.Zero(t, l.refused[ID{Live, heavyStarts.Source}], generation)
		require.Zero(t, l.refused[lightStarts], generation)
	}
}

func TestInstancesThatEndSoonAreNotHeldToTheRateOfColdOnes(t *testing.T) {
	l := newLeader()
	l.RunsOn(Machine{Share: 0.5})
	l.run(30*time.Second, func() {
		l.offer(45, job{flow: heavyStarts, cost: 20 * time.Microsecond, results: 4, waits: 4, wait: 1250 * ms, ofResult: 20 * time.Microsecond})
	})
	require.Empty(t, l.refused)
}

func TestAProcessIsNotRefusedForTheLaterStepsOfAnother(t *testing.T) {
	short.Skip(t)
	flood := job{flow: heavyStarts, cost: 20 * time.Microsecond, results: 4, waits: 4, wait: time.Hour}
	modest := job{flow: lightStarts, cost: 20 * time.Microsecond, results: 1, waits: 1, wait: time.Hour}
	l := newLeader()
	l.RunsOn(Machine{Share: 0.5})
	l.run(time.Minute, func() {
		l.offer(40, flood)
		l.offer(12, modest) // This is over a third of the steps that fit.
	})
	require.Positive(t, l.refused[heavyStarts])
	l.run(30*time.Second, func() { l.offer(12, modest) })
	require.Zero(t, l.refused[lightStarts])
}
