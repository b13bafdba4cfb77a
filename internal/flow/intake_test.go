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
	l.strained(true, l.now)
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
	require.False(t, l.strained(true, l.now), "one pause")
	l.round(0)
	for range 2 {
		l.round(2 * lateForStarts)
	}
	require.True(t, l.strained(true, l.now))
	require.False(t, l.strained(false, l.now), "starts are refused first")
	for range 2 {
		l.round(2 * lateForAll)
	}
	require.True(t, l.strained(false, l.now))
	l.held = heldWhileLate
	require.False(t, l.strained(true, l.now), "it holds few calls")
	l.held = 2 * heldWhileLate

	l.now += 2 * shedFor
	require.False(t, l.strained(true, l.now), "the waits are old")
	for range 2 {
		l.round(2 * lateForAll)
	}
	l.round(0)
	require.False(t, l.strained(true, l.now), "one quick round ends it")
}

func TestAStrainedNodeRefusesOnlyItsHeavySources(t *testing.T) {
	const heavy, light = 1, 2
	l := newSlowLoop()
	for range 3 {
		passed := 0
		for range 1000 {
			if l.hasTurn(heavy, l.now) {
				passed++
			}
		}
		require.Equal(t, passedWhileLate, passed)
		require.True(t, l.hasTurn(light, l.now))
		l.now += Tick
	}
}

func TestAllStartsCountAsOneSourceWhileAWriteIsTurnedAway(t *testing.T) {
	l := newSlowLoop()
	for range 2 {
		l.round(2 * lateForAll)
	}
	from := func(source uint64) func() uint64 { return func() uint64 { return source } }
	for l.Admit(ReadRequest, from(1)) {
	}
	require.True(t, l.Admit(StartRequest, from(2)), "a flood of reads stops no start")
	for l.Admit(OtherWrite, from(3)) {
	}
	for process := range uint64(60) {
		require.Equal(t, process < passedWhileLate, l.Admit(StartRequest, from(10+process)), process)
	}
	l.now += Tick
	require.True(t, l.Admit(StartRequest, from(2)), "a flood of writes stops no light process")
	l.now += shedFor
	for process := range uint64(60) {
		require.True(t, l.Admit(StartRequest, from(10+process)))
	}
}
