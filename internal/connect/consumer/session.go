package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"github.com/millrace-io/millrace/internal/connect/broker"
	"github.com/millrace-io/millrace/internal/connect/guard"
)

const (
	// retryPause comes between attempts at anything that has failed, and between two looks at the topic.
	retryPause = time.Second
	// kafkaTimeout bounds one request to Kafka.
	kafkaTimeout = 5 * time.Second
	// A session fetches nothing while its partitions hold queuedBytes together.
	queuedBytes = 32 << 20
	// Kafka gives a whole batch even if it is larger than these, and the client refuses one that unpacks to more than unpackedBytes.
	fetchBytes, partitionFetchBytes, unpackedBytes = 2 << 20, 256 << 10, 64 << 20
	// fetchWait is how long a partition that is resumed may wait for the fetch that went without it.
	fetchWait = 100 * time.Millisecond
	// writesAtOnce bounds the unanswered writes of a session.
	writesAtOnce = 4096
)

var errTopicGone = errors.New("the topic has been deleted")

// A session consumes one topic of a subscription's name. One that is deleted and made again is another topic, whose
// offsets begin anew.
type session struct {
	*subscription
	topicID kadm.TopicID
	// partitionCount is as of the session's beginning.
	partitionCount int32
	// member is in the group. side is not, and reads the topic's metadata and writes dead letters.
	member, side  *kgo.Client
	queued        atomic.Int64
	writing       chan struct{}
	deadLettering *semaphore.Weighted
	ration        *ration
	// end stops the polling.
	end context.CancelCauseFunc

	mu         sync.Mutex
	partitions map[int32]*partition
}

func (s *subscription) run(ctx context.Context) {
	defer s.Board.Report(s.name(), nil)
	for {
		err := (&session{subscription: s, writing: make(chan struct{}, writesAtOnce), deadLettering: semaphore.NewWeighted(deadLetterBytes), partitions: map[int32]*partition{}}).run(ctx)
		if ctx.Err() != nil {
			return
		}
		s.report(s.name(), err)
		pause(ctx, retryPause)
	}
}

func (s *subscription) report(subject string, problem error) {
	s.Board.Report(subject, s.secrets.MaskError(problem))
}

func (s *session) run(ctx context.Context) error {
	options, err := s.Options(s.Hosts.Check)
	if err != nil {
		return err
	}
	clients, abandon := context.WithCancel(context.Background())
	defer abandon()
	options = append(options, kgo.WithContext(clients), kgo.MaxDecompressBatchBytes(unpackedBytes), kgo.ClientID(s.Property("client.id", guard.Word(s.ofTenant(defaultClientID)))))
	s.side, err = kgo.NewClient(slices.Concat(options, broker.ProducerOptions(), []kgo.Opt{kgo.ProducerBatchMaxBytes(unpackedBytes + deadLetterBytes)})...)
	if err != nil {
		return err
	}
	defer broker.CloseWith(clients, s.side)()
	s.topicID, s.partitionCount, err = s.lookUpTopic(ctx)
	if err == nil {
		err = s.checkGroupIsOurs(ctx)
	}
	if err != nil {
		return err
	}
	polling, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s.end = stop
	s.ration = &ration{Decompressor: s.side.OptValue(kgo.WithDecompressor).(kgo.Decompressor), byPartition: map[int32]int{}}
	s.mu.Lock() // The callbacks may come before NewClient has returned.
	s.member, err = kgo.NewClient(slices.Concat(options, s.memberOptions())...)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	s.Board.Info("consuming", "what", s.name())

	var watcher sync.WaitGroup
	watcher.Go(func() { stop(s.watchTopic(polling)) })
	for polling.Err() == nil {
		if err := s.poll(polling); err != nil {
			stop(err)
		}
	}
	watcher.Wait()
	defer time.AfterFunc(finishWithin+2*kafkaTimeout, abandon).Stop() // Leaving a group waits for a broker that may be down.
	s.member.CloseAllowingRebalance()
	s.release(nil, false)
	return context.Cause(polling)
}

