// Package s3 keeps backups and documents in a bucket of Amazon S3, or of any storage with the same API.
package s3

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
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
	// unpooled opens a connection for each request.
	client, unpooled minio.Core
	bucket, prefix   string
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
	secure := endpoint.Scheme == "https"
	transport, err := trusting(os.Getenv("AWS_CA_BUNDLE"), secure)
	if err != nil {
		return place{}, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	creds := credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials), new(credentials.IAM)})
	over := func(t *http.Transport) (*minio.Core, error) {
		return minio.NewCore(endpoint.Host, &minio.Options{Secure: secure, Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), Transport: t, Creds: creds})
	}
	once := transport.Clone()
	once.DisableKeepAlives = true
	client, err := over(transport)
	unpooled, unpooledErr := over(once)
	if err := cmp.Or(err, unpooledErr); err != nil {
		return place{}, fmt.Errorf("%s: %w", name, err)
	}
	return place{*client, *unpooled, bucket, strings.Trim(prefix, "/")}, nil
}

// trusting returns a transport that trusts only the certificates in a file. Without a file it returns the default one.
func trusting(bundle string, secure bool) (*http.Transport, error) {
	if bundle == "" {
		return minio.DefaultTransport(secure)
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

func (p place) Sub(name string) backup.Place {
	p.prefix = p.key(name)
	return p
}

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

func (p place) Remove(name string) error {
	return p.request(p.key(name), func(ctx context.Context) error {
		return p.client.RemoveObject(ctx, p.bucket, p.key(name), minio.RemoveObjectOptions{})
	})
}
