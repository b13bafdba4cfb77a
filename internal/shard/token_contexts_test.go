package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A child ends first, and its result is delayed. Then come a signal and a message, and then the other thing that the token waits for.
func TestAWaitCountsFromTheLastThingThatItsTokenHasWaitedFor(t *testing.T) {
	short.Skip(t)
	const leg, job = "leg: " + lateCall + "\n", "other: serviceTask; job other\n"
	const waits = "hear: intermediateCatchEvent; signal s2\ntake: receiveTask; message m k3\n"
	for name, before := range map[string]string{
		"a parallel join":          leg + job + "on: parallelGateway\nstart -> leg -> on\nstart -> other -> on\n",
		"an inclusive join":        leg + job + "on: task\nor: inclusiveGateway\nstart -> leg -> or\nstart -> other -> or -> on\n",
		"a subprocess":             "on: subProcess\n  " + leg + "  " + job + "  on-start -> leg\n  on-start -> other\nstart -> on\n",
		"a child's end":            "on: callActivity; call both\nstart -> on\n",
		"the inbox":                leg + "on: receiveTask; message go k1\nstart -> leg -> on\n",
		"a condition's opening":    leg + job + "mark: scriptTask; script ready =true\non: intermediateCatchEvent; when =ready\nstart -> leg -> mark\nstart -> other -> on\n",
		"a condition's write":      leg + job + "and: parallelGateway\nmark: scriptTask; script ready =true\non: intermediateCatchEvent; when =ready\nstart -> leg -> and -> mark\nstart -> other -> and\nstart -> on\n",
		"a true condition":         leg + job + "and: parallelGateway\non: intermediateCatchEvent; when =true\nstart -> leg -> and -> on\nstart -> other -> and\n",
		"a join that is passed by": leg + job + "on: task\nor: inclusiveGateway\nx: exclusiveGateway\nstart -> leg -> or -> on\nstart -> other -> x\nx -> or if =false\nx -> end by default\n",
		"nothing":                  job + "on: " + lateCall + "\nstart -> on\nstart -> other\n",
	} {
		for way, behind := range map[string]string{"its own": waits + "on -> hear\non -> take", "a child's": "next: callActivity; call waits\non -> next"} {
			for _, step := range []int{0, 1} {
				t.Run(fmt.Sprint(way, " waits behind ", name, " ", step), func(t *testing.T) {
					withEitherClock(t, func(t *testing.T, c *cluster) {
						c.committing = func(r *replica) { r.Runner.Limits = process.Limits{Step: step} }
						c.deploy("both", leg+job+"start -> leg\nstart -> other")
						c.deploy("waits", waits+"start -> hear\nstart -> take")
						key := c.startLate(before + behind)
						jobs := c.openJobs()
						caller := c.returnLate()
						c.tell("g", broadcast("s2", nil))
						c.tell("m", publish("m", "k3", 0, nil))
						if name == "the inbox" {
							c.tell("other", send(key, "go", nil))
						} else {
							c.tell("other", complete(jobs["other"], nil))
						}
						messages := c.countAllEvents("MESSAGE_RECEIVED")
						c.catchUp(caller)
						require.Equal(t, 1, c.countAllEvents("SIGNAL_WAIT_OPENED"))
						require.Equal(t, name == "nothing", c.countAllEvents("SIGNAL_RECEIVED") > 0)
						require.Equal(t, name == "nothing", c.countAllEvents("MESSAGE_RECEIVED") > messages)
					})
				})
			}
		}
	}
}

func TestEachRepairedTokenCountsFromItsOwnRepair(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("p", "rest: serviceTask; job rest\non: task\nhear: intermediateCatchEvent; signal s2\nstart -> rest -> on -> hear")
		key := c.tell("r", start("p", "", nil))
		c.tell("suspend", suspension(key, false))
		c.tell("first", activation(key, "on", ""))
		c.tell("g", broadcast("s2", nil))
		c.tell("second", activation(key, "on", ""))
		c.tell("resume", suspension(key, true))
		require.Equal(t, 2, c.countEvents(key, "SIGNAL_WAIT_OPENED"))
		require.Equal(t, 1, c.countEvents(key, "SIGNAL_RECEIVED"))
	})
}

