package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/signals"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// inManyOrders runs a story several times, with the envelopes in another order each time.
func inManyOrders(t *testing.T, story func(t *testing.T, c *eagerClient)) {
	for seed := range uint64(20) {
		c := newEagerClient(newDayLongCluster(t), seed)
		story(t, c)
		c.mustLeaveNothing()
	}
}

// then sends a request some time after the last was acknowledged, and returns its key.
func (c *eagerClient) then(id string, req *api.Request) uint64 {
	c.now += state.Second
	result := c.ask(id, "k1", req)
	require.Equal(c.t, api.Code_OK, result.Code, result.Detail)
	return result.Key
}

func TestAnAcknowledgedMessageIsNotOvertakenByAJobsResult(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("p", "pack: serviceTask; job pack\nrecall: boundaryEvent; on pack; message recall k2\nstart -> pack")
		parcel := c.then("r", start("p", "", nil))
		job := c.openJobs()["pack"]
		c.settle()
		c.then("m", publish("recall", "k2", hour, nil))
		require.Equal(t, api.Code_NOT_FOUND, c.ask("j", "", complete(job, nil)).Code)
		require.True(t, c.hasEvent(parcel, "MESSAGE_RECEIVED"))
	})
}

func TestASendersNextMessageFindsTheWaitThatItsLastOneLedTo(t *testing.T) {
	short.Skip(t)
	const waits = "paid: receiveTask; message paid k2\nsent: receiveTask; message sent k3\nstart -> paid\n"
	for name, model := range map[string]string{
		"directly":                      waits + "paid -> sent",
		"through a thrown signal":       waits + "cry: endEvent; signal s3\nhear: intermediateCatchEvent; signal s3\npaid -> cry\nstart -> hear -> sent",
		"through a signal start":        "paid: receiveTask; message paid k2\ncry: endEvent; signal s2\nstart -> paid -> cry",
		"in a child":                    "paid: receiveTask; message paid k2\ncall: callActivity; call child\nstart -> paid -> call",
		"after a child":                 "call: callActivity; call payer\nsent: receiveTask; message sent k3\nstart -> call -> sent",
		"through a child's last signal": "paid: receiveTask; message paid k2\ncall: callActivity; call crier\nstart -> paid -> call",
		"after a pause":                 waits + "long: " + longScript + "\npaid -> long -> sent",
	} {
		t.Run(name, func(t *testing.T) {
			inManyOrders(t, func(t *testing.T, c *eagerClient) {
				c.deploy("child", "sent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("crier", "cry: endEvent; signal s2\nstart -> cry")
				c.deploy("payer", "paid: receiveTask; message paid k2\nstart -> paid")
				c.deploy("started", "start: startEvent; signal s2\nsent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("p", model)
				c.then("r", start("p", "", nil))
				c.then("paid", publish("paid", "k2", 0, nil))
				sent := c.then("sent", publish("sent", "k3", 0, nil))
				require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
			})
		})
	}
}

const longScript = "scriptTask; script n =count(for i in 1..4000 return i); each x =[1,2,3,4]; sequential"

// relay is a process that throws a signal when it gets another.
func relay(from, to int) string {
	return fmt.Sprintf("hear: intermediateCatchEvent; signal link%d\ncry: endEvent; signal link%d\nstart -> hear -> cry", from, to)
}

func TestARequestWaitsForWhatItsThrownSignalLeadsTo(t *testing.T) {
	short.Skip(t)
	const (
		hear = "hear: intermediateCatchEvent; signal link1\nstart -> hear\n"
		sent = "sent: receiveTask; message sent k3\n"
		call = "call: callActivity; call child\n"
	)
	for name, catcher := range map[string]string{
		"a child":                       hear + call + "hear -> call",
		"a parent":                      sent + "call: callActivity; call hearer\nstart -> call -> sent",
		"a parent's handler":            sent + "call: callActivity; call failer\ncaught: boundaryEvent; on call; error E\nstart -> call\ncaught -> sent",
		"a further signal":              hear + "cry: endEvent; signal s2\nhear -> cry",
		"a child's signal":              hear + "call: callActivity; call crier\nhear -> call",
		"a child after a pause":         hear + call + "long: " + longScript + "\nhear -> long -> call",
		"a signal after a pause":        hear + "cry: endEvent; signal s2\nlong: " + longScript + "\nhear -> long -> cry",
		"a child after a decision":      hear + call + "rule: businessRuleTask; with calledDecision decisionId one resultVariable n\nhear -> rule -> call",
		"a child after a kept message":  hear + call + "take: receiveTask; message kept k2\nhear -> take -> call",
		"a signal back to the thrower":  hear + "cry: endEvent; signal back\nhear -> cry",
		"a signal after a kept message": hear + "cry: endEvent; signal s2\ntake: receiveTask; message kept k2\nhear -> take -> cry",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inManyOrders(t, func(t *testing.T, c *eagerClient) {
				c.deployDecisions("one: =1")
				c.deploy("child", sent+"start -> sent")
				c.deploy("hearer", hear)
				c.deploy("failer", hear+"fail: endEvent; error E\nhear -> fail")
				c.deploy("crier", "cry: endEvent; signal s2\nstart -> cry")
				c.deploy("started", "start: startEvent; signal s2\n"+call+"start -> call")
				c.deploy("catcher", catcher)
				c.deploy("p", "paid: receiveTask; message paid k2\ncry: endEvent; signal link1\nback: intermediateCatchEvent; signal back\n"+call+
					"start -> paid -> cry\nstart -> back -> call")
				c.then("kept", publish("kept", "k2", hour, nil))
				c.then("catcher", start("catcher", "", nil))
				c.then("r", start("p", "", nil))
				c.then("paid", publish("paid", "k2", 0, nil))
				sent := c.then("sent", publish("sent", "k3", 0, nil))
				require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
			})
		})
	}
}

