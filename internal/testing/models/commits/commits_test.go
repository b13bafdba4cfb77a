package commits

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

var deep = flag.Bool("deep", false, "search with one more call")

// first and second have different ids, and reused has the id of first with another content.
var (
	first  = message{id: 1, content: 1}
	reused = message{id: 1, content: 2}
	second = message{id: 2, content: 1}
)

// eachWorkload runs a subtest for each set of calls, with waits of one process and of two.
func eachWorkload(t *testing.T, test func(*testing.T, publication)) {
	short.Skip(t)
	all := [][]message{{first, first}, {first, reused}, {first, second}}
	if *deep {
		all = [][]message{{first, first, first}, {first, first, reused}, {first, first, second}, {first, reused, second}}
	}
	for _, sends := range all {
		for _, twoProcesses := range []bool{false, true} {
			t.Run(fmt.Sprint(sends, " two processes: ", twoProcesses), func(t *testing.T) {
				test(t, publication{sends: sends, twoProcesses: twoProcesses, faults: 2})
			})
		}
	}
}

// requireKept also requires that a step has happened, since a protocol that does nothing breaks no promise.
func requireKept(t *testing.T, step string, v verdict) {
	t.Log(v)
	require.Equal(t, kept, v.broken)
	require.True(t, v.taken[step], "this never happened: %s", step)
}

func TestGrantsKeepThePromises(t *testing.T) {
	eachWorkload(t, func(t *testing.T, p publication) { requireKept(t, fastAcknowledgement, search(p)) })
}

// Only a reused id makes it wrong to serve other processes past a grant, and an id that a node has made up is never reused.
func TestGrantsNeedHoldUpNobodyIfIDsAreNotReused(t *testing.T) {
	short.Skip(t)
	all := [][]message{{first, first}, {first, second}}
	if *deep {
		all = [][]message{{first, first, second}}
	}
	for _, sends := range all {
		p := publication{sends: sends, twoProcesses: true, faults: 2, mistake: offersPastGrant, also: needsAnotherShard}
		requireKept(t, fastAcknowledgement, search(p))
	}
}

func TestNoticesKeepThePromises(t *testing.T) {
	eachWorkload(t, func(t *testing.T, p publication) {
		p.noGrants = true
		p.also = takenBeforeLogged
		p.faults = 1
		requireKept(t, fastAcknowledgement, search(notices{today: p}))
	})
}

func TestTodaysProtocolKeepsWhatGrantsGiveUp(t *testing.T) {
	eachWorkload(t, func(t *testing.T, p publication) {
		p.noGrants = true
		for _, p.also = range []promise{takenBeforeLogged, needsAnotherShard} {
			requireKept(t, bufferCommit, search(p))
		}
	})
}

func TestResultsKeepThePromises(t *testing.T) {
	r := result{here: []bool{true, true, false}, faults: 2}
	if *deep {
		r = result{here: []bool{true, true, true, false}, faults: 2}
	}
	requireKept(t, fastResult, search(r))
}

func requireBroken(t *testing.T, want promise, v verdict) {
	t.Log(v)
	require.Equal(t, want, v.broken)
}

func TestEachMistakeInAPublicationIsCaught(t *testing.T) {
	for _, c := range []struct {
		mistake      mistake
		sends        []message
		twoProcesses bool
		want         promise
	}{
		{refusesLostEntry, []message{first}, false, refusedTookEffect},
		{refusesWhenFull, []message{first}, false, refusedTookEffect},
		{refusesUnderGrant, []message{first, reused}, false, refusedTookEffect},
		{acknowledgesBuffered, []message{first, second}, false, missed},
		{firstLoggedContent, []message{first, reused}, false, disagreement},
		{firstLoggedGetsKey, []message{first, second}, false, wrongKey},
		{ignoresSecondWait, []message{first}, true, missed},
		{offersPastGrant, []message{first, reused}, true, twoContents},
		{grantsUsedBuffer, []message{first, first}, false, doubled},
		{splitDropsGrant, []message{first, first}, false, doubled},
		{restoreDropsGrant, []message{first, first}, false, doubled},
		{forgetsEarlyMessage, []message{first}, false, disagreement},
		{takenIsEnough, []message{first}, false, lost},
		{takenBeforeCommit, []message{first}, false, missed},
		{takenIgnoresContent, []message{first, second}, false, wrongKey},
	} {
		t.Run(string(c.mistake), func(t *testing.T) {
			requireBroken(t, c.want, search(publication{sends: c.sends, twoProcesses: c.twoProcesses, faults: 1, mistake: c.mistake}))
		})
	}
}

func TestEachMistakeInAResultIsCaught(t *testing.T) {
	for _, c := range []struct {
		mistake mistake
		want    promise
	}{
		{forgetsDecline, missed},
		{forgetsProbe, missed},
		{declineInMemory, missed},
		{lateDeclineRemoves, waitNeverConfirmed},
		{lateProvisionalWins, waitNeverConfirmed},
		{nameLacksKey, wrongTaker},
		{ignoresBuffered, missed},
		{repliesBeforeCommit, lost},
		{deliveredWhenOffered, uncommittedSeen},
	} {
		t.Run(string(c.mistake), func(t *testing.T) {
			requireBroken(t, c.want, search(result{here: []bool{true, false}, faults: 1, mistake: c.mistake}))
		})
	}
}

func TestEachMistakeInANoticeIsCaught(t *testing.T) {
	for _, m := range []mistake{questionDoesNotFence, noticeBeforeCommit, loggedBehindAnother} {
		t.Run(string(m), func(t *testing.T) {
			requireBroken(t, missed, search(notices{today: publication{sends: []message{first, second}, noGrants: true, mistake: m}}))
		})
	}
}

// The engine keeps these today, and the corrected protocol does not. They are the reason why it is only proposed.
func TestWhatTheProtocolGivesUp(t *testing.T) {
	t.Run("an instance moves on by a publication that is not committed", func(t *testing.T) {
		requireBroken(t, takenBeforeLogged, search(publication{sends: []message{first}, also: takenBeforeLogged}))
	})
	t.Run("a grant holds up the wait of another process", func(t *testing.T) {
		requireBroken(t, needsAnotherShard, search(publication{sends: []message{first}, twoProcesses: true, also: needsAnotherShard}))
	})
	t.Run("with notices, a timer that does not wait for the mailbox overtakes an acknowledged message", func(t *testing.T) {
		requireBroken(t, missed, search(notices{today: publication{sends: []message{first}, noGrants: true}, timersGoOn: true}))
	})
	t.Run("a refused result holds up a publication", func(t *testing.T) {
		requireBroken(t, needsAnotherShard, search(result{here: []bool{true}, also: needsAnotherShard}))
	})
}
