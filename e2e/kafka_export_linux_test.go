//go:build kafka

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/export"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// onBuffered is called for each record that a producer takes.
type onBuffered func(*kgo.Record)

func (f onBuffered) OnProduceRecordBuffered(record *kgo.Record) { f(record) }

func TestAKafkaExportEndsIfItIsStoppedWithUnsentRecords(t *testing.T) {
	t.Parallel()
	k := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start()
	config := export.Config{Cluster: "c", Workers: 1, Logger: slog.New(slog.DiscardHandler)}
	config.Read = func(_ context.Context, cursor string, _ bool) (rest.Feed, error) {
		return rest.Feed{Cursor: cursor + "1", Events: make([]rest.FeedEvent, 10)}, nil
	}
	// The producer does not know the topic's partitions during the first page, and knows them during the second.
	for _, events := range []int{5, 15} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		hook := onBuffered(func(record *kgo.Record) {
			if record.Topic == "events" {
				events--
			}
			if events == 0 {
				stop()
			}
		})
		topic := export.Topic{Name: "events", Part: 1, Parts: 1, Options: []kgo.Opt{kgo.SeedBrokers(k.Address), kgo.WithHooks(hook)}}
		ended := make(chan error, 1)
		go func() { ended <- export.Kafka(ctx, config, topic) }()
		select {
		case err := <-ended:
			require.NoError(t, err)
		case <-boundedContext(t).Done():
			require.Fail(t, "the export has not ended")
		}
	}
}

func TestAKafkaExportPassesOverWhatAMigrationBringsAgainAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	k := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start()
	var written []string
	// exportOne runs a new copy until it has stored a page with some versions of two instances.
	exportOne := func(page rest.Feed, versions map[rest.Key][]uint64) {
		for _, key := range []rest.Key{1, 2} {
			for _, version := range versions[key] {
				page.Events = append(page.Events, rest.FeedEvent{ProcessInstanceKey: key, Event: rest.Event{Version: version}})
			}
		}
		page.Cursor = fmt.Sprint(versions)
		ctx, stop := context.WithCancel(boundedContext(t))
		defer stop()
		config := export.Config{Cluster: "c", Workers: 1, Logger: slog.New(slog.DiscardHandler)}
		config.Read = func(_ context.Context, cursor string, _ bool) (rest.Feed, error) {
			if cursor == page.Cursor {
				stop()
			}
			return page, ctx.Err()
		}
		hook := onBuffered(func(record *kgo.Record) {
			var e struct{ Version int }
			if record.Topic == "events" && json.Unmarshal(record.Value, &e) == nil {
				written = append(written, fmt.Sprintf("%s/%d", record.Key, e.Version))
			}
		})
		require.NoError(t, export.Kafka(ctx, config, export.Topic{Name: "events", Part: 1, Parts: 1, Options: []kgo.Opt{kgo.SeedBrokers(k.Address), kgo.WithHooks(hook)}}))
	}
	scoped := rest.Feed{Provenance: &rest.FeedProvenance{Scope: rest.FeedScope{Processes: []string{"p"}}}}
	exportOne(rest.Feed{}, map[rest.Key][]uint64{1: {1, 2}, 2: {1}}) // The earlier release gives no provenance.
	exportOne(scoped, map[rest.Key][]uint64{1: {1, 2, 3}})
	exportOne(scoped, map[rest.Key][]uint64{2: {1, 2}})
	require.Equal(t, []string{"1/1", "1/2", "2/1", "1/3", "2/2"}, written)
}

func TestAKafkaExportStopsAtATopicThatLosesEvents(t *testing.T) {
	t.Parallel()
	k := newKafka(t, launch(t, localcluster.Config{Nodes: 1}).Nodes[0].Host).start()
	// exportTo runs a copy whose feed has one event, and calls then once that is stored.
	exportTo := func(topic string, then func()) error {
		then = sync.OnceFunc(then)
		config := export.Config{Cluster: "c", Workers: 1, Logger: slog.New(slog.DiscardHandler)}
		config.Read = func(_ context.Context, cursor string, _ bool) (rest.Feed, error) {
			if cursor != "end" {
				return rest.Feed{Cursor: "end", Events: make([]rest.FeedEvent, 1)}, nil
			}
			then()
			return rest.Feed{Cursor: cursor, CaughtUp: true}, nil
		}
		return export.Kafka(boundedContext(t), config, export.Topic{Name: topic, Part: 1, Parts: 1, Options: []kgo.Opt{kgo.SeedBrokers(k.Address)}})
	}
	mustNotRun := func() { t.Error("the export has gone on") }

	require.ErrorContains(t, exportTo("compacted", func() {
		_, err := k.admin.AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact,delete")}}, "compacted")
		assert.NoError(t, err)
	}), "is compacted")
	require.ErrorContains(t, exportTo("compacted", mustNotRun), "is compacted")

	require.ErrorContains(t, exportTo("deleted", func() {
		_, err := k.admin.DeleteTopic(t.Context(), "deleted")
		assert.NoError(t, err)
	}), "was deleted")
	require.ErrorContains(t, exportTo("deleted", mustNotRun), "was deleted")
	k.makeTopic("deleted", 1)
	require.ErrorContains(t, exportTo("deleted", mustNotRun), "was deleted")
}