// waitIsOpenBehind starts an instance that throws the signal link1, and reports whether the wait behind some later link
// was open when that was acknowledged.
func waitIsOpenBehind(t *testing.T, thrower string, links int) bool {
	c := newEagerClient(newDayLongCluster(t), 1)
	for n := 1; n < links; n++ {
		c.deploy("relay", relay(n, n+1))
		c.then(fmt.Sprint("relay", n), start("relay", "", nil))
	}
	c.deploy("last", fmt.Sprintf("hear: intermediateCatchEvent; signal link%d\nsent: receiveTask; message sent k3\nstart -> hear -> sent", links))
	last := c.then("last", start("last", "", nil))
	c.deploy("p", thrower)
	barrier := c.submit(c.command("r", "k1", start("p", "", nil))).Barrier
	for steps := 0; c.shards[0].BarrierIsPending(barrier); steps++ {
		require.Less(t, steps, 20_000)
		if !c.carryOneFollowed() {
			c.now += 10 // A throttled instance waits for some time.
			c.step()
		}
	}
	return c.hasEvent(last, "MESSAGE_WAIT_OPENED")
}

// carryOneFollowed confirms one envelope, if any can be, but none of a signal that nothing waits for.
func (c *cluster) carryOneFollowed() bool {
	for _, r := range c.shards {
		for _, m := range r.outbox() {
			if m.Causal.GetLate() && len(m.Causal.Barriers) == 0 && m.Interest == nil {
				continue
			}
			if confirmation := c.deliver(m); confirmation != nil {
				c.commit(r, confirmation)
				return true
			}
		}
	}
	return false
}

func TestARequestFollowsAChainOfThrownSignals(t *testing.T) {
	require.True(t, waitIsOpenBehind(t, "cry: endEvent; signal link1\nstart -> cry", state.MaxLinks))
}

func TestARequestFollowsAThrowAfterAnyNumberOfPauses(t *testing.T) {
	short.Skip(t)
	require.True(t, waitIsOpenBehind(t, "cry: endEvent; signal link1\nstart -> long -> cry\n"+
		"long: scriptTask; script n =count(for i in 1..4000 return i); each x =for i in 1..200 return i; sequential", 1))
}

