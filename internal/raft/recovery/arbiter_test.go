package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// walk takes random steps from a healthy group. Links stall for long stretches, so that answers outlive their senders.
func walk(seed uint64, planted mistake) *quartet {
	q := newQuartet(seed, planted)
	if !q.heal(noNode) {
		q.fail("the group is not founded")
	}
	q.trace = nil
	r := q.random
	var stalled [replicas + 1][replicas + 1]bool
	faultOneIn := 5 + r.IntN(60)
	campaignOneIn := 15 + r.IntN(100)
	for step := 0; step < 700 && q.err == nil; step++ {
		i := r.IntN(replicas + 1)
		switch {
		case r.IntN(faultOneIn) == 0:
			// Two bad disks make a group wait, after which a run shows little.
			if !q.hasBadDisk() || r.IntN(8) == 0 {
				q.strike(i)
			}
		case r.IntN(40) == 0:
			for from := range stalled {
				for to := range stalled {
					stalled[from][to] = from == i || to == i || r.IntN(10) == 0
				}
			}
		case r.IntN(100) == 0:
			q.parties[i].copies = append(q.parties[i].copies, q.parties[i].partyDisk)
		case r.IntN(campaignOneIn) == 0 && i != fourth:
			q.campaign(i)
		case r.IntN(4) == 0 && i != fourth:
			q.write(i)
		case i != fourth:
			q.sendNote(i)
		}
		if j := r.IntN(replicas + 1); j == fourth || q.parties[j].machine.Phase() != Verified {
			q.recover(j)
		}
		for at := 0; at < len(q.onWay) && q.err == nil; at++ {
			switch m := q.onWay[at]; {
			case stalled[m.from][m.to] && r.IntN(60) == 0:
				q.onWay = slices.Delete(q.onWay, at, at+1)
			case !stalled[m.from][m.to] && r.IntN(3) == 0:
				q.deliver(at)
			}
		}
	}
	return q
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
		seeds = 300_000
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

func TestTheWalkCatchesABrokenRuleOfTheArbiter(t *testing.T) {
	short.Skip(t)
	for _, planted := range []mistake{
		commitsOnTwo, leadsOnOneVote, answersOmitThird, arbiterTakesOutdated, arbiterTrustsDisk, lostTrustsRestarted, incarnationIsKept, arbiterBelievesRestarted,
	} {
		t.Run(string(planted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20_000) {
				if q := walk(seed, planted); q.err != nil {
					require.Regexp(t, "acknowledged log|two leaders", q.err)
					t.Logf("seed %d: %v", seed, q.err)
					return
				}
			}
			require.Fail(t, "no run finds it")
		})
	}
}
