//go:build kafka

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A halfSentBatch is one whose consumer has crashed after its first records had started instances of p.
type halfSentBatch struct {
	topicRig
	m       modeler
	h       *helper
	first   client.Definition
	numbers []int
}

func (c topicRig) crashInBatch(message string) *halfSentBatch {
	b := &halfSentBatch{topicRig: c, m: c.nodes.modeler(c.t), h: c.connectors(c.nodes.Cluster)}
	b.first = b.m.deploy("p", ct.Start(message, b.consuming(b.topic, nil)))
	var records []*kgo.Record
	for n := range 100 { // They have one key, so each waits for the one before.
		records = append(records, &kgo.Record{Topic: c.topic, Key: []byte("k"), Value: fmt.Appendf(nil, `{"n":%d}`, n)})
		b.numbers = append(b.numbers, n)
	}
	require.NoError(c.t, c.dial().ProduceSync(c.t.Context(), records...).FirstErr())
	b.goOnAndCrash()
	return b
}

// startOn accepts repeats, and the batch must have none all the same.
func (b *halfSentBatch) startOn(message string) {
	b.m.deployAccepting("p", ct.Start(message, b.consuming(b.topic, nil)))
}

func (b *halfSentBatch) goOnAndCrash() {
	d := b.nodes.endpoint(0)
	want := min(len(d.census())+2, len(b.numbers))
	b.h.start()
	await(b.t, "more records have started instances", func() bool { return len(d.census()) >= want })
	b.h.signal(syscall.SIGKILL)
}

func (b *halfSentBatch) requireEachOnce() {
	b.h.start()
	b.awaitCommitted(len(b.numbers))
	b.awaitStarted(b.numbers...)
}

