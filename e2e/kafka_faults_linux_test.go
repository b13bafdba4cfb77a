//go:build kafka

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// scan writes numbered records for parcels, of which a few are much busier than the rest, until it is told to stop.
// It then returns how many each parcel has.
func (k *kafka) scan(topic string, perTick int) (stop func() map[string]int) {
	counts := map[string]int{}
	ctx, cancel := context.WithCancel(k.t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		parcels := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 20, 999)
		for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
			for range perTick {
				parcel := fmt.Sprint("KP-", parcels.Uint64())
				record := &kgo.Record{Topic: topic, Key: []byte(parcel), Value: fmt.Appendf(nil, `{"n":%d}`, counts[parcel])}
				counts[parcel]++
				k.client.Produce(k.t.Context(), record, func(_ *kgo.Record, err error) { assert.True(k.t, err == nil || k.t.Failed(), err) })
			}
		}
	})
	return func() map[string]int {
		cancel()
		writing.Wait()
		require.NoError(k.t, k.client.Flush(k.t.Context()))
		return counts
	}
}

// A parcel's first record starts its instance, and the others are messages for that.
func TestKafkaRecordsTakeEffectOnceAndInOrderWhateverIsKilled(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 3})
	k := newKafka(t, c.Nodes[0].Host).start()
	k.makeTopic("scans", 6)
	deploy := func(result string) {
		c.endpoint(1).must(deployment(string(ct.Process("parcel",
			ct.Start("", k.consuming("scans", ct.Fields{"activationCondition": "=value.n = 0", "resultExpression": result})),
			ct.Hold("scan", k.consuming("scans", ct.Fields{"activationCondition": "=value.n > 0", "correlationKeyExpression": "=key", "resultExpression": result}))))))
	}
	deploy("={parcel: key, n: value.n}")
	first := k.connectors(c.Cluster).start()
	second := k.connectors(c.Cluster).start()
	exporting := func(part string) *helper {
		return newHelper(t, "export", "--kafka", k.Address, "--part", part, "--address", strings.Join(c.HTTPAddresses(), ",")).start()
	}
	exporters := []*helper{exporting("1/2"), exporting("2/2")}

	stop := k.scan("scans", 40)
	advance := func() {
		from := k.committed("scans")
		await(t, "more records are committed", func() bool { return k.committed("scans") > from+600 })
	}
	advance()
	// With a shard frozen, each partition is in the middle of a batch when its consumer dies.
	c.Nodes[0].Pause()
	await(t, "a batch is under way", func() bool { return k.isSending("scans") })
	first.signal(syscall.SIGKILL)
	exporters[0].signal(syscall.SIGKILL)
	c.Nodes[0].Kill()
	deploy("={parcel: key, n: value.n, at: now()}") // Now no repeat has the content of the first attempt.
	first.start()
	exporters[0].start()
	advance()
	c.revive(c.Nodes[0])

	k.Kill()
	require.NoError(t, k.Start(boundedContext(t)))
	advance()

	// A consumer that is frozen loses its partitions, and wakes up in the middle of a batch that another has finished.
	second.signal(syscall.SIGSTOP)
	await(t, "one consumer has all partitions", func() bool {
		groups, _ := k.admin.DescribeGroups(t.Context(), "scans")
		return groups["scans"].State == "Stable" && len(groups["scans"].Members) == 1
	})
	advance()
	second.signal(syscall.SIGCONT)
	advance()

	c.killAll()
	first.signal(syscall.SIGKILL)
	second.signal(syscall.SIGKILL)
	exporters[1].signal(syscall.SIGKILL)
	c.revive(c.Nodes...)
	first.start()
	second.start()
	exporters[1].start()
	advance()
	first.restart()

	counts := stop()
	total := 0
	for _, count := range counts {
		total += count
	}
	await(t, "all records are committed", func() bool { return k.committed("scans") == total })
	t.Logf("%d records for %d parcels", total, len(counts))
	journals := requireEachScanOnce(c.endpoint(0), counts)
	k.requireExported(t, journals)
	await(t, "no problem is left", func() bool { return first.page("problems")+second.page("problems") == "{}\n{}\n" })
}

func (k *kafka) isSending(topic string) bool {
	offsets, _ := k.admin.FetchOffsets(k.t.Context(), topic)
	return strings.Contains(fmt.Sprint(offsets), "sendingUpTo")
}

func requireEachScanOnce(d endpoint, counts map[string]int) map[rest.Key][]rest.Event {
	journals := map[rest.Key][]rest.Event{}
	seen := map[string]int{}
	for _, key := range d.census() {
		journals[key] = d.journal(key)
		for _, e := range journals[key] {
			if e.Type == "INSTANCE_STARTED" || e.Type == "MESSAGE_RECEIVED" {
				scan := decode[struct {
					Parcel string
					N      int
				}](d.t, string(e.Variables))
				require.Equal(d.t, seen[scan.Parcel], scan.N, "%s in instance %d, by request %s", scan.Parcel, key, e.RequestID)
				seen[scan.Parcel]++
			}
		}
	}
	require.Equal(d.t, counts, seen)
	return journals
}

func (k *kafka) requireExported(t *testing.T, journals map[rest.Key][]rest.Event) {
	events := 0
	for _, journal := range journals {
		events += len(journal)
	}
	exported := map[rest.Key][]rest.Event{}
	for _, record := range k.read(t, "millrace-events", events) {
		e := decode[rest.FeedEvent](t, string(record.Value))
		require.Equal(t, fmt.Sprint(uint64(e.ProcessInstanceKey)), string(record.Key))
		exported[e.ProcessInstanceKey] = append(exported[e.ProcessInstanceKey], e.Event)
	}
	require.Len(t, exported, len(journals))
	for key, journal := range journals {
		require.Equal(t, journal, exported[key])
	}
}
