package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// troublesInStarvedFlood floods nodes that each run for a third of the time, and stop for up to some while at random.
// It returns why any of them was not ready.
func troublesInStarvedFlood(t *testing.T, seed uint64, longestStop time.Duration) (troubles []string) {
	const lasting, perSecond = 20 * time.Second, 300
	runScript(t, withSeed(slowPlan(), seed), func(w *world) {
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
		end := w.now + lasting
		for range perSecond * int(lasting/time.Second) {
			w.meanwhile(lasting, func() { w.exchange(w.anyNode(), startOf("heavy")) })
		}
		for _, n := range w.nodes {
			w.meanwhile(0, func() {
				for w.now < end {
					w.pause(n, w.between(0, longestStop))
					w.sleep(w.between(0, longestStop/2))
				}
			})
			w.meanwhile(0, func() {
				for ; w.now < end; w.sleep(50 * time.Millisecond) {
					if health, _ := n.health(); health.Trouble != "" {
						troubles = append(troubles, fmt.Sprint(n, " at ", w.now, ": ", health.Trouble))
					}
				}
			})
		}
		w.sleep(lasting + 10*time.Second)
	})
	return troubles
}

// A replica may fall behind. But it reports the lack of a leader only after 2 s without one.
func TestStarvedNodesKeepTheirLeadersInAFlood(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1s", func(t *testing.T, seed uint64) {
		for _, trouble := range troublesInStarvedFlood(t, seed, time.Second) {
			require.Contains(t, trouble, "catching up")
		}
	})
}
