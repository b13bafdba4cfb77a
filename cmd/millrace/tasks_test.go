package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

func TestTheMostUrgentTasksAreFoundAmongMoreThanANodeSorts(t *testing.T) {
	const open = 6000
	tasks := make([]api.UserTask, open+1)
	tasks[5999].Priority = 90
	tasks[7].DueDate = "2027-03-02T00:00:00.000Z"
	tasks[3000].DueDate = "2027-03-01T00:00:00.000Z"
	shards := func(req *api.Request, resp *api.Response) {
		matches := new(api.Found)
		for key := 1; key <= open; key++ {
			tasks[key].Key = uint64(key)
			if place := (&api.Place{StartedAt: int64(key)}); !search.Skips(req.GetSearch(), place) {
				matches.Items = append(matches.Items, &api.Item{Place: place, UserTask: &tasks[key]})
			}
		}
		page := &api.Found{Coverage: new(api.Coverage)}
		search.MergeFound(req.GetSearch(), page, matches)
		resp.Result = &api.Response_Found{Found: page}
	}
	for limit, want := range map[string]int{"5": 5, "6000": open, "0": open} {
		out, err := runAgainst(t, shards, "tasks --json --limit "+limit)
		require.NoError(t, err)
		var got listing[rest.UserTask]
		require.NoError(t, json.Unmarshal([]byte(out), &got))
		require.Equal(t, want, len(got.Items))
		require.Equal(t, want < open, got.More)
		for i, key := range []rest.Key{5999, 3000, 7, 1, 2} {
			require.Equal(t, key, got.Items[i].UserTaskKey)
		}
	}
}
