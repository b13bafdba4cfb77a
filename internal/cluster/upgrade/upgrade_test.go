package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var three = []uint64{1, 2, 3}

func changesOver(h *HandOver, now time.Duration, groups ...Group) bool {
	_, changeOver := h.Advance(now, groups)
	return changeOver
}

func TestSealingWaitsForTheCheckpointsOfThoseWhoArePresent(t *testing.T) {
	h := &HandOver{Self: 1}
	g := Group{ID: 7, Replicas: three}
	h.Advance(time.Hour, []Group{g})
	require.Equal(t, Serving, h.Phase())

	h.Hear(time.Hour, Report{From: 2, Phase: Preparing})
	h.Advance(time.Hour, []Group{g})
	require.Equal(t, Preparing, h.Phase())
	g.Checkpointed = true
	h.Advance(time.Hour+absentAfter, []Group{g})
	require.Equal(t, Prepared, h.Phase())
	h.Advance(time.Hour+absentAfter+1, []Group{g})
	require.Equal(t, Sealing, h.Phase())
}

func TestANodeStaysUntilAQuorumHasStoredEachOfItsGroups(t *testing.T) {
	h := &HandOver{Self: 1}
	a := Group{ID: 7, Replicas: three, Sealed: true, Stored: true}
	b := Group{ID: 8, Replicas: three, Sealed: true, Stored: true}
	h.Hear(0, Report{From: 2, Phase: Sealing, Held: []uint64{7, 8}, Stored: []uint64{7}})
	h.Hear(0, Report{From: 4, Phase: Sealing, Held: []uint64{8}, Stored: []uint64{8}})
	require.False(t, changesOver(h, 0, a, b))
	require.False(t, changesOver(h, time.Hour, a, b), "node 4 is no member")

	h.Hear(time.Hour, Report{From: 3, Phase: Sealing, Held: []uint64{7, 8}, Stored: []uint64{8}})
	require.False(t, changesOver(h, time.Hour, a, b), "node 3 is about to store the other group")
	require.True(t, changesOver(h, time.Hour+stragglerGrace, a, b))
}

func TestANodeThatWasAwayChangesOverByTheWordOfTheNextBuild(t *testing.T) {
	h := &HandOver{Self: 1}
	g := Group{ID: 7, Replicas: three}
	answer, err := Decode(Report{From: 2, Phase: Sealing, Done: []uint64{7}}.Encode())
	require.NoError(t, err)
	h.Hear(0, answer)
	require.False(t, changesOver(h, 0, g), "its own log may yet bring the seal")
	require.True(t, changesOver(h, stragglerGrace, g))
	g.Sealed = true
	require.False(t, changesOver(h, time.Hour, g), "its checkpoint is being written")
}

func TestANodeWithoutReplicasChangesOverOnlyWhenThatIsDue(t *testing.T) {
	h := &HandOver{Self: 1}
	require.False(t, changesOver(h, time.Hour))
	h.Begin(time.Hour)
	require.True(t, changesOver(h, time.Hour))
}
