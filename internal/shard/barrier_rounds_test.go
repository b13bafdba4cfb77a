package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A holdingNetwork keeps replies at barriers as leaders do. Each envelope and each reply takes some ticks.
type holdingNetwork struct {
	*cluster
	random *rand.Rand
	tick   int
	// due has what is to happen in each tick, and held the replies that wait at each barrier.
	due  map[int][]func()
	held map[barrierOn][]heldReply
}

type heldReply struct {
	since uint64
	give  func()
}

func newHoldingNetwork(c *cluster, seed uint64) *holdingNetwork {
	n := &holdingNetwork{cluster: c, random: rand.New(rand.NewPCG(seed, 2)), due: map[int][]func(){}, held: map[barrierOn][]heldReply{}}
	c.committed = func(r *replica, _ entry, _ []Result, effects *Effects) {
		for _, m := range effects.Envelopes {
			n.carry(r, rows.Parse[record.Envelope](marshal(m)))
		}
		for _, key := range effects.Released {
			n.held[barrierOn{r, key}] = slices.DeleteFunc(n.held[barrierOn{r, key}], func(h heldReply) bool {
				released := !r.HasBarrier(key) || r.HasPassedBarrier(key, h.since)
				if released {
					n.later(h.give)
				}
				return released
			})
		}
	}
	return n
}

// later mostly takes a few ticks, and now and then many.
func (n *holdingNetwork) later(f func()) {
	at := n.tick + 1 + n.random.IntN(3)
	if n.random.IntN(30) == 0 {
		at += 20
	}
	n.due[at] = append(n.due[at], f)
}

func (n *holdingNetwork) carry(from *replica, m *record.Envelope) {
	deliver := func(to *replica) Result {
		if row := from.rows.Get(OutboxKey(m)); row == nil || serialOf(row) != m.Serial {
			return Result{} // It has been replaced.
		}
		return n.commitBound(to, m)
	}
	n.request(n.owner(m.Slot), deliver, func(result Result) {
		n.commit(from, &record.Command{Confirmations: []*record.Confirmation{Confirmation(m, result.Receipt)}})
	})
}

// request repeats a command until it has a final answer.
func (n *holdingNetwork) request(r *replica, apply func(*replica) Result, answered func(Result)) {
	n.later(func() {
		result := apply(r)
		give := func() { answered(result) }
		if result.Provisional || result.Receipt.GetAskAgain() {
			give = func() { n.request(r, apply, answered) }
		}
		if on := (barrierOn{r, result.Barrier}); result.Barrier != 0 && r.HasBarrier(result.Barrier) {
			n.held[on] = append(n.held[on], heldReply{r.Serial(), give})
		} else {
			n.later(give)
		}
	})
}

func (n *holdingNetwork) ask(id string, req *api.Request, acknowledged func()) {
	cmd := n.command(id, "k1", req)
	n.request(n.owner(cmd.Slot), func(*replica) Result { return n.submit(cmd) }, func(result Result) {
		require.Equal(n.t, api.Code_OK, result.Code, result.Detail)
		acknowledged()
	})
}

func (n *holdingNetwork) advance(ticks int) {
	for range ticks {
		n.tick++
		n.now += 10
		for _, f := range n.due[n.tick] {
			f()
		}
		delete(n.due, n.tick)
		n.workOff()
	}
}

