package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"hash"
	"io"
	"net/http"
	"slices"
	"time"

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
	// sum is that of the buffer. Hashing a whole part at once would hold up the requests of a node with one core.
	sum hash.Hash
	// id is empty until the first part is sent. A file that fits in one is sent in a single request.
	id    string
	parts []minio.CompletePart
}

func (p place) Create(name string, _ uint64) (backup.Upload, error) {
	return &upload{place: p, key: p.key(name), sum: md5.New()}, nil
}

func (u *upload) Write(data []byte) (int, error) {
	if len(u.buffer)+len(data) > cap(u.buffer) {
		u.buffer = slices.Grow(u.buffer, len(u.buffer)+len(data)) // Doubling copies less than append would.
	}
	u.buffer = append(u.buffer, data...)
	u.sum.Write(data)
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
	part, err := u.client.PutObjectPart(ctx, u.bucket, u.key, u.id, number, u.body(), int64(len(u.buffer)), minio.PutObjectPartOptions{Md5Base64: u.checksum()})
	if err != nil {
		return err
	}
	u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
	u.buffer = u.buffer[:0]
	u.sum.Reset()
	return nil
}

// checksum returns the buffer's Content-MD5, without which a bucket with Object Lock refuses it.
func (u *upload) checksum() string {
	return base64.StdEncoding.EncodeToString(u.sum.Sum(nil))
}

func (u *upload) body() io.Reader { return &pausingReader{ReadSeeker: bytes.NewReader(u.buffer)} }

// Signing and sending bytesPerPause takes about half a millisecond.
const bytesPerPause, sendingPause = 256 << 10, 2 * time.Millisecond

// A pausingReader lets the node turn to its requests while a part is sent. A fast network would never make the sender wait.
type pausingReader struct {
	io.ReadSeeker
	sincePause int
}

func (r *pausingReader) Read(into []byte) (int, error) {
	if r.sincePause >= bytesPerPause {
		r.sincePause = 0
		time.Sleep(sendingPause)
	}
	n, err := r.ReadSeeker.Read(into)
	r.sincePause += n
	return n, err
}

// Commit first looks for the object, because some storage ignores the condition on a write.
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

// complete makes the object appear, unless another writer's has.
func (u *upload) complete(ctx context.Context) error {
	if u.id != "" && len(u.buffer) > 0 {
		if err := u.sendPart(ctx); err != nil {
			return err
		}
	}
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	switch err := u.put(ctx, ifAbsent); minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed:
		u.Abort()
		return nil
	case http.StatusConflict: // Another write was under way.
		return u.find(ctx)
	case http.StatusNotImplemented:
		return u.put(ctx, minio.PutObjectOptions{})
	default:
		return err
	}
}

func (u *upload) put(ctx context.Context, options minio.PutObjectOptions) (err error) {
	if u.id == "" {
		_, err = u.client.PutObject(ctx, u.bucket, u.key, u.body(), int64(len(u.buffer)), u.checksum(), "", options)
	} else {
		_, err = u.client.CompleteMultipartUpload(ctx, u.bucket, u.key, u.id, u.parts, options)
	}
	return err
}

func (u *upload) Abort() {
	if u.id != "" {
		// Parts that stay are never read, and a lifecycle rule of the bucket can remove them.
		_ = u.request(u.key, func(ctx context.Context) error { return u.client.AbortMultipartUpload(ctx, u.bucket, u.key, u.id) })
	}
}
