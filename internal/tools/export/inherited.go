package export

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A reader of some processes gets an instance's earlier events with its migration into those. An earlier release gave them at
// their own commits, if it was read after the migration. Its cursors do not say whether they were, so the topic must tell.

// newEventsOf returns those of a page that the topic does not have.
func (p *producer) newEventsOf(ctx context.Context, page delivery) (_ []rest.FeedEvent, err error) {
	from := page.Provenance
	if !p.isInherited[page.id] || len(page.Events) == 0 || from == nil || from.Scope.Processes == nil || from.LastKept != nil {
		return page.Events, nil
	}
	if p.exported == nil {
		p.Logger.Info("reading the topic, to find out what the earlier release has exported")
		p.exported, err = p.readExported(ctx)
		if err != nil {
			return nil, fmt.Errorf("cannot read %s, which an export of some processes must do after an upgrade: %w", p.topic.Name, err)
		}
	}
	return slices.DeleteFunc(slices.Clone(page.Events), func(e rest.FeedEvent) bool { return e.Version <= p.exported[e.ProcessInstanceKey] }), nil
}

// endsInheritance reports whether a page's cursor is past all that an earlier release has committed, or has lost that.
func endsInheritance(page rest.Feed) bool {
	return page.Provenance != nil && (page.CaughtUp || page.Provenance.LastKept != nil)
}

// readExported returns producer.exported.
func (p *producer) readExported(ctx context.Context) (map[rest.Key]uint64, error) {
	reader, err := kgo.NewClient(slices.Concat(p.topic.Options, []kgo.Opt{
		kgo.WithContext(ctx), kgo.ConsumeTopics(p.topic.Name), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
	})...)
	if err != nil {
		return nil, finalError{err}
	}
	defer reader.Close()
	ends, err := endsOf(ctx, kadm.NewClient(reader), p.topic.Name)
	exported := map[rest.Key]uint64{}
	for err == nil && len(ends) > 0 {
		polling, cancel := context.WithTimeout(ctx, 3*transactionFor)
		fetches := reader.PollFetches(polling)
		cancel()
		err = fetches.Err()
		for record := range fetches.RecordsAll() {
			noteExported(exported, record)
			if record.Offset+1 >= ends[record.Partition] {
				delete(ends, record.Partition)
			}
		}
	}
	return exported, err
}

// endsOf returns where each partition of a topic ends that has any records.
func endsOf(ctx context.Context, admin *kadm.Client, topic string) (map[int32]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionFor)
	defer cancel()
	starts, noStarts := admin.ListStartOffsets(ctx, topic)
	listed, noEnds := admin.ListEndOffsets(ctx, topic)
	ends := map[int32]int64{}
	for partition, end := range listed[topic] {
		if starts[topic][partition].Offset < end.Offset {
			ends[partition] = end.Offset
		}
	}
	return ends, cmp.Or(noStarts, noEnds, starts.Error(), listed.Error())
}

func noteExported(exported map[rest.Key]uint64, record *kgo.Record) {
	var e struct {
		ProcessInstanceKey rest.Key
		Version            uint64
		Type               string
	}
	switch {
	case json.Unmarshal(record.Value, &e) != nil: // It ends a transaction.
	case e.Type == "INSTANCE_COMPLETED" || e.Type == "INSTANCE_TERMINATED" || e.Type == api.EventErased:
		delete(exported, e.ProcessInstanceKey)
	default:
		exported[e.ProcessInstanceKey] = e.Version
	}
}
