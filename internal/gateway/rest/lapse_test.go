package rest

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A lapsingBody ends its request's credential as it is read.
type lapsingBody struct {
	io.Reader
	end context.CancelCauseFunc
}

func (b lapsingBody) Read(p []byte) (int, error) {
	b.end(api.ErrCredentialLapsed)
	return b.Reader.Read(p)
}

func TestARequestWhoseTokenLapsesBeforeItsBodyIsCompleteHasNoEffect(t *testing.T) {
	for path, c := range map[string]struct {
		body   string
		status int
	}{
		"/v2/process-instances": {`{"processDefinitionId":"p"}`, http.StatusUnauthorized},
		// This route takes several steps, and never claims that the earlier ones have stored nothing.
		"/v2/messages/correlation": {`{"name":"m"}`, http.StatusGatewayTimeout},
	} {
		engine := new(gatewaytest.Script)
		ctx, end := context.WithCancelCause(api.WithCaller(t.Context(), api.Caller{Role: api.RoleAdmin}))
		w := answer(New(engine), httptest.NewRequestWithContext(ctx, "POST", path, lapsingBody{strings.NewReader(c.body), end}))
		require.Empty(t, engine.Seen(), path)
		require.Equal(t, c.status, w.Code, path)
	}
}