// One instance gets requests faster than what each leads to is in place. Each must be acknowledged while the load
// lasts, and only once the wait that it has led to is open.
func TestABusyInstanceAcknowledgesEachRequestInItsTurn(t *testing.T) {
	const (
		sent = "sent: receiveTask; message sent =string(mine)\n"
		call = "call: callActivity; call waiter\n"
		rule = "rule: businessRuleTask; with calledDecision decisionId one resultVariable one\n"
	)
	triggers := map[string]func(n int) *api.Request{
		"message tick k2": func(n int) *api.Request { return publish("tick", "k2", 0, numbered(n)) },
		"signal s3":       func(n int) *api.Request { return broadcast("s3", numbered(n)) },
	}
	for name, path := range map[string]string{
		"a wait":                         sent + "in-start -> sent",
		"a child":                        call + "in-start -> call",
		"a wait after a child":           sent + "quick: callActivity; call quick\nin-start -> quick -> sent",
		"a wait after an error":          sent + "fail: callActivity; call failer\ncaught: boundaryEvent; on fail; error E\nin-start -> fail\ncaught -> sent",
		"a signal":                       "cry: endEvent; signal s2; input mine =mine\nin-start -> cry",
		"a child's last signal":          "crier: callActivity; call crier\nin-start -> crier",
		"a child after a message":        call + "take: receiveTask; message kept =string(mine)\nin-start -> take -> call",
		"a child after a decision":       call + rule + "in-start -> rule -> call",
		"a decision after a child":       sent + rule + "quick: callActivity; call quick\nin-start -> quick -> rule -> sent",
		"a decision after an error":      sent + rule + "fail: callActivity; call failer\ncaught: boundaryEvent; on fail; error E\nin-start -> fail\ncaught -> rule -> sent",
		"a decision, a child and a wait": sent + rule + "quick: callActivity; call quick\nin-start -> rule -> quick -> sent",
		"a message after a decision":     sent + rule + "take: receiveTask; message kept =string(mine)\nin-start -> rule -> take -> sent",
	} {
		for trigger, request := range triggers {
			t.Run(trigger+" leads to "+name, func(t *testing.T) {
				t.Parallel()
				c := newDayLongCluster(t)
				c.deployDecisions("one: =1")
				c.deploy("waiter", sent+"start -> sent")
				c.deploy("quick", "start -> end")
				c.deploy("failer", "end: endEvent; error E\nstart -> end")
				c.deploy("crier", "end: endEvent; signal s2; input mine =mine\nstart -> end")
				c.deploy("started", "start: startEvent; signal s2\n"+sent+"start -> sent")
				c.deploy("p", "work: serviceTask; job work\non: boundaryEvent; on work; "+trigger+"; non-interrupting\nstart -> work\non -> path\n"+
					"path: subProcess; input mine =n\n  "+strings.ReplaceAll(path, "\n", "\n  "))
				c.must("r", "k1", start("p", "", nil))
				const requests, ticksApart = 250, 3
				for n := range requests {
					c.must(fmt.Sprint("kept", n), "", publish("kept", fmt.Sprint(n), hour, nil))
				}
				c.settle()

				network := newHoldingNetwork(c, 1)
				acknowledged := 0
				for n := range requests {
					network.ask(fmt.Sprint("r", n), request(n), func() {
						slot := keys.SlotOf(testSalt, fmt.Sprint(n))
						require.NotEmpty(t, c.owner(slot).mailboxes.load(slot, "sent", fmt.Sprint(n), "").Consumers, "the wait of request %d", n)
						acknowledged++
					})
					network.advance(ticksApart)
				}
				least := requests / 2
				if strings.Contains(path, rule) { // Decisions are made one at a time, and about as fast as the requests come.
					least = requests / 4
				}
				require.Greater(t, acknowledged, least, "acknowledged under load")
				network.advance(500)
				require.Equal(t, requests, acknowledged)
				c.committed = nil
				c.mustLeaveNothing()
			})
		}
	}
}

func TestAnInstanceThatAlwaysHasADecisionPendingAcknowledgesItsRequests(t *testing.T) {
	const requests = 250
	c := newDayLongCluster(t)
	c.deployDecisions("one: =1")
	c.deploy("p", "work: serviceTask; job work\non: boundaryEvent; on work; signal s3; non-interrupting\n"+
		"rule: businessRuleTask; with calledDecision decisionId one resultVariable one\nsent: receiveTask; message sent =string(n)\n"+
		"start -> work\non -> rule -> sent")
	c.must("r", "k1", start("p", "", nil))
	c.settle()
	network := newHoldingNetwork(c, 1)
	acknowledged := 0
	for n := range requests {
		network.ask(fmt.Sprint("g", n), broadcast("s3", numbered(n)), func() { acknowledged++ })
		network.advance(1)
	}
	underLoad := acknowledged
	network.advance(2000)
	require.Equal(t, requests, acknowledged)
	require.Greater(t, underLoad, requests/10)
}
