package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// acknowledged sends a publication, or repeats it, and reports whether the reply is given at once.
func (c *cluster) acknowledged(id string, req *api.Request) bool {
	cmd := c.command(id, "", req)
	result := c.submit(cmd)
	require.Equal(c.t, api.Code_OK, result.Code, result.Detail)
	return !result.Provisional && (result.Barrier == 0 || !c.owner(cmd.Slot).BarrierIsPending(result.Barrier))
}

func (c *cluster) hasEvent(instance uint64, eventType string) bool {
	return slices.ContainsFunc(c.journal(instance, 1), func(e *api.Event) bool { return e.Type == eventType })
}

// settleWithout is like settle while one shard is cut off.
func (c *cluster) settleWithout(away *replica) {
	for range 20 {
		c.carryExcept(func(from *replica, m *record.Envelope) bool { return from == away || c.owner(m.Slot) == away })
	}
}

func TestATimerThatLeadsToATerminateEndEventIsADeadline(t *testing.T) {
	const common = "paid: receiveTask; message paid k2\nlate: intermediateCatchEvent; duration PT20S\nstop: endEvent; terminate\nstart -> paid\n"
	for name, path := range map[string]string{
		"set with the wait":  "start -> late -> stop",
		"set after the wait": "first: intermediateCatchEvent; duration PT5S\nstart -> first -> late -> stop",
	} {
		t.Run(name, func(t *testing.T) { mustHaveDeadline(t, common+path) })
	}
}

