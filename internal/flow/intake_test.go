package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A slowLoop runs what is posted when it is told to.
type slowLoop struct {
	Intake
	now    time.Duration
	queued []func()
	held   int64
}

func newSlowLoop() *slowLoop {
	l := &slowLoop{now: time.Minute, held: 2 * heldWhileLate}
	l.Held = func() int64 { return l.held }
	l.Now = func() time.Duration { return l.now }
	l.Post = func(f func()) { l.queued = append(l.queued, f) }
	return l
}

// round has a request come, and the loop get to its queue after a wait.
func (l *slowLoop) round(wait time.Duration) {
	l.now += 2 * probeEvery
	l.Strained(true)
	l.now += wait
	for _, f := range l.queued {
		f()
	}
	l.queued = nil
}

func TestOnlyASustainedWaitStrainsANode(t *testing.T) {
	l := newSlowLoop()
	l.round(0)
	l.round(5 * time.Second)
	require.False(t, l.Strained(true), "one pause")
	l.round(0)
	for range 2 {
		l.round(2 * lateForStarts)
	}
	require.True(t, l.Strained(true))
	require.False(t, l.Strained(false), "starts are refused first")
	for range 2 {
		l.round(2 * lateForAll)
	}
	require.True(t, l.Strained(false))
	l.held = heldWhileLate
	require.False(t, l.Strained(true), "it holds few calls")
	l.held = 2 * heldWhileLate

	l.now += 2 * shedFor
	require.False(t, l.Strained(true), "the waits are old")
	for range 2 {
		l.round(2 * lateForAll)
	}
	l.round(0)
	require.False(t, l.Strained(true), "one quick round ends it")
}

func TestAStrainedNodeRefusesOnlyItsHeavySources(t *testing.T) {
	const heavy, light = 1, 2
	l := newSlowLoop()
	for range 3 {
		passed := 0
		for range 1000 {
			if l.Admit(heavy) {
				passed++
			}
		}
		require.Equal(t, passedWhileLate, passed)
		require.True(t, l.Admit(light))
		l.now += Tick
	}
}
