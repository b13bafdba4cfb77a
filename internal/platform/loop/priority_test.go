package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const cores = 4

func TestACoreThatComesFreeGoesToWhoWaitedLongest(t *testing.T) {
	first := make(chan struct{})
	second := make(chan struct{})
	p := priorityGate{cores: cores, running: cores + 1, waiting: []chan struct{}{first, second}}
	p.leave()
	require.Len(t, p.waiting, 2, "every core is still taken")
	p.leave()
	<-first
	require.Equal(t, []chan struct{}{second}, p.waiting)
	require.Equal(t, cores, p.running)
}

func TestLowPriorityWorkEndsThoughEveryCoreStaysTaken(t *testing.T) {
	s := NewSystem(cores)
	defer s.Stop()
	for range cores {
		s.gate.enter()
	}
	s.RunLow(func(yield func()) { yield() })
	require.Empty(t, s.gate.waiting)
	require.Equal(t, cores, s.gate.running)
}