func TestARequestFollowsAThrowAfterManyOthers(t *testing.T) {
	short.Skip(t)
	const cry = "cry: endEvent; signal link1\n"
	each := func(times int, before string) string {
		return fmt.Sprintf(cry+"start -> again -> cry\nagain: subProcess; each x =for i in 1..%d return i; sequential\n"+
			"  begin: startEvent\n  before: %s\n  shout: endEvent; signal s3\n  begin -> before -> shout", times, before)
	}
	counted := func(times int, before string) string {
		return fmt.Sprintf(cry+"zero: scriptTask; script k =0\nadd: scriptTask; script k =k + 1\nbefore: %s\nshout: intermediateThrowEvent; signal s3\n"+
			"choice: exclusiveGateway\nstart -> zero -> add -> before -> shout -> choice\nchoice -> cry if =k = %d\nchoice -> add by default", before, times)
	}
	for name, thrower := range map[string]string{
		"a multi-instance that pauses":       each(20, longScript),
		"a multi-instance that is throttled": each(2*signals.MaxThrown, "task"),
		"one that catches its own throws":    "hear: boundaryEvent; on again; signal s3; non-interrupting\n" + each(2*signals.MaxThrown, "task"),
		"a loop that pauses":                 counted(20, longScript),
		"a loop that is throttled":           counted(2*signals.MaxThrown, "task"),
	} {
		t.Run(name, func(t *testing.T) { require.True(t, waitIsOpenBehind(t, thrower, 1)) })
	}
}

// Each link gets its signal to the next in one of several ways, and the last tells the first.
func TestARequestFollowsALongChainOfAnyKindOfLink(t *testing.T) {
	short.Skip(t)
	const links = 2 * state.ThrottledLinks
	const hear, cry = "hear: intermediateCatchEvent; signal link%[1]d\n", "cry: endEvent; signal link%[2]d\n"
	kinds := []string{
		hear + cry + "start -> hear -> cry",
		"start: startEvent; signal link%[1]d\n" + cry + "start -> cry",
		hear + cry + "rule: businessRuleTask; with calledDecision decisionId one resultVariable n\nstart -> hear -> rule -> cry",
		hear + cry + "long: " + longScript + "\nstart -> hear -> long -> cry",
		hear + "call: callActivity; call crier%[2]d\nstart -> hear -> call",
		cry + "call: callActivity; call hearer%[1]d\nstart -> call -> cry",
		hear + cry + "take: receiveTask; message kept k2\nstart -> hear -> take -> cry",
	}
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deployDecisions("one: =1")
		c.deploy("child", "sent: receiveTask; message sent k3\nstart -> sent")
		c.then("kept", publish("kept", "k2", hour, nil))
		for n := 1; n < links; n++ {
			id := fmt.Sprint("relay", n)
			kind := kinds[c.random.IntN(len(kinds))]
			c.deploy(fmt.Sprint("hearer", n), fmt.Sprintf(hear+"start -> hear", n))
			c.deploy(fmt.Sprint("crier", n+1), fmt.Sprintf(cry+"start -> cry", n, n+1))
			c.deploy(id, fmt.Sprintf(kind, n, n+1))
			if !strings.HasPrefix(kind, "start:") {
				c.then(id, start(id, "", nil))
			}
		}
		c.deploy("p", fmt.Sprintf(hear+cry+"paid: receiveTask; message paid k2\ncall: callActivity; call child\nstart -> paid -> cry\nstart -> hear -> call", links, 1))
		c.then("r", start("p", "", nil))
		c.repeats = true
		c.then("paid", publish("paid", "k2", 0, nil))
		sent := c.then("sent", publish("sent", "k3", 0, nil))
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
	})
}

// Each of these chains goes on for ever, and only its beginning is followed.
func TestAnEndlessChainHoldsNeitherItsStartNorAnyEnvelope(t *testing.T) {
	short.Skip(t)
	const ring, cry = 10, "cry: endEvent; signal link%[2]d\n"
	for name, link := range map[string]string{
		"directly":         cry + "start -> cry",
		"after a decision": cry + "rule: businessRuleTask; with calledDecision decisionId one resultVariable n\nstart -> rule -> cry",
		"in a child":       "call: callActivity; call crier%[2]d\nstart -> call",
	} {
		t.Run(name, func(t *testing.T) {
			c := newDayLongCluster(t)
			c.deployDecisions("one: =1")
			for n := range ring {
				c.deploy(fmt.Sprint("crier", n), fmt.Sprintf(cry+"start -> cry", 0, n))
				c.deploy(fmt.Sprint("relay", n), fmt.Sprintf("start: startEvent; signal link%[1]d\n"+link, n, (n+1)%ring))
			}
			var deepest uint32
			network := newDelayingNetwork(c, 1)
			carry := c.committed
			c.committed = func(r *replica, e entry, results []Result, effects *Effects) {
				for _, m := range envelopesOf(effects) {
					deepest = max(deepest, m.Causal.GetLinks())
				}
				carry(r, e, results, effects)
			}
			require.True(t, network.acknowledgedWithin(2000, "r", start("crier0", "", nil)))
			network.advance(10_000)
			require.LessOrEqual(t, deepest, uint32(state.MaxLinks))
			require.Positive(t, c.envelopes(), "the chain goes on")
			require.Less(t, c.envelopes(), 10*ring)
		})
	}
}

