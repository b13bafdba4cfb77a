package s3

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

func (p place) Open(name string) (io.ReadCloser, error) {
	d := &download{place: p, key: p.key(name)}
	return d, p.request(d.key, func(ctx context.Context) (err error) {
		d.object, err = p.stat(ctx, p.client, d.key)
		return err
	})
}

// The problem: a restore merges up to a hundred files for each shard, and each download holds the range that it has fetched last.
//
// The rule: the downloads of a process share rangesBytes by the sizes of their objects, since a merge reads them at those rates.
// The first range is the smallest, because the other files are not open yet.
const minRangeBytes, maxRangeBytes, rangesBytes = 64 << 10, 2 << 20, 16 << 20

// downloading is the size of all objects that have been read from and not yet closed.
var downloading atomic.Int64

// A download reads an object range by range. So each request has a timeout, however slowly the reader goes.
type download struct {
	place
	key    string
	object minio.ObjectInfo
	// fetched counts the bytes that have been put in the buffer.
	fetched int64
	// buffer is what is left of the last range.
	buffer []byte
	// counted is what the download has added to downloading.
	counted atomic.Int64
}

func (d *download) Read(into []byte) (int, error) {
	if len(d.buffer) == 0 {
		if d.fetched == d.object.Size {
			return 0, io.EOF
		}
		if err := d.request(d.key, d.fill); err != nil {
			return 0, err
		}
	}
	n := copy(into, d.buffer)
	d.buffer = d.buffer[n:]
	return n, nil
}

// fill puts some bytes in the buffer. The client repeats a request that fails, but not one whose body breaks off.
func (d *download) fill(ctx context.Context) error {
	const attempts, pause = 5, 100 * time.Millisecond
	for attempt := 1; ; attempt++ {
		body, size, err := d.nextRange(ctx)
		if err != nil {
			return err
		}
		buffer := make([]byte, size)
		n, err := io.ReadFull(body, buffer)
		_ = body.Close()
		d.buffer = buffer[:n]
		d.fetched += int64(n)
		if n > 0 {
			return nil // The next range begins with whatever is missing.
		}
		if attempt == attempts {
			return fmt.Errorf("the download broke off %d times at byte %d: %w", attempts, d.fetched, err)
		}
		time.Sleep(pause * time.Duration(attempt))
	}
}

func (d *download) nextRange(ctx context.Context) (body io.ReadCloser, size int64, err error) {
	size = min(d.share(), d.object.Size-d.fetched)
	var options minio.GetObjectOptions
	if err := cmp.Or(options.SetRange(d.fetched, d.fetched+size-1), options.SetMatchETag(d.object.ETag)); err != nil {
		return nil, 0, err
	}
	body, _, _, err = d.client.GetObject(ctx, d.bucket, d.key, options)
	return body, size, err
}

// share returns how much the download may ask for at once.
func (d *download) share() int64 {
	if d.counted.CompareAndSwap(0, d.object.Size) {
		downloading.Add(d.object.Size)
		return minRangeBytes
	}
	part := float64(d.object.Size) / float64(max(downloading.Load(), d.object.Size))
	return min(max(int64(part*rangesBytes), minRangeBytes), maxRangeBytes)
}

func (d *download) Close() error {
	downloading.Add(-d.counted.Swap(0))
	return nil
}
