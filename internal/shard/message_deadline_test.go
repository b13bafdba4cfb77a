package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// acknowledged sends a publication, or repeats it, and reports whether the reply is given at once.
func (c *cluster) acknowledged(id string, req *api.Request) bool {
	cmd := c.command(id, "", req)
	result := c.submit(cmd)
	require.Equal(c.t, api.Code_OK, result.Code, result.Detail)
	return !result.Provisional && (result.Barrier == 0 || !c.owner(cmd.Slot).HasBarrier(result.Barrier))
}

func (c *cluster) hasEvent(instance uint64, eventType string) bool {
	return slices.ContainsFunc(c.journal(instance, 1), func(e *api.Event) bool { return e.Type == eventType })
}

// settleWithout is like settle while one shard is cut off.
func (c *cluster) settleWithout(away *replica) {
	for range 20 {
		for _, r := range c.shards {
			for _, m := range r.outbox() {
				if r == away || c.owner(m.Slot) == away {
					continue
				}
				if confirmation := c.deliver(m); confirmation != nil {
					c.commit(r, confirmation)
				}
			}
		}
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

func TestATimerThatLeadsToACompletionConditionIsADeadline(t *testing.T) {
	const (
		paid  = "  paid: receiveTask; message paid k2\n"
		late  = "  late: intermediateCatchEvent; duration PT20S\n"
		adHoc = "sub: adHocSubProcess; completes =true; with adHoc activeElementsCollection =[\"paid\",\"late\"]\n"
	)
	for name, model := range map[string]string{
		"of an ad-hoc subprocess": adHoc + paid + late + "start -> sub",
		"of a multi-instance body": "sub: subProcess; each n =[1,2]; until =true\n" + paid + late +
			"  choice: exclusiveGateway\n  sub-start -> choice\n  choice -> paid if =n = 1\n  choice -> late by default\nstart -> sub",
		"through a conditional event": adHoc + paid + "  late: intermediateCatchEvent; when =over = true\n" +
			"clock: intermediateCatchEvent; duration PT20S; output over =true\nstart -> sub\nstart -> clock",
	} {
		t.Run(name, func(t *testing.T) { mustHaveDeadline(t, model) })
	}
}

// mustHaveDeadline checks a model that waits for the message "paid", and completes within 40 s without it.
func mustHaveDeadline(t *testing.T, model string) {
	c := newDayLongCluster(t)
	c.deploy("p", model)
	passDeadline := func() {
		for range 2 {
			c.now += 20 * second
			c.workOff()
		}
	}

	known := c.must("known", "k1", start("p", "", nil))
	c.settle()
	require.False(t, c.acknowledged("m", publish("paid", "k2", hour, nil)), "the instance has not taken it")
	passDeadline()
	require.Equal(t, api.State_COMPLETED, c.describe(known).Summary.State)
	require.False(t, c.hasEvent(known, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.settle()
	require.True(t, c.acknowledged("m", publish("paid", "k2", hour, nil)))

	unknown := c.must("unknown to the mailbox", "k1", start("p", "", nil))
	passDeadline()
	require.True(t, c.hasEvent(unknown, "MESSAGE_MAY_HAVE_BEEN_MISSED"))
	c.mustLeaveNothing()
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

func TestARolloutWaitsForSubscriptionsThatPredateItsBarrierPath(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("ship", "cleared: receiveTask; message cleared k2\ncall: callActivity; call leg\nstart -> cleared -> call")
	c.must("r", "k1", start("ship", "", nil))
	c.deploy("leg", "news: intermediateCatchEvent; signal s3\nstart -> news")
	c.everywhere(&record.Command{StartEvents: &record.StartEvents{CatalogVersion: 7, BarrierPaths: c.barrierPaths}})
	reached := func(r *replica) uint64 {
		return c.commit(r, &record.Command{StartEvents: new(record.StartEvents)})[0].Receipt.StartEvents.CatalogVersion
	}
	require.Zero(t, reached(c.shards[0]), "the mailbox has not heard of the wait")
	require.EqualValues(t, 7, reached(c.shards[1]))

	c.settle()
	require.EqualValues(t, 7, reached(c.shards[0]))
	require.False(t, c.acknowledged("m", publish("cleared", "k2", hour, nil)))
	c.mustLeaveNothing()
}
