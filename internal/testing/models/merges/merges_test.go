package merges

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/models/explore"
)

func reaches(t *testing.T, m mistake, wanted func(state) bool) bool {
	states, last, way := explore.Until(m.steps, wanted)
	t.Logf("%d states: %s", states, strings.Join(way, "; "))
	return wanted(last)
}

func TestEveryOrderLeavesEachSlotOneOwnerWithAllWrites(t *testing.T) {
	var design mistake
	require.False(t, reaches(t, design, func(s state) bool { return s.isUnsafe() || design.isStranded(s) }))
	for _, g := range []int{merged, fallback} {
		require.True(t, reaches(t, design, func(s state) bool { return s.kept[g] && s.wiped && s.logs[right].written }))
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range []mistake{fallsBackOnTimeout, mergesOnOneSeal, lastDecisionDecides} {
		require.True(t, reaches(t, m, state.isUnsafe), m)
	}
	for _, m := range []mistake{sealsIndependently, endsAtFirstAbandon} {
		require.True(t, reaches(t, m, m.isStranded), m)
	}
}
