package console

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func get(path, cachedTag string) *httptest.ResponseRecorder {
	var mux http.ServeMux
	Mount(func(pattern string, serve http.HandlerFunc) { mux.Handle(pattern, serve) })
	req := httptest.NewRequest("GET", path, nil)
	reply := httptest.NewRecorder()
	req.Header.Set("If-None-Match", cachedTag)
	mux.ServeHTTP(reply, req)
	return reply
}

func TestThePageNeedsOnlyWhatIsEmbedded(t *testing.T) {
	page := get("/", "")
	require.Contains(t, page.Header().Get("Content-Security-Policy"), "default-src 'self'")
	needs := regexp.MustCompile(`<(?:link|script) .*(?:href|src)="(.*?)"`).FindAllStringSubmatch(page.Body.String(), -1)
	require.NotEmpty(t, needs)
	for _, need := range needs {
		require.Equal(t, http.StatusOK, get("/"+need[1], "").Code, need[1])
	}
}

func TestABrowserKeepsAFileUntilItChanges(t *testing.T) {
	tag := get("/console/app.js", "").Header().Get("ETag")
	require.Equal(t, http.StatusNotModified, get("/console/app.js", tag).Code)
	require.Equal(t, http.StatusOK, get("/console/style.css", tag).Code)
}
