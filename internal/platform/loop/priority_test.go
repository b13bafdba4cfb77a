package loop

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACoreThatComesFreeGoesToWhoWaitedLongest(t *testing.T) {
	first := make(chan struct{})
	second := make(chan struct{})
	p := priorityGate{running: runtime.NumCPU() + 1, waiting: []chan struct{}{first, second}}
	p.leave()
	require.Len(t, p.waiting, 2, "every core is still taken")
	p.leave()
	<-first
	require.Equal(t, []chan struct{}{second}, p.waiting)
	require.Equal(t, runtime.NumCPU(), p.running)
}

func TestLowPriorityWorkEndsThoughEveryCoreStaysTaken(t *testing.T) {
	s := NewSystem()
	defer s.Stop()
	for range runtime.NumCPU() {
		s.gate.enter()
	}
	s.RunLow(func(yield func()) { yield() })
	require.Empty(t, s.gate.waiting)
	require.Equal(t, runtime.NumCPU(), s.gate.running)
}
