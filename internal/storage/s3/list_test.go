package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// slowPages is a bucket with some full pages of names, each of which takes a while.
type slowPages struct {
	pages int
	takes time.Duration
}

func (s slowPages) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(s.takes):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	page, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
	var body strings.Builder
	fmt.Fprintf(&body, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", page+1 < s.pages, page+1)
	for n := range pageNames {
		fmt.Fprintf(&body, "<Contents><Key>%06d</Key></Contents>", page*pageNames+n)
	}
	body.WriteString("</ListBucketResult>")
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body.String())), Request: r}, nil
}

func TestEachPageOfAListingHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := func(takes time.Duration) place {
			client, err := minio.NewCore("storage.invalid", &minio.Options{Region: "nowhere", Transport: slowPages{3, takes}})
			require.NoError(t, err)
			return place{client: *client, bucket: "backups"}
		}
		names, err := bucket(requestTimeout - time.Second).List("")
		require.NoError(t, err)
		require.Len(t, names, 3*pageNames)

		began := time.Now()
		names, more, err := bucket(time.Second).ListAfter("")
		require.NoError(t, err)
		require.True(t, more)
		require.Len(t, names, pageNames)
		require.Equal(t, time.Second, time.Since(began), "it takes one request")

		_, err = bucket(requestTimeout + time.Second).List("")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
