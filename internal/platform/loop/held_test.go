package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

func TestAHeldLoopRunsNothingUntilItIsReleased(t *testing.T) {
	var ran []string
	note := func(name string) func() { return func() { ran = append(ran, name) } }
	manual := new(looptest.Manual)
	held := loop.Hold(manual)
	held.After(time.Second, note("timer"))
	held.Post(note("first"))
	manual.Advance(time.Minute)
	require.Empty(t, ran)

	held.Release()
	held.Post(note("second"))
	manual.Advance(time.Second)
	require.Equal(t, []string{"first", "second", "timer"}, ran)
}
