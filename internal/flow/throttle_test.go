package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A shipment takes 200 µs in the apply loop, and as much again outside it. So a leader can carry 2,500 a second.
var shipment = job{flow: heavyStarts, cost: 50 * time.Microsecond, results: 3, waits: 3, wait: time.Second, ofResult: 50 * time.Microsecond}

const shipmentCapacity = 2500

func newShippingLeader() *leader {
	l := newLeader()
	l.unmetered = 100
	return l
}

func (l *leader) ship(percentOfCapacity int, length time.Duration) {
	l.run(length, func() { l.offer(shipmentCapacity*percentOfCapacity/10_000, shipment) })
}

func TestSpellsInWhichTheCoreIsAThirdSlowerRefuseNoStart(t *testing.T) {
	l := newShippingLeader()
	for range 10 {
		l.unmetered = 100
		l.ship(84, 5*time.Second)
		l.unmetered = 200
		l.ship(84, 2*time.Second)
	}
	require.Empty(t, l.refused)
}

func TestAnOverloadIsRefusedOnlyByWhatIsMissing(t *testing.T) {
	for _, percent := range []int{120, 300, 1000} {
		l := newShippingLeader()
		l.ship(percent, 20*time.Second)
		require.Zero(t, l.refused[ID{Live, heavyStarts.Source}], percent)
		l.forget()
		l.ship(percent, 30*time.Second)
		require.InEpsilon(t, shipmentCapacity, l.done[heavyStarts]/30, 0.05, percent)
		require.Less(t, l.longestWait[ID{Live, heavyStarts.Source}], time.Second, percent)

		l.ship(60, 3*time.Second)
		l.forget()
		l.ship(60, 5*time.Second)
		require.Empty(t, l.refused, percent)
	}
}

// Most of a start's cost may lie outside the apply loop, so a shard can be behind with far less than that loop could do.
func TestALongerDelayNeverLeavesTheLevelHigher(t *testing.T) {
	const speed, used = 1e7, 1e6
	last := float64(used)
	for delay := toleratedDelay; delay < 2*maxLiveWait; delay += Tick {
		a := newAdmission()
		for now := range time.Duration(100) {
			c := a.account(1, now*Tick)
			c.charged = used
			c.did = used
			c.starts = 1
			a.tick(pressure{delay: delay}, speed, now*Tick)
		}
		require.LessOrEqual(t, a.level, last, delay)
		last = a.level
	}
}
