//go:build kafka

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A modeler deploys and operates one tenant's processes.
type modeler struct {
	*client.Client
	t *testing.T
}

func (c *cluster) modeler(t *testing.T, options ...client.Option) modeler {
	dialed, err := client.Dial(c.GRPCAddresses(), options...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dialed.Close()) })
	return modeler{dialed, t}
}

func (m modeler) tryToDeploy(acceptRepeats bool, id string, elements ...ct.Element) (client.Deployment, error) {
	resources := []client.Resource{{Name: id + ".bpmn", Content: ct.Process(id, elements...)}}
	return m.Deploy(boundedContext(m.t), client.DeployRequest{Resources: resources, AcceptRepeats: acceptRepeats})
}

func (m modeler) deploy(id string, elements ...ct.Element) client.Definition {
	made, err := m.tryToDeploy(false, id, elements...)
	require.NoError(m.t, err)
	return made.Definitions[0]
}

func (m modeler) requireRefused(id string, elements ...ct.Element) {
	_, err := m.tryToDeploy(false, id, elements...)
	require.ErrorContains(m.t, err, "acceptRepeats")
}

// deployAccepting deploys a model that is refused unless it accepts repeats.
func (m modeler) deployAccepting(id string, elements ...ct.Element) client.Definition {
	m.requireRefused(id, elements...)
	made, err := m.tryToDeploy(true, id, elements...)
	require.NoError(m.t, err)
	return made.Definitions[0]
}

func (m modeler) delete(d client.Definition) {
	_, err := m.DeleteResource(boundedContext(m.t), client.DeleteResourceRequest{ResourceKey: d.Key})
	require.NoError(m.t, err)
}

func (m modeler) start(id string) int64 {
	started, err := m.Start(boundedContext(m.t), client.StartRequest{ProcessID: id, Variables: object{"parcel": "KP-1"}})
	require.NoError(m.t, err)
	return started.InstanceKey
}

// received returns the variables of each message that an instance has taken.
func (m modeler) received(key int64) (all string) {
	journal, err := m.Journal(boundedContext(m.t), key, 1, 0)
	require.NoError(m.t, err)
	for _, e := range journal.Events {
		if e.Type == "MESSAGE_RECEIVED" {
			all += string(e.Variables)
		}
	}
	return all
}

// taking returns the properties of an element that passes over the records which do not meet a condition.
func (c topicRig) taking(condition string, more ct.Fields) ct.Fields {
	return c.consuming(c.topic, ct.With(ct.Fields{"activationCondition": condition, "consumeUnmatchedEvents": "true", "correlationKeyExpression": "=key"}, more))
}

func (c topicRig) awaitCommitted(count int) {
	c.t.Helper()
	await(c.t, fmt.Sprint(count, " records are committed"), func() bool { return c.committed(c.topic) == count })
}

func (c topicRig) setOffset(group string, at int64) {
	offsets := kadm.Offsets{}
	offsets.Add(kadm.Offset{Topic: c.topic, At: at, LeaderEpoch: -1})
	await(c.t, "the offset is set", func() bool { return c.admin.CommitAllOffsets(c.t.Context(), group, offsets) == nil })
}

