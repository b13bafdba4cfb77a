//go:build kafka

package e2e

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/export"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func TestTheKafkaExampleDeliversItsShipments(t *testing.T) {
	t.Parallel()
	example := program(t, nil, "go", "run", "../examples/connectors", "-millrace", binary, "-kafka", kafkaJars)
	require.NoError(t, example.Run())
	require.Equal(t, 5, strings.Count(fmt.Sprint(example.Stdout), `"signedBy":"A. Jansen"`))
}

// A topicRig is a topic of a shared broker, with a node of its own.
type topicRig struct {
	*kafka
	t     *testing.T
	nodes *cluster
	topic string
}

// subtests returns a function that runs one in parallel, on a new topic with two partitions.
func (k *kafka) subtests(t *testing.T) func(name string, test func(*testing.T, topicRig)) {
	topics := 0
	return func(name string, test func(*testing.T, topicRig)) {
		topics++
		topic := fmt.Sprint("t-", topics)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := topicRig{kafka: k.in(t), t: t, nodes: launch(t, localcluster.Config{Nodes: 1}), topic: topic}
			c.makeTopic(topic, 2)
			test(t, c)
		})
	}
}

// put writes to a partition. All records have one timestamp, so that only their topic's id tells them apart.
func (c topicRig) put(partition int32, values ...string) {
	producer := c.dial(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for _, value := range values {
		record := &kgo.Record{Topic: c.topic, Partition: partition, Key: []byte("KP-1"), Value: []byte(value), Timestamp: began}
		require.NoError(c.t, producer.ProduceSync(c.t.Context(), record).FirstErr())
	}
}

var began = time.Now()

func (c topicRig) deploy(message string, properties ct.Fields) {
	c.nodes.endpoint(0).must(deployment(string(ct.Process("p", ct.Start(message, c.consuming(c.topic, properties))))))
}

// awaitStarted waits for as many instances as there are numbers, and requires that their n are those.
func (c topicRig) awaitStarted(want ...int) {
	c.t.Helper()
	d := c.nodes.endpoint(0)
	await(c.t, fmt.Sprint(want, " are started"), func() bool { return len(d.census()) >= len(want) })
	var got []int
	for _, key := range d.census() {
		got = append(got, decode[struct{ N int }](c.t, string(d.instance(key).Variables)).N)
	}
	require.ElementsMatch(c.t, want, got)
}

// leaveNote commits what a consumer would have that crashed with the first record in doubt.
func (c topicRig) leaveNote(since time.Time, starts string) {
	offsets := kadm.Offsets{}
	offsets.Add(kadm.Offset{Topic: c.topic, LeaderEpoch: -1, Metadata: fmt.Sprintf(`{"sendingUpTo":1,"since":%q,"starts":%q}`, since.Format(time.RFC3339), starts)})
	await(c.t, "the offset is committed", func() bool { return c.admin.CommitAllOffsets(c.t.Context(), c.topic, offsets) == nil })
}

// secure gives the broker a listener with TLS and SASL, and returns its address and a folder with the secrets for it.
func (k *kafka) secure() (address, secrets string) {
	server := httptest.NewTLSServer(nil) // Its certificate is for 127.0.0.1.
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(k.t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	secrets = k.t.TempDir()
	for name, content := range map[string][]byte{
		"CA": certificate, "PASSWORD": []byte("s3cr3t-word"), "store": slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), certificate),
	} {
		require.NoError(k.t, os.WriteFile(filepath.Join(secrets, name), content, 0o600))
	}
	address = freeAddress(k.t, "127.0.0.1")
	k.Properties = []string{
		fmt.Sprintf("listeners=PLAINTEXT://%s,CONTROLLER://%s,SASL_SSL://%s", k.Address, k.Controller, address),
		"listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL",
		"ssl.keystore.type=PEM", "ssl.keystore.location=" + filepath.Join(secrets, "store"), "sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512",
		`listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_kestrel="s3cr3t-word";`,
		`listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;`,
	}
	return address, secrets
}

