package broker

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// ProducerOptions are for a client that is given to Produce. Its caller repeats what has failed, so a record
// may be given up while it is on its way.
func ProducerOptions() []kgo.Opt {
	return []kgo.Opt{kgo.AllowAutoTopicCreation(), kgo.AllowIdempotentProduceCancellation()}
}

// Produce writes one record, and returns once all replicas that are in sync have it.
func Produce(ctx context.Context, c *kgo.Client, record *kgo.Record) error {
	err := c.ProduceSync(ctx, record).FirstErr()
	if errors.Is(err, kerr.UnknownTopicID) {
		c.PurgeTopicsFromProducing(record.Topic) // It was made again, and the client would hold to the one that is gone.
	}
	return err
}
