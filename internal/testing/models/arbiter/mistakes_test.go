package arbiter

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// A mistake leaves out or changes one rule.
type mistake uint8

const (
	none mistake = iota
	arbiterLacksNote
	partnerLacksNote
	noteNamesLaggard
	arbiterTakesOldTerm
	confirmationIsNotStored
	noIncarnations
	incarnationsAreNotRecovered
	voterIgnoresFloor
	witnessKeepsTerm
	anyPeerTestifies
	lostTrustsRebooted
	arbiterTrustsItsDisk
	arbiterRecoversNoNote
	unknownGroupIsNew
	forkProvesDisk
	siblingsShareRecord
	neverOnePeer
	twoOlderCopies
)

// only returns the unlimited steps and the named ones, with a budget for as many of each kind as are named.
func only(t *testing.T, names string) (steps []step, b budget) {
	named := strings.Split(names, "; ")
	for _, s := range allSteps {
		if slices.Contains(named, s.name) {
			b[s.kind]++
			steps = append(steps, s)
			named = slices.DeleteFunc(named, func(name string) bool { return name == s.name })
		} else if s.kind == unlimited {
			steps = append(steps, s)
		}
	}
	require.Empty(t, named, "there are no such steps")
	return steps, b
}

// Most mistakes need more steps than a quick search of everything can afford. So each case names the faults, elections and
// writes, and the search finds their order and all the messages. The same search must find nothing without the mistake.
func TestPlantedMistakesAreFound(t *testing.T) {
	short.Skip(t)
	const (
		pairWrites     = "A writes; A declares a pair with B; "
		pairSeals      = "A logs the seal; A declares a pair with B; "
		bTurnsToC      = "B is wiped; B asks C before X; C gets the vote of B"
		xForgets       = "X is wiped; X asks B before C; "
		bVotesTwice    = "C skips terms; C gets the vote of B; B is wiped; B asks A before X; A gets the vote of B; A declares a pair with B"
		successorLeads = pairSeals + "X asks A before B; A gets the vote of B; "
	)
	for _, c := range []struct {
		name    string
		mistake mistake
		steps   string
	}{
		{"a pair commits before the arbiter has its note", arbiterLacksNote, pairWrites + bTurnsToC},
		{"a pair commits before the partner has its note", partnerLacksNote, pairWrites + xForgets + bTurnsToC},
		{"a note names a replica that lags", noteNamesLaggard, pairWrites + "A declares all in sync; " + bTurnsToC},
		{"the arbiter takes a note of an earlier term", arbiterTakesOldTerm, pairWrites + bTurnsToC},
		{"a confirmation is not stored", confirmationIsNotStored, bVotesTwice},
		{"an answer of an earlier incarnation counts", noIncarnations, bVotesTwice},
		{"a recovery does not bring back the incarnations", incarnationsAreNotRecovered, "X is wiped; X asks A before B; " + bVotesTwice},
		{"a voter ignores its floor", voterIgnoresFloor, pairWrites + "B is wiped; B asks A before X; C gets the vote of B"},
		{"a witness keeps its term", witnessKeepsTerm, pairWrites + bTurnsToC},
		{"a replica outside the set speaks for the absent one", anyPeerTestifies, pairWrites + bTurnsToC},
		{"an empty disk believes a rebooted one", lostTrustsRebooted, pairWrites + "X is restored; " + bTurnsToC + "; X asks B before C"},
		{"the arbiter trusts its disk", arbiterTrustsItsDisk, pairWrites + "X is restored; " + bTurnsToC},
		{"the arbiter recovers its term but not the note", arbiterRecoversNoNote, pairWrites + xForgets + bTurnsToC},
		{"the arbiter takes a dropped record for a new group", unknownGroupIsNew, pairSeals + bTurnsToC},
		{"a fork proves a disk", forkProvesDisk, successorLeads + "B is restored; C skips terms; C gets the vote of B"},
		{"the halves of a split share a record", siblingsShareRecord, successorLeads + bTurnsToC},
		{"a replica needs both peers, as it does today", neverOnePeer, "B reboots"},
		{"two older copies at once, which is the admitted loss", twoOlderCopies, pairWrites + "B is restored; X is restored; B asks C before X; X asks B before C; C gets the vote of B"},
	} {
		t.Run(c.name, func(t *testing.T) {
			steps, b := only(t, c.steps)
			check := judge(safety)
			want := lostEntry
			if c.mistake == neverOnePeer {
				check = safetyAndProgress
				want = noProgress
			}
			found := search(newWorld(b, c.mistake), steps, check)
			require.Equal(t, want, found.violation, "%v", found)
			control := search(newWorld(b, none), steps, check)
			require.Zero(t, control.violation, "without the mistake, %v", control)
			t.Logf("%d states without the mistake. With it, %v", control.states, found)
		})
	}
}