func (s *session) memberOptions() []kgo.Opt {
	start := kgo.NewOffset().AtStart()
	if s.offsetReset() == "none" {
		start = kgo.NewOffset().AtCommitted()
	}
	return []kgo.Opt{
		kgo.ConsumerGroup(s.group), kgo.ConsumeTopics(s.topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.ConsumeStartOffset(start),
		kgo.FetchMaxBytes(fetchBytes), kgo.FetchMaxPartitionBytes(partitionFetchBytes), kgo.WithDecompressor(s.ration), kgo.WithHooks(s.ration),
		kgo.KeepControlRecords(), kgo.FetchMaxWait(fetchWait), kgo.MaxConcurrentFetches(8), kgo.MetadataMaxAge(30 * time.Second),
		kgo.OnOffsetsFetched(s.readNotes), kgo.AdjustFetchOffsetsFn(s.begin),
		kgo.OnPartitionsRevoked(func(_ context.Context, _ *kgo.Client, revoked map[string][]int32) {
			if numbers := revoked[s.topic]; len(numbers) > 0 {
				s.release(numbers, true)
			}
		}),
		kgo.OnPartitionsLost(func(context.Context, *kgo.Client, map[string][]int32) { s.release(nil, false) }),
	}
}

func (s *session) offsetReset() string {
	return s.Property("auto.offset.reset", cmp.Or(s.AutoOffsetReset, "earliest"))
}

func (s *session) lookUpTopic(ctx context.Context) (id kadm.TopicID, partitions int32, err error) {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &s.topic}}
	metadata, err := request.RequestWith(ctx, s.side)
	if err != nil {
		return id, 0, fmt.Errorf("cannot reach Kafka: %w", err)
	}
	if len(metadata.Topics) != 1 {
		return id, 0, errors.New("the broker did not describe the topic")
	}
	err = kerr.ErrorForCode(metadata.Topics[0].ErrorCode)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		s.missedTopic.Store(true)
	}
	return metadata.Topics[0].TopicID, int32(len(metadata.Topics[0].Partitions)), err
}

// watchTopic returns once the session's topic is gone. It also shows that Kafka is down, of which polls say nothing.
func (s *session) watchTopic(ctx context.Context) error {
	for pause(ctx, retryPause) {
		switch id, _, err := s.lookUpTopic(ctx); {
		case errors.Is(err, kerr.UnknownTopicOrPartition), err == nil && id != s.topicID:
			s.missedTopic.Store(true)
			return errTopicGone
		case ctx.Err() == nil && (err != nil || s.isInGroup()):
			s.report(s.name(), err)
		}
	}
	return nil
}

func (s *session) isInGroup() bool {
	_, generation := s.member.GroupMetadata()
	return generation >= 0
}

// poll hands one fetch to the partitions. No rebalance comes in between.
func (s *session) poll(ctx context.Context) (err error) {
	for s.queued.Load() > queuedBytes && pause(ctx, 10*time.Millisecond) {
	}
	fetches := s.member.PollFetches(ctx)
	defer s.member.AllowRebalance()
	s.ration.renew()
	s.mu.Lock()
	defer s.mu.Unlock()
	fetches.EachTopic(func(topic kgo.FetchTopic) {
		if topic.TopicID != s.topicID && topic.TopicID != [16]byte{} {
			s.missedTopic.Store(true)
			err = errTopicGone
			return
		}
		for _, fetched := range topic.Partitions {
			p := s.partitions[fetched.Partition]
			switch _, isLoss := errors.AsType[*kgo.ErrDataLoss](fetched.Err); {
			case errors.Is(fetched.Err, errRationed):
			case isLoss:
				s.Board.Error("Kafka has lost records", "of", s.name(), "error", s.secrets.MaskError(fetched.Err))
			case p != nil && topic.Topic != "":
				s.report("fetching "+p.name(), fetched.Err)
			case fetched.Err != nil && ctx.Err() == nil:
				s.report(s.name(), fetched.Err)
			}
			if len(fetched.Records) > 0 && p == nil {
				err = fmt.Errorf("partition %d is not this consumer's", fetched.Partition)
			} else if len(fetched.Records) > 0 {
				p.enqueue(fetched)
			}
		}
	})
	return err
}

