package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplayMeasuresEveryAgeFromTheSamePresent(t *testing.T) {
	f := replayFlags{since: time.Hour}
	f.filter.endedAgo = time.Minute
	f.filter.given = func(flag string) bool { return flag == "ended-ago" }
	filter, err := f.filter.members()
	require.NoError(t, err)
	backedUpAt := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	f.setDates(filter, backedUpAt)
	require.Equal(t, map[string]any{"$gte": backedUpAt.Add(-time.Hour)}, filter["startDate"])
	require.Equal(t, map[string]any{"$lte": backedUpAt.Add(-time.Minute)}, filter["endDate"])
}