func TestKafkaGroups(t *testing.T) {
	t.Parallel()
	run := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start().subtests(t)

	run("a group waits for a process whose secret is missing", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("billing", ct.Start("", c.taking("=value.n = 1", nil)))
		m.deploy("shipping", ct.Start("", c.taking("=value.n = 2", ct.Fields{"topic.bootstrapServers": "{{secrets.KAFKA}}"})))
		c.put(0, `{"n":1}`, `{"n":2}`)
		secrets := t.TempDir()
		h := c.connectors(c.nodes.Cluster, "--secrets", secrets).start()
		h.awaitProblem(t, "it waits until start in version 1 of shipping works")
		require.NoError(t, os.WriteFile(filepath.Join(secrets, "KAFKA"), []byte(c.Address), 0o600))
		c.awaitStarted(1, 2)
	})

	run("two lists of one cluster's brokers share a consumer", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("billing", ct.Start("", c.taking("=value.n = 1", nil)))
		m.deploy("shipping", ct.Start("", c.taking("=value.n = 2", ct.Fields{"topic.bootstrapServers": c.Address + "," + c.Address})))
		c.put(0, `{"n":1}`, `{"n":2}`)
		c.put(1, `{"n":1}`, `{"n":2}`)
		c.connectors(c.nodes.Cluster).start()
		c.awaitStarted(1, 1, 2, 2)
	})

	run("tenants have groups of their own, which keep their offsets", func(t *testing.T, c topicRig) {
		c.put(0, `{"n":9}`, `{"n":1}`)
		c.put(1, `{"n":2}`)
		c.setOffset("kafka-inbound-connector-tenants", 1)
		var last *helper
		for _, tenant := range []string{"acme", "birch"} {
			c.nodes.endpoint(0).run("tenants", "create", tenant)
			m := c.nodes.modeler(t, client.WithTenant(tenant))
			m.deploy("tenants", ct.Start("", c.consuming(c.topic, ct.Fields{"groupId": ""})))
			m.deploy("named", ct.Start("", c.taking("=false", nil)))
			last = c.connectors(c.nodes.Cluster, "--tenant", tenant).start()
			c.awaitCommitted(3)
		}
		c.awaitStarted(1, 1, 2, 2)
		last.awaitProblem(t, "another tenant consumes the topic in this group")
	})

	run("a deleted process does not hold up the other of its group", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		legacy := m.deploy("legacy", ct.Start("", c.consuming(c.topic, nil)))
		m.deploy("shipping", ct.Start("", c.consuming(c.topic, nil)))
		c.nodes.endpoint(0).must(post(object{"processDefinitionId": "legacy"}, "/v2/process-definitions/suspension"))
		c.put(0, `{"n":1}`, `{"n":2}`)
		h := c.connectors(c.nodes.Cluster).start()
		c.awaitStarted(1)
		h.signal(syscall.SIGKILL)
		m.delete(legacy)
		h.start()
		c.awaitCommitted(2)
		c.awaitStarted(1, 2)
	})

	run("a record is repeated as it was sent, whatever has been deployed since", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		d := c.nodes.endpoint(0)
		m.deploy("brake", ct.Start("", c.consuming(c.topic, nil))) // Its start is the record's second write.
		d.must(post(object{"processDefinitionId": "brake"}, "/v2/process-definitions/suspension"))
		m.deploy("p", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		key := m.start("p")
		c.put(0, `{"n":1}`)
		h := c.connectors(c.nodes.Cluster).start()
		await(t, "the record is taken", func() bool { return m.received(key) != "" })
		h.awaitProblem(t, "is suspended")
		h.signal(syscall.SIGKILL)
		require.Zero(t, c.committed(c.topic), "the record is to be sent again")
		m.deployAccepting("p", ct.Start("", nil), ct.Hold("scan", c.taking("=true", ct.Fields{"messageIdExpression": "=value.n"})))
		d.must(post(object{"processDefinitionId": "brake"}, "/v2/process-definitions/resumption"))
		h.start()
		c.awaitCommitted(1)
		require.Equal(t, `{"parcel":"KP-1","n":1}`, m.received(key))
	})

	run("records whose answers were lost are taken once, although their wait gets a message id", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		hold := func(id string) ct.Element {
			return ct.Hold("scan", c.taking("=true", ct.Fields{"messageIdExpression": id, "resultExpression": "=value"}))
		}
		m.deploy("p", ct.Start("", nil), hold(""))
		var keys []int64
		var records []*kgo.Record
		for n := range 20 {
			started, err := m.Start(boundedContext(t), client.StartRequest{ProcessID: "p", Variables: object{"parcel": fmt.Sprint(n)}})
			require.NoError(t, err)
			keys = append(keys, started.InstanceKey)
			records = append(records, &kgo.Record{Topic: c.topic, Key: fmt.Append(nil, n), Value: fmt.Appendf(nil, `{"id":"unanswered-%d"}`, n)})
		}
		require.NoError(t, c.dial().ProduceSync(t.Context(), records...).FirstErr())
		h := c.connectors(c.nodes.Cluster)
		h.args[slices.Index(h.args, "--grpc-address")+1], _ = stallingRelay(t, "tcp", c.nodes.Nodes[0].GRPC, "unanswered-", repliesOnly)
		h.start()
		await(t, "a record is taken", func() bool { return slices.ContainsFunc(keys, func(key int64) bool { return m.received(key) != "" }) })
		h.signal(syscall.SIGKILL)
		require.Zero(t, c.committed(c.topic), "the records are to be sent again")
		m.deployAccepting("p", ct.Start("", nil), hold("=value.id"))
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(len(records))
		for n, key := range keys {
			require.Equal(t, string(records[n].Value), m.received(key))
		}
	})

	run("an instance that moves to a renamed message takes each record once and in order", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		taking := func(condition string) ct.Fields { return c.taking(condition, ct.Fields{"resultExpression": "=value"}) }
		m.deploy("p", ct.Start("", nil), ct.Hold("scan", taking("=true")))
		key := m.start("p")
		both := m.deployAccepting("p", ct.Start("", nil), ct.Hold("scan", taking("=false")).And("on-renamed", "renamed", taking("=true")))
		renamed := m.deploy("p", ct.Start("", nil), ct.Hold("renamed", taking("=true")))
		migrate := func(to client.Definition) error {
			return m.Migrate(t.Context(), client.MigrateRequest{InstanceKey: key, DefinitionKey: to.Key, MapUnchanged: true})
		}
		require.ErrorContains(t, migrate(renamed), "twice or late")
		for i, target := range []client.Definition{both, renamed, {}} {
			c.put(0, fmt.Sprintf(`{"n":%d}`, 2*i), fmt.Sprintf(`{"n":%d}`, 2*i+1))
			h := c.connectors(c.nodes.Cluster).start()
			c.awaitCommitted(2*i + 2)
			h.signal(syscall.SIGTERM)
			c.setOffset(c.topic, 0)
			if target.Key != 0 {
				require.NoError(t, migrate(target))
			}
		}
		require.Equal(t, `{"n":0}{"n":1}{"n":2}{"n":3}{"n":4}{"n":5}`, m.received(key))
	})

	run("two groups of one process keep their message's id", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		elements := func(first, second string) []ct.Element {
			inFirst := c.taking("=value.n = 1", ct.Fields{"messageIdExpression": first, "resultExpression": "=value"})
			inSecond := c.taking("=true", ct.Fields{"groupId": "second", "messageIdExpression": second, "resultExpression": "=value"})
			return []ct.Element{ct.Start("", nil), ct.Catch("scan", inFirst), ct.Hold("scan", inSecond)}
		}
		m.deploy("p", elements("", "")...)
		key := m.start("p")
		c.put(0, `{"n":1}`, `{"n":2}`)
		for range 2 {
			h := c.connectors(c.nodes.Cluster).start()
			await(t, "both groups have committed", func() bool { return c.committed(c.topic)+c.committed("second") == 4 })
			require.Equal(t, `{"n":1}{"n":2}`, m.received(key))
			h.signal(syscall.SIGTERM)
			m.requireRefused("p", elements("=value.n", "=value.n")...)
			m.requireRefused("p", elements("", "=value.n")...)
			c.setOffset(c.topic, 0)
			c.setOffset("second", 0)
		}
	})

	run("a record that an older version cannot map is an incident, without its headers", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("p", ct.Start("", nil), ct.Hold("scan", c.taking("=true", ct.Fields{"resultExpression": "=value.n"})))
		key := m.start("p")
		m.deploy("p", ct.Start("", nil), ct.Hold("scan", c.taking("=true", nil)))
		record := &kgo.Record{Topic: c.topic, Key: []byte("KP-1"), Value: []byte(`{"n":1}`), Headers: []kgo.RecordHeader{{Key: "token", Value: []byte("t")}}}
		require.NoError(t, c.dial().ProduceSync(t.Context(), record).FirstErr())
		c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		require.JSONEq(t, fmt.Sprintf(`{"millraceInput":{"key":"KP-1","value":{"n":1},"source":"%s:%d:0"}}`, c.topic, record.Partition), m.received(key))
	})

	run("a repeat does not renew a record that has expired", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		m.deploy("p", ct.Start("", nil), ct.Hold("scan", c.taking("=true", ct.Fields{"messageTtl": "PT0S", "resultExpression": "=value"})))
		c.put(0, `{"n":1}`)
		h := c.connectors(c.nodes.Cluster).start()
		c.awaitCommitted(1)
		h.signal(syscall.SIGTERM)
		c.setOffset(c.topic, 0)
		c.put(0, `{"n":2}`)
		key := m.start("p")
		h.start()
		c.awaitCommitted(2)
		require.Equal(t, `{"n":2}`, m.received(key))
	})

	run("processes that share a message get their own variables, in one group or two", func(t *testing.T, c topicRig) {
		m := c.nodes.modeler(t)
		keys := map[string]int64{}
		for id, group := range map[string]string{"duty": c.topic, "port": c.topic, "ship": "elsewhere"} {
			m.deploy(id, ct.Start("", nil), ct.Hold("cleared", c.taking("=true", ct.Fields{"groupId": group, "resultExpression": "={got: value." + id + "}"})))
			keys[id] = m.start(id)
		}
		c.put(0, `{"duty":"duty","port":"port","ship":"ship"}`)
		c.connectors(c.nodes.Cluster).start()
		await(t, "both groups have committed", func() bool { return c.committed(c.topic)+c.committed("elsewhere") == 2 })
		for id, key := range keys {
			require.Equal(t, `{"got":"`+id+`"}`, m.received(key))
		}
	})

	run("a record that is too large becomes a dead letter", func(t *testing.T, c topicRig) {
		for _, name := range []string{"roomy", "roomy-dead"} {
			made, err := c.admin.CreateTopic(t.Context(), 1, 1, map[string]*string{"max.message.bytes": new("4000000")}, name)
			require.NoError(t, err)
			c.awaitPartitions(name, made.ID, 1)
		}
		c.nodes.modeler(t).deploy("p", ct.Start("", c.consuming("roomy", nil)))
		large := &kgo.Record{Topic: "roomy", Value: []byte(`{"n":"` + strings.Repeat("x", 1200_000) + `"}`)}
		require.NoError(t, c.dial(kgo.ProducerBatchMaxBytes(4_000_000)).ProduceSync(t.Context(), large).FirstErr())
		c.connectors(c.nodes.Cluster, "--dead-letter-topic", "roomy-dead").start()
		require.Len(t, c.read(t, "roomy-dead", 1)[0].Value, len(large.Value))
	})

	run("a backlog that compresses well is unpacked a little at a time", func(t *testing.T, c topicRig) {
		const records, size = 2000, 500_000
		producer := c.dial(kgo.ProducerBatchCompression(kgo.ZstdCompression()))
		value := []byte(strings.Repeat("x", size))
		var backlog []*kgo.Record
		for range records {
			backlog = append(backlog, &kgo.Record{Topic: c.topic, Value: value})
		}
		require.NoError(t, producer.ProduceSync(t.Context(), backlog...).FirstErr())
		c.nodes.modeler(t).deploy("p", ct.Start("", c.taking("=false", nil)))
		h := c.connectors(c.nodes.Cluster).start()
		for done := 200; done <= records; done += 200 {
			await(t, "more records are committed", func() bool { return c.committed(c.topic) >= done })
		}
		heap, err := strconv.ParseFloat(regexp.MustCompile(`\ngo_memstats_heap_sys_bytes (\S+)`).FindStringSubmatch(h.page("metrics"))[1], 64)
		require.NoError(t, err)
		require.Less(t, heap, float64(records*size/3))
	})
}
