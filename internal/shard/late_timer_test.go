package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const (
	takesMessage = "take: intermediateCatchEvent; message cleared =\"k\"\n"
	hearsSignal  = "take: intermediateCatchEvent; signal closed\n"
)

// sendAt sends a message that lives for ten seconds, and a signal, while no timer fires.
func (c *cluster) sendAt(millis int64) {
	c.now = epoch + millis
	c.must(fmt.Sprint("m", millis), "", publish("cleared", "k", 10*state.Second, nil))
	c.must(fmt.Sprint("s", millis), "", broadcast("closed", nil))
}

// takenAt lets the timers fire, and counts the messages and signals that all instances have then taken.
func (c *cluster) takenAt(millis int64) (taken int) {
	c.now = epoch + millis
	c.carryAll()
	for _, key := range c.allInstances() {
		taken += c.countEvents(key, "MESSAGE_RECEIVED") + c.countEvents(key, "SIGNAL_RECEIVED")
	}
	return taken
}

func TestAWaitBehindALateTimerCountsFromItsDueTime(t *testing.T) {
	const second, begins = state.Second, 20 * state.Second
	for name, story := range map[string]struct {
		timers string
		// Inputs are missed if they are sent at tooEarly, and taken if they are sent at inTime.
		tooEarly, inTime int64
	}{
		"a duration": {"nap: intermediateCatchEvent; duration PT40S\nstart -> nap -> take", 49 * second, 61 * second},
		"a date that passes behind a late timer": {
			"nap: intermediateCatchEvent; duration PT1M\nday: intermediateCatchEvent; date " + dateAfter(2*minute) + "\nstart -> nap -> day -> take", 109 * second, 121 * second,
		},
		"a date from before its setting": {"day: intermediateCatchEvent; date " + dateAfter(-minute) + "\nstart -> day -> take", 9 * second, 21 * second},
		"a start event":                  {"start: startEvent; date " + dateAfter(minute) + "\nstart -> take", 49 * second, 61 * second},
	} {
		for _, catch := range []string{takesMessage, hearsSignal} {
			for sentAt, want := range map[int64]int{story.tooEarly: 0, story.inTime: 1} {
				c := newDayLongCluster(t)
				if sentAt < begins {
					c.sendAt(sentAt)
				}
				c.now = epoch + begins
				c.deploy("p", catch+story.timers)
				if name != "a start event" {
					c.must("r", "", start("p", "", nil))
				}
				if sentAt >= begins {
					c.sendAt(sentAt)
				}
				require.Equal(t, want, c.takenAt(10*minute), "%s, sent at %d: %s", name, sentAt, catch)
			}
		}
	}
}

func TestEachMissedOccurrenceOfACycleCountsFromItsOwnDueTime(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", takesMessage+"work: serviceTask; job work\ntick: boundaryEvent; on work; non-interrupting; cycle R3/PT1M\nstart -> work\ntick -> take")
	c.must("r", "", start("p", "", nil))
	for _, at := range []int64{55, 115, 175} {
		c.sendAt(at * state.Second)
	}
	require.Equal(t, 3, c.takenAt(10*minute))
}

// Without an outage, both occurrences wait for the signal when it comes.
func TestASignalReachesTheWaitsBehindAllTimersThatWereDueBeforeIt(t *testing.T) {
	taken := func(isOnTime bool) int {
		c := newDayLongCluster(t)
		c.deploy("p", hearsSignal+"work: serviceTask; job work\ntick: boundaryEvent; on work; non-interrupting; cycle R2/PT1M\nstart -> work\ntick -> take")
		c.must("r", "", start("p", "", nil))
		if isOnTime {
			c.takenAt(61 * state.Second)
			c.takenAt(121 * state.Second)
		}
		c.sendAt(3 * minute)
		return c.takenAt(10 * minute)
	}
	require.Equal(t, 2, taken(true))
	afterOutage := taken(false)
	require.NotZero(t, afterOutage, knownissue.Worse)
	knownissue.Expect(t, "signal-passes-late-timer", "actual : 1", func(t testing.TB) { require.Equal(t, 2, afterOutage) })
}

func TestATimerThatASuspensionHeldCountsFromTheResumption(t *testing.T) {
	for _, catch := range []string{takesMessage, hearsSignal} {
		for sentAt, want := range map[int64]int{2 * minute: 0, 4 * minute: 1} {
			c := newDayLongCluster(t)
			c.deploy("p", catch+"nap: intermediateCatchEvent; duration PT1M\nstart -> nap -> take")
			key := c.must("r", "", start("p", "", nil))
			c.must("s", "", suspension(key, false))
			if want == 0 {
				c.sendAt(sentAt)
			}
			c.now = epoch + 3*minute
			c.must("u", "", suspension(key, true))
			if want == 1 {
				c.sendAt(sentAt)
			}
			require.Equal(t, want, c.takenAt(10*minute), "sent at %d: %s", sentAt, catch)
		}
	}
}

func TestAJournalSaysSoIfAWaitIsLaterThanItsInputsAreKept(t *testing.T) {
	const hour = 60 * minute
	for _, story := range []struct {
		catch, note string
		kept        int64
	}{{takesMessage, "MESSAGE_MAY_HAVE_BEEN_MISSED", 24 * hour}, {hearsSignal, "SIGNAL_MAY_HAVE_BEEN_MISSED", hour}} {
		for late, want := range map[int64]int{story.kept - minute: 0, story.kept + minute: 1} {
			c := newDayLongCluster(t)
			c.deploy("p", story.catch+"nap: intermediateCatchEvent; duration PT1M\nstart -> nap -> take")
			key := c.must("r", "", start("p", "", nil))
			c.takenAt(minute + late)
			require.Equal(t, want, c.countEvents(key, story.note), "%d ms late", late)
		}
	}
}

func TestAJournalSaysSoIfAMailboxAnswersLaterThanMessagesAreKept(t *testing.T) {
	for late, want := range map[int64]int{23 * 60 * minute: 0, 25 * 60 * minute: 1} {
		c := newDayLongCluster(t)
		c.deploy("p", takesMessage+"start -> take")
		key := c.must("r", "", start("p", "", nil))
		c.takenAt(late)
		require.Equal(t, want, c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"), "%d ms late", late)
	}
}
