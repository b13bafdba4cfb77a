package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// In a season, 600 instances start each second, and take two thirds of the core with their four later steps.
const seasonRate = 600

func (l *leader) offerSeason() {
	l.offer(seasonRate/100, job{flow: heavyStarts, cost: 100 * time.Microsecond, results: 4, ofResult: ms / 4})
}

func newLeaderInSeason(t *testing.T) *leader {
	l := newLeader()
	l.run(5*realWait, l.offerSeason)
	require.Less(t, l.refused[heavyStarts], seasonRate, "the load fits")
	return l
}

// startsInSeason returns how many starts a second are accepted over some time.
func (l *leader) startsInSeason(t *testing.T, length time.Duration) int {
	l.forget()
	l.run(length, l.offerSeason)
	require.Zero(t, l.refused[ID{Live, heavyStarts.Source}])
	return l.done[heavyStarts] / int(length.Seconds())
}

func TestStartsAreWelcomeAgainWhileOlderInstancesGoOn(t *testing.T) {
	short.Skip(t)
	for name, interrupt := range map[string]func(*leader){
		"after a minute without any": func(l *leader) { l.run(time.Minute, func() {}) },
		"after an overload": func(l *leader) {
			l.slowdown = 1
			l.run(30*time.Second, l.offerSeason)
			l.slowdown = 0
			l.run(10*time.Second, l.offerSeason)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeaderInSeason(t)
			interrupt(l)
			require.Greater(t, l.startsInSeason(t, 30*time.Second), seasonRate*3/4)
			l.run(3*time.Minute, l.offerSeason)
			require.Greater(t, l.startsInSeason(t, 30*time.Second), seasonRate*9/10)
		})
	}
}

func TestStartsAreWelcomeAgainBeforeAnyInstanceHasEnded(t *testing.T) {
	short.Skip(t)
	l := newLeader()
	l.run(realWait, l.offerSeason)
	l.run(time.Minute, func() {})
	soon := l.startsInSeason(t, 30*time.Second)
	l.run(time.Minute, l.offerSeason)
	require.Greater(t, l.startsInSeason(t, 30*time.Second), seasonRate*9/10)
	require.Greater(t, soon, seasonRate*3/4, "starts a second")
}

// Three times the season's starts fit until their first later steps come.
func TestStartsGoOnAfterAnOverloadWhoseCostShowsOnlyLater(t *testing.T) {
	short.Skip(t)
	l := newLeader()
	startsIn := func(length time.Duration) int {
		l.forget()
		l.run(length, func() {
			l.offer(3*seasonRate/100, job{flow: heavyStarts, cost: 20 * time.Microsecond, results: 2, waits: 2, ofResult: ms / 2})
		})
		return l.done[heavyStarts] / int(length.Seconds())
	}
	startsIn(2 * realWait)
	soon := startsIn(realWait)
	require.Greater(t, soon, seasonRate*2/5, knownissue.Worse)
	startsIn(3 * realWait)
	require.Greater(t, startsIn(realWait), seasonRate*3/4, knownissue.Worse)
	require.Zero(t, l.refused[ID{Live, heavyStarts.Source}], knownissue.Worse)
	knownissue.Expect(t, "starts-stay-refused", "starts a second", func(t testing.TB) {
		require.Greater(t, soon, seasonRate*3/4, "starts a second")
	})
}
