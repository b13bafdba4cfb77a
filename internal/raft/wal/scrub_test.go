package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (r *rig) scrub() (damaged bool) {
	for _, check := range r.Checks() {
		damaged = r.Lane(0).Report(check, check.Run(func() {})) || damaged
	}
	return damaged
}

func TestADamagedSegmentGoesOnceItIsReleasedAndTheLogSurvivesARestart(t *testing.T) {
	for name, index := range map[string]uint64{"oldest segment": 2, "middle segment": 20, "newest segment": 40} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.Group(1).SetHardState(7, 3, 0)
			r.Group(1).SetVerified(true)
			r.grow(1, 40)
			require.False(t, r.scrub())

			r.spoilEntry(1, index)
			require.True(t, r.scrub())
			require.False(t, r.scrub(), "the same damage is reported twice")
			r.grow(1, 2)
			require.True(t, r.HasDamagedSegment(), "entries went before they were released")
			require.True(t, r.Group(1).Pins())

			r.Group(1).Release(40)
			require.True(t, r.Pending())
			r.commit()
			require.False(t, r.HasDamagedSegment())

			r.restart()
			require.False(t, r.Damaged())
			require.True(t, r.Group(1).Verified())
			require.EqualValues(t, 3, r.Group(1).HardState().GetVote())
			entries := allEntries(t, r.Group(1))
			require.EqualValues(t, 42, entries[len(entries)-1].GetIndex())
		})
	}
}

func TestASegmentThatIsRecycledDuringItsCheckIsNotDamaged(t *testing.T) {
	r := newRig(t)
	r.grow(1, 40)
	check := r.Checks()[0]
	r.Group(1).Release(40)
	r.grow(1, 100)
	result := check.Run(func() {})
	require.Error(t, result)
	require.False(t, r.Lane(0).Report(check, result))
	require.False(t, r.HasDamagedSegment())
}