func TestARequestFollowsEveryThrownSignal(t *testing.T) {
	const cry = "cry: endEvent; signal link1\n"
	// The thrower's signal starts it again some times, before it goes on.
	inCircles := func(times int) string {
		return fmt.Sprintf(cry+"start: startEvent\nhear: startEvent; signal s3\n"+
			"again: endEvent; signal s3; input n =n + 1\nfirst: endEvent; signal s3; input n =1\nchoice: exclusiveGateway\n"+
			"start -> first\nhear -> choice\nchoice -> cry if =n = %d\nchoice -> again by default", times)
	}
	require.True(t, waitIsOpenBehind(t, inCircles(state.ThrottledLinks+1), 1))
	require.True(t, waitIsOpenBehind(t, inCircles(state.MaxLinks-1), 1))
}

func TestTheChildrenOfAnInterruptedCallTakeNoLaterMessage(t *testing.T) {
	for _, called := range []string{"child", "middle"} {
		t.Run(called, func(t *testing.T) {
			inManyOrders(t, func(t *testing.T, c *eagerClient) {
				c.deploy("child", "sent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("middle", "call: callActivity; call child\nstart -> call")
				c.deploy("p", "call: callActivity; call "+called+"\nretry: boundaryEvent; on call; message retry k2\nstart -> call\nretry -> call")
				parent := c.then("r", start("p", "", nil))
				c.then("retry", publish("retry", "k2", 0, nil))
				c.then("sent", publish("sent", "k3", 0, nil))
				c.settle()
				require.Equal(t, api.State_COMPLETED, c.describe(parent).Summary.State)
			})
		})
	}
}

func TestAMessageFindsTheKeyThatTheLastOneLedToBeingFreed(t *testing.T) {
	short.Skip(t)
	for name, element := range map[string]string{
		"by a decision": "businessRuleTask; with calledDecision decisionId one resultVariable n",
		"after a pause": longScript,
		"by a child":    "callActivity; call quick",
	} {
		t.Run(name, func(t *testing.T) {
			inManyOrders(t, func(t *testing.T, c *eagerClient) {
				c.deployDecisions("one: =1")
				c.deploy("quick", "start -> end")
				c.deploy("p", "start: startEvent; message go\nstep: "+element+"\nstart -> step")
				c.then("first", publish("go", "k1", 0, nil))
				second := c.then("second", publish("go", "k1", 0, nil))
				require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(second).State)
			})
		})
	}
}

func TestARequestWaitsForTheSignalOfASuccessorThatHasEnded(t *testing.T) {
	short.Skip(t)
	for _, limited := range []bool{false, true} {
		inManyOrders(t, func(t *testing.T, c *eagerClient) {
			c.deploy("p", "start: startEvent; message go\nchoice: exclusiveGateway\nwork: serviceTask; job work\ncry: endEvent; signal s2\n"+
				"start -> choice\nchoice -> work if =n = 1\nchoice -> cry by default")
			c.deploy("started", "start: startEvent; signal s2\nsent: receiveTask; message sent k3\nstart -> sent")
			c.then("first", publish("go", "k1", 0, numbered(1)))
			c.then("second", publish("go", "k1", hour, numbered(2)))
			if limited {
				c.repeats = true
				c.limitBudgets()
			}
			c.then("j", complete(c.openJobs()["work"], nil))
			sent := c.then("sent", publish("sent", "k3", 0, nil))
			require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
		})
	}
}

