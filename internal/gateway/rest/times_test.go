package rest

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestEverySpellingOfATimeMakesTheSameRequest(t *testing.T) {
	for _, route := range []struct{ method, path, body string }{
		{"POST", "/v2/process-instances/search", `{"filter":{"startDate":{"$lt":%q}}}`},
		{"POST", "/v2/user-tasks/search", `{"filter":{"dueDate":{"$in":[%q]}}}`},
		{"POST", "/v2/process-instances/cancellation", `{"filter":{"startDate":%q}}`},
		{"PATCH", "/v2/user-tasks/7", `{"changeset":{"dueDate":%q,"followUpDate":%[1]q}}`},
	} {
		send := func(at string) (sent string) {
			h := New(gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
				sent = fmt.Sprint(req.Op)
				done(api.Failure(api.Code_NOT_FOUND, "none"))
			}))
			answer(h, newRequest(route.method, route.path, fmt.Sprintf(route.body, at)))
			return sent
		}
		usual := send("2031-01-01T00:00:00+01:00")
		require.NotEmpty(t, usual, route.path)
		for _, at := range []string{"2031-01-01T00:00+01:00", "2031-01-01t00:00:00+01:00", "2031-01-01T00:00+01:00[Europe/Berlin]"} {
			require.Equal(t, usual, send(at), "%s with %s", route.path, at)
		}
		for _, at := range []string{"2031-01-01T00:00", "2031-01-01", "2031-01-01T00Z", "[UTC]"} {
			require.Empty(t, send(at), "%s with %s", route.path, at)
		}
	}
}
