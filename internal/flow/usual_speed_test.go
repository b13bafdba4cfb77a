package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheUsualSpeedIsThatOfASlowMachineAndNotOfHiccupsOrSmallEntries(t *testing.T) {
	const nominal Work = 100_000_000
	speedAfter := func(entry func(n int) (Work, time.Duration)) Work {
		var u usualSpeed
		for n := range 3 * usualEntries {
			work, took := entry(n)
			u.observe(Report{Costs: []Work{work}, Took: took})
		}
		return u.perSecond()
	}
	require.Equal(t, nominal, speedAfter(func(int) (Work, time.Duration) { return 500, 200 * time.Microsecond }))
	require.Equal(t, nominal, speedAfter(func(n int) (Work, time.Duration) { return 100_000, ms + time.Duration(n%2)*time.Second }))
	require.Equal(t, nominal/10, speedAfter(func(int) (Work, time.Duration) { return 100_000, 10*ms + entryOverhead }))
}
