package export

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/connect/broker"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

const (
	// largestRecord is the limit of a topic that the export makes. An event can have all of an instance's variables.
	largestRecord = 16 << 20
	// transactionFor bounds one transaction, and so how long one that a crash has left open holds up the topic's readers.
	transactionFor = 30 * time.Second
	// bufferedBytes bounds what waits for the brokers.
	bufferedBytes = 64 << 20
)

// A Topic is where in Kafka one copy of the export writes.
type Topic struct {
	Name    string
	Options []kgo.Opt
	// The copy exports the Part-th of Parts equal ranges of slots, counted from 1.
	Part, Parts int
}

func (t Topic) cursors() string { return t.Name + "-cursors" }

// A place is the value of a record in the topic of cursors. Its key is the part and the cursor's id.
type place struct {
	Cluster string `json:"cluster"`
	Tenants string `json:"tenants,omitempty"`
	Parts   int    `json:"parts"`
	Cursor  string `json:"cursor,omitempty"`
	// TopicID tells the events' topic from a later one of its name. It is empty in the records of earlier releases.
	TopicID string `json:"topicId,omitempty"`
	// Scope is nil in the records of earlier releases.
	Scope *rest.FeedScope `json:"scope,omitempty"`
	// Inherited says that the cursor has not caught up since an earlier release moved it. See inherited.go.
	Inherited bool `json:"inherited,omitempty"`
	// Start tells the record with which a copy begins from all earlier ones.
	Start string `json:"start,omitempty"`
}

// Kafka exports until ctx ends, or until something is wrong that waiting will not mend.
func Kafka(ctx context.Context, config Config, topic Topic) error {
	for {
		err := (&producer{exporter: &exporter{Config: config}, topic: topic, isInherited: map[int64]bool{}}).run(ctx)
		switch refusal, _ := errors.AsType[*kerr.Error](err); {
		case ctx.Err() != nil:
			return nil
		case refusal == kerr.ProducerFenced || refusal == kerr.InvalidProducerEpoch:
			err = fmt.Errorf("another copy exports the same part, or a transaction took over %s: %w", transactionFor, err)
		case refusal == kerr.MessageTooLarge:
			return fmt.Errorf("an event is larger than the topic allows: raise its max.message.bytes to %d: %w", largestRecord, err)
		case isPermanent(err) || slices.Contains(forbidden, refusal):
			return err
		}
		config.Logger.Warn("Kafka failed; trying again", "error", err)
		sleep(ctx, retryAfter)
	}
}

var forbidden = []*kerr.Error{
	kerr.SaslAuthenticationFailed, kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed, kerr.InvalidTopicException,
}

// A producer exports until the first failure. The next one begins from what Kafka has committed, so nothing
// depends on knowing how a transaction has ended.
type producer struct {
	*exporter
	topic Topic
	kafka *kgo.Client
	// hasBegun says that the part has stored a cursor, and topicID is that of the topic that it writes to, once that is known.
	hasBegun bool
	topicID  string
	// scope is that of the part's pages, or nil if it has had none.
	scope *rest.FeedScope
	// isInherited is by cursor. exported has the last version in the topic of each active instance, once that has been needed.
	isInherited map[int64]bool
	exported    map[rest.Key]uint64
}

// A delivery is a page on its way from the reader of a cursor to the writer.
type delivery struct {
	id int64
	rest.Feed
	stored chan struct{}
}

func (p *producer) run(ctx context.Context) error {
	admin, err := newTopicAdmin(p.topic)
	if err != nil {
		return finalError{err}
	}
	defer admin.Close()
	limit, err := admin.prepare(ctx)
	if err != nil {
		return fmt.Errorf("cannot prepare the topics: %w", err)
	}
	p.kafka, err = kgo.NewClient(slices.Concat(p.topic.Options, []kgo.Opt{
		kgo.WithContext(ctx), kgo.TransactionalID(fmt.Sprintf("%s-%d", p.topic.Name, p.topic.Part)), kgo.TransactionTimeout(transactionFor),
		kgo.ProducerBatchMaxBytes(limit), kgo.MaxBufferedBytes(bufferedBytes), kgo.ProducerLinger(5 * time.Millisecond),
		kgo.ConsumeTopics(p.topic.cursors()), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
	})...)
	if err != nil {
		return finalError{err}
	}
	defer broker.CloseWith(ctx, p.kafka)()
	cursors, err := p.resume(ctx)
	if err != nil {
		return err
	}
	p.topicID, err = admin.checkEvents(ctx, p.hasBegun, p.topicID)
	if err != nil {
		return err
	}
	p.Logger.Info("exporting", "cluster", p.Cluster)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return admin.watchEvents(ctx, p.topicID) })
	tasks.Go(func() error { return p.write(ctx, tasks, cursors) })
	return tasks.Wait()
}

// resume shuts out any earlier copy, and returns the cursors by their ids. It writes a record of its own and reads up
// to that, because the end of a topic says nothing of the transactions that are still being settled.
func (p *producer) resume(ctx context.Context) (map[int64]string, error) {
	start := rand.Text()
	if err := p.transact(ctx, []*kgo.Record{p.placeRecord("start", place{Start: start})}); err != nil {
		return nil, err
	}
	defer p.kafka.PurgeTopicsFromConsuming(p.topic.cursors())
	ctx, cancel := context.WithTimeout(ctx, 3*transactionFor)
	defer cancel()
	share := func(part int) int { return part * keys.Slots / p.topic.Parts }
	cursors := map[int64]string{0: fmt.Sprintf("%d-%d:0.0", share(p.topic.Part-1), share(p.topic.Part)-1)}
	// Until a cursor is stored, the copy that began first decides what the topic is for.
	var first *place
	for {
		fetches := p.kafka.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for record := range fetches.RecordsAll() {
			var at place
			_ = json.Unmarshal(record.Value, &at) // What is no place is of no cluster.
			if first == nil || at.Start == "" {
				first = &at
			}
			if err := p.checkAgainst(*first); at.Start == start || at.Start == "" && err != nil {
				return cursors, err
			}
			name, isOurs := strings.CutPrefix(string(record.Key), fmt.Sprint(p.topic.Part, "/"))
			if id, err := strconv.ParseInt(name, 10, 64); isOurs && err == nil {
				cursors[id] = at.Cursor
				p.hasBegun = true
				p.topicID = cmp.Or(at.TopicID, p.topicID)
				p.isInherited[id] = at.Inherited || at.Scope == nil
				p.scope = cmp.Or(at.Scope, p.scope)
			}
		}
	}
}

