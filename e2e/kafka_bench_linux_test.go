//go:build kafka

package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var takenRecords = regexp.MustCompile(`outcome="taken"} (\S+)`)

// BenchmarkKafkaConsumer has one connector, on one core, work off a backlog in which each record starts an instance.
// The broker and three nodes share the other cores.
func BenchmarkKafkaConsumer(b *testing.B) {
	cpus := localcluster.AllowedCPUs()
	require.NoError(b, localcluster.PinSelf(cpus[1:]))
	random := rand.New(rand.NewPCG(1, 2))
	uneven := rand.NewZipf(random, 1.01, 100, 1_000_000) // The busiest key has about one record in 900.
	b.Run("distinct keys", func(b *testing.B) { benchmarkConsumer(b, cpus[:1], random.Uint64) })
	b.Run("uneven keys", func(b *testing.B) { benchmarkConsumer(b, cpus[:1], uneven.Uint64) })
}

func benchmarkConsumer(b *testing.B, cpus []int, nextKey func() uint64) {
	nodes, err := localcluster.Start(localcluster.Config{Nodes: 3, Binary: binary})
	require.NoError(b, err)
	defer nodes.Close()
	require.NoError(b, nodes.WaitReady(b.Context()))
	k := newKafka(b, nodes.Nodes[0].Host).start()
	k.makeTopic("orders", 12)
	for i := range b.N {
		value := fmt.Appendf(nil, `{"n":%d,"port":"Rotterdam","weight":%d.5,"consignee":{"name":"Customer %x","street":"Kade %d","city":"Utrecht"},`+
			`"service":"express","declared":{"amount":%d,"currency":"EUR"},"reference":"%016x"}`, i, i%30, rand.Uint32(), i%200, i%900, rand.Uint64())
		k.client.Produce(b.Context(), &kgo.Record{Topic: "orders", Key: fmt.Append(nil, "KP-", nextKey()), Value: value}, func(_ *kgo.Record, err error) { assert.NoError(b, err) })
	}
	require.NoError(b, k.client.Flush(b.Context()))
	c, err := client.Dial(nodes.GRPCAddresses())
	require.NoError(b, err)
	defer c.Close()
	model := ct.Process("order", ct.Start("", k.consuming("orders", ct.Fields{
		"activationCondition": `=value.service != "test"`, "resultExpression": "={parcel: key, port: value.port, weight: value.weight, consignee: value.consignee}",
	})))
	_, err = c.Deploy(b.Context(), client.DeployRequest{Resources: []client.Resource{{Name: "order.bpmn", Content: model}}})
	require.NoError(b, err)

	h := k.connectors(nodes)
	h.cpus = cpus
	b.ResetTimer()
	h.start()
	for taken := 0.0; taken < float64(b.N); time.Sleep(100 * time.Millisecond) {
		if match := takenRecords.FindStringSubmatch(h.page("metrics")); match != nil {
			taken, _ = strconv.ParseFloat(match[1], 64)
		}
	}
	b.StopTimer()
	peak := peakMemory(b, h.process.Process.Pid)
	h.signal(syscall.SIGTERM)

	resp, err := http.Get("http://" + nodes.Nodes[0].HTTP + "/api/v1/counts")
	require.NoError(b, err)
	defer resp.Body.Close()
	var counts rest.Counts
	require.NoError(b, json.NewDecoder(resp.Body).Decode(&counts))
	require.EqualValues(b, b.N, counts.Definitions[0].Completed)
	require.Equal(b, b.N, k.committed("orders"))

	cpu := h.process.ProcessState.UserTime() + h.process.ProcessState.SystemTime()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "cpu-µs/record")
	b.ReportMetric(peak, "peak-MiB")
}