func TestALaterWaitDoesNotShareTheSignalThatALateOneCollects(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.delayToken("early: intermediateCatchEvent; signal s2\nwork -> early\n" +
		"inspect: serviceTask; job inspect\nlater: intermediateCatchEvent; signal s2\nstart -> inspect -> later")
	c.tell("g", broadcast("s2", nil))
	c.tell("j", complete(c.openJobs()["inspect"], nil))
	c.catchUp(key)
	require.Equal(t, 2, c.countEvents(key, "SIGNAL_WAIT_OPENED"))
	require.Equal(t, []string{"g"}, c.signalsReceivedBy(key))
	waits := c.describe(key).Waits
	require.Len(t, waits, 1)
	require.Equal(t, "later", waits[0].ElementId)
}

func TestAMessageInTheInboxDoesNotTakeARepairedTokenBackInTime(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("p", "rest: serviceTask; job rest\non: receiveTask; message go k1\nhear: intermediateCatchEvent; signal s2\nstart -> rest -> on -> hear")
		key := c.tell("r", start("p", "", nil))
		c.tell("suspend", suspension(key, false))
		c.tell("go", send(key, "go", nil))
		c.tell("early", broadcast("s2", nil))
		c.tell("move", activation(key, "on", ""))
		c.tell("late", broadcast("s2", nil))
		c.tell("resume", suspension(key, true))
		require.Equal(t, []string{"late"}, c.signalsReceivedBy(key))
	})
}

func TestTheMessagesInLineForAnInstanceThatEndsStartTheNext(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "on: startEvent; message m\ntake: receiveTask; message m k1\nrecall: boundaryEvent; on take; message r k2\nlast: receiveTask; message m k1\non -> take -> last")
	for n := range 12 {
		c.now += 10
		c.must(fmt.Sprint(n), "", publish("m", "k1", 0, nil))
	}
	c.now += 10
	c.carryAll()
	require.Equal(t, 4, c.countAllEvents("INSTANCE_COMPLETED"))
}

func TestASuspensionThatOutlastsTheDedupWindowLosesNoMessage(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\na: receiveTask; message a =box\nb: receiveTask; message b k3\n"+
		"make: scriptTask; script other =box\nc: receiveTask; message c =other\nd: receiveTask; message d =told\nstart -> work -> a -> b -> make -> c -> d")
	key := c.tell("r", start("p", "", nil))
	job := c.latestJob(key)
	c.tell("suspend", suspension(key, false))
	c.tell("j", complete(job, []byte(`{"box":"k2"}`)))
	c.tell("a", publish("a", "k2", 0, nil))
	c.tell("b", publish("b", "k3", 0, nil))
	c.tell("c", publish("c", "k2", 0, []byte(`{"told":"k3"}`)))
	c.tell("told", publish("d", "k3", 0, nil))
	unrelated := c.tell("d", publish("a", "k3", 0, nil))
	for range 24 * 10 {
		c.now += hour
		c.settle()
	}
	require.Nil(t, c.messageStatus(unrelated))
	c.tell("resume", suspension(key, true))
	require.Equal(t, 4, c.countEvents(key, "MESSAGE_RECEIVED"))
	require.Zero(t, c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.mustLeaveNothing()
}

func TestASuspendedInstanceKeepsItsMessagesWhileAllShardsStandStill(t *testing.T) {
	// The shards run for some hours, stand still, and run again.
	story := func(before, still int64) (taken, noted int) {
		c := newDayLongCluster(t)
		c.deploy("p", "work: serviceTask; job work\na: receiveTask; message a k2\nstart -> work -> a")
		key := c.tell("r", start("p", "", nil))
		job := c.latestJob(key)
		c.tell("suspend", suspension(key, false))
		c.tell("j", complete(job, nil))
		c.tell("a", publish("a", "k2", 0, nil))
		for n := range before + 50 {
			c.now += hour
			if n == before {
				c.now += still * hour
			}
			c.settle()
		}
		c.tell("resume", suspension(key, true))
		defer c.mustLeaveNothing()
		return c.countEvents(key, "MESSAGE_RECEIVED"), c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED")
	}
	for _, before := range []int64{0, 30} {
		for _, still := range []int64{10, 100} {
			taken, noted := story(before, still)
			require.Equal(t, []int{1, 0}, []int{taken, noted})
		}
	}
}

