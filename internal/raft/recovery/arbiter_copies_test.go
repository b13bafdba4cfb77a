package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// moveWithCopy restarts a party on another machine, with a copy of its disk.
func (q *quartet) moveWithCopy(i int, mark uint32) {
	p := &q.parties[i]
	p.left[mark] = p.partyDisk
	q.moveTo(i, mark)
}

// awaitReady delivers messages in a random order while one party is away, and stops at the moment when party i is ready.
func (q *quartet) awaitReady(i, away int) bool {
	for range 400 {
		q.onWay = slices.DeleteFunc(q.onWay, func(m message) bool { return m.from == away || m.to == away })
		if q.ready(i) || q.err != nil {
			break
		}
		if len(q.onWay) > 0 {
			q.deliver(q.random.IntN(len(q.onWay)))
		} else if asker := q.random.IntN(replicas + 1); asker != away {
			q.recover(asker)
		}
	}
	if !q.ready(i) {
		q.heal(away) // It may need a leader.
	}
	return q.ready(i)
}

// relocate moves some parties onto copies, each once the one before is ready. Most of them then return at once, while another is away.
func relocate(seed uint64, planted mistake) *quartet {
	q := newQuartet(seed, planted)
	q.talk(0, 1, 2, fourth)
	r := q.random
	for range 3 {
		order := r.Perm(replicas + 1)
		moved := order[:1+r.IntN(replicas)]
		var former [replicas + 1]uint32
		for _, i := range moved {
			former[i] = q.parties[i].mark
			q.moveWithCopy(i, 1+(former[i]+r.Uint32N(machines-1))%machines)
			away := order[replicas]
			if r.IntN(3) == 0 {
				away = r.IntN(replicas + 1)
			}
			if !q.awaitReady(i, away) && !q.awaitReady(i, noNode) {
				return q // The operator goes no further.
			}
		}
		q.heal(order[replicas])
		for _, i := range moved {
			if r.IntN(4) > 0 {
				q.moveTo(i, former[i])
			}
		}
		q.heal(r.IntN(replicas + 1))
	}
	return q
}

func TestPartiesMayMoveOntoCopiesInTurnAndReturn(t *testing.T) {
	seeds := short.Seeds(500)
	if *deep {
		seeds = 100_000
	}
	commits := 0
	for seed := range seeds {
		q := relocate(seed, "")
		commits += q.commits
		require.NoError(t, q.err, "seed %d: %v", seed, q)
	}
	require.NotZero(t, commits)
	t.Logf("%d runs had %d commits", seeds, commits)
}

func TestRandomMovesCatchAnArbiterThatIsReadyTooSoon(t *testing.T) {
	for seed := range uint64(2000) {
		if err := relocate(seed, arbiterIsReadyAtOnce).err; err != nil {
			require.Regexp(t, "acknowledged log|two leaders", err)
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no run lost an entry")
}

// Two parties move onto copies at once, and commit without C. Back on their former disks, they and C hold exactly what they
// would if the two had only been switched off. So no rule can make them wait for A, unless it also does after a loss of power.
func TestTwoMovesOntoCopiesAtOnceLeaveNoTrace(t *testing.T) {
	const a, b, c, x = 0, 1, 2, fourth
	play := func(move bool) (disks string, commits int) {
		q := newQuartet(0, "")
		q.talk(a, b, c, x)
		require.True(t, q.heal(noNode))
		if move {
			q.moveWithCopy(x, 2)
			q.moveWithCopy(b, 2)
			require.True(t, q.heal(c))
			q.moveTo(x, 1)
			q.moveTo(b, 1)
		}
		return fmt.Sprint(q.parties[b].partyDisk, q.parties[c].partyDisk, q.parties[x].partyDisk), q.commits
	}
	sound, fewer := play(false)
	returned, more := play(true)
	require.Equal(t, sound, returned)
	require.Greater(t, more, fewer)
}