// readNotes is called for the partitions that the session has just been given, and then begin is.
func (s *session) readNotes(_ context.Context, _ *kgo.Client, committed *kmsg.OffsetFetchResponse) error {
	for _, topic := range committed.Groups[0].Topics {
		for _, fetched := range topic.Partitions {
			s.release([]int32{fetched.Partition}, false)
			s.mu.Lock()
			s.partitions[fetched.Partition] = newPartition(s, fetched.Partition, fetched.Offset, noteOf(fetched.Metadata))
			s.mu.Unlock()
		}
	}
	return nil
}

// begin starts the partitions, and corrects where they are read from.
func (s *session) begin(ctx context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	if err := s.checkGroupIsOurs(ctx); err != nil {
		if ctx.Err() == nil { // Otherwise the group is only being rebalanced again.
			s.end(err)
		}
		return nil, err
	}
	s.report(s.name(), nil)
	former := sync.OnceValues(func() (map[int32]kadm.OffsetResponse, error) { return s.formerOffsets(ctx) })
	latest := sync.OnceValues(func() (map[int32]int64, error) { return s.latestStarts(ctx) })
	for number := range offsets[s.topic] {
		s.mu.Lock()
		p := s.partitions[number]
		s.mu.Unlock()
		if p == nil {
			return nil, fmt.Errorf("the broker gave no offset for partition %d", number)
		}
		if p.next < 0 {
			left, err := former()
			if err != nil {
				return nil, err
			}
			if offset, found := left[number]; found {
				p.startFrom(offset.At, noteOf(&offset.Metadata))
				offsets[s.topic][number] = kgo.NewOffset().At(offset.At)
			}
		}
		switch {
		case p.note.Topic != "" && p.note.Topic != s.topicID.String():
			p.startFrom(-1, note{}) // The offset belongs to an earlier topic of the same name.
			offsets[s.topic][number] = kgo.NewOffset().AtStart()
		case p.next < 0 && s.offsetReset() == "latest" && !s.missedTopic.Load():
			// The place is fixed and committed now. Otherwise the next owner would begin at a later end.
			starts, err := latest()
			start, found := starts[number]
			if !found {
				return nil, errors.Join(fmt.Errorf("cannot find the end of partition %d", number), err)
			}
			if start >= 0 {
				p.next = start
				offsets[s.topic][number] = kgo.NewOffset().At(start)
			}
		}
		p.start()
	}
	return offsets, nil
}

// latestStarts returns the end of each partition. For one that was added after the group began it returns -1, since all
// its records are new.
func (s *session) latestStarts(ctx context.Context) (map[int32]int64, error) {
	admin := kadm.NewClient(s.side)
	committed, err := admin.FetchOffsets(ctx, s.group)
	if err != nil {
		return nil, err
	}
	ends, err := admin.ListCommittedOffsets(ctx, s.topic)
	starts := map[int32]int64{}
	for number, end := range ends[s.topic] {
		if end.Err == nil {
			starts[number] = end.Offset
		}
	}
	original := int32(math.MaxInt32)
	for _, offset := range committed[s.topic] {
		original = min(original, cmp.Or(noteOf(&offset.Metadata).Partitions, original))
	}
	for number := range starts {
		if number >= original {
			starts[number] = -1
		}
	}
	return starts, err
}

// release stops some partitions, or all for nil. If they are still the session's, it commits how far they have come.
func (s *session) release(numbers []int32, stillOwned bool) {
	var stopping sync.WaitGroup
	s.mu.Lock()
	for number, p := range s.partitions {
		if numbers == nil || slices.Contains(numbers, number) {
			delete(s.partitions, number)
			stopping.Go(func() { p.release(stillOwned) })
		}
	}
	s.mu.Unlock()
	stopping.Wait()
}
