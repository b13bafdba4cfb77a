package outbound

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/variables"
)

func TestAnAttemptDoesNotTakeTheConnectionOnWhichTheLastTimedOut(t *testing.T) {
	t.Parallel()
	var first sync.Once
	var silent string
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		first.Do(func() { silent = r.RemoteAddr })
		if r.RemoteAddr == silent {
			<-r.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	hosts, err := guard.ParseHosts([]string{server.Listener.Addr().String()})
	require.NoError(t, err)
	w := newWeb(hosts, 1<<10, &connections{jobs: 1, tls: &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}})
	defer w.close()
	attempt := func(seconds int) error {
		inputs := map[string]any{"url": server.URL, "method": "GET", "readTimeoutInSeconds": seconds}
		task := &connector.Task{Inputs: map[string]connector.Setting{"url": {}, "method": {}, "readTimeoutInSeconds": {}}}
		_, err := w.call(t.Context(), &call{Task: task, scope: guard.Job{Variables: variables.IndexOf(inbound.JSON(inputs))}, secrets: guard.Secrets{}.Use()})
		return err
	}
	require.ErrorContains(t, attempt(1), "no whole reply came within 1s")
	require.NoError(t, attempt(30))
}
