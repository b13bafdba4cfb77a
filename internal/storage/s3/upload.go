package s3

import (
	"bytes"
	"context"

	"github.com/minio/minio-go/v7"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

// An object has at most 10,000 parts, each but the last of at least 5 MiB. Parts grow by firstPartBytes after
// every partsPerSize of them. So a small shard takes little memory, and a file can reach 429 GiB.
const firstPartBytes, partsPerSize = 8 << 20, 1000

// An upload holds one part in memory, and sends it when it is full. The object appears only with Commit.
type upload struct {
	place
	key    string
	buffer []byte
	// id is empty until the first part is sent. A file that fits in one is sent in a single request.
	id    string
	parts []minio.CompletePart
}

func (p place) Create(name string, _ uint64) (backup.Upload, error) {
	return &upload{place: p, key: p.key(name)}, nil
}

func (u *upload) Write(data []byte) (int, error) {
	u.buffer = append(u.buffer, data...)
	if len(u.buffer) < firstPartBytes*(1+len(u.parts)/partsPerSize) {
		return len(data), nil
	}
	return len(data), u.request(u.key, u.sendPart)
}

func (u *upload) sendPart(ctx context.Context) (err error) {
	if u.id == "" {
		u.id, err = u.client.NewMultipartUpload(ctx, u.bucket, u.key, minio.PutObjectOptions{})
		if err != nil {
			return err
		}
	}
	number := len(u.parts) + 1
	part, err := u.client.PutObjectPart(ctx, u.bucket, u.key, u.id, number, bytes.NewReader(u.buffer), int64(len(u.buffer)), minio.PutObjectPartOptions{})
	if err != nil {
		return err
	}
	u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
	u.buffer = u.buffer[:0]
	return nil
}

func (u *upload) Commit() error {
	if u.request(u.key, u.find) == nil { // Any error counts as absence, since a node may be allowed to write only.
		u.Abort()
		return nil
	}
	err := u.request(u.key, u.complete)
	if err != nil {
		u.Abort()
	}
	return err
}

func (u *upload) find(ctx context.Context) error {
	_, err := u.client.StatObject(ctx, u.bucket, u.key, minio.StatObjectOptions{})
	return err
}

func (u *upload) complete(ctx context.Context) error {
	if u.id == "" {
		_, err := u.client.PutObject(ctx, u.bucket, u.key, bytes.NewReader(u.buffer), int64(len(u.buffer)), "", "", minio.PutObjectOptions{})
		return err
	}
	if len(u.buffer) > 0 {
		if err := u.sendPart(ctx); err != nil {
			return err
		}
	}
	_, err := u.client.CompleteMultipartUpload(ctx, u.bucket, u.key, u.id, u.parts, minio.PutObjectOptions{})
	return err
}

func (u *upload) Abort() {
	if u.id != "" {
		// Parts that stay are never read, and a lifecycle rule of the bucket can remove them.
		_ = u.request(u.key, func(ctx context.Context) error { return u.client.AbortMultipartUpload(ctx, u.bucket, u.key, u.id) })
	}
}