func TestASignalWaitsForTheInstanceThatItStartedAcrossASplit(t *testing.T) {
	short.Skip(t)
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("p", "start: startEvent; signal s2\nsent: receiveTask; message sent k3\nstart -> sent")
		require.True(t, c.shards[1].BarrierIsPending(c.submit(c.command("g", "", broadcast("s2", nil))).Barrier))
		for range 6 {
			c.splitAtRandom()
		}
		c.then("g", broadcast("s2", nil))
		sent := c.then("sent", publish("sent", "k3", 0, nil))
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(sent).State)
	})
}

func TestNothingOvertakesTheDeliveriesOfAnAcknowledgedSignal(t *testing.T) {
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("crowd", "hear: intermediateCatchEvent; signal s2\nstart -> hear")
		c.deploy("next", "hear: intermediateCatchEvent; signal s2\ntake: receiveTask; message item k3\nstart -> hear -> take")
		c.startMany("crowd", 3*signals.FirstBatch)
		c.then("first", start("crowd", "k1", nil))
		c.then("next", start("next", "", nil))
		c.then("g", broadcast("s2", nil))
		c.then("second", start("crowd", "k1", nil))
		message := c.then("m", publish("item", "k3", 0, nil))
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(message).State)
	})
}

func TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages(t *testing.T) {
	short.Skip(t)
	inManyOrders(t, func(t *testing.T, c *eagerClient) {
		c.deploy("p", "work: serviceTask; job work\nnote: boundaryEvent; on work; message item k2; non-interrupting\n"+
			"hear: intermediateCatchEvent; signal s1\nstart -> work\nnote -> hear")
		const messages = 40 // They take several attempts.
		for n := range messages {
			c.then(fmt.Sprint(n), publish("item", "k2", hour, nil))
		}
		require.Equal(t, messages, c.countEvents(c.then("r", start("p", "", nil)), "SIGNAL_WAIT_OPENED"))
	})
}

// Each of these would wait for itself, or for work that never ends, if reply barriers followed everything.
func TestEveryStartIsAcknowledged(t *testing.T) {
	short.Skip(t)
	for name, model := range map[string]string{
		"an instance that catches its own signal for ever": "work: serviceTask; job work\nhear: boundaryEvent; on work; signal s3; non-interrupting\n" +
			"cry: endEvent; signal s3\nfirst: endEvent; signal s3\nstart -> work\nhear -> cry\nstart -> first",
		"two that answer each other": "cry: intermediateThrowEvent; signal s2\nhear: intermediateCatchEvent; signal s3\nstart -> cry -> hear -> cry",
		"a child that signals to its parent": "call: callActivity; call crier\nhear: boundaryEvent; on call; signal s3; non-interrupting\n" +
			"take: receiveTask; message item k2\nstart -> call\nhear -> take",
		"an endless loop": "add: scriptTask; script n =1\ntake: receiveTask; message item k2\nstart -> add -> add\nstart -> take",
		"a parent and a child that answer each other": "call: callActivity; call ping\nhear: boundaryEvent; on call; signal ping; non-interrupting\n" +
			"cry: endEvent; signal pong\nstart -> call\nhear -> cry",
		"a signal that starts its own thrower": "cry: endEvent; signal again\nstart -> cry",
		"pauses between endless throws":        "cry: intermediateThrowEvent; signal s1\nlong: " + longScript + "\nstart -> long -> cry -> long",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEagerClient(newDayLongCluster(t), 1)
			c.deploy("echo", "hear: intermediateCatchEvent; signal s2\ncry: intermediateThrowEvent; signal s3\nstart -> hear -> cry -> hear")
			c.deploy("crier", "cry: intermediateThrowEvent; signal s3\ntake: receiveTask; message item k3\nstart -> cry -> take")
			c.deploy("ping", "cry: intermediateThrowEvent; signal ping\nhear: intermediateCatchEvent; signal pong\nstart -> cry -> hear -> cry")
			c.deploy("again", "start: startEvent; signal again\ncall: callActivity; call p\nstart -> call")
			c.deploy("p", model)
			if name == "two that answer each other" || name == "a signal that starts its own thrower" {
				// These hold state.MaxLinks links, and most of the client's steps repeat one that cannot be confirmed yet.
				c.maxSteps = 200_000
			}
			c.then("echo", start("echo", "", nil))
			c.then("r", start("p", "", nil))
		})
	}
}

