//go:build kafka

package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/millrace-io/millrace/internal/model/connector"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
	"github.com/millrace-io/millrace/internal/tools/localkafka"
)

const kafkaJars = "../.clients/kafka"

// A kafka is a broker of the test's own, and a client of it.
type kafka struct {
	*localkafka.Broker
	t      testing.TB
	host   string
	client *kgo.Client
	admin  *kadm.Client
}

var portsGiven atomic.Int32

// freeAddress gives no port twice, and none that the kernel hands out, so that each stays free while its program is down.
func freeAddress(t testing.TB, host string) string {
	const first, count = 61_000, 4000
	for n := portsGiven.Add(1); n < count; n = portsGiven.Add(1) {
		if listener, err := net.Listen("tcp", net.JoinHostPort(host, fmt.Sprint(first+n))); err == nil {
			require.NoError(t, listener.Close())
			return listener.Addr().String()
		}
	}
	t.Fatal("no port is free")
	return ""
}

// newKafka takes the host of a node, on which no other test's connection can take a port while the broker is down.
func newKafka(t testing.TB, host string) *kafka {
	return &kafka{t: t, host: host, Broker: &localkafka.Broker{Jars: kafkaJars, Dir: t.TempDir(), Address: freeAddress(t, host), Controller: freeAddress(t, host)}}
}

func (k *kafka) start() *kafka {
	k.t.Cleanup(k.Kill)
	require.NoError(k.t, k.Start(k.t.Context()))
	k.client = k.dial(kgo.RecordPartitioner(kgo.StickyKeyPartitioner(nil)))
	k.admin = kadm.NewClient(k.client)
	return k
}

// in returns the same broker for a subtest.
func (k kafka) in(t *testing.T) *kafka {
	k.t = t
	return &k
}

func (k *kafka) dial(options ...kgo.Opt) *kgo.Client {
	c, err := kgo.NewClient(append(options, kgo.SeedBrokers(k.Address), kgo.WithContext(k.t.Context()))...)
	require.NoError(k.t, err)
	k.t.Cleanup(c.Close)
	return c
}

func (k *kafka) makeTopic(name string, partitions int32) {
	made, err := k.admin.CreateTopic(k.t.Context(), partitions, 1, nil, name)
	require.NoError(k.t, err)
	k.awaitPartitions(name, made.ID, partitions)
}

func (k *kafka) growTopic(name string, partitions int32) {
	_, err := k.admin.UpdatePartitions(k.t.Context(), int(partitions), name)
	require.NoError(k.t, err)
	k.awaitPartitions(name, kadm.TopicID{}, partitions)
}

// awaitPartitions waits until the broker's metadata shows what the controller has acknowledged. The id may be zero for any.
func (k *kafka) awaitPartitions(name string, id kadm.TopicID, partitions int32) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &name}}
	require.Eventually(k.t, func() bool {
		metadata, err := request.RequestWith(k.t.Context(), k.client)
		return err == nil && len(metadata.Topics[0].Partitions) == int(partitions) && (id == kadm.TopicID{} || id == metadata.Topics[0].TopicID)
	}, time.Minute, 10*time.Millisecond, "the broker does not show %d partitions of %s", partitions, name)
}

// read returns the first records of a topic, once so many are committed.
func (k *kafka) read(t *testing.T, topic string, count int) (records []*kgo.Record) {
	c := k.dial(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	for ctx := boundedContext(t); len(records) < count; {
		records = append(records, c.PollFetches(ctx).Records()...)
		require.NoError(t, ctx.Err(), "%s has %d of %d records", topic, len(records), count)
	}
	return records
}

// committed adds up the offsets of the group that has a topic's name. It is zero while Kafka cannot say.
func (k *kafka) committed(topic string) (sum int) {
	offsets, _ := k.admin.FetchOffsets(k.t.Context(), topic)
	offsets.Each(func(o kadm.OffsetResponse) { sum += int(max(o.At, 0)) })
	return sum
}

// consuming returns the properties of an element that consumes a topic, in a group of the same name.
func (k *kafka) consuming(topic string, more ct.Fields) ct.Fields {
	return ct.With(ct.Fields{
		"inbound.type": connector.KafkaInbound, "topic.bootstrapServers": k.Address, "topic.topicName": topic, "groupId": topic,
		"additionalProperties": `={"session.timeout.ms": 3000, "heartbeat.interval.ms": 300}`, "resultExpression": "={parcel: key, n: value.n}",
	}, more)
}

// A helper is a process of `millrace connect` or `millrace export`, across its restarts.
type helper struct {
	t       testing.TB
	args    []string
	cpus    []int
	status  string
	logFile string
	process *exec.Cmd
	exited  chan struct{}
}

func newHelper(t testing.TB, args ...string) *helper {
	h := &helper{t: t, args: args, logFile: filepath.Join(t.TempDir(), "log")}
	t.Cleanup(func() {
		h.signal(syscall.SIGKILL)
		if log := h.log(); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic: ") {
			t.Errorf("the log of %v ends:\n%s", h.args, log[max(0, len(log)-4000):])
		}
	})
	return h
}

func (k *kafka) connectors(nodes *localcluster.Cluster, flags ...string) *helper {
	status := freeAddress(k.t, k.host)
	h := newHelper(k.t, append([]string{
		"connect", "--grpc-address", strings.Join(nodes.GRPCAddresses(), ","), "--allow-host", k.Address, "--webhook-listen", "127.0.0.1:0", "--status-listen", status,
	}, flags...)...)
	h.status = status
	return h
}

func (h *helper) start() *helper {
	log, err := os.OpenFile(h.logFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(h.t, err)
	defer log.Close()
	exited := make(chan struct{})
	h.exited = exited
	h.process = exec.Command(binary, h.args...)
	h.process.Stderr = log
	require.NoError(h.t, localcluster.Spawn(h.process, h.cpus, func() { close(exited) }))
	return h
}

// signal waits for the end of the process, unless it only pauses or resumes it.
func (h *helper) signal(with syscall.Signal) {
	_ = h.process.Process.Signal(with) // It may have ended already.
	if with != syscall.SIGSTOP && with != syscall.SIGCONT {
		<-h.exited
	}
}

// restart stops it gracefully, and starts it with further flags.
func (h *helper) restart(flags ...string) {
	h.signal(syscall.SIGTERM)
	require.Zero(h.t, h.process.ProcessState.ExitCode())
	h.args = append(h.args, flags...)
	h.start()
}

func (h *helper) log() string {
	log, _ := os.ReadFile(h.logFile)
	return string(log)
}

// page returns nothing while the process does not answer.
func (h *helper) page(path string) string {
	resp, err := web.Get(fmt.Sprintf("http://%s/%s", h.status, path))
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func (h *helper) awaitProblem(t *testing.T, text string) {
	t.Helper()
	await(t, "a problem says "+text, func() bool { return strings.Contains(h.page("problems"), text) })
}
