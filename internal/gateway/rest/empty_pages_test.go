package rest

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/view/search"
)

// slowShards take a second for each page, and have nothing on their first pages. Their position rises with each.
type slowShards struct {
	emptyPages int64
	hasMatch   bool
	isMissing  bool
	commits    uint64
}

func (s *slowShards) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	time.Sleep(time.Second)
	s.commits++
	coverage := &api.Coverage{Position: []*api.Progress{{LastSlot: keys.Slots - 1, Change: s.commits}}}
	var missing []keys.Range
	if s.isMissing {
		coverage = &api.Coverage{MissingShards: []uint64{2}}
		missing = []keys.Range{{Last: keys.Slots - 1}}
	}
	op := req.GetSearch()
	page := &api.Found{Coverage: coverage}
	switch at := op.GetFrom().GetStartedAt(); {
	case req.GetCount() != nil:
		done(&api.Response{Result: &api.Response_Counts{Counts: &api.Counts{Coverage: coverage}}})
		return
	case req.GetGetBatches() != nil:
		done(&api.Response{Result: &api.Response_Batches{Batches: &api.Batches{Coverage: coverage}}})
		return
	case req.GetGetView() != nil:
		done(api.Failure(api.Code_NOT_FOUND, "no such instance"))
		return
	case at > 0 && (len(op.AsOf) == 0 || op.AsOf[0].Change != 1):
		done(api.Failure(api.Code_INVALID_STATE, "the pages of one answer must have one position"))
		return
	case at < s.emptyPages:
		page.Next = &api.Place{StartedAt: at + 1}
	case s.hasMatch:
		page.Items = []*api.Item{{Place: &api.Place{StartedAt: at}, Instance: &api.View{InstanceKey: 7, Definition: new(api.Definition)}}}
	}
	if len(op.Sort) == 0 { // A sorted search does not go on for a missing shard.
		page.Next = search.NextCursor(op, page, missing)
	}
	done(&api.Response{Result: &api.Response_Found{Found: page}})
}

func postTo(t *testing.T, shards slowShards, path, body string) (reply *httptest.ResponseRecorder) {
	synctest.Test(t, func(*testing.T) {
		reply = httptest.NewRecorder()
		New(&shards).ServeHTTP(reply, httptest.NewRequest("POST", path, strings.NewReader(body)))
	})
	return reply
}

func TestASearchReadsOnUntilItHasAnItemOrTheEnd(t *testing.T) {
	for matches, shards := range []slowShards{{emptyPages: 3}, {emptyPages: 3, hasMatch: true}} {
		reply := postTo(t, shards, "/v2/process-instances/search", "{}")
		require.Equal(t, http.StatusOK, reply.Code, reply.Body)
		var page InstancePage
		require.NoError(t, json.Unmarshal(reply.Body.Bytes(), &page))
		require.Len(t, page.Items, matches)
		require.Equal(t, Paging{TotalItems: uint64(matches), EndCursor: page.Page.EndCursor, StartCursor: page.Page.StartCursor}, page.Page)
		require.Equal(t, "0-262143:1", page.Position)
	}
}

func TestASearchThatFindsNothingInTimeNamesTheIndex(t *testing.T) {
	const filter = `"filter": {"processDefinitionId": "shipment", "variables": [{"name": "parcel", "value": "1"}]}`
	for _, more := range []string{"", `, "sort": [{"field": "businessId"}]`, `, "page": {"from": 1}`} {
		reply := postTo(t, slowShards{emptyPages: 100}, "/v2/process-instances/search", "{"+filter+more+"}")
		require.Equal(t, http.StatusRequestEntityTooLarge, reply.Code)
		require.Contains(t, reply.Body.String(), "millrace index create shipment parcel")
	}
	reply := postTo(t, slowShards{emptyPages: 100}, "/v2/process-instances/search?allowPartial=true", "{"+filter+"}")
	require.Contains(t, reply.Body.String(), `"hasMore":true`)
}

func TestNoPageIsEmptyOnlyBecauseAShardIsMissing(t *testing.T) {
	bodies := map[string]string{"/v2/process-definitions/statistics/process-instances-by-version": `{"filter": {"processDefinitionId": "p"}}`}
	tried := 0
	for _, r := range routes {
		// Shards have no part in the lists of tenants and of cluster variables. Wait states are read from one instance, and not searched for.
		if r.method != http.MethodPost || !listsMatches(r.path) || strings.HasPrefix(r.path, tenantsPath) || strings.HasPrefix(r.path, "/v2/cluster-variables") || r.path == waitStatesPath {
			continue
		}
		tried++
		path := strings.ReplaceAll(r.path, "{key}", "7")
		reply := postTo(t, slowShards{isMissing: true}, path, bodies[r.path])
		require.Equal(t, http.StatusServiceUnavailable, reply.Code, "%s: %s", r.path, reply.Body)
	}
	require.Greater(t, tried, 15)
	for _, body := range []string{"{}", `{"sort": [{"field": "businessId"}]}`, `{"sort": [{"field": "endDate"}]}`, `{"page": {"from": 1}}`} {
		require.Equal(t, http.StatusServiceUnavailable, postTo(t, slowShards{isMissing: true}, "/v2/process-instances/search", body).Code, body)
		require.Equal(t, http.StatusOK, postTo(t, slowShards{isMissing: true}, "/v2/process-instances/search?allowPartial=true", body).Code, body)
	}
}

func TestASortedPageThatLacksAShardIsRefused(t *testing.T) {
	shards := slowShards{isMissing: true, hasMatch: true}
	for _, field := range []string{"businessId", "startDate", "endDate"} {
		for _, filter := range []string{`{}`, `{"state": "COMPLETED"}`} {
			body := `{"filter": ` + filter + `, "sort": [{"field": "` + field + `"}]}`
			require.Equal(t, http.StatusServiceUnavailable, postTo(t, shards, "/v2/process-instances/search", body).Code, body)
			require.Equal(t, http.StatusOK, postTo(t, shards, "/v2/process-instances/search?allowPartial=true", body).Code, body)
		}
	}
	require.Equal(t, http.StatusOK, postTo(t, shards, "/v2/process-instances/search", "{}").Code)
}