func TestKafkaStartsAcrossDeployments(t *testing.T) {
	t.Parallel()
	run := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start().subtests(t)

	for _, names := range [][2]string{{"one", "two"}, {"one", ""}, {"", "two"}} {
		for _, deletes := range []bool{false, true} {
			run(fmt.Sprintf("from %q to %q in a batch, with deletion %v", names[0], names[1], deletes), func(t *testing.T, c topicRig) {
				b := c.crashInBatch(names[0])
				b.startOn(names[1])
				if deletes {
					b.m.delete(b.first)
				}
				b.requireEachOnce()
			})
		}
	}

	run("a suspension in a batch loses nothing", func(t *testing.T, c topicRig) {
		b := c.crashInBatch("one")
		c.nodes.endpoint(0).must(post(object{"processDefinitionId": "p"}, "/v2/process-definitions/suspension"))
		b.startOn("two")
		b.requireEachOnce()
	})

	run("a second successor of a deleted version doubles nothing", func(t *testing.T, c topicRig) {
		b := c.crashInBatch("one")
		b.startOn("two")
		b.m.delete(b.first)
		b.goOnAndCrash()
		b.startOn("three")
		b.h.start()
		await(t, "the batch is stopped or over", func() bool {
			return c.committed(c.topic) == len(b.numbers) || strings.Contains(b.h.page("problems"), "changed twice what it starts")
		})
		require.LessOrEqual(t, len(c.nodes.endpoint(0).census()), len(b.numbers))
	})

	run("a start that takes over another's message in a batch comes once", func(t *testing.T, c topicRig) {
		c.nodes.modeler(t).deploy("other", ct.Start("order", c.consuming(c.topic, nil)))
		b := c.crashInBatch("own")
		b.startOn("order")
		b.h.start()
		c.awaitCommitted(len(b.numbers))
		c.awaitStarted(slices.Repeat(b.numbers, 2)...)
	})

	for _, deletesBoth := range []bool{false, true} {
		run(fmt.Sprint("a deleted version's successor starts no neighbour again, with both deleted ", deletesBoth), func(t *testing.T, c topicRig) {
			other := c.nodes.modeler(t).deploy("other", ct.Start("", c.consuming(c.topic, nil)))
			b := c.crashInBatch("own")
			b.startOn("order")
			b.m.deployAccepting("other", ct.Start("order", c.consuming(c.topic, nil)))
			b.m.delete(b.first)
			if deletesBoth {
				b.m.delete(other)
			}
			b.h.start()
			c.awaitCommitted(len(b.numbers))
			c.awaitStarted(slices.Repeat(b.numbers, 2)...)
		})
	}

	run("a group that is behind starts its process once, although its message changes", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("ahead", ct.Start("order", c.consuming(c.topic, nil)))
		m.deploy("behind", ct.Start("order", c.consuming(c.topic, ct.Fields{"groupId": "behind", "additionalProperties": `={"client.id": "{{secrets.NONE}}"}`})))
		c.put(0, `{"n":1}`)
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		m.deployAccepting("behind", ct.Start("own", c.consuming(c.topic, ct.Fields{"groupId": "behind"})))
		await(t, "the other group has committed", func() bool { return c.committed("behind") == 1 })
		c.awaitStarted(1, 1)
	})

	run("a reset offset doubles nothing that an earlier version has started", func(t *testing.T, c topicRig) {
		h := c.connectors(c.nodes.Cluster).start()
		for i, message := range []string{"", "one", "two"} {
			c.deploy("", ct.Fields{"resultVariable": message})
			c.nodes.modeler(t).requireRefused("p", ct.Start(message+"-start", c.consuming(c.topic, nil)))
			c.put(0, fmt.Sprintf(`{"n":%d}`, i))
			c.awaitCommitted(i + 1)
		}
		h.signal(syscall.SIGTERM)
		c.setOffset(c.topic, 0)
		c.put(0, `{"n":3}`)
		h.start()
		c.awaitCommitted(4)
		c.awaitStarted(0, 1, 2, 3)
	})

	run("a later group starts its process by a message that another has published", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("early", ct.Start("order", c.consuming(c.topic, nil)))
		c.put(0, `{"n":1}`, `{"n":2}`)
		h := c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(2)
		m.deploy("late", ct.Start("order", c.consuming(c.topic, ct.Fields{"groupId": "late", "resultExpression": "={n: value.n * 10}"})))
		c.put(0, `{"n":3}`)
		for range 2 {
			await(t, "both groups have committed", func() bool { return c.committed(c.topic)+c.committed("late") == 6 })
			c.awaitStarted(1, 2, 3, 10, 20, 30)
			h.signal(syscall.SIGTERM)
			c.setOffset("late", 0)
			h.start()
		}
	})

	run("a later group's instance collects the records after its first", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("early", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		c.put(0, `{"n":1}`, `{"n":2}`)
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(2)
		own := c.taking("=true", ct.Fields{"groupId": "collects", "correlationRequired": "required"})
		m.deploy("late", ct.Start("scan", own), ct.Hold("scan", own))
		await(t, "the later group has committed", func() bool { return c.committed("collects") == 2 })
		require.Equal(t, `{"parcel":"KP-1","n":1}{"parcel":"KP-1","n":2}`, m.received(int64(c.nodes.endpoint(0).census()[0])))
	})

	run("a mended group gets the records that another has published without it", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("other", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		deploy := func(condition string) {
			own := c.taking(condition, ct.Fields{"groupId": "mended", "consumeUnmatchedEvents": "false"})
			m.deploy("waits", ct.Start("", nil), ct.Hold("scan", own))
			m.deploy("starts", ct.Start("scan", ct.With(own, ct.Fields{"groupId": "mended-too"})))
		}
		deploy("=false")
		c.put(0, `{"n":1}`)
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		deploy("=true")
		await(t, "the mended groups have committed", func() bool { return c.committed("mended")+c.committed("mended-too") == 2 })
		c.awaitStarted(1)
		require.Equal(t, `{"parcel":"KP-1","n":1}`, m.received(m.start("waits")))
	})

	run("a later group's wait gets its own variables", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("early", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		c.put(0, `{"n":1}`)
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		m.deploy("late", ct.Start("", nil), ct.Hold("scan", c.taking("=true", ct.Fields{"groupId": "waits", "resultExpression": "={own: value.n}"})))
		await(t, "the later group has committed", func() bool { return c.committed("waits") == 1 })
		require.Equal(t, `{"own":1}`, m.received(m.start("late")))
	})
}