// checkAgainst fails unless this copy exports the same as the one that has written a record.
func (p *producer) checkAgainst(at place) error {
	switch {
	case at.Cluster != p.Cluster:
		return finalError{fmt.Errorf("the topic has the events of cluster %s, and this is cluster %s: use another --topic", at.Cluster, p.Cluster)}
	case at.Tenants != p.Tenants:
		return p.otherTenants(at.Tenants, "--topic")
	case at.Parts != p.topic.Parts:
		return finalError{fmt.Errorf("the topic is written in %d parts, which cannot change: give such a --part, or use another --topic", at.Parts)}
	}
	return nil
}

func (p *producer) placeRecord(name any, at place) *kgo.Record {
	at.Cluster = p.Cluster
	at.Tenants = p.Tenants
	at.Parts = p.topic.Parts
	at.TopicID = p.topicID
	at.Scope = p.scope
	value, _ := json.Marshal(at)
	return &kgo.Record{Topic: p.topic.cursors(), Key: fmt.Append(nil, p.topic.Part, "/", name), Value: value}
}

// write puts all the pages that are ready into one transaction, and starts a reader for each cursor.
func (p *producer) write(ctx context.Context, tasks *errgroup.Group, cursors map[int64]string) error {
	ready := make(chan delivery, p.Workers)
	readers := readers{healthy: make(chan struct{}, p.Workers), failing: make(chan struct{}, 1)}
	for id, cursor := range cursors {
		tasks.Go(func() error { return p.follow(ctx, id, cursor, readers, ready) })
	}
	for {
		var pages []delivery
		select {
		case page := <-ready:
			pages = append(pages, page)
		case <-ctx.Done():
			return nil
		}
		for range len(ready) {
			pages = append(pages, <-ready)
		}
		known := int64(len(cursors))
		records, err := p.recordsOf(ctx, pages, cursors)
		if err == nil {
			err = p.transact(ctx, records)
		}
		if err != nil {
			return err
		}
		for _, page := range pages {
			close(page.stored)
		}
		for id := known; id < int64(len(cursors)); id++ {
			cursor := cursors[id]
			tasks.Go(func() error { return p.follow(ctx, id, cursor, readers, ready) })
		}
	}
}

// recordsOf adds to cursors those that the pages tell of.
func (p *producer) recordsOf(ctx context.Context, pages []delivery, cursors map[int64]string) (records []*kgo.Record, err error) {
	for _, page := range pages {
		if from := page.Provenance; from != nil {
			if err := p.admit(ctx, p.scope, &from.Scope, "--topic"); err != nil {
				return nil, err
			}
			p.scope = &from.Scope
		}
		events, err := p.newEventsOf(ctx, page)
		if err != nil {
			return nil, err
		}
		for i := range events {
			records = append(records, &kgo.Record{Topic: p.topic.Name, Key: strconv.AppendUint(nil, uint64(events[i].ProcessInstanceKey), 10), Value: inbound.JSON(&events[i])})
		}
		wasInherited := p.isInherited[page.id] || page.Provenance == nil
		isInherited := wasInherited && !endsInheritance(page.Feed)
		p.isInherited[page.id] = isInherited
		records = append(records, p.placeRecord(page.id, place{Cursor: page.Cursor, Inherited: isInherited}))
		if id := int64(len(cursors)); page.Rest != "" {
			cursors[id] = page.Rest
			p.isInherited[id] = wasInherited
			records = append(records, p.placeRecord(id, place{Cursor: page.Rest, Inherited: wasInherited}))
		}
	}
	return records, nil
}

// transact leaves a transaction that fails for the next producer to abort.
func (p *producer) transact(ctx context.Context, records []*kgo.Record) error {
	if err := p.kafka.BeginTransaction(); err != nil {
		return err
	}
	if err := p.kafka.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return err
	}
	return p.kafka.EndTransaction(ctx, kgo.TryCommit)
}

// readers has a token for each page that is being read or written. The shards that do not answer take turns at one
// of their own, so that they do not hold up the others.
type readers struct{ healthy, failing chan struct{} }

func (p *producer) follow(ctx context.Context, id int64, cursor string, readers readers, ready chan<- delivery) error {
	for turn := readers.healthy; ; {
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		page, pause, err := p.read(ctx, id, cursor)
		if err != nil {
			return err
		}
		if page.Cursor != cursor || page.Rest != "" {
			handOver(ctx, delivery{id, page, make(chan struct{})}, ready)
			cursor = page.Cursor
		}
		<-turn
		turn = readers.healthy
		if pause > restFor {
			turn = readers.failing
		}
		sleep(ctx, pause)
	}
}

// handOver returns once the page is stored, or the export has ended.
func handOver(ctx context.Context, page delivery, ready chan<- delivery) {
	select {
	case ready <- page:
	case <-ctx.Done():
	}
	select {
	case <-page.stored:
	case <-ctx.Done():
	}
}
