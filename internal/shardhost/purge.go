package shardhost

import "time"

// A successor begins with all its predecessor's rows. It deletes those of other slots gradually, at most
// 50,000 a second.
const purgeEvery, purgeRows = 20 * time.Millisecond, 1000

func (h *Host) purge() {
	began := h.Runtime.Now()
	if h.Env.BackedUp() || h.Env.Store().Purge(purgeRows) {
		h.Loop.After(max(purgeEvery, h.Env.PauseAfter(h.Runtime.Now()-began)), h.purge)
	}
}
