package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The cluster's time takes hours to follow such a step, and must stay sharp meanwhile.
func TestASmallStepOfTheClocksDoesNotSlowWrites(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, step := range []time.Duration{-1500 * time.Millisecond, 1500 * time.Millisecond} {
		withOneJob(t, 3, func(w *world) {
			site{w, w.nodes}.stepClocks(step)
			w.sleep(5 * time.Minute)
			assert.Less(t, w.medianStart(w.groups()[1:]), 4800*time.Microsecond)
			health, _ := w.nodes[0].health()
			assert.Less(t, health.Time.WallOffset.Abs(), step.Abs()-5*time.Millisecond, "the time does not follow")
		})
	}
}

func TestAModelsNowIsNotBeforeItsRequestAfterASmallStep(t *testing.T) {
	t.Parallel()
	withSites(t, *firstSeed, 1, func(w *world, sites []site) {
		w.deploy(sketched("napper", "nap: intermediateCatchEvent; date =now() + duration(\"PT10S\")\nstart -> nap"))
		sites[0].stepClocks(1500 * time.Millisecond)
		w.sleep(time.Second)
		due, _ := sites[0].napsBy(func() {})
		assert.InDelta(t, 10*time.Second+50*time.Millisecond, due, float64(51*time.Millisecond))
	})
}

// No shard has more than one of the wrong clocks.
func TestTwoWrongClocksOfTheCatalogDoNotMoveTheClustersTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		for _, reboots := range []bool{false, true} {
			t.Run(fmt.Sprint("by ", by, ", with a reboot ", reboots), func(t *testing.T) {
				withSites(t, *firstSeed, 3, func(w *world, sites []site) {
					s := sites[0]
					w.deploy(sketched("napper", napFirst))
					w.deploy(sketched("reader", waysToWait["at once"]))
					box := w.boxOn(s.anyShard())
					s.tell(publication("letter", box, 30*time.Minute))
					site{w, w.groups()[0].nodes[:2]}.stepClocks(by)
					if reboots {
						w.stopAll(record.Reboot, w.nodes...)()
					}
					w.sleep(90 * time.Second)
					napper := s.tell(startAt("napper", box, "box")).Key
					reader := s.tell(startAt("reader", w.boxOn(s.anyShard()), box)).Key
					w.sleep(9 * time.Second)
					assert.Empty(t, s.keysOfEvents(napper, record.TimerFired))
					w.sleep(2 * time.Second)
					assert.NotEmpty(t, s.keysOfEvents(napper, record.TimerFired))
					assert.NotEmpty(t, s.keysOfEvents(reader, record.MessageReceived))
					assert.WithinDuration(t, w.trueTime(), time.UnixMilli(w.describe(napper).GetSummary().GetStartedAt()), 12*time.Second)
				})
			})
		}
	}
}

// The clocks of one site are set first, as when NTP reaches the machines one after another.
func TestATimerIsNotEarlyIfTheClustersTimeFollowsItsShardsClocksLate(t *testing.T) {
	t.Parallel()
	sitesBesideCatalog(t, func(w *world, s, _, _ site) {
		w.deploy(sketched("napper", napFirst))
		s.stepClocks(time.Hour)
		w.sleep(20 * time.Second)
		_, fired := s.napsBy(func() { site{w, w.others(s.members...)}.stepClocks(time.Hour) })
		assert.InDelta(t, 11*time.Second, fired, float64(time.Second))
	})
}

// A message that is stamped just before the cluster's time leaps would expire at once. One site wakes before the others.
func TestNoMessageExpiresEarlyAsTheClustersTimeFollowsALeap(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("with a restart ", restarts), func(t *testing.T) {
			sitesBesideCatalog(t, func(w *world, first, _, _ site) {
				w.sleep(3 * time.Second)
				for _, n := range first.members {
					n.clockError = 8 * time.Hour
				}
				w.sleep(4 * time.Second)
				w.setClockErrors(8 * time.Hour)
				if restarts {
					w.stopAll(record.Kill, w.nodes...)()
				} else {
					w.sleep(55 * time.Second) // Clocks are believed after a minute.
				}
				all(w, w.groups()[1:], func(g group) { assert.Greater(t, site{w, g.nodes}.lifeOfMessage(g), 50*time.Minute) })
			})
		})
	}
}

// lifeOfMessage publishes one for an hour, and returns how long it has left by the site's clocks.
func (s site) lifeOfMessage(shard group) time.Duration {
	key := s.tell(publication("note", s.boxOn(shard), time.Hour)).Key
	status := s.tell(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: key}}}).GetMessage()
	return time.UnixMilli(status.ExpiresAt).Sub(s.trueTime().Add(s.members[0].clockError))
}

func TestNoMessageGetsATimeToLiveWhileALeapOfTheClocksAwaitsTheCatalog(t *testing.T) {
	t.Parallel()
	sitesBesideCatalog(t, func(w *world, s, _, _ site) {
		w.deploy(sketched("napper", napFirst))
		box := s.boxOn(s.anyShard())
		publish := func(id string, life time.Duration) *api.Response {
			req := publication("note", box, life)
			req.RequestId = id
			_, response := w.exchange(s.members[0], req)
			return response
		}
		require.Equal(t, api.Code_OK, publish("expired", time.Second).Code)
		restart := w.stopAll(record.Kill, w.groups()[0].nodes...)
		w.sleep(2 * time.Second)
		site{w, w.nodes}.stepClocks(20 * time.Minute)
		w.sleep(10 * time.Second)

		for _, id := range []string{"new", "expired"} {
			assert.Contains(t, publish(id, time.Second).Detail, "clocks have jumped ahead", id)
		}
		assert.Equal(t, api.Code_OK, publish("momentary", 0).Code)
		assert.NotZero(t, s.tell(startAt("napper", box, "box")).Key, "the shard goes on")

		restart()
		w.sleep(90 * time.Second)
		assert.Greater(t, s.lifeOfMessage(s.anyShard()), 59*time.Minute)
	})
}

func TestTimersAreLateOnAShardWhoseClocksDifferFromTheClustersTime(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			var fired time.Duration
			sitesBesideCatalog(t, func(w *world, s, _, _ site) {
				w.deploy(sketched("napper", napFirst))
				s.stepClocks(by)
				w.sleep(10 * time.Second)
				_, fired = s.napsBy(func() {})
			})
			require.InDelta(t, 40*time.Second, fired, float64(31*time.Second), knownissue.Worse)
			knownissue.Expect(t, "timers-wait-for-both-times", "is not less than", func(t testing.TB) { require.Less(t, fired, 15*time.Second) })
		})
	}
}
