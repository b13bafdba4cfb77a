package s3

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/minio/minio-go/v7"
)

// Objects is a prefix in a bucket whose objects are written and read in one request each, with a few small buffers.
type Objects struct{ place }

// ObjectsAt is like At.
func ObjectsAt(name string) (Objects, error) {
	p, err := placeAt(name)
	return Objects{p}, err
}

// Put reads the content twice, because a bucket with Object Lock wants its checksum first.
func (o Objects) Put(ctx context.Context, name string, content *io.SectionReader) error {
	sum := md5.New()
	if _, err := io.Copy(sum, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	_, err := o.client.PutObject(ctx, o.bucket, o.key(name), content, content.Size(), base64.StdEncoding.EncodeToString(sum.Sum(nil)), "", minio.PutObjectOptions{})
	return o.about(name, err)
}

// Open returns fs.ErrNotExist if the bucket is there and the object is not.
func (o Objects) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := o.client.GetObject(ctx, o.bucket, o.key(name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return body, o.about(name, err)
}

// Remove succeeds for a missing object too.
func (o Objects) Remove(ctx context.Context, name string) error {
	return o.about(name, o.client.RemoveObject(ctx, o.bucket, o.key(name), minio.RemoveObjectOptions{}))
}

// List returns the objects whose names begin with a prefix.
func (o Objects) List(ctx context.Context, prefix string) (names []string, _ error) {
	for object := range o.client.ListObjectsIter(ctx, o.bucket, minio.ListObjectsOptions{Prefix: o.key(prefix)}) {
		if object.Err != nil {
			return nil, o.about(prefix, object.Err)
		}
		names = append(names, path.Base(object.Key))
	}
	return names, o.about(prefix, ctx.Err())
}

// Mount is always the same, since a bucket is not mounted.
func (Objects) Mount(context.Context) (uint64, error) { return 0, nil }

func (o Objects) about(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s/%s: %w", o, name, err)
	}
	return nil
}
