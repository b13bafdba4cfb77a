package rest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// pagedSearches each read several pages for one reply.
var pagedSearches = []string{`{"sort":[{"field":"value"}],"page":{"limit":1}}`, `{"page":{"from":6,"limit":1}}`}

const pageBytes = 500 << 10

// manyPages has ten pages with one large variable each. It tells asked the number of each.
func manyPages(asked func(page int)) api.Backend {
	page := 0
	return gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
		page++
		asked(page)
		resp := gatewaytest.Sample(req)
		found := resp.GetFound()
		found.Coverage = new(api.Coverage)
		found.Items = found.Items[:1]
		found.Items[0].Place = &api.Place{StartedAt: int64(page), Key: gatewaytest.Key}
		found.Items[0].Variable.Value = fmt.Appendf(nil, "%q", strings.Repeat("x", pageBytes))
		found.Next = nil
		if page < 10 {
			found.Next = &api.Place{StartedAt: int64(page + 1), Key: gatewaytest.Key}
		}
		done(resp)
	})
}

func statusOfSearch(ctx context.Context, engine api.Backend, body string) (status int) {
	return answer(New(engine), newRequest(http.MethodPost, "/v2/variables/search?truncateValues=false", body).WithContext(ctx)).Code
}

func TestASearchReadsNoFurtherPageOnceItsClientHasGone(t *testing.T) {
	for _, body := range pagedSearches {
		ctx, leave := context.WithCancel(t.Context())
		pages := 0
		statusOfSearch(ctx, manyPages(func(page int) {
			pages = page
			leave()
		}), body)
		require.Equal(t, 1, pages, body)
	}
}

func TestASearchIsRefusedBeforeAPageForWhichThereIsNoRoom(t *testing.T) {
	for _, body := range pagedSearches {
		pool := memory.NewPool(20*pageBytes, 1)
		require.True(t, pool.Open(func() {}).Admit(9*pageBytes))
		pages := 0
		status := statusOfSearch(memory.WithAccount(t.Context(), pool.Open(func() {})), manyPages(func(page int) { pages = page }), body)
		require.Equal(t, http.StatusServiceUnavailable, status, body)
		require.Equal(t, 1, pages, body)
	}
}

func TestASearchPaysOnlyForThePagesThatItKeeps(t *testing.T) {
	for _, body := range pagedSearches {
		pool := memory.NewPool(18*pageBytes, 1)
		require.Equal(t, http.StatusOK, statusOfSearch(memory.WithAccount(t.Context(), pool.Open(func() {})), manyPages(func(int) {}), body), body)
		used, evictions := pool.Stats()
		require.Zero(t, evictions, body)
		require.InDelta(t, 2*pageBytes, used, pageBytes/10, body)
	}
}

func TestAllOfAnUploadButItsFilesIsBoundedAndAdmitted(t *testing.T) {
	upload := func(poolBytes, files, nameBytes int) (status, unread int) {
		part := "--part\nContent-Disposition: form-data; name=files; filename=" + strings.Repeat("n", nameBytes) + "\n\n\n"
		r := newRequest(http.MethodPost, documentBatchPath, strings.Repeat(part, files)+"--part--")
		ctx := memory.WithAccount(t.Context(), memory.NewPool(poolBytes, 1).Open(func() {}))
		h := withStore(t, new(gatewaytest.Script))
		h.documents.MaxBytes = 10 << 20
		status = answer(h, r.WithContext(ctx)).Code
		unread, _ = r.Body.Read(make([]byte, r.ContentLength))
		return status, unread
	}
	status, unread := upload(1<<20, 9, 100<<10)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Greater(t, unread, 500<<10)
	status, unread = upload(1<<30, 4, 2<<20)
	require.Equal(t, http.StatusRequestEntityTooLarge, status)
	require.Greater(t, unread, 6<<20)
}
