package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFiltersTakeTimesBetweenMillisecondsAndTasksWithoutNames(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("review", "check: userTask; with userTask\nstart -> check -> end")
	d.startAs("review", "one", nil)
	matches := func(what string, filter object) []object {
		return answer[struct{ Items []object }](d, post(object{"filter": filter}, "/v2/%s/search", what)).Items
	}
	for operator, want := range map[string]int{"$lt": 1, "$lte": 1, "$gt": 0, "$gte": 0} {
		require.Len(t, matches("process-instances", object{"startDate": object{operator: "2020-03-01T00:00:00.0005Z"}}), want, operator)
	}
	require.Len(t, matches("user-tasks", object{"name": "check"}), 1)
}
