package loop

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACoreThatComesFreeGoesToWhoWaitedLongest(t *testing.T) {
	first := make(chan struct{})
	second := make(chan struct{})
	p := precedence{running: runtime.NumCPU() + 1, waiting: []chan struct{}{first, second}}
	p.leave()
	require.Len(t, p.waiting, 2, "every core is still taken")
	p.leave()
	<-first
	require.Equal(t, []chan struct{}{second}, p.waiting)
	require.Equal(t, runtime.NumCPU(), p.running)
}

func TestUnhurriedWorkEndsThoughEveryCoreStaysTaken(t *testing.T) {
	s := NewSystem()
	defer s.Stop()
	for range runtime.NumCPU() {
		s.precedence.enter()
	}
	s.RunLow(func(giveWay func()) { giveWay() })
	require.Empty(t, s.precedence.waiting)
	require.Equal(t, runtime.NumCPU(), s.precedence.running)
}
