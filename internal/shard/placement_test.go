package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// An impatientClient sends one request at a time, and the next as soon as that is acknowledged. Meanwhile its
// cluster moves envelopes in random order, and no more of them than the acknowledgement needs.
type impatientClient struct {
	*cluster
	random *rand.Rand
	// slow is a shard that is seldom sent anything, or nil.
	slow *replica
	// released has the barriers whose end has been announced.
	released map[uint64]bool
}

func newImpatientClient(c *cluster, seed uint64) *impatientClient {
	client := &impatientClient{cluster: c, random: rand.New(rand.NewPCG(seed, 1)), released: map[uint64]bool{}}
	c.committed = func(r *replica, _ entry, _ []Result, effects *Effects) {
		for _, key := range effects.Released {
			client.released[key] = client.released[key] || !r.HasBarrier(key)
		}
	}
	return client
}

// step moves one envelope, or does one small batch of a shard's own work.
func (c *impatientClient) step() {
	var moves []func()
	for _, r := range c.shards {
		if r.Backlog().Delivering || r.FirstTimer() <= c.now {
			moves = append(moves, func() { c.commit(r, work(1, 1, 0)) })
		}
		for _, m := range r.outbox() {
			if c.owner(m.Slot) == c.slow && c.random.IntN(20) > 0 {
				continue
			}
			moves = append(moves, func() {
				if confirmation := c.deliver(m); confirmation != nil && c.random.IntN(10) > 0 {
					c.commit(r, confirmation)
				}
			})
		}
	}
	if len(moves) > 0 {
		moves[c.random.IntN(len(moves))]()
	}
}

func (c *impatientClient) stepUntil(what string, done func() bool) {
	for steps := 0; !done(); steps++ {
		require.Less(c.t, steps, 20_000, "waiting for %s", what)
		c.step()
	}
}

// ask returns a request's result once it is acknowledged or refused.
func (c *impatientClient) ask(id, place string, req *api.Request) Result {
	c.slow = c.shards[c.random.IntN(len(c.shards))]
	cmd := c.command(id, place, req)
	for {
		result := c.submit(cmd)
		if r := c.owner(cmd.Slot); result.Barrier != 0 && r.HasBarrier(result.Barrier) {
			delete(c.released, result.Barrier)
			c.stepUntil(fmt.Sprint("the reply to ", req), func() bool { return c.released[result.Barrier] })
		} else if result.Provisional {
			c.now += 100 // A signal can be put off for a while.
			c.step()
		}
		if !result.Provisional {
			return result
		}
	}
}

// splitAtRandom parts a shard in two.
func (c *impatientClient) splitAtRandom() {
	at := c.random.IntN(len(c.shards))
	parent := c.shards[at]
	if parent.width() < 2 {
		return
	}
	border := parent.Slots.First + c.random.Uint32N(parent.width()-1)
	c.shards = slices.Replace(c.shards, at, at+1,
		parent.successor(keys.Range{First: parent.Slots.First, Last: border}), parent.successor(keys.Range{First: border + 1, Last: parent.Slots.Last}))
}

// A sequenceModeller draws models in which one token runs at a time, so that what an instance
// receives follows from the order of the requests alone. Each element is named after its process.
type sequenceModeller struct {
	*rand.Rand
	// ids and sketches list the processes, a child before its parent.
	ids, sketches []string
}

func (m *sequenceModeller) message() string {
	return fmt.Sprintf("message m%d k%d", m.IntN(2), 1+m.IntN(3))
}

func (m *sequenceModeller) process(id string, depth int) {
	var sketch strings.Builder
	last := "start"
	for n := range 2 + m.IntN(6-2*depth) {
		e := fmt.Sprint(id, "-", n)
		fmt.Fprintf(&sketch, "%s-in: exclusiveGateway\n%s-out: exclusiveGateway\n%s -> %[1]s-in\n", e, e, last)
		sketch.WriteString(strings.ReplaceAll(m.element(e, id, depth), "@", e))
		last = e + "-out"
	}
	m.ids = append(m.ids, id)
	m.sketches = append(m.sketches, sketch.String())
}

