package s3

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"
)

// The problem: a primary learns of a promotion by asking for a file. After a link has failed silently, the connections of that
// time may stay dead although new ones work, and a request waits on one of those until its timeout.
//
// The rule: while the first request has no answer, the question is repeated on new connections. The first goes on meanwhile,
// since the storage may only be slow.
const askAgainEvery, askAgainWithin = time.Second, 5 * time.Second

func (p place) Has(name string) (found bool, err error) {
	key := p.key(name)
	err = p.request(key, func(ctx context.Context) error {
		answers := make(chan error)
		pass := func(answer error) {
			select {
			case answers <- answer:
			case <-ctx.Done():
			}
		}
		go func() {
			_, err := p.stat(ctx, p.client, key)
			pass(err)
		}()
		for again := time.Tick(askAgainEvery); ; {
			select {
			case answer := <-answers:
				return answer
			case <-ctx.Done():
				return ctx.Err()
			case <-again:
				go p.askAgain(ctx, key, pass)
			}
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// askAgain passes on no failure, since the first request may yet succeed.
func (p place) askAgain(ctx context.Context, key string, pass func(error)) {
	ctx, cancel := context.WithTimeout(ctx, askAgainWithin)
	defer cancel()
	if _, err := p.stat(ctx, p.unpooled, key); err == nil || errors.Is(err, fs.ErrNotExist) {
		pass(err)
	}
}

func (p place) stat(ctx context.Context, client minio.Core, key string) (minio.ObjectInfo, error) {
	object, err := client.StatObject(ctx, p.bucket, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return object, err
}
