package arbiter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// without lists the other parties for each one. If the arbiter is among them, it is the last.
var without = [parties][3]int{{1, 2, 3}, {0, 2, 3}, {0, 1, 3}, {0, 1, 2}}

// mustGoOn says whether the other three parties must acknowledge a new write while one is dead.
func (w *world) mustGoOn(dead int) bool {
	var proven, sound, hasState set
	var latest note
	for _, i := range without[dead] {
		p := &w.party[i]
		if p.phase == verified {
			proven |= setOf(i)
		}
		if !p.lost && !p.older {
			sound |= setOf(i)
		}
		if p.log.length > 0 && sound.has(i) {
			hasState |= setOf(i)
		}
		latest = later(latest, p.note)
	}
	a := without[dead][0]
	b := without[dead][1]
	c := without[dead][2]
	twoAreVerified := proven.covers(setOf(a, b)) || proven.covers(setOf(a, c)) || proven.covers(setOf(b, c))
	holdAll := dead == arbiter || proven.covers(setOf(a, b)) || proven&latest.inSync != 0 || latest.inSync.covers(setOf(a, b))
	return (twoAreVerified || sound == setOf(a, b, c)) && holdAll && hasState != 0
}

// goesOn runs the protocol on a copy of the world with no more faults, and reports whether it acknowledges a new write.
func (w world) goesOn(dead int) bool {
	live := without[dead]
	for _, i := range live {
		// A floor may end in entries that only the dead replica has. The engine asks again in that case.
		if w.party[i].phase == catchingUp {
			w.reboot(i)
		}
	}
	for k := range 2 * len(live) {
		asker := live[k%3]
		first := live[(k+1)%3]
		second := live[(k+2)%3]
		if w.party[asker].phase == rebooted {
			if next := w; next.beginRecovery(asker, first, second) && next.endRecovery(asker, second) {
				w = next
			}
		}
	}
	for k, leader := range live {
		voter := live[(k+1)%3]
		third := live[(k+2)%3]
		if voter == arbiter {
			voter, third = third, voter
		}
		if next := w; leader != arbiter && next.electAndCommit(leader, voter, third) {
			return next.violation == 0
		}
	}
	return false
}

func (w *world) electAndCommit(leader, voter, third int) bool {
	w.party[leader].enter(max(w.party[leader].term, w.party[third].term))
	elected := w.campaign(leader, voter) && w.confirm(leader, third) && w.replicate(leader, voter)
	if elected && third == arbiter {
		return w.leaveOut(leader, voter)
	}
	return elected && w.replicate(leader, third) && w.commit(leader)
}

// leaveOut has a leader commit with only one other replica.
func (w *world) leaveOut(leader, partner int) bool {
	return w.replicate(leader, partner) && w.declare(leader, setOf(leader, partner)) &&
		w.replicate(leader, partner) && w.replicate(leader, arbiter) && w.commit(leader)
}

func TestEverydayFaults(t *testing.T) {
	// In these, replica 0 leads at first. alone has it commit a write with one partner, while the third replica is away.
	alone := func(w *world, partner int) bool { return w.write(0) && w.leaveOut(0, partner) }
	blackout := func(w *world) bool { return w.reboot(0) && w.reboot(1) && w.reboot(2) && w.reboot(arbiter) }
	for _, c := range []struct {
		name   string
		faults func(w *world) bool
		dead   int
		goesOn bool
	}{
		{"a replica reboots while the arbiter is dead", func(w *world) bool { return w.reboot(1) }, arbiter, true},
		{"a replica reboots beside a dead one", func(w *world) bool { return alone(w, 1) && w.reboot(1) }, 2, true},
		{"two are rolled beside a dead one", func(w *world) bool {
			return alone(w, 1) && w.reboot(1) && w.beginRecovery(1, 0, arbiter) && w.endRecovery(1, arbiter) && w.electAndCommit(0, 1, arbiter) && w.reboot(0)
		}, 2, true},
		{"a replica is evicted, and another goes before it is back", func(w *world) bool { return w.reboot(1) && alone(w, 2) }, 2, true},
		{"all lose power, and a replica stays down", blackout, 2, true},
		{"all lose power, and the arbiter stays down", blackout, arbiter, true},
		{"a disk is lost while another replica reboots", func(w *world) bool { return w.reboot(1) && w.wipe(2) }, 2, true},
		{"the arbiter is wiped beside a dead replica", func(w *world) bool { return alone(w, 1) && w.wipe(arbiter) }, 2, true},

		{"the only holder of a write reboots, and its partner is dead", func(w *world) bool { return alone(w, 2) && w.reboot(0) }, 2, false},
		{"all lose power, and one of an in-sync pair stays down", func(w *world) bool { return alone(w, 2) && blackout(w) }, 2, false},
		{"all lose power, and a disk is lost while the arbiter stays down", func(w *world) bool { return blackout(w) && w.wipe(2) }, arbiter, false},
		{"a replica and the arbiter are wiped beside a dead replica", func(w *world) bool { return w.wipe(1) && w.wipe(arbiter) }, 2, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(budget{}, none)
			require.True(t, c.faults(&w))
			require.Equal(t, c.goesOn, w.mustGoOn(c.dead))
			require.Equal(t, c.goesOn, w.goesOn(c.dead))
		})
	}
}
