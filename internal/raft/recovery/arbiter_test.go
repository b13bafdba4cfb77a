package recovery

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// walk takes random steps from a healthy group. Messages stay on their way until a step chooses their link, so they often
// outlive their senders. One party at a time is left out of most steps, and that is often a leader.
func walk(seed uint64, planted mistake) *quartet {
	q := newQuartet(seed, planted)
	q.talk(0, 1, 2, fourth)
	q.trace = nil
	r := q.random
	away := 0
	for step := 0; step < 80 && q.err == nil; step++ {
		present := slices.DeleteFunc(r.Perm(replicas+1), func(i int) bool { return i == away })
		i := present[0]
		j := present[1]
		switch kind := r.IntN(12); {
		case kind < 2:
			// Two bad disks make a group wait, after which a run shows little.
			if !q.hasBadDisk() || r.IntN(10) == 0 {
				q.strike(i)
			}
		case kind < 5:
			q.talk(present...)
			for n := r.IntN(4); n > 0 && q.lead(i, present); n-- {
				q.talk(present...)
				q.sendNote(i)
				q.talk(present...)
			}
		case kind < 6:
			q.recover(i)
			q.passSome(i, j)
			q.passSome(j, i)
		case kind < 7:
			away = i
		case kind < 8:
			q.sendNote(away)
			q.passSome(away, i)
			q.passSome(i, away)
		default:
			if q.lead(i, present) && r.IntN(3) == 0 {
				away = i
			}
		}
		if len(q.onWay) > 60 {
			q.onWay = slices.DeleteFunc(q.onWay, func(message) bool { return r.IntN(3) == 0 })
		}
	}
	return q
}

// lead has a replica campaign or write, and takes it some of the way to its quorum.
func (q *quartet) lead(i int, present []int) bool {
	if i == fourth || !q.parties[i].machine.MayStand() {
		return false
	}
	if !q.parties[i].leading {
		q.catchUpOnTerms(i, q.random.IntN(replicas))
		for range 1 + q.random.IntN(2) {
			q.campaign(i)
		}
	}
	q.write(i)
	for range 1 + q.random.IntN(6) {
		if j := present[q.random.IntN(len(present))]; j != i {
			q.sendNote(i)
			q.passSome(i, j)
			q.passSome(j, i)
		}
	}
	return true
}

// keepCopy keeps the first, and the last few.
func (p *party) keepCopy() {
	if n := len(p.copies); n == 0 || !reflect.DeepEqual(p.copies[n-1], p.partyDisk) {
		p.copies = append(p.copies, p.partyDisk)
	}
	if len(p.copies) > 4 {
		p.copies = slices.Delete(p.copies, 1, 2)
	}
}

// passSome delivers most of the messages on one link.
func (q *quartet) passSome(from, to int) {
	q.parties[to].keepCopy()
	for at := len(q.onWay) - 1; at >= 0; at-- {
		if m := q.onWay[at]; m.from == from && m.to == to && q.random.IntN(8) > 0 {
			q.deliver(at)
		}
	}
}

func (q *quartet) hasBadDisk() bool {
	return slices.ContainsFunc(q.parties[:], func(p party) bool { return p.older || p.lost })
}

func (q *quartet) String() string {
	return fmt.Sprintf("%v, after these steps:\n  %s", q.err, strings.Join(q.trace[max(0, len(q.trace)-300):], "\n  "))
}

func TestAGroupWithAnArbiterKeepsWhatWasAcknowledged(t *testing.T) {
	seeds := short.Seeds(2000)
	if *deep {
		seeds = 100_000
	}
	commits := 0
	for seed := range seeds {
		q := walk(seed, "")
		commits += q.commits
		q.heal(int(seed%5) - 1)
		require.NoError(t, q.err, "seed %d: %v", seed, q)
	}
	t.Logf("%d runs had %d commits", seeds, commits)
}

// Whatever has happened before, a group whose disks are all sound needs only three parties, even if all have restarted.
func TestAnyThreePartiesGoOn(t *testing.T) {
	checked := 0
	for seed := range short.Seeds(1000) {
		q := walk(seed, "")
		if q.hasBadDisk() {
			continue
		}
		dead := int(seed % 4)
		for i := range q.parties {
			if q.random.IntN(2) == 0 {
				q.parties[i].mark += 10
				q.start(i)
			}
		}
		checked++
		require.True(t, q.heal(dead), "seed %d, without party %d: %v", seed, dead, q)
	}
	require.NotZero(t, checked)
	t.Logf("%d runs ended with sound disks", checked)
}

// talk delivers the messages between some parties, and has those recover. Other messages stay on their way.
func (q *quartet) talk(among ...int) {
	for range 6 {
		before := len(q.trace)
		for _, i := range among {
			q.recover(i)
		}
		for at := 0; at < len(q.onWay); at++ {
			if m := q.onWay[at]; slices.Contains(among, m.from) && slices.Contains(among, m.to) {
				q.deliver(at)
				at--
			}
		}
		if len(q.trace) == before {
			return
		}
	}
}

// replaceDisk restarts a party on another disk, under the same mark.
func (q *quartet) replaceDisk(i int, disk partyDisk) {
	q.parties[i].partyDisk = disk
	q.start(i)
}

// moveTo restarts a party on the machine with some mark, whose disk is empty or as the party left it.
func (q *quartet) moveTo(i int, mark uint32) {
	p := &q.parties[i]
	q.trace = append(q.trace, fmt.Sprint(i, " moves to machine ", mark, ": ", p.left[mark]))
	p.left[p.mark] = p.partyDisk
	p.mark = mark
	q.replaceDisk(i, p.left[mark])
}