// element returns the part of a sketch that leads from @-in to @-out.
func (m *sequenceModeller) element(id, process string, depth int) string {
	const through = "@-in -> @ -> @-out\n"
	signal := fmt.Sprint("signal s", 1+m.IntN(3))
	if depth > 0 {
		signal = "signal " + process // P3 leaves open whether a signal reaches a wait that it has itself led to, in another instance.
	}
	switch kind := m.IntN(12); {
	case kind == 0:
		return "@: intermediateCatchEvent; " + signal + "\n" + through
	case kind == 1:
		return "@: serviceTask; job @\n@-b: boundaryEvent; on @; " + m.message() + "\n@-b -> @-out\n" + through
	case kind == 2:
		return "@: receiveTask; " + m.message() + "\n@-b: boundaryEvent; on @; " + signal + "\n@-b -> @-out\n" + through
	case kind == 3:
		return "@: serviceTask; job @\n@-b: boundaryEvent; on @; " + m.message() + "; non-interrupting\n" + through
	case kind == 4:
		return "@: serviceTask; job @\n" + through
	case kind == 5: // It takes several steps.
		return "@: scriptTask; script n =count(for i in 1..4000 return i); each x =[1,2,3,4]; sequential\n" + through
	case kind == 6:
		return "@: businessRuleTask; with calledDecision decisionId one resultVariable n\n" + through
	case kind == 7 && depth < 2:
		m.process(id+"c", depth+1)
		return "@: callActivity; call @c\n" + through
	case kind == 8: // The token goes on through a signal that the instance throws to itself.
		return "@-fork: parallelGateway\n@: receiveTask; " + m.message() + "\n@-gate: serviceTask; job @-gate\n@-cry: endEvent; signal @\n" +
			"@-hear: intermediateCatchEvent; signal @\n@-next: receiveTask; " + m.message() + "\n@-stop: serviceTask; job @-stop\n" +
			"@-in -> @-fork -> @-gate -> @ -> @-cry\n@-fork -> @-hear -> @-next -> @-stop -> @-out\n"
	default:
		return "@: receiveTask; " + m.message() + "\n" + through
	}
}

// openJobs returns the key of each open job by its type, which is the id of its element.
func (c *cluster) openJobs() map[string]uint64 {
	jobs := map[string]uint64{}
	for _, r := range c.shards {
		for _, jobType := range r.JobTypes() {
			r.Jobs(jobType, JobPlace{}, func(place JobPlace, _ uint64) bool {
				jobs[jobType] = place.Key
				return false
			})
		}
	}
	return jobs
}

// inputs lists what each process's only instance has received.
func (c *cluster) inputs() map[string][]string {
	inputs := map[string][]string{}
	for _, key := range c.allInstances() {
		id := c.home(key).instances.get(key).Model.ID
		for _, e := range c.journal(key, 1) {
			switch {
			case e.Type == "SIGNAL_RECEIVED" && e.RequestId[0] == '~':
				inputs[id] = append(inputs[id], "a thrown signal at "+e.ElementId)
			case e.RequestId != "" || e.Type == "INSTANCE_COMPLETED":
				inputs[id] = append(inputs[id], fmt.Sprint(e.Type, " ", e.RequestId, " at ", e.ElementId, " ", string(e.Variables)))
			}
		}
	}
	return inputs
}

// One cluster has a single shard, and finishes all its work after each request. The other has many shards and an
// impatient client. The same requests must leave the same histories in both.
func FuzzPlacementChangesNoHistory(f *testing.F) {
	for seed := range uint64(150) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		random := rand.New(rand.NewPCG(seed, 0))
		one := newCluster(t)
		one.shards = []*replica{newReplica(t, keys.Range{Last: keys.Slots - 1}, 64<<20)}
		many := newImpatientClient(newCluster(t), seed)
		models := &sequenceModeller{Rand: random}
		tops := []string{"p", "q", "r"}[:1+random.IntN(3)]
		for _, id := range tops {
			models.process(id, 0)
		}
		for _, c := range []*cluster{one, many.cluster} {
			c.configure(24*time.Hour, 24*time.Hour)
			c.deployDecisions("one: =1")
			for n, id := range models.ids {
				c.deploy(id, models.sketches[n])
			}
			c.everywhere(&record.Command{BarrierPaths: c.barrierPaths})
		}

		for n := range 80 {
			id := fmt.Sprint("r", n)
			both := func(req func(*cluster) *api.Request) {
				one.must(id, id, req(one))
				one.settle()
				require.Equal(t, api.Code_OK, many.ask(id, id, req(many.cluster)).Code, "%s: %v", id, req(many.cluster))
			}
			jobs := slices.Sorted(maps.Keys(one.openJobs()))
			switch kind := random.IntN(20); {
			case len(tops) > 0 && kind < 8:
				both(func(*cluster) *api.Request { return start(tops[0], "", nil) })
				tops = tops[1:]
			case len(jobs) > 0 && kind < 5:
				job := jobs[random.IntN(len(jobs))]
				many.stepUntil("job "+job, func() bool { return many.openJobs()[job] != 0 })
				both(func(c *cluster) *api.Request { return complete(c.openJobs()[job], nil) })
			case kind == 8 || kind == 9:
				names := append([]string{"s1", "s2", "s3"}, models.ids...)
				name := names[random.IntN(len(names))]
				both(func(*cluster) *api.Request { return broadcast(name, nil) })
			case kind == 10 && random.IntN(3) == 0:
				many.splitAtRandom()
			default:
				op := publish(fmt.Sprint("m", random.IntN(2)), fmt.Sprint("k", 1+random.IntN(3)), []int64{0, 0, 0, hour}[random.IntN(4)], numbered(n)).Op
				both(func(*cluster) *api.Request { return &api.Request{Op: op} })
			}
			one.now += 10 * second
			many.now = one.now
		}
		many.settle()
		require.Equal(t, one.inputs(), many.inputs(), "%s", strings.Join(models.sketches, "\n"))
		many.mustLeaveNothing()
	})
}