// If only the child is suspended, its end is held, and its parent's waits count from the resumption.
func TestALongSuspensionOfAChildKeepsTheMessagesOfItsParent(t *testing.T) {
	for name, story := range map[string]struct {
		withParent bool
		timeToLive int64
		want       api.MessageStatus_State
	}{
		"with its parent":                  {true, minute, api.MessageStatus_DELIVERED},
		"alone, within their time to live": {false, 1000 * hour, api.MessageStatus_DELIVERED},
		"alone, beyond their time to live": {false, 90 * hour, api.MessageStatus_EXPIRED},
	} {
		c := newDayLongCluster(t)
		c.deploy("q", "form: serviceTask; job form\nstart -> form")
		c.deploy("p", "leg: callActivity; call q\na: receiveTask; message a k2\nb: receiveTask; message b =box\nstart -> leg -> a -> b")
		key := c.tell("r", start("p", "", nil))
		job := c.openJobs()["form"]
		last := c.instanceWith("form")
		c.tell("suspend", suspension(last, false))
		if story.withParent {
			c.tell("suspend", suspension(key, false))
			last = key
		}
		c.tell("j", complete(job, []byte(`{"box":"k3"}`)))
		first := c.tell("a", publish("a", "k2", story.timeToLive, nil))
		c.tell("b", publish("b", "k3", story.timeToLive, nil))
		c.passDays(4)
		c.tell("resume", suspension(last, true))
		if story.want == api.MessageStatus_DELIVERED {
			require.Equal(t, 2, c.countEvents(key, "MESSAGE_RECEIVED"), name)
			require.Zero(t, c.countEvents(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"), name)
		} else {
			require.Equal(t, story.want, c.messageStatus(first).State, name)
		}
		c.mustLeaveNothing()
	}
}

func TestTheIDOfAReferredMessageLastsAsLongAsItsInstance(t *testing.T) {
	c := newDayLongCluster(t)
	first := c.tell("m", publish("m", "", 0, nil))
	c.deploy("p", "on: startEvent; message m\nrest: serviceTask; job rest\non -> rest")
	for range 4 {
		require.Equal(t, first, c.tell("m", publish("m", "", 0, nil)))
		c.now += 50 * hour
		c.settle()
	}
	require.Len(t, c.allInstances(), 1)
	c.mustLeaveNothing()
}

func TestANewerWaitDoesNotHideTheClaimOfALateOne(t *testing.T) {
	const model = "take: receiveTask; message m k2\nwork -> take"
	c := newDayLongCluster(t)
	older := c.delayToken(model)
	c.tell("m", publish("m", "k2", 0, nil))
	c.catchUp(c.delayToken(model))
	c.catchUp(older)
	require.Equal(t, 1, c.countEvents(older, "MESSAGE_RECEIVED"))
}

func TestALateResultKeepsItsTimeWhileItsCallIsUnconfirmed(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "nap: intermediateCatchEvent; duration PT1S\nstart -> nap")
	c.deploy("p", "legs: callActivity; call q; each x =[1]\nhear: intermediateCatchEvent; signal s2\nstart -> legs -> hear")
	for n := range 6 {
		key := c.must(fmt.Sprint(n), "k1", start("p", "", nil))
		call := c.home(key).outbox()[0]
		c.deliver(call)
		c.now += minute
		c.workOff()
		c.now += 10
		c.must(fmt.Sprint(n), "", broadcast("s2", nil))
		c.settleWithout(c.owner(call.Slot))
		c.now += 10
		for _, m := range c.owner(call.Slot).outbox() {
			c.deliver(m)
		}
		c.settle()
		require.Equal(t, 1, c.countEvents(key, "SIGNAL_RECEIVED"))
	}
}

func TestAMigrationDuringALongSuspensionKeepsTheMessage(t *testing.T) {
	c := newDayLongCluster(t)
	for _, id := range []string{"p", "q"} {
		c.deploy(id, "take: receiveTask; message m k2\nstart -> take")
	}
	key := c.tell("r", start("p", "", nil))
	c.tell("suspend", suspension(key, false))
	c.tell("m", publish("m", "k2", 100, nil))
	c.tell("migrate", c.migrationTo("q", key, "take"))
	for range 24 * 10 {
		c.now += hour
		c.settle()
	}
	c.tell("resume", suspension(key, true))
	require.Equal(t, 1, c.countEvents(key, "MESSAGE_RECEIVED"))
	c.mustLeaveNothing()
}

func TestACollectedSignalReachesTheWaitBehindASpreadCall(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "start -> end")
	key := c.delayToken("a: intermediateCatchEvent; signal s2\nlegs: callActivity; call q; each x =[1,2]\nwork -> a -> legs -> a")
	ids := []string{"first", "second", "third"}
	var signals []uint64
	for _, id := range ids {
		signals = append(signals, c.tell(id, broadcast("s2", nil)))
	}
	c.catchUp(key)
	require.Equal(t, ids, c.signalsReceivedBy(key))
	for _, signal := range signals {
		require.EqualValues(t, 1, c.signalStatus(signal).Delivered)
	}
	c.mustLeaveNothing()
}

