package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

// separateLoops is a runtime whose loops the test steps one by one.
type separateLoops struct {
	looptest.Manual
	loops []*looptest.Manual
}

func (s *separateLoops) NewLoop(loop.Kind) loop.Loop {
	s.loops = append(s.loops, new(looptest.Manual))
	return s.loops[len(s.loops)-1]
}

func TestALongParseHoldsUpNoOtherWhileACoreIsFree(t *testing.T) {
	runtime := new(separateLoops)
	parsers := NewParsers(runtime, 2)
	parsers.post(func() { t.Error("this parse was not to end") })
	finished := 0
	for range 3 {
		parsers.post(func() { finished++ })
		runtime.loops[1].Advance(0)
	}
	require.Equal(t, 3, finished)
}
