package rest

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestACursorInsideAStepSurvivesAsText(t *testing.T) {
	cursor := &api.FeedCursor{Progress: &api.Progress{LastSlot: 99, Change: 7}, Steps: 2, Events: 4000, Cluster: 0xabc}
	c := &call{r: httptest.NewRequest("GET", "/api/v1/feed?cursor="+feedCursorOf(cursor), nil)}
	require.Equal(t, cursor.String(), c.feedCursor().String())
}
