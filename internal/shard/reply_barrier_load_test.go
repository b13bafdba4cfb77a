package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A delayingNetwork keeps replies for reply barriers as leaders do. Each envelope and each reply takes some ticks.
type delayingNetwork struct {
	*cluster
	random *rand.Rand
	tick   int
	// slow has each shard do one small batch of its own work in a tick, instead of all.
	slow bool
	// due has what is to happen in each tick, and held the replies that wait for each reply barrier.
	due  map[int][]func()
	held map[holdOn][]func()
}

func newDelayingNetwork(c *cluster, seed uint64) *delayingNetwork {
	n := &delayingNetwork{cluster: c, random: rand.New(rand.NewPCG(seed, 2)), due: map[int][]func(){}, held: map[holdOn][]func(){}}
	c.committed = func(r *replica, _ entry, _ []Result, effects *Effects) {
		for _, m := range envelopesOf(effects) {
			n.carry(r, rows.Parse[record.Envelope](marshal(m)))
		}
		for _, key := range effects.Released {
			if on := (holdOn{r, key}); n.held[on] != nil && !r.BarrierIsPending(key) {
				for _, give := range n.held[on] {
					n.later(give)
				}
				delete(n.held, on)
			}
		}
	}
	return n
}

// later mostly takes a few ticks, and now and then many.
func (n *delayingNetwork) later(f func()) {
	at := n.tick + 1 + n.random.IntN(3)
	if n.random.IntN(30) == 0 {
		at += 20
	}
	n.due[at] = append(n.due[at], f)
}

func (n *delayingNetwork) carry(from *replica, m *record.Envelope) {
	deliver := func(to *replica) Result {
		if row := from.Rows.Get(outbox.Key(m)); row == nil || outbox.SerialOf(row) != m.Serial {
			return Result{} // It has been replaced.
		}
		return n.commit(to, n.bound(m))[0]
	}
	n.request(n.owner(m.Slot), deliver, func(result Result) {
		n.commit(from, &record.Command{Confirmations: []*record.Confirmation{confirmationOf(m, result.Ack)}})
		if result.Ack.GetOwed() != nil {
			n.carry(from, m)
		}
	})
}

// request repeats a command until it has a final answer. A signal that outruns its instance has none yet.
func (n *delayingNetwork) request(r *replica, apply func(*replica) Result, answered func(Result)) {
	n.later(func() {
		result := apply(r)
		give := func() { answered(result) }
		if result.Provisional || result.Ack.GetAskAgain() || strings.HasPrefix(result.Detail, "earlier signals named") {
			give = func() { n.request(r, apply, answered) }
		}
		if on := (holdOn{r, result.Barrier}); result.Barrier != 0 && r.BarrierIsPending(result.Barrier) {
			n.held[on] = append(n.held[on], give)
		} else {
			n.later(give)
		}
	})
}

func (n *delayingNetwork) ask(id string, req *api.Request, acknowledged func()) {
	cmd := n.command(id, "k1", req)
	n.request(n.owner(cmd.Slot), func(*replica) Result { return n.submit(cmd) }, func(result Result) {
		require.Equal(n.t, api.Code_OK, result.Code, result.Detail)
		acknowledged()
	})
}

func (n *delayingNetwork) advance(ticks int) {
	for range ticks {
		n.tick++
		n.now += 10
		for _, f := range n.due[n.tick] {
			f()
		}
		delete(n.due, n.tick)
		if !n.slow {
			n.workOff()
			continue
		}
		for _, r := range n.shards {
			if r.Pending().Delivering || r.FirstTimer() <= n.now {
				n.commit(r, work(1, 4, 0))
			}
			if r.Pending().NextTask <= n.now { // A leader also does these, such as the starts that a signal's entry had no time for.
				n.commit(r, &record.Command{Work: &record.Work{Sweeps: 4, TasksOnly: true}})
			}
		}
	}
}

