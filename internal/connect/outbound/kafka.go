package outbound

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/millrace-io/millrace/internal/connect/broker"
	"github.com/millrace-io/millrace/internal/connect/guard"
)

// idleProducers bounds the clients that are kept, since variables can name ever new brokers or users.
const idleProducers = 16

// producers has a Kafka client for each connection that jobs ask for.
type producers struct {
	hosts guard.Hosts
	mu    sync.Mutex
	open  map[string]*producer
}

type producer struct {
	*kgo.Client
	users       int
	hasAnswered atomic.Bool
}

func (p *producers) send(ctx context.Context, c *call) ([]byte, error) {
	var in struct {
		broker.Settings
		Headers map[string]guard.Word
		Message struct{ Key, Value json.RawMessage }
	}
	if err := c.secrets.Inputs(c.Inputs, c.scope, &in); err != nil {
		return nil, err
	}
	record := &kgo.Record{Topic: string(in.Topic.TopicName), Key: bytesOf(in.Message.Key), Value: bytesOf(in.Message.Value)}
	if record.Value == nil {
		return nil, errors.New("message.value is null, which would delete the key from a compacted topic: give it a value")
	}
	for _, name := range slices.Sorted(maps.Keys(in.Headers)) {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: name, Value: []byte(in.Headers[name])})
	}
	if in.Headers[idempotencyHeader] == "" {
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: idempotencyHeader, Value: []byte(c.idempotencyKey())})
	}
	through, err := p.acquire(in.Settings)
	if err != nil {
		return nil, err
	}
	defer p.release(through)
	if err := through.checkLogin(ctx); err != nil {
		return nil, err
	}
	if err := broker.Produce(ctx, through.Client, record); err != nil {
		return nil, fmt.Errorf("cannot write to the topic %.250q: %w", record.Topic, err)
	}
	return json.Marshal(map[string]any{"topic": record.Topic, "partition": record.Partition, "offset": record.Offset, "timestamp": record.Timestamp.UnixMilli()})
}

// checkLogin fails at once for a wrong password, which a write would try until its time is up. It leaves any
// other failure to the write, since that may pass.
func (p *producer) checkLogin(ctx context.Context) error {
	if p.hasAnswered.Load() {
		return nil
	}
	err := p.Ping(ctx)
	p.hasAnswered.Store(err == nil)
	if errors.Is(err, kerr.SaslAuthenticationFailed) {
		return err
	}
	return nil
}

// bytesOf returns a string as it is, null as nil, and any other value as JSON.
func bytesOf(value json.RawMessage) []byte {
	if text, isString := guard.Text(value); isString || text != "" {
		return []byte(text)
	}
	return nil
}

func (p *producers) acquire(settings broker.Settings) (*producer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	connection := settings.Connection()
	if p.open[connection] == nil {
		options, err := settings.Options(p.hosts.Check)
		if err != nil {
			return nil, err
		}
		c, err := kgo.NewClient(append(options, broker.ProducerOptions()...)...)
		if err != nil {
			return nil, err
		}
		p.closeIdle(idleProducers)
		p.open[connection] = &producer{Client: c}
	}
	p.open[connection].users++
	return p.open[connection], nil
}

func (p *producers) release(used *producer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	used.users--
}

func (p *producers) closeIdle(keep int) {
	for connection, idle := range p.open {
		if idle.users == 0 && len(p.open) > keep {
			idle.Close()
			delete(p.open, connection)
		}
	}
}

// close is called once all jobs have ended.
func (p *producers) close() { p.closeIdle(0) }