func TestAMigratedTokenKeepsItsTime(t *testing.T) {
	const model = "work: " + lateCall + "\ntake: receiveTask; message m k2\nhear: intermediateCatchEvent; signal s2\nstart -> work -> take -> hear"
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("q", model)
		key := c.startLate(model)
		c.returnLate()
		c.tell("early", broadcast("s2", nil))
		c.tell("m", publish("m", "k2", hour, nil))
		c.tell("late", broadcast("s2", nil))
		c.tell("migrate", c.migrationUnchanged(key, "q"))
		c.catchUp(key)
		require.Equal(t, []string{"late"}, c.signalsReceivedBy(key))
		c.mustLeaveNothing()
	})
}

func TestAWaitBehindALateConditionCountsFromTheWriteThatMadeItTrue(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.delayToken("on: intermediateCatchEvent; when =ready\nhear: intermediateCatchEvent; signal s2\nwork -> on -> hear")
	c.tell("before", broadcast("s2", nil))
	c.tell("set", set(key, []byte(`{"ready":true}`)))
	c.tell("after", broadcast("s2", nil))
	c.catchUp(key)
	require.Equal(t, []string{"after"}, c.signalsReceivedBy(key))
}

// In each story, a digit sets n, "g" is the signal, and the child ends at "e". At "f" it does too, and its token is going to set n to 7.
func TestALateTokenPassesAConditionWhenThatFirstHeld(t *testing.T) {
	for story, want := range map[string]int{"e6g7": 1, "6eg7": 1, "e6g07": 1, "60eg7": 0, "e1g7": 0, "fg8": 1, "fg7": 1, "6eg07": 1} {
		t.Run(story, func(t *testing.T) {
			withEitherClock(t, func(t *testing.T, c *cluster) {
				next := map[bool]string{false: "task", true: "scriptTask; script n =7"}[story[0] == 'f']
				key := c.startLate("leg: " + lateCall + "\nnext: " + next + "\non: intermediateCatchEvent; when =n > 5\nhear: intermediateCatchEvent; signal s2\nstart -> leg -> next -> on -> hear")
				for n, step := range story {
					switch step {
					case 'e', 'f':
						c.returnLate()
					case 'g':
						c.tell("g", broadcast("s2", nil))
					default:
						c.tell(fmt.Sprint(n), set(key, numbered(int(step-'0'))))
					}
				}
				c.catchUp(key)
				require.Equal(t, 1, c.countEvents(key, "SIGNAL_WAIT_OPENED"))
				require.Len(t, c.signalsReceivedBy(key), want)
			})
		})
	}
}

func TestACostlyConditionAtWhichNoTokenWaitsDoesNotStopALoop(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "count: scriptTask; script n =n + 1\nmore: exclusiveGateway\nrest: serviceTask; job rest\n"+
		"on: intermediateCatchEvent; when =count(for x in 1..3000 return x + n) = 0\nstart -> count -> more\nmore -> count if =n < 1000\nmore -> rest if =n >= 1000\nrest -> on")
	c.tell("r", start("p", "", numbered(0)))
	require.Contains(t, c.openJobs(), "rest")
}
