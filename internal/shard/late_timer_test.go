package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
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
	require.Equal(t, 2, taken(false))
}

func TestASignalPassesACycleThatIsTooFarBehindAndTheJournalSaysSo(t *testing.T) {
	short.Skip(t)
	for seconds, want := range map[int64]int{1000: 0, 20_000: 1} {
		c := newDayLongCluster(t)
		c.deploy("p", hearsSignal+"work: serviceTask; job work\ntick: boundaryEvent; on work; non-interrupting; cycle R20000/PT1S\nfork: parallelGateway\nstart -> fork -> take\nfork -> work")
		key := c.must("r", "", start("p", "", nil))
		c.carryAll()
		c.sendAt(seconds * state.Second)
		c.carryWithoutTimers()
		require.Equal(t, 1, c.takenAt(seconds*state.Second))
		require.Equal(t, want, c.countEvents(key, "SIGNAL_MAY_HAVE_BEEN_MISSED"))
	}
}

func TestManyLateTimersGoBeforeASignalInBoundedEntries(t *testing.T) {
	short.Skip(t)
	const items = 5000
	c := newBoundedCluster(t)
	c.deploy("p", "first: intermediateCatchEvent; signal closed\nstart -> first\nstart -> all\nall: subProcess; each n =items\n"+
		"  nap: intermediateCatchEvent; duration PT1M\n  "+hearsSignal+"  in: startEvent\n  in -> nap -> take")
	key := c.must("r", "", start("p", "", []byte(`{"items":[0`+strings.Repeat(",0", items-1)+`]}`)))
	c.settle()
	c.now += 2 * minute
	c.must("g", "", broadcast("closed", nil))
	c.carryWithoutTimers()
	c.settle()
	require.Equal(t, items+1, c.countEvents(key, "SIGNAL_RECEIVED"))
}

// randomTimersAndSignals returns parallel branches that each lead to signal waits. No two of its timers are due at once.
func randomTimersAndSignals(random *rand.Rand, dueTimes *[]int) (sketch string) {
	due := func() int {
		next := (*dueTimes)[0]
		*dueTimes = (*dueTimes)[1:]
		return 2*next + 2
	}
	sketch = "fork: parallelGateway\nstart -> fork\n"
	for n := range 1 + random.IntN(4) {
		first := due()
		second := due()
		branch := []string{
			"fork -> hear#",
			fmt.Sprintf("nap#: intermediateCatchEvent; duration PT%dS\nfork -> nap# -> hear#", first),
			fmt.Sprintf("nap#: intermediateCatchEvent; duration PT%dS\nday#: intermediateCatchEvent; date %s\nfork -> nap# -> day# -> hear#",
				min(first, second), dateAfter(int64(max(first, second))*state.Second)),
			fmt.Sprintf("work#: serviceTask; job work\ntick#: boundaryEvent; on work#; non-interrupting; cycle R3/PT%d.00%dS\nfork -> work#\ntick# -> hear#", first/3*2+2, n+1),
			fmt.Sprintf("box#: serviceTask; job work\nrace#: boundaryEvent; on box#; signal s1\ndue#: boundaryEvent; on box#; duration PT%dS\nfork -> box#\ndue# -> hear#", first),
		}[random.IntN(5)]
		branch += fmt.Sprintf("\nhear#: intermediateCatchEvent; signal s%d\nagain#: intermediateCatchEvent; signal s%d\nhear# -> again#\n", 1+random.IntN(2), 1+random.IntN(2))
		sketch += strings.ReplaceAll(branch, "#", fmt.Sprint(n))
	}
	return sketch
}

func (c *cluster) carryWithoutTimers() {
	for range 10 {
		for _, from := range c.shards {
			c.commit(from, work(0, 512, 0))
			for _, m := range from.outbox() {
				if confirmation := c.deliver(m); confirmation != nil {
					c.commit(from, confirmation)
				}
			}
		}
	}
}

// signalsHeard plays a random story, and returns which wait has had which signal. Unless the timers are on time, they fire only now and then.
func signalsHeard(t *testing.T, seed uint64, isOnTime bool) (heard []string) {
	const seconds = 70
	random := rand.New(rand.NewPCG(seed, 0))
	dueTimes := random.Perm(30)
	c := newDayLongCluster(t)
	c.deploy("child", randomTimersAndSignals(random, &dueTimes))
	c.deploy("p", randomTimersAndSignals(random, &dueTimes)+[]string{"", "call: callActivity; call child\nfork -> call"}[random.IntN(2)])
	c.must("r", "", start("p", "", nil))
	c.carryAll()
	for second := range int64(seconds) {
		if firesAnyway := random.IntN(30) == 0; isOnTime || firesAnyway {
			c.takenAt(second*state.Second + 500)
		}
		c.now = epoch + second*state.Second + 600
		if random.IntN(10) == 0 {
			id := fmt.Sprint("g", second)
			name := fmt.Sprint("s", 1+random.IntN(2))
			c.must(id, "", broadcast(name, nil))
			c.carryWithoutTimers()
			if isOnTime || !c.acknowledged(id, broadcast(name, nil)) {
				c.carryAll()
			}
		}
	}
	c.takenAt(10 * minute)
	for _, key := range c.allInstances() {
		for _, e := range c.journal(key, 1) {
			if e.Type == "SIGNAL_RECEIVED" || e.Type == "SIGNAL_MAY_HAVE_BEEN_MISSED" {
				heard = append(heard, fmt.Sprint(c.home(key).instances.Get(key).Model.ID, " ", e.ElementId, " ", e.Type, " ", e.RequestId))
			}
		}
	}
	slices.Sort(heard)
	return heard
}

func TestLateTimersDoNotChangeWhichWaitGetsWhichSignal(t *testing.T) {
	t.Parallel()
	for n := range short.Seeds(*trials / 3) {
		seed := *firstTrial + n
		t.Run(fmt.Sprint(seed), func(t *testing.T) { require.Equal(t, signalsHeard(t, seed, true), signalsHeard(t, seed, false)) })
	}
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

func TestAJournalSaysSoIfABufferAnswersLaterThanMessagesAreKept(t *testing.T) {
	for late, want := range map[int64]int{23 * 60 * minute: 0, 25 * 60 * minute: 1} {
		c := newDayLongCluster(t)
		c.deploy("p", takesMessage+"start -> take")
		key := c.must("r", "", start("p", "", nil))
		c.takenAt(late)
		require.Equal(t, want, c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"), "%d ms late", late)
	}
}
