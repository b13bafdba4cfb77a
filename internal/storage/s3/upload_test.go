package s3

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnObjectIsWrittenUnlessItIsSeenToExist(t *testing.T) {
	for status, wanted := range map[int]int32{http.StatusOK: 0, http.StatusNotFound: 1, http.StatusForbidden: 1} {
		var puts atomic.Int32
		place := servedBy(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				puts.Add(1)
				return
			}
			w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
			w.WriteHeader(status)
		})
		upload, err := place.Create("part", 1)
		require.NoError(t, err)
		_, err = upload.Write([]byte("rows"))
		require.NoError(t, err)
		require.NoError(t, upload.Commit())
		require.Equal(t, wanted, puts.Load(), "after status %d", status)
	}
}
