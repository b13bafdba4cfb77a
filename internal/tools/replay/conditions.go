package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Conditions has the gateway translate a filter of the REST API, so that it means the same for a backup as for a cluster.
func Conditions(ctx context.Context, filter map[string]any) ([]*api.Condition, error) {
	body, err := json.Marshal(map[string]any{"filter": filter})
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "/v2/process-instances/search", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	var t translation
	rest.New(gateway.Checked(&t)).ServeHTTP(&t, req)
	if t.search == nil {
		return nil, fmt.Errorf("the filter is refused: %s", t.String())
	}
	return t.search.Conditions, nil
}

// A translation stands on both sides of the gateway: it is the engine that gets the search, and the client that gets a refusal.
type translation struct {
	bytes.Buffer
	search *api.Search
}

func (t *translation) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	t.search = req.GetSearch()
	done(api.Failure(api.Code_INVALID_STATE, "the search is only translated"))
}

func (*translation) Header() http.Header { return http.Header{} }

func (*translation) WriteHeader(int) {}
