package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
)

func TestASecondOfARecoveryIsJudgedByEveryKindOfRequest(t *testing.T) {
	m := newMeter()
	keptLimits := func(others func()) bool {
		second := m.nextStretch()
		second.answeredAtOnce(kindStart, time.Now().Add(time.Hour))
		others()
		return second.keptLimits()
	}
	longAgo := time.Now().Add(-time.Minute)
	require.False(t, keptLimits(func() { m.answeredAtOnce(kindComplete, longAgo) }))
	require.False(t, keptLimits(func() { m.firstAttempt(kindPublish, time.Now(), &client.Error{Outcome: client.Refused}) }))
	require.True(t, keptLimits(func() { m.answeredAtOnce(kindBurst, longAgo) }), "neither earlier seconds count, nor a kind without a limit")
}