func TestABusyKeyDoesNotHoldUpTheRequestsToItsInstance(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", loopingModel+"\nwork: serviceTask; job work\nother: receiveTask; message other k3\nstart -> work -> other")
	key := c.must("r", "k1", start("p", "", nil))
	c.settle()
	flood := func(round int) {
		for n := range 2 * messages.MaxFollowing {
			c.submit(c.command(fmt.Sprint(round, "-", n), "", publish("tick", "k2", 0, nil)))
		}
		c.carryOnce()
	}
	flood(0)
	barrier := c.submit(c.command("j", "", complete(c.openJobs()["work"], nil))).Barrier
	require.True(t, c.home(key).BarrierIsPending(barrier))
	flood(1)
	require.False(t, c.home(key).BarrierIsPending(barrier))
}

func TestARequestNeedsNoShardThatHasAnsweredForItsWait(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message item k2\nwork: serviceTask; job work\nstart -> take\nstart -> work")
	c.must("r", "k1", start("p", "", nil))
	c.settle()
	require.True(t, c.acknowledged("j", complete(c.openJobs()["work"], nil)))
	c.mustLeaveNothing()
}

func TestTheChildrenOfACallTakeNoLaterMessageHoweverItEnds(t *testing.T) {
	short.Skip(t)
	const call = "call: callActivity; call middle"
	const stop = "\nstop: intermediateCatchEvent; message stop k2\nstart -> call\nstart -> stop -> quit\nquit: "
	const rule = "businessRuleTask; with calledDecision decisionId one resultVariable n"
	const handler = "\nhandler: eventSubProcess\n  caught: startEvent; error E\n  done: endEvent\n  caught -> done"
	byMessage := func(uint64) *api.Request { return publish("stop", "k2", 0, nil) }
	for name, way := range map[string]struct {
		model   string
		request func(parent uint64) *api.Request
	}{
		"cancelled":                       {call + "\nstart -> call", cancel},
		"moved":                           {call + "\nwork: serviceTask; job work\nstart -> call -> work", func(p uint64) *api.Request { return moveToken(p, "call", "work") }},
		"terminated":                      {call + stop + "endEvent; terminate", byMessage},
		"many at once":                    {call + "; each x =[1,2,3]" + stop + "endEvent; terminate", byMessage},
		"after a decision":                {call + stop + rule + "\nlast: endEvent; terminate\nquit -> last", byMessage},
		"after a pause":                   {call + stop + longScript + "\nlast: endEvent; terminate\nquit -> last", byMessage},
		"by a sibling's error":            {call + "\nother: callActivity; call failer\nstart -> call\nstart -> other" + handler, byMessage},
		"by an error after a decision":    {call + stop + rule + "\nlast: endEvent; error E\nquit -> last" + handler, byMessage},
		"by a condition after a decision": {call + stop + rule + "\nmet: boundaryEvent; on call; when =n = 1\nmet -> end", byMessage},
		"by a signal":                     {call + "\nhear: boundaryEvent; on call; signal s2\nstart -> call\nhear -> end", func(uint64) *api.Request { return broadcast("s2", nil) }},
		"by a thrown signal":              {call + "\nhear: boundaryEvent; on call; signal s2\nhear -> end" + stop + "endEvent; signal s2", byMessage},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inManyOrders(t, func(t *testing.T, c *eagerClient) {
				c.repeats = true
				c.deployDecisions("one: =1")
				c.deploy("child", "sent: receiveTask; message sent k3\nstart -> sent")
				c.deploy("middle", "call: callActivity; call child\nstart -> call")
				c.deploy("failer", "stop: receiveTask; message stop k2\nfail: endEvent; error E\nstart -> stop -> fail")
				c.deploy("p", way.model)
				parent := c.then("r", start("p", "", nil))
				c.then("end", way.request(parent))
				sent := c.then("sent", publish("sent", "k3", hour, nil))
				c.settle()
				require.Empty(t, c.messageStatus(sent).Deliveries)
			})
		})
	}
}