// wander has the parties move to spare machines and back to any that they have left, while one at a time is away.
func wander(seed uint64, planted mistake) *quartet {
	q := newQuartet(seed, planted)
	q.talk(0, 1, 2, fourth)
	r := q.random
	for step := 0; step < 12 && q.err == nil; step++ {
		order := r.Perm(replicas + 1)
		if r.IntN(3) > 0 {
			q.moveTo(order[0], 1+r.Uint32N(machines))
		} else {
			for _, i := range order[:r.IntN(len(order))] {
				q.moveTo(i, 1)
			}
		}
		if r.IntN(4) > 0 {
			q.heal(order[1+r.IntN(replicas)])
			continue
		}
		for range r.IntN(30) { // A recovery that may be cut short.
			pair := r.Perm(replicas + 1)
			q.recover(pair[0])
			q.passSome(pair[0], pair[1])
			q.passSome(pair[1], pair[0])
		}
	}
	return q
}

func TestAnyPartiesMayReturnToFormerMachines(t *testing.T) {
	seeds := short.Seeds(500)
	if *deep {
		seeds = 100_000
	}
	commits := 0
	for seed := range seeds {
		q := wander(seed, "")
		commits += q.commits
		require.NoError(t, q.err, "seed %d: %v", seed, q)
	}
	require.NotZero(t, commits)
	t.Logf("%d runs had %d commits", seeds, commits)
}

// A takes B's testimony on a spare machine, but B has moved too before it stores A's claim. The arbiter hears of neither.
func TestOnlyTheDiskThatTestifiedConfirmsAClaim(t *testing.T) {
	const a, b, c, x = 0, 1, 2, fourth
	q := newQuartet(0, "")
	q.talk(a, b, c, x)
	q.moveTo(a, 2)
	q.talk(a, b)
	q.moveTo(b, 2)
	q.heal(x)
	q.moveTo(a, 1)
	q.moveTo(b, 1)
	require.True(t, q.heal(c))
	require.NoError(t, q.err)
}

// In each script A leads at first, and is dead at the end. It must lose an entry with the mistake, and none without.
func TestTheModelCatchesABrokenRuleOfTheArbiter(t *testing.T) {
	const a, b, c, x = 0, 1, 2, fourth
	forgets := func(q *quartet, i int, act func()) {
		older := q.parties[i].partyDisk
		act()
		q.replaceDisk(i, older)
	}
	acknowledgeAndForget := func(q *quartet) {
		forgets(q, b, func() {
			q.write(a)
			q.talk(a, b)
		})
		q.talk(b, c, x)
	}
	commitWithoutC := func(q *quartet) {
		q.write(a)
		q.talk(a, b)
		q.sendNote(a)
		q.talk(a, x)
	}
	lateNote := func(q *quartet) {
		acknowledgeAndForget(q)
		q.sendNote(a)
		q.talk(a, x)
	}
	olderArbiterBesideWipe := func(q *quartet) {
		forgets(q, x, func() { commitWithoutC(q) })
		q.replaceDisk(b, partyDisk{})
	}
	for planted, script := range map[mistake]func(*quartet){
		commitsOnTwo:         acknowledgeAndForget,
		arbiterTakesOutdated: lateNote,
		incarnationIsKept:    lateNote,
		arbiterTrustsDisk:    olderArbiterBesideWipe,
		lostTrustsRestarted:  olderArbiterBesideWipe,
		arbitersClaimIsForgotten: func(q *quartet) {
			q.moveTo(x, 2)
			q.talk(a, b, x)
			q.moveTo(b, 2)
			require.True(t, q.heal(c))
			q.moveTo(x, 1)
			q.moveTo(b, 1)
		},
		arbiterIsReadyAtOnce: func(q *quartet) {
			for _, i := range []int{x, b} {
				q.moveWithCopy(i, 2)
				require.True(t, q.awaitReady(i, c))
			}
			require.True(t, q.heal(c))
			q.moveTo(x, 1)
			q.moveTo(b, 1)
		},
		reportsOmitArbiter: func(q *quartet) {
			q.moveTo(x, 2)
			q.talk(a, c, x)
			q.moveTo(b, 2)
			require.True(t, q.heal(c))
			q.moveTo(x, 1)
			q.moveTo(b, 1)
			q.talk(b, c) // B then consults X before C has answered a poll.
			q.talk(b, x)
			q.talk(b, c)
			q.talk(b, x)
			q.talk(b, c)
			q.talk(b, x)
		},
		leadsOnOneVote: func(q *quartet) {
			forgets(q, b, func() {
				q.campaign(a)
				q.campaign(a)
				q.talk(a, b)
			})
			q.talk(b, c, x)
		},
		answersOmitThird: func(q *quartet) {
			acknowledgeAndForget(q)
			forgets(q, c, func() { q.talk(a, c) })
		},
		arbiterBelievesRestarted: func(q *quartet) {
			forgets(q, b, func() { commitWithoutC(q) })
			q.replaceDisk(x, partyDisk{})
		},
	} {
		t.Run(string(planted), func(t *testing.T) {
			play := func(planted mistake) error {
				q := newQuartet(0, planted)
				q.talk(a, b, c, x)
				q.campaign(a)
				q.talk(a, b, c, x)
				require.True(t, q.parties[a].leading && q.arbiter.Verified())
				script(q)
				q.heal(a)
				return q.err
			}
			require.NoError(t, play(""))
			require.Regexp(t, "acknowledged log|two leaders", play(planted))
		})
	}
}
