package attempts

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/models/explore"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// reaches reports whether the model with a mistake has a state that is wanted.
func reaches(t *testing.T, m mistake, wanted func(state) bool) bool {
	states, last, way := explore.Until(m.steps, wanted)
	var trace strings.Builder
	for _, s := range way {
		fmt.Fprintf(&trace, "\n  %s %d", s.what, s.on)
	}
	t.Logf("%d states%s", states, &trace)
	return wanted(last)
}

func TestEveryOrderKeepsThePromises(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	require.False(t, reaches(t, "", func(s state) bool { return s.broken() != kept }))
}

// A router that doubted everything would keep the promises too.
func TestARequestIsRefusedForGoodAfterAnAttemptInEachReign(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	require.True(t, reaches(t, "", func(s state) bool {
		return s.outcome == refused && s.attempts[1].names == 1 && s.attempts[2].names == successor && !s.open
	}))
}

func TestEachRuleIsNeeded(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for m, p := range map[mistake]promise{
		judgesCopies: refusedTookEffect, takesAnyTerm: refusedTookEffect, anyoneRefuses: refusedTookEffect,
		otherNodeEndsAttempt: refusedTookEffect, retriesAfterSilence: refusedTookEffect, followsEarlierTerm: refusedTookEffect,
		abandonsLightly: refusedTookEffect, expiresLightly: refusedTookEffect, findsPendingEnded: queuedTwice,
		findsUnseenEnded: refusedTookEffect, losesReplyLightly: refusedTookEffect, refusalSettles: refusedTookEffect,
		handOverDropsInDoubt: refusedTookEffect, handOverDropsNews: handedBack,
	} {
		t.Run(string(m), func(t *testing.T) {
			require.True(t, reaches(t, m, func(s state) bool { return s.broken() == p }))
		})
	}
}
