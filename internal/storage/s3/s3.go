// Package s3 keeps backups and documents in a bucket of Amazon S3, or of any storage with the same API.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

// Scheme begins the name of a place in a bucket.
const Scheme = "s3://"

// requestTimeout bounds a request with its retries. It is shorter than the time after which a shard gives up on its part.
const requestTimeout = 50 * time.Second

// place is a prefix in a bucket. The prefix has no slash at either end.
type place struct {
	client         minio.Core
	bucket, prefix string
}

// At returns the place that a name such as s3://bucket/prefix stands for. It sends no request.
//
// It reads the variables that Amazon's tools do: AWS_ENDPOINT_URL, AWS_REGION or AWS_DEFAULT_REGION, AWS_CA_BUNDLE, and those of the credentials.
// Without the latter it tries the file of credentials, and then the role of the machine or the pod.
func At(name string) (backup.Place, error) {
	p, err := placeAt(name)
	if err != nil {
		return nil, err
	}
	return p, nil
}

func placeAt(name string) (place, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(name, Scheme), "/")
	if bucket == "" {
		return place{}, fmt.Errorf("%q names no bucket: write it as %sBUCKET/PREFIX", name, Scheme)
	}
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return place{}, fmt.Errorf("AWS_ENDPOINT_URL is %q: give a URL such as https://storage.example.com", address)
	}
	if strings.Trim(endpoint.Path, "/") != "" {
		return place{}, fmt.Errorf("AWS_ENDPOINT_URL is %q, but storage under a path is not supported: give a URL that ends with the host", address)
	}
	transport, err := trusting(os.Getenv("AWS_CA_BUNDLE"))
	if err != nil {
		return place{}, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: transport,
		Creds: credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials), new(credentials.IAM)}),
	})
	if err != nil {
		return place{}, fmt.Errorf("%s: %w", name, err)
	}
	return place{*client, bucket, strings.Trim(prefix, "/")}, nil
}

// trusting returns a transport that trusts only the certificates in a file. Without a file it returns nil, for the default one.
func trusting(bundle string) (http.RoundTripper, error) {
	if bundle == "" {
		return nil, nil
	}
	certificates, err := os.ReadFile(bundle)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s has no certificate in PEM", bundle)
	}
	return transport, nil
}

func (p place) Sub(name string) backup.Place { return place{p.client, p.bucket, p.key(name)} }

func (p place) key(name string) string { return path.Join(p.prefix, name) }

func (p place) String() string { return Scheme + path.Join(p.bucket, p.prefix) }

// request runs a request about a key, and names the key in its error.
func (p place) request(key string, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return p.naming(key, send(ctx))
}

func (p place) naming(key string, err error) error {
	if err == nil {
		return nil
	}
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusForbidden || status == http.StatusMethodNotAllowed {
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return fmt.Errorf("%s%s/%s: %w", Scheme, p.bucket, key, err)
}

func (p place) List(before string) (names []string, err error) {
	err = p.list("", func(name string) bool {
		goesOn := before == "" || name < before // Objects come in order.
		if goesOn {
			names = append(names, name)
		}
		return goesOn
	})
	return names, err
}

// pageNames is how many names S3 lists at once.
const pageNames = 1000

func (p place) ListAfter(after string) (names []string, more bool, err error) {
	err = p.list(after, func(name string) bool {
		names = append(names, name)
		more = len(names) == pageNames
		return !more
	})
	return names, more, err
}

// list visits names for as long as it is told to. Each page has its own timeout, since there may be thousands.
func (p place) list(after string, visit func(name string) bool) error {
	prefix := strings.TrimPrefix(p.prefix+"/", "/")
	options := minio.ListObjectsOptions{Prefix: prefix}
	if after != "" {
		options.StartAfter = prefix + after
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	timeout := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	for object := range p.client.ListObjectsIter(ctx, p.bucket, options) {
		if object.Err != nil {
			return p.naming(prefix, cmp.Or(context.Cause(ctx), object.Err))
		}
		if !visit(strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/")) {
			return nil
		}
		timeout.Reset(requestTimeout)
	}
	return p.naming(prefix, context.Cause(ctx))
}

func (p place) Has(name string) (bool, error) {
	_, err := p.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (p place) Remove(name string) error {
	return p.request(p.key(name), func(ctx context.Context) error {
		return p.client.RemoveObject(ctx, p.bucket, p.key(name), minio.RemoveObjectOptions{})
	})
}

func (p place) Open(name string) (io.ReadCloser, error) {
	d := &download{place: p, key: p.key(name)}
	return d, p.request(d.key, func(ctx context.Context) (err error) {
		d.object, err = p.client.StatObject(ctx, p.bucket, d.key, minio.StatObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return fs.ErrNotExist
		}
		return err
	})
}

// rangeBytes is how much a download asks for at once. A restore has dozens open for each shard.
const rangeBytes = 2 << 20

// A download reads an object range by range. So each request has a timeout, however slowly the reader goes.
type download struct {
	place
	key    string
	object minio.ObjectInfo
	// fetched counts the bytes that have been put in the buffer.
	fetched int64
	buffer  bytes.Buffer
}

func (d *download) Read(into []byte) (int, error) {
	if d.buffer.Len() == 0 && d.fetched < d.object.Size {
		if err := d.request(d.key, d.fill); err != nil {
			return 0, err
		}
	}
	return d.buffer.Read(into)
}

// fill puts some bytes in the buffer. The client repeats a request that fails, but not one whose body breaks off.
func (d *download) fill(ctx context.Context) error {
	const attempts, pause = 5, 100 * time.Millisecond
	for attempt := 1; ; attempt++ {
		body, size, err := d.nextRange(ctx)
		if err != nil {
			return err
		}
		n, err := io.CopyN(&d.buffer, body, size)
		_ = body.Close()
		d.fetched += n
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
	size = min(rangeBytes, d.object.Size-d.fetched)
	var options minio.GetObjectOptions
	if err := cmp.Or(options.SetRange(d.fetched, d.fetched+size-1), options.SetMatchETag(d.object.ETag)); err != nil {
		return nil, 0, err
	}
	body, _, _, err = d.client.GetObject(ctx, d.bucket, d.key, options)
	return body, size, err
}

func (d *download) Close() error { return nil }