// One instance gets requests faster than what each leads to is in place. Each must be acknowledged while the load
// lasts, and only once the wait that it has led to is open.
func TestABusyInstanceAcknowledgesEachRequestInItsTurn(t *testing.T) {
	short.Skip(t)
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

				network := newDelayingNetwork(c, 1)
				acknowledged := 0
				for n := range requests {
					network.ask(fmt.Sprint("r", n), request(n), func() {
						slot := keys.SlotOf(testSalt, fmt.Sprint(n))
						require.NotEmpty(t, c.owner(slot).correlationBuffers.Load(slot, "sent", fmt.Sprint(n), "").Consumers, "the wait of request %d", n)
						acknowledged++
					})
					network.advance(ticksApart)
				}
				// The instance takes each input only once the wait before it is confirmed, which takes several times ticksApart.
				require.Greater(t, acknowledged, requests/5, "acknowledged under load")
				network.advance(3 * requests * ticksApart)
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
	network := newDelayingNetwork(c, 1)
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

// detours are the elements of a path that an instance passes without further input, each in its own way.
var detours = []string{
	"@: businessRuleTask; with calledDecision decisionId one resultVariable one\n@-in -> @ -> @-out",
	"@: callActivity; call quick\n@-in -> @ -> @-out",
	"@: callActivity; call ruler\n@-in -> @ -> @-out",
	"@: callActivity; call ruler; each x =[1,2]\n@-in -> @ -> @-out",
	"@: businessRuleTask; with calledDecision decisionId one resultVariable one; each x =for i in 1..36 return i; sequential\n@-in -> @ -> @-out",
	"@: callActivity; call taker; input name =\"kept-@\"\n@-in -> @ -> @-out",
	"@: callActivity; call relay\n@-b: boundaryEvent; on @; error E\n@-in -> @\n@-b -> @-out",
	"@: callActivity; call failer\n@-b: boundaryEvent; on @; error E\n@-in -> @\n@-b -> @-out",
	"@: callActivity; call alarmer\n@-b: boundaryEvent; on @; escalation E; non-interrupting\n@-in -> @\n@-b -> @-out",
	"@: receiveTask; message kept-@ =string(mine)\n@-in -> @ -> @-out",
	"@: receiveTask; message posted-@ =string(mine)\n@-in -> @ -> @-out",
	"@: subProcess\n  @-job: serviceTask; job idle\n  @-start -> @-job\n@-b: boundaryEvent; on @; message posted-@ =string(mine)\n@-in -> @\n@-b -> @-out",
	"@: subProcess\n  @-job: serviceTask; job idle\n  @-start -> @-job\n@-b: boundaryEvent; on @; message kept-@ =string(mine)\n@-in -> @\n@-b -> @-out",
	"@: " + strings.Replace(longScript, "script n", "script sum", 1) + "\n@-in -> @ -> @-out",
	"@: intermediateCatchEvent; when =mine >= 0\n@-in -> @ -> @-out",
}

// drawDetours returns a process in which each event leads through some detours to a wait. A second path may make a decision meanwhile.
func drawDetours(random *rand.Rand, trigger string) (sketch string, ids []string) {
	var path strings.Builder
	last := "in-start"
	for n := range 1 + random.IntN(4) {
		id := fmt.Sprint("d", n)
		fmt.Fprintf(&path, "%s-in: exclusiveGateway\n%[1]s-out: exclusiveGateway\n%s -> %[1]s-in\n", id, last)
		fmt.Fprintln(&path, strings.ReplaceAll(detours[random.IntN(len(detours))], "@", id))
		ids = append(ids, id)
		last = id + "-out"
	}
	ends := []string{"receiveTask; message sent =string(mine)", "callActivity; call waiter", "endEvent; signal s2; input mine =mine"}
	fmt.Fprintf(&path, "sent: %s\n%s -> sent", ends[random.IntN(len(ends))], last)
	if random.IntN(2) == 0 {
		path.WriteString("\naside: businessRuleTask; with calledDecision decisionId one resultVariable one\nin-start -> aside")
	}
	return "work: serviceTask; job work\non: boundaryEvent; on work; " + trigger + "; non-interrupting\nstart -> work\non -> path\n" +
		"path: subProcess; input mine =n\n  " + strings.ReplaceAll(path.String(), "\n", "\n  "), ids
}

// Requests come in bursts, so that the instance has a backlog in most rounds, and the rounds begin at all places in it.
func FuzzNoRequestIsAcknowledgedBeforeItsWaitIsOpen(f *testing.F) {
	for seed := range short.Seeds(140) {
		f.Add(seed)
	}
	f.Add(uint64(281)) // The instance stays paused for more than maxPausedSteps, with many short paths to a throw.
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		const requests = 24
		random := rand.New(rand.NewPCG(seed, 3))
		trigger := []string{"message tick k2", "signal s3", "message poke k2"}[random.IntN(3)]
		sketch, ids := drawDetours(random, trigger)
		t.Log(sketch)
		c := newDayLongCluster(t)
		c.deployDecisions("one: =1")
		c.deploy("waiter", "sent: receiveTask; message sent =string(mine)\nstart -> sent")
		c.deploy("quick", "start -> end")
		c.deploy("ruler", "rule: businessRuleTask; with calledDecision decisionId one resultVariable one\nstart -> rule")
		c.deploy("failer", "end: endEvent; error E\nstart -> end")
		c.deploy("relay", "call: callActivity; call failer\nstart -> call")
		c.deploy("taker", "take: receiveTask; message =name =string(mine)\nstart -> take")
		c.deploy("started", "start: startEvent; signal s2\nsent: receiveTask; message sent =string(mine)\nstart -> sent")
		c.deploy("alarmer", "end: endEvent; escalation E\nstart -> end")
		c.deploy("p", sketch)
		key := c.must("r", "k1", start("p", "", nil))
		for n := range requests {
			for _, id := range ids {
				if strings.Contains(sketch, "kept-"+id) {
					c.must(fmt.Sprint("kept", id, n), "", publish("kept-"+id, fmt.Sprint(n), hour, nil))
				} else if strings.Contains(sketch, "posted-"+id) {
					c.must(fmt.Sprint("posted", id, n), "", send(key, "posted-"+id, nil))
				}
			}
		}
		c.settle()

		if random.IntN(2) == 0 {
			(&eagerClient{cluster: c, random: random}).limitBudgets()
		}
		network := newDelayingNetwork(c, seed)
		network.slow = random.IntN(2) == 0
		acknowledged := 0
		for n := range requests {
			request := map[string]*api.Request{
				"message tick k2": publish("tick", "k2", 0, numbered(n)), "signal s3": broadcast("s3", numbered(n)), "message poke k2": send(key, "poke", numbered(n)),
			}[trigger]
			network.ask(fmt.Sprint("r", n), request, func() {
				slot := keys.SlotOf(testSalt, fmt.Sprint(n))
				require.NotEmpty(t, c.owner(slot).correlationBuffers.Load(slot, "sent", fmt.Sprint(n), "").Consumers, "the wait of request %d", n)
				acknowledged++
			})
			network.advance([]int{0, 0, 1, 2, 5, 20}[random.IntN(6)])
		}
		for acknowledged < requests {
			require.Less(t, network.tick, 50_000, "%d requests are acknowledged", acknowledged)
			network.advance(1)
		}
	})
}

// Each delivery beyond the entry's budget leaves the instance paused, without running anything.
func TestASignalForManyWaitsOfOneInstanceWaitsForTheirThrows(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("started", "start: startEvent; signal s2\nsent: receiveTask; message sent k1\nstart -> sent")
	c.deploy("p", "all: subProcess; each x =for i in 1..100 return i\n  hear: intermediateCatchEvent; signal s3\n"+
		"  price: scriptTask; script n "+costlySum+"\n  in-start -> hear -> price\ncry: endEvent; signal s2\nstart -> all -> cry")
	c.must("r", "k1", start("p", "", nil))
	c.settle()
	network := newDelayingNetwork(c, 1)
	network.slow = true
	acknowledged := false
	network.ask("g", broadcast("s3", nil), func() {
		slot := keys.SlotOf(testSalt, "k1")
		require.NotEmpty(t, c.owner(slot).correlationBuffers.Load(slot, "sent", "k1", "").Consumers)
		acknowledged = true
	})
	network.advance(1000)
	require.True(t, acknowledged)
}