func TestKafkaGroupsThatShareAMessage(t *testing.T) {
	t.Parallel()
	run := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start().subtests(t)
	stalled := ct.Fields{"additionalProperties": `={"client.id": "{{secrets.NONE}}"}`}
	// behind returns the properties of an element in a second group.
	behind := func(c topicRig, condition string) ct.Fields {
		return c.taking(condition, ct.Fields{"groupId": c.topic + "-behind", "correlationRequired": "required", "resultExpression": "={parcel: key, own: value.n}"})
	}
	awaitBehind := func(c topicRig, records int) {
		await(c.t, "the second group has committed", func() bool { return c.committed(c.topic+"-behind") == records })
	}
	begin := func(c topicRig, records ...string) modeler {
		m := c.nodes.modeler(c.t)
		m.deploy("ahead", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		c.put(0, records...)
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(len(records))
		return m
	}

	run("a wait gets its own group's records, by its condition and in order", func(t *testing.T, c topicRig) {
		m := begin(c, `{"n":1}`, `{"n":2}`)
		own := behind(c, "=value.n > 1")
		m.deploy("behind", ct.Start("", nil), ct.Hold("scan", ct.With(own, stalled)))
		key := m.start("behind")
		c.put(0, `{"n":3}`)
		c.awaitCommitted(3)
		m.deploy("behind", ct.Start("", nil), ct.Hold("scan", own))
		awaitBehind(c, 3)
		require.Equal(t, `{"parcel":"KP-1","own":2}{"parcel":"KP-1","own":3}`, m.received(key))
		m.deploy("plain", ct.Start("", nil), ct.Hold("scan", nil))
		for _, id := range []string{"ahead", "plain"} {
			require.Equal(t, `{"parcel":"KP-1","n":1}{"parcel":"KP-1","n":2}{"parcel":"KP-1","n":3}`, m.received(m.start(id)))
		}
	})

	run("an instance that the backlog starts gets the records for its waits", func(t *testing.T, c topicRig) {
		m := begin(c, `{"n":1}`, `{"n":2}`)
		m.deploy("behind", ct.Start("scan", behind(c, "=value.n = 1")), ct.Hold("scan", behind(c, "=value.n = 2")))
		awaitBehind(c, 2)
		require.Equal(t, `{"parcel":"KP-1","own":1}{"parcel":"KP-1","own":2}`, m.received(int64(c.nodes.endpoint(0).census()[0])))
	})

	run("a renamed wait gets what was kept for its process", func(t *testing.T, c topicRig) {
		m := begin(c, `{"n":1}`, `{"n":2}`)
		m.deploy("behind", ct.Start("", nil), ct.Hold("scan", behind(c, "=value.n = 2")))
		awaitBehind(c, 2)
		m.deploy("behind", ct.Start("", nil), ct.Catch("scan", behind(c, "=value.n = 2")))
		require.Equal(t, `{"parcel":"KP-1","own":2}`, m.received(m.start("behind")))
	})

	run("a start with a key comes once, because its message cannot change", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("behind", ct.Start("scan", ct.With(behind(c, "=true"), stalled)))
		begin(c, `{"n":1}`)
		m.requireRefused("behind", ct.Start("own", behind(c, "=true")))
		m.deploy("behind", ct.Start("scan", behind(c, "=true")))
		awaitBehind(c, 1)
		require.Len(t, c.nodes.endpoint(0).census(), 1)
	})

	run("a migration between the processes is refused, and each takes the record once", func(t *testing.T, c topicRig) {
		m := begin(c, `{"n":1}`)
		ahead := m.deploy("ahead", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		slow := m.deploy("behind", ct.Start("", nil), ct.Hold("scan", ct.With(behind(c, "=true"), stalled)))
		targets := map[int64]client.Definition{m.start("ahead"): slow, m.start("behind"): ahead}
		for key, target := range targets {
			err := m.Migrate(t.Context(), client.MigrateRequest{InstanceKey: key, DefinitionKey: target.Key, Mappings: map[string]string{"hold": "hold", "on-scan": "on-scan"}})
			require.ErrorContains(t, err, "could take one twice")
		}
		m.deploy("behind", ct.Start("", nil), ct.Hold("scan", behind(c, "=true")))
		awaitBehind(c, 1)
		for key := range targets {
			require.Equal(t, 1, strings.Count(m.received(key), "{"))
		}
	})

	run("a reset offset doubles nothing, because a shared message and its id cannot change", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("p", ct.Start("order", c.consuming(c.topic, nil)))
		m.deploy("other", ct.Start("order", c.consuming(c.topic, nil)))
		m.deploy("derived", ct.Start("third", c.consuming(c.topic, ct.Fields{"messageIdExpression": "=value.n"})))
		c.put(0, `{"n":1}`)
		h := c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		h.signal(syscall.SIGTERM)
		m.requireRefused("p", ct.Start("own", c.consuming(c.topic, nil)))
		m.deploy("new", ct.Start("own", c.consuming(c.topic, nil)))
		m.requireRefused("derived", ct.Start("third", c.consuming(c.topic, ct.Fields{"messageIdExpression": "=value.n + 10"})))
		c.setOffset(c.topic, 0)
		c.put(0, `{"n":2}`)
		h.start()
		c.awaitCommitted(2)
		c.awaitStarted(1, 1, 1, 1, 2, 2, 2, 2)
	})
}
