package consumer

import (
	"errors"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
)

// pollBytes is how much is unpacked for one poll.
const pollBytes = 8 << 20

var errRationed = errors.New("enough has been unpacked for one poll")

// A ration bounds what the client unpacks between two polls. Kafka's limits count compressed bytes, and a few of those can
// stand for gigabytes. The client fetches again from a batch that it could not unpack.
type ration struct {
	kgo.Decompressor
	mu          sync.Mutex
	total       int
	byPartition map[int32]int
	// enough says that the partition of the last batch has had its share. The next batch is most likely of the same.
	enough bool
}

func (r *ration) Decompress(packed []byte, codec kgo.CompressionCodecType) ([]byte, error) {
	r.mu.Lock()
	refused := r.enough || r.total >= pollBytes
	r.enough = false
	r.mu.Unlock()
	if refused {
		return nil, errRationed
	}
	return r.Decompressor.Decompress(packed, codec)
}

func (r *ration) OnFetchBatchRead(_ kgo.BrokerMetadata, _ string, partition int32, batch kgo.FetchBatchMetrics) {
	if batch.NumRecords == 0 || batch.CompressionType == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	size := batch.UncompressedBytes + batch.NumRecords*recordBytes
	r.total += size
	r.byPartition[partition] += size
	r.enough = r.byPartition[partition] >= partitionBytes/2
}

func (r *ration) renew() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total = 0
	r.enough = false
	clear(r.byPartition)
}