func TestKafkaConnectors(t *testing.T) {
	t.Parallel()
	k := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host)
	secureAddress, secrets := k.secure()
	run := k.start().subtests(t)

	run("a bad record stops its partition alone, until a deployment or a dead-letter topic takes it", func(t *testing.T, c topicRig) {
		keyed := ct.Fields{"activationCondition": "=value.n > 0", "correlationKeyExpression": "=value.ref"}
		c.deploy("m", keyed)
		tooLong := `{"n":9,"ref":"` + strings.Repeat("x", 300) + `"}`
		c.put(0, `{"n":1,"ref":"a"}`, `{"n":0}`, `{"n":2,"ref":"{{secrets.CA}}"}`, tooLong, `{"n":`, `{"n":3,"ref":"c"}`)
		c.put(1, `{"n":4,"ref":"d"}`)
		h := c.connectors(c.nodes.Cluster, "--secrets", secrets).start()
		h.awaitProblem(t, "stopped at offset 1")
		c.awaitStarted(1, 4)
		require.Contains(t, h.page("metrics"), "millrace_connect_problems 1")

		c.deploy("m", ct.With(keyed, ct.Fields{"consumeUnmatchedEvents": "true"}))
		h.awaitProblem(t, "stopped at offset 3")
		c.awaitStarted(1, 2, 4)
		await(t, "the offsets before the bad record are committed", func() bool { return c.committed(c.topic) == 3+1 })

		c.makeTopic("dead", 1)
		h.restart("--dead-letter-topic", "dead")
		c.awaitStarted(1, 2, 3, 4)
		letters := c.read(t, "dead", 2)
		require.Equal(t, []string{tooLong, `{"n":`}, []string{string(letters[0].Value), string(letters[1].Value)})
		require.Equal(t, c.topic+":0:4", string(letters[1].Headers[0].Value))
		require.Contains(t, string(letters[1].Headers[1].Value), "not valid JSON")
	})

	run("a message start event runs with the defaults that Modeler saves, and a repeat starts nothing", func(t *testing.T, c topicRig) {
		c.deploy("m", ct.Fields{
			"authenticationType": "credentials", "serializationType": "json", "autoOffsetReset": "earliest", "consumeUnmatchedEvents": "true",
			"correlationRequired": "notRequired", "messageTtl": "PT0S", "deduplicationModeManualFlag": "false", "deduplicationMode": "AUTO", "resultVariable": "",
		})
		c.put(0, `{"n":1}`)
		h := c.connectors(c.nodes.Cluster).start()
		c.awaitStarted(1)
		h.signal(syscall.SIGTERM)
		c.setOffset(c.topic, 0)
		c.put(0, `{"n":2}`)
		h.start()
		await(t, "both are committed", func() bool { return c.committed(c.topic) == 2 })
		c.awaitStarted(1, 2)
	})

	run("a topic that is made again is read from its start", func(t *testing.T, c topicRig) {
		c.put(0, `{"n":9}`)
		c.deploy("", ct.Fields{"autoOffsetReset": "latest"})
		h := c.connectors(c.nodes.Cluster).start()
		await(t, "the end is committed", func() bool { return c.committed(c.topic) == 1 })
		c.put(1, `{"n":1}`)
		c.awaitStarted(1)

		h.signal(syscall.SIGSTOP)
		_, err := c.admin.DeleteTopic(t.Context(), c.topic)
		require.NoError(t, err)
		c.makeTopic(c.topic, 2)
		c.put(1, `{"n":1}`, `{"n":2}`)
		h.signal(syscall.SIGCONT)
		c.awaitStarted(1, 1, 2)
	})

	run("a partition that is added is read from its start", func(t *testing.T, c topicRig) {
		c.put(0, `{"n":9}`)
		c.deploy("", ct.Fields{"autoOffsetReset": "latest"})
		h := c.connectors(c.nodes.Cluster).start()
		await(t, "the end is committed", func() bool { return c.committed(c.topic) == 1 })
		h.signal(syscall.SIGTERM)
		c.growTopic(c.topic, 3)
		c.put(2, `{"n":1}`)
		h.start()
		c.awaitStarted(1)
	})

	run("stopped partitions with long backlogs leave room for the others", func(t *testing.T, c topicRig) {
		const stopped = 12
		c.growTopic(c.topic, stopped+1)
		for partition := range int32(stopped) {
			c.put(partition, slices.Repeat([]string{strings.Repeat("x", 900_000)}, 5)...)
		}
		c.deploy("", nil)
		h := c.connectors(c.nodes.Cluster).start()
		await(t, "all those have stopped", func() bool { return strings.Count(h.page("problems"), "stopped at offset 0") == stopped })
		c.put(stopped, `{"n":1}`)
		c.awaitStarted(1)
	})

	run("the documented roles are enough", func(t *testing.T, c topicRig) {
		secure := launch(t, localcluster.Config{Nodes: 1, Secure: true})
		d := secure.endpoint(0)
		model := filepath.Join(t.TempDir(), "p.bpmn")
		require.NoError(t, os.WriteFile(model, ct.Process("p",
			ct.Start("", c.consuming(c.topic, ct.Fields{"activationCondition": "=value.n = 1"})),
			ct.Catch("m", c.consuming(c.topic, ct.Fields{"activationCondition": "=value.n = 2", "correlationKeyExpression": "=key"})),
			ct.Task(connector.Kafka, ct.Fields{"topic.bootstrapServers": c.Address, "topic.topicName": "by-roles", "message.value": "=n"}, nil)), 0o600))
		d.run("deploy", model)
		token := d.run("token", "connectors", "--tokens", secure.TokensFile(), "--role", "read:p,start:p,publish:m,worker:"+connector.HTTP+",worker:"+connector.Kafka)
		c.makeTopic("by-roles", 1)
		c.put(0, `{"n":1}`, `{"n":2}`)
		h := c.connectors(secure.Cluster, "--ca", secure.Admin.CA, "--token", strings.TrimSpace(token)).start()
		require.Equal(t, "2", string(c.read(t, "by-roles", 1)[0].Value))
		await(t, "the job is completed", func() bool { return strings.Contains(d.run("instances"), "COMPLETED") })
		await(t, "no problem is left", func() bool { return h.page("problems") == "{}\n" })
	})

	run("the export takes the largest events, and refuses a topic that is not its own", func(t *testing.T, c topicRig) {
		c.deploy("", nil)
		d := c.nodes.endpoint(0)
		large := strings.Repeat("x", 1<<20-100)
		d.must(post(object{"processDefinitionId": "p", "variables": object{"large": large}}, "/v2/process-instances"))
		export := []string{"export", "--kafka", c.Address, "--topic", "large"}
		h := newHelper(t, append(export, "--address", d.address)...).start()
		require.Contains(t, string(c.read(t, "large", 1)[0].Value), large)
		h.signal(syscall.SIGTERM)
		require.Contains(t, d.refuses(append(export, "--part", "2/2")...), "is written in 1 parts")
		require.Contains(t, launch(t, localcluster.Config{Nodes: 1}).endpoint(0).refuses(export...), "use another --topic")
	})

	run("the export is refused beside a copy with other parts that has only begun", func(t *testing.T, c topicRig) {
		config := export.Config{Cluster: "c", Workers: 1, Logger: slog.New(slog.DiscardHandler)}
		config.Read = func(context.Context, string, bool) (rest.Feed, error) {
			return rest.Feed{}, &rest.Problem{Status: 400, Detail: "it has begun"}
		}
		for parts, want := range []string{"it has begun", "is written in 1 parts", "it has begun"} {
			topic := export.Topic{Name: "begun", Part: parts%2 + 1, Parts: parts%2 + 1, Options: []kgo.Opt{kgo.SeedBrokers(c.Address)}}
			require.ErrorContains(t, export.Kafka(boundedContext(t), config, topic), want)
		}
	})

	for name, windows := range map[string][]string{"is short": {"1h"}, "has been raised since": {"1h", "48h"}} {
		run("a record that might be doubled waits if the cluster's dedup window "+name, func(t *testing.T, c topicRig) {
			c.deploy("", nil)
			c.put(0, `{"n":1}`, `{"n":2}`)
			for _, window := range windows {
				c.nodes.endpoint(0).run("settings", "set", "dedup-window="+window)
			}
			c.leaveNote(time.Now().Add(-2*time.Hour), "")
			c.connectors(c.nodes.Cluster).start().awaitProblem(t, "may have forgotten its request id")
			c.awaitStarted()
		})
	}

	for name, note := range map[string]func(topicRig){
		"may have forgotten its request id": func(c topicRig) { c.leaveNote(time.Now().Add(-25*time.Hour), "") },
		"has since changed what it starts":  func(c topicRig) { c.leaveNote(time.Now(), "another") },
	} {
		run("a record that might be doubled waits for an operator: "+name, func(t *testing.T, c topicRig) {
			c.deploy("", nil)
			c.put(0, `{"n":1}`, `{"n":2}`)
			note(c)
			h := c.connectors(c.nodes.Cluster).start()
			h.awaitProblem(t, name)
			c.awaitStarted()
			h.restart("--accept-repeats")
			c.awaitStarted(1, 2)
		})
	}

	run("a consumer that is refused waits, and records that were deleted meanwhile are reported", func(t *testing.T, c topicRig) {
		c.deploy("", nil)
		c.put(0, `{"n":1}`, `{"n":2}`, `{"n":3}`)
		c.leaveNote(time.Now(), "")
		deleted := kadm.Offsets{}
		deleted.Add(kadm.Offset{Topic: c.topic, At: 2})
		_, err := c.admin.DeleteRecords(t.Context(), deleted)
		require.NoError(t, err)
		d := c.nodes.endpoint(0)
		d.must(post(object{"processDefinitionId": "p"}, "/v2/process-definitions/suspension"))
		h := c.connectors(c.nodes.Cluster, "--dead-letter-topic", "dead").start()
		h.awaitProblem(t, "the cluster has not taken offset 2 yet")
		require.Contains(t, h.page("metrics"), `outcome="deleted unread"} 2`)
		d.must(post(object{"processDefinitionId": "p"}, "/v2/process-definitions/resumption"))
		c.awaitStarted(3)
	})

	run("the markers of transactions do not count as deleted records", func(t *testing.T, c topicRig) {
		c.deploy("", nil)
		producer := c.dial(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.TransactionalID(c.topic))
		transact := func(value string, end kgo.TransactionEndTry) {
			require.NoError(t, producer.BeginTransaction())
			require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: c.topic, Value: []byte(value)}).FirstErr())
			require.NoError(t, producer.EndTransaction(t.Context(), end))
		}
		transact(`{"n":1}`, kgo.TryCommit)
		transact(`{"n":2}`, kgo.TryAbort)
		h := c.connectors(c.nodes.Cluster).start()
		const end = 4
		await(t, "the offset is past the markers", func() bool {
			committed, _ := c.admin.FetchOffsets(t.Context(), c.topic)
			offset, _ := committed.Lookup(c.topic, 0)
			return offset.At == end
		})
		deleted := kadm.Offsets{}
		deleted.Add(kadm.Offset{Topic: c.topic, At: end})
		_, err := c.admin.DeleteRecords(t.Context(), deleted)
		require.NoError(t, err)
		transact(`{"n":3}`, kgo.TryCommit)
		c.awaitStarted(1, 3)
		require.NotContains(t, h.page("metrics"), `outcome="deleted unread"`)
	})

	run("TLS, SASL and the producer", func(t *testing.T, c topicRig) {
		_, err := c.admin.AlterUserSCRAMs(t.Context(), nil, []kadm.UpsertSCRAM{{User: "kestrel", Mechanism: kadm.ScramSha512, Iterations: 4096, Password: "s3cr3t-word"}})
		require.NoError(t, err)
		c.makeTopic("out", 1) // The broker applies changes in order, so it now has the user too.
		login := ct.Fields{
			"topic.bootstrapServers": secureAddress, "authentication.username": "kestrel", "authentication.password": "{{secrets.PASSWORD}}",
			"additionalProperties": `={"ssl.truststore.certificates": "{{secrets.CA}}"}`,
		}
		producing := ct.With(login, ct.Fields{
			"topic.topicName": "out", "message.key": "=parcel", "message.value": "={note: n}", "headers": `={depot: 7}`,
			"additionalProperties": `={"ssl.truststore.certificates": "{{secrets.CA}}", "sasl.mechanism": "SCRAM-SHA-512"}`,
		})
		d := c.nodes.endpoint(0)
		d.must(deployment(string(ct.Process("p", ct.Start("", c.consuming(c.topic, login)), ct.Task(connector.Kafka, producing, ct.Fields{"resultVariable": "written"})))))
		c.put(0, `{"n":"{{secrets.PASSWORD}}"}`)
		h := c.connectors(c.nodes.Cluster, "--secrets", secrets).start()
		h.awaitProblem(t, secureAddress+" is not allowed")
		h.restart("--allow-host", secureAddress)

		written := c.read(t, "out", 1)[0]
		require.Equal(t, `KP-1 {"note":"{{secrets.PASSWORD}}"} depot=7`, fmt.Sprintf("%s %s %s=%s", written.Key, written.Value, written.Headers[0].Key, written.Headers[0].Value))
		key := d.census()[0]
		d.awaitState(key, "COMPLETED")
		require.Contains(t, string(d.instance(key).Variables), `"offset":0,"partition":0`)

		require.NoError(t, os.WriteFile(filepath.Join(secrets, "PASSWORD"), []byte("s3cr3t-wrong"), 0o600))
		h.awaitProblem(t, "SASL_AUTHENTICATION_FAILED")
		key = answer[rest.Started](d, post(object{"processDefinitionId": "p"}, "/v2/process-instances")).ProcessInstanceKey
		require.Contains(t, d.waitOf(key, "INCIDENT").ErrorMessage, "SASL_AUTHENTICATION_FAILED")
		require.NotContains(t, h.log()+d.must(get("/api/v1/feed")).body, "s3cr3t")
	})
}