func TestATimerIsADeadlineAlthoughARequestRunsTheRestOfItsPath(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "paid: receiveTask; message paid k2\nlate: intermediateCatchEvent; duration PT20S\nstop: endEvent; terminate\n"+
		"long: "+longScript+"\nstart -> paid\nstart -> late -> long -> stop")
	key := c.must("unknown to the correlation buffer", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("early", publish("paid", "k2", hour, nil)))
	c.now += 20 * state.Second
	c.commit(c.home(key), work(1, 0, 0))
	c.now += calltrees.PreemptionTimeout
	c.commit(c.home(key), work(1, 0, 0))
	for n := 0; c.describe(key).Summary.State == api.State_ACTIVE; n++ {
		require.Less(t, n, 10)
		c.must(fmt.Sprint("set", n), "", set(key, numbered(n)))
	}
	require.True(t, c.hasEvent(key, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.mustLeaveNothing()
}

func TestATimerThatThrowsASignalPassesNoAcknowledgedMessage(t *testing.T) {
	const cry = "late: intermediateCatchEvent; duration PT20S\ncry: endEvent; signal s3\nstart -> late -> cry\n"
	const paid = "paid: receiveTask; message paid k2\nstart -> paid\n"
	for name, model := range map[string]string{
		"on the wait's boundary":    cry + paid + "news: boundaryEvent; on paid; signal s3",
		"before a terminate event":  cry + paid + "news: intermediateCatchEvent; signal s3\nstop: endEvent; terminate\nstart -> news -> stop",
		"that only a child catches": cry + "call: callActivity; call listener\nstart -> call",
	} {
		t.Run(name, func(t *testing.T) { mustHaveDeadline(t, model) })
	}
}

// The instruction belongs to the instance, so nothing in its model says that the timer is a deadline.
func TestATimerThatLeadsToARuntimeInstructionIsADeadline(t *testing.T) {
	req := start("p", "", nil)
	req.GetStart().TerminateAfter = []string{"late"}
	c := newDayLongCluster(t)
	c.deploy("p", "paid: receiveTask; message paid k2\nlate: intermediateCatchEvent; duration PT20S\nstart -> paid\nstart -> late")
	passDeadline := func(instance uint64) {
		c.passWithoutMessages(20 * state.Second)
		require.Equal(t, api.State_TERMINATED, c.describe(instance).Summary.State)
	}

	known := c.must("known", "k1", req)
	c.settle()
	require.False(t, c.acknowledged("m", publish("paid", "k2", 0, nil)), "the instance has not taken it")
	passDeadline(known)
	require.False(t, c.hasEvent(known, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.settle()

	unknown := c.must("unknown to the correlation buffer", "k1", req)
	require.True(t, c.acknowledged("early", publish("paid", "k2", hour, nil)))
	passDeadline(unknown)
	require.True(t, c.hasEvent(unknown, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.mustLeaveNothing()
}

func TestATimerThatLeadsToACompletionConditionIsADeadline(t *testing.T) {
	const (
		paid  = "  paid: receiveTask; message paid k2\n"
		late  = "  late: intermediateCatchEvent; duration PT20S\n"
		adHoc = "sub: adHocSubProcess; completes =true; with adHoc activeElementsCollection =[\"paid\",\"late\"]\n"
	)
	for name, model := range map[string]string{
		"of an ad-hoc subprocess": adHoc + paid + late + "start -> sub",
		"through a conditional event": adHoc + paid + "  late: intermediateCatchEvent; when =over = true\n" +
			"clock: intermediateCatchEvent; duration PT20S; output over =true\nstart -> sub\nstart -> clock",
	} {
		t.Run(name, func(t *testing.T) { mustHaveDeadline(t, model) })
	}
}

// Items do not wait for each other's correlation buffers, so this timer leaves no note.
func TestAMessageStaysOwedIfTheTimerOfAnotherItemEndsItsWait(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "sub: subProcess; each n =[1,2]; until =true\n  paid: receiveTask; message paid k2\n  late: intermediateCatchEvent; duration PT20S\n"+
		"  choice: exclusiveGateway\n  sub-start -> choice\n  choice -> paid if =n = 1\n  choice -> late by default\n"+
		"chase: serviceTask; job chase\nagain: receiveTask; message paid k2\nstart -> sub -> chase -> again")
	key := c.must("r", "k1", start("p", "", nil))
	require.True(t, c.acknowledged("early", publish("paid", "k2", state.Second, nil)))
	c.passWithoutMessages(20 * state.Second)
	c.now += minute
	c.settle()
	c.must("chased", "", complete(c.latestJob(key), nil))
	c.settle()
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
	c.mustLeaveNothing()
}

func TestATimerThatEndsTheActivityOfAMessageEventIsADeadline(t *testing.T) {
	const late = "late: intermediateCatchEvent; duration PT20S\n"
	for name, model := range map[string]string{
		"a subprocess": "sub: subProcess\n  " + late + "  sub-start -> late\npaid: boundaryEvent; on sub; message paid k2\nstart -> sub",
		"the process":  late + "sub: eventSubProcess\n  paid: startEvent; message paid k2\nstart -> late",
		"a call":       "call: callActivity; call sleeper\npaid: boundaryEvent; on call; message paid k2\nstart -> call",
	} {
		t.Run(name, func(t *testing.T) { mustHaveDeadline(t, model) })
	}
}

func TestATimerInAChildIsADeadlineForItsParentAndSiblings(t *testing.T) {
	for who, wait := range map[string]string{
		"the parent":        "paid: receiveTask; message paid k2\n",
		"a sibling":         "paid: callActivity; call payer\n",
		"a sibling's child": "paid: callActivity; call agent\n",
	} {
		for how, model := range map[string]string{
			"a terminate end event": wait + "call: callActivity; call sleeper\nstop: endEvent; terminate\nstart -> paid\nstart -> call -> stop",
			"a completion condition": "sub: adHocSubProcess; completes =true; with adHoc activeElementsCollection =[\"paid\",\"call\"]\n  " +
				wait + "  call: callActivity; call sleeper\nstart -> sub",
			"an error": "sub: subProcess\n  " + wait + "  call: callActivity; call failer\n  sub-start -> paid\n  sub-start -> call\n" +
				"failed: boundaryEvent; on sub; error E\nstart -> sub",
			"a signal": wait + "news: boundaryEvent; on paid; signal s3\ncall: callActivity; call crier\nstart -> paid\nstart -> call",
		} {
			t.Run(who+", through "+how, func(t *testing.T) { mustHaveDeadline(t, model) })
		}
	}
}

// A call has a deadline above it only if a timer competes with its result. Other calls must go on spreading.
func TestChildrenThatCanEndEachOtherSpreadOverTheShards(t *testing.T) {
	c := newDayLongCluster(t)
	deployRelatives(c)
	c.deploy("p", "call: callActivity; call payer; each n =for i in 1..30 return i; until =true\nstart -> call")
	c.must("r", "k1", start("p", "", nil))
	c.settle()
	for _, r := range c.shards {
		require.NotEmpty(t, r.listAll())
	}
	c.must("m", "", publish("paid", "k2", hour, nil))
	c.settle()
	require.False(t, c.anyHasEvent("MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.mustLeaveNothing()
}

// deployRelatives deploys processes to call. Some wait for the message "paid", and the others for 20 s.
func deployRelatives(c *cluster) {
	const late = "late: intermediateCatchEvent; duration PT20S\n"
	const paid = "paid: receiveTask; message paid k2\nstart -> paid\n"
	c.deploy("payer", paid)
	c.deploy("listener", paid+"news: boundaryEvent; on paid; signal s3")
	c.deploy("agent", "call: callActivity; call payer\nstart -> call")
	c.deploy("sleeper", late+"start -> late")
	c.deploy("failer", late+"fail: endEvent; error E\nstart -> late -> fail")
	c.deploy("crier", late+"cry: endEvent; signal s3\nstart -> late -> cry")
}

// settleWithoutMessages is like settle while no wait and no correlation buffer hear from each other, unless they share
// a shard.
func (c *cluster) settleWithoutMessages() {
	for range 20 {
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if (m.Wait != nil || m.DeliveryAttempt != nil) && c.owner(m.Slot) != r {
					continue
				}
				if confirmation := c.deliver(m); confirmation != nil {
					c.commit(r, confirmation)
				}
			}
		}
		c.workOff()
	}
}

// passWithoutMessages lets a timer fall due, and then reach its preemption timeout.
func (c *cluster) passWithoutMessages(span int64) {
	for _, span := range []int64{span, calltrees.PreemptionTimeout} {
		c.now += span
		c.settleWithoutMessages()
	}
}

// mustHaveDeadline checks a model whose instance, or one below it, waits for the message "paid". It must complete within 40 s without it.
// A signal does not pass an unanswered wait, so one that a timer throws loses to an acknowledged message instead.
func mustHaveDeadline(t *testing.T, model string) {
	c := newDayLongCluster(t)
	deployRelatives(c)
	c.deploy("p", model)
	passDeadline := func() {
		for range 2 {
			c.passWithoutMessages(20 * state.Second)
		}
	}
	// startElsewhere tries until the wait is not on the key's shard, which depends on where the children fall.
	startElsewhere := func(id string, settle func()) uint64 {
		for n := 0; ; n++ {
			instance := c.must(fmt.Sprint(id, n), "k1", start("p", "", nil))
			settle()
			if !slices.ContainsFunc(c.shards[1].listAll(), c.awaitsMessage) {
				return instance
			}
			c.cancelAll()
		}
	}

	known := startElsewhere("known", c.settle)
	require.False(t, c.acknowledged("m", publish("paid", "k2", hour, nil)), "the instance has not taken it")
	passDeadline()
	require.Equal(t, api.State_COMPLETED, c.describe(known).Summary.State)
	require.False(t, c.anyHasEvent("MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.settle()
	require.True(t, c.acknowledged("m", publish("paid", "k2", hour, nil)))

	c.now += 2 * hour
	unknown := startElsewhere("unknown to the correlation buffer", c.settleWithoutMessages)
	require.True(t, c.acknowledged("early", publish("paid", "k2", hour, nil)))
	passDeadline()
	if c.anyHasEvent("SIGNAL_RECEIVED") {
		c.settle()
		require.Equal(t, api.MessageStatus_DELIVERED, c.messageStatus(c.must("early", "", publish("paid", "k2", hour, nil))).State)
	} else {
		require.True(t, c.anyHasEvent("MESSAGE_MAY_HAVE_BEEN_MISSED"))
	}
	require.Equal(t, api.State_COMPLETED, c.describe(unknown).Summary.State)
	c.mustLeaveNothing()
}

func (c *cluster) awaitsMessage(instance uint64) bool {
	return slices.ContainsFunc(c.describe(instance).Waits, func(w *api.Wait) bool { return w.Kind == "MESSAGE" })
}

func TestAMessageThatEndsAChildIsAcknowledgedOnlyOnceItHasBeatenTheParentsTimer(t *testing.T) {
	const timer = "late: boundaryEvent; on call; duration PT20S\n"
	for name, called := range map[string]string{"a child": "child", "a grandchild": "middle"} {
		t.Run(name, func(t *testing.T) {
			for n := range 12 {
				c := newDayLongCluster(t)
				c.deploy("child", "paid: receiveTask; message paid k2\nstart -> paid")
				c.deploy("middle", "call: callActivity; call child\nstart -> call")
				c.deploy("parent", "call: callActivity; call "+called+"\n"+timer+"start -> call")
				for earlier := range n { // Each parent has another key.
					c.must(string(rune('a'+earlier)), "k1", publish("other", "k1", 0, nil))
				}
				parent := c.must("r", "k1", start("parent", "", nil))
				c.settle()
				message := c.must("m", "", publish("paid", "k2", hour, nil))
				c.settleWithout(c.shards[0])
				require.Equal(t, api.MessageStatus_BUFFERED, c.messageStatus(message).State, "no child may take it while the parent cannot hear of that")
				require.False(t, c.acknowledged("m", publish("paid", "k2", hour, nil)), "the parent's timer can still fire")
				c.settle()
				require.True(t, c.acknowledged("m", publish("paid", "k2", hour, nil)))
				require.True(t, c.hasEvent(parent, "CHILD_COMPLETED"))
				c.mustLeaveNothing()
			}
		})
	}
}

// No deployment can make a wait matter more than it did, because every wait delays its request and its messages.
func TestAMessageWaitsForAPathThatWasDeployedAfterItsWaitOpened(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("ship", "cleared: receiveTask; message cleared k2\ncall: callActivity; call leg\nstart -> cleared -> call")
	started := c.submit(c.command("r", "k1", start("ship", "", nil)))
	require.True(t, c.shards[0].BarrierIsPending(started.Barrier), "the correlation buffer has not heard of the wait")
	c.deploy("leg", "news: intermediateCatchEvent; signal s3\nstart -> news")
	c.settle()
	require.False(t, c.shards[0].BarrierIsPending(started.Barrier))

	newEagerClient(c, 1).ask("m", "", publish("cleared", "k2", hour, nil))
	require.True(t, c.anyHasEvent("SIGNAL_WAIT_OPENED"))
	c.mustLeaveNothing()
}
