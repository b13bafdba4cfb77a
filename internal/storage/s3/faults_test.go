package s3

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/storage/backup"
)

func servedBy(t *testing.T, handler http.HandlerFunc) backup.Place {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "nowhere", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
		t.Setenv(name, value)
	}
	place, err := At("s3://backups/prefix")
	require.NoError(t, err)
	return place
}

func TestUploadsHaveChecksumsAndYieldToAnEarlierWriter(t *testing.T) {
	for _, size := range []int{10, firstPartBytes + 10} {
		var refused atomic.Int32
		place := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPut {
				assert.NotEmpty(t, r.Header.Get("Content-MD5"))
			}
			switch {
			case r.Method == http.MethodHead:
				w.WriteHeader(http.StatusForbidden)
			case r.URL.Query().Has("uploads"):
				fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case r.Header.Get("If-None-Match") == "*":
				refused.Add(1)
				w.WriteHeader(http.StatusPreconditionFailed)
			}
		})
		upload, err := place.Create("part", 1)
		require.NoError(t, err)
		_, err = upload.Write(make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, upload.Commit())
		require.EqualValues(t, 1, refused.Load(), "with %d bytes", size)
	}
}

// A breakingWriter sends only the first bytes of a body.
type breakingWriter struct {
	http.ResponseWriter
	bytes int
}

func (w breakingWriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(data[:min(len(data), w.bytes)])
}

func TestADownloadThatBreaksOffGoesOnOrNamesTheCause(t *testing.T) {
	const object = "the rows of a shard"
	breakingAfter := func(bytes int) backup.Place {
		return servedBy(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(breakingWriter{w, bytes}, r, "", time.Unix(1e9, 0), strings.NewReader(object))
		})
	}
	file, err := breakingAfter(3).Open("part")
	require.NoError(t, err)
	whole, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, object, string(whole))

	_, err = backup.Open(breakingAfter(0))
	require.ErrorContains(t, err, "broke off")
}

func TestAFileIsFoundAlthoughThePooledConnectionsAreDead(t *testing.T) {
	const connections = 4
	var pooled sync.Map
	var stalled atomic.Int32
	var all sync.WaitGroup
	all.Add(connections)
	place := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "earlier") {
			pooled.Store(r.RemoteAddr, true)
			all.Done()
			all.Wait()
		} else if _, isDead := pooled.Load(r.RemoteAddr); isDead {
			assert.EqualValues(t, 1, stalled.Add(1), "a repeat has taken a pooled connection")
			<-r.Context().Done()
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("a claim"))
	})
	var earlier sync.WaitGroup
	for range connections {
		earlier.Go(func() {
			_, err := place.Open("earlier")
			assert.NoError(t, err)
		})
	}
	earlier.Wait()
	found, err := place.Has("promoted")
	require.NoError(t, err)
	require.True(t, found)
}

func TestASlowAnswerCountsAlthoughItsRepeatsAreRefused(t *testing.T) {
	var asked atomic.Int32
	repeated := make(chan struct{})
	place := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
		switch asked.Add(1) {
		case 1:
			select {
			case <-repeated:
			case <-r.Context().Done():
			}
			http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("a claim"))
			return
		case 3:
			close(repeated)
		}
		w.WriteHeader(http.StatusForbidden)
	})
	found, err := place.Has("promoted")
	require.NoError(t, err)
	require.True(t, found)
}

func TestManyOpenDownloadsShareTheirMemory(t *testing.T) {
	const files = 100
	object := make([]byte, 2*maxRangeBytes)
	place := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(object))
	})
	open := func() *download {
		file, err := place.Open("part")
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, file, 1)
		require.NoError(t, err)
		return file.(*download)
	}
	heldLater := func(d *download) int {
		_, err := io.CopyN(io.Discard, d, minRangeBytes)
		require.NoError(t, err)
		return len(d.buffer) + 1
	}
	var all []*download
	for range files {
		all = append(all, open())
	}
	held := 0
	for _, d := range all {
		held += heldLater(d)
	}
	require.LessOrEqual(t, held, rangesBytes)
	for _, d := range all {
		require.NoError(t, d.Close())
	}
	alone := open()
	defer alone.Close()
	require.Equal(t, maxRangeBytes, heldLater(alone))
}
