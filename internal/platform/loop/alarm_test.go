package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
)

func TestAnAlarmRingsOnceAtTheEarliestTime(t *testing.T) {
	clock := new(looptest.Manual)
	var rang []time.Duration
	alarm := loop.NewAlarm(clock, clock, func() { rang = append(rang, clock.Now()) })
	for _, d := range []time.Duration{5, 2, 3, 2} {
		alarm.Within(d * time.Second)
	}
	clock.Advance(4 * time.Second)
	alarm.Within(4 * time.Second)
	clock.Advance(time.Minute)
	require.Equal(t, []time.Duration{2 * time.Second, 8 * time.Second}, rang)
}
