package loop

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// shareTaken has workers do a fifth of a second of work each, and returns the share of a core that they got.
func shareTaken(p *Pacer, workers int) float64 {
	const step, steps = 100 * time.Microsecond, 2000
	var working sync.WaitGroup
	began := time.Now()
	for range workers {
		working.Go(func() {
			pace := p.Begin(step)
			for range steps {
				time.Sleep(step)
				pace()
			}
		})
	}
	working.Wait()
	return float64(workers) * float64(steps*step) / float64(time.Since(began))
}

func TestBulkWorkSharesOneBudgetThatPressureRaisesForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const baseShare = CheckpointShare
		p := NewPacer(NewSystem(1), baseShare)
		require.InEpsilon(t, baseShare, shareTaken(p, 1), 0.05)
		require.InEpsilon(t, baseShare, shareTaken(p, 4), 0.05)

		p.Press(1)
		p.Press(0)
		require.InEpsilon(t, 1, shareTaken(p, 1), 0.05)
		time.Sleep(pressureLife)
		require.InEpsilon(t, baseShare, shareTaken(p, 1), 0.05)
		p.Press(0.5)
		require.InEpsilon(t, (1+baseShare)/2, shareTaken(p, 2), 0.05)
	})
}

func TestBulkWorkGetsItsShareAlthoughItWaitsForTheDiskAndTheLoops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, steps, stepsPerWrite, write = 100 * time.Microsecond, 2000, 8, 3 * time.Millisecond
		system := NewSystem(1)
		system.working.busy.Add(1)
		pace := NewPacer(system, CheckpointShare).Begin(step)
		began := time.Now()
		for i := range steps {
			time.Sleep(step)
			if i%stepsPerWrite == 0 {
				time.Sleep(write)
			}
			pace()
		}
		require.InEpsilon(t, CheckpointShare, float64(steps*step)/float64(time.Since(began)), 0.05)
	})
}
