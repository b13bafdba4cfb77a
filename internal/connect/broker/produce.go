package broker

import (
	"context"
	"errors"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// ProducerOptions are for a client that is given to Produce. Its caller repeats what has failed, so a record
// may be given up while it is on its way.
func ProducerOptions() []kgo.Opt {
	return []kgo.Opt{kgo.AllowAutoTopicCreation(), kgo.AllowIdempotentProduceCancellation()}
}

// CloseWith closes a producer when its own context ends, because only that ends the wait for the records that it still has.
// The result closes it sooner, and returns once it is closed.
func CloseWith(ctx context.Context, c *kgo.Client) (closeNow func()) {
	closeOnce := sync.OnceFunc(c.Close)
	stop := context.AfterFunc(ctx, closeOnce)
	return func() {
		stop()
		closeOnce()
	}
}

// Produce writes one record, and returns once all replicas that are in sync have it.
func Produce(ctx context.Context, c *kgo.Client, record *kgo.Record) error {
	err := c.ProduceSync(ctx, record).FirstErr()
	if errors.Is(err, kerr.UnknownTopicID) {
		c.PurgeTopicsFromProducing(record.Topic) // It was made again, and the client would hold to the one that is gone.
	}
	return err
}
