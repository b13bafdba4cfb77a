package rest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestPagingBackGivesTheReverseOfPagingOn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 9))
	for _, sort := range []string{``, `{"field": "processInstanceStartDate", "order": "DESC"}`, `{"field": "priority", "order": "DESC"}`} {
		l := tasksOf(900)
		instance := uint64(1)
		for n, task := range l {
			if random.IntN(4) == 0 && (n < 300 || n > 550) { // One instance has more tasks than one read takes.
				instance++
			}
			task.InstanceKey = instance
			task.Priority = random.Int32N(20)
		}
		turn := func(direction string, cursor NullableText, limit int) ([]Key, Paging) {
			status, keys, paging := l.search(t, fmt.Sprintf(`{"sort": [%s], "page": {%q: %q, "limit": %d}}`, sort, direction, cursor, limit))
			require.Equal(t, 200, status)
			return keys, paging
		}
		want, paging := turn("after", "", 890)
		_, paging = turn("after", paging.EndCursor, 10)

		gone := slices.Clone(want[100:220])
		isGone := func(key Key) bool { return slices.Contains(gone, key) }
		l = slices.DeleteFunc(l, func(task *api.UserTask) bool { return isGone(Key(task.Key)) })
		want = slices.DeleteFunc(want, isGone)

		var got []Key
		for paging.StartCursor != "" {
			var keys []Key
			keys, paging = turn("before", paging.StartCursor, 1+random.IntN(40))
			if len(got) > 0 && len(keys) > 0 {
				following, _ := turn("after", paging.EndCursor, 1)
				require.Equal(t, got[:1], following, sort)
			}
			got = append(keys, got...)
		}
		require.Equal(t, want, got, sort)
	}
}

func TestPageBeforeGoesAloneAndNotByEnds(t *testing.T) {
	l := tasksOf(3)
	_, _, paging := l.search(t, `{}`)
	for _, other := range []string{`"from": 1`, fmt.Sprintf(`"after": %q`, paging.EndCursor)} {
		status, _, _ := l.search(t, fmt.Sprintf(`{"page": {"before": %q, %s}}`, paging.StartCursor, other))
		require.Equal(t, 400, status)
	}
	reply := postTo(t, slowShards{}, "/v2/process-instances/search", fmt.Sprintf(`{"sort": [{"field": "endDate"}], "page": {"before": %q}}`, paging.StartCursor))
	require.Contains(t, reply.Body.String(), "cannot page back")
	reply = postTo(t, slowShards{}, "/v2/process-instances/search", fmt.Sprintf(`{"page": {"before": %q}}`, cursorOf(&api.Place{Key: 1, ByEnd: true, EndedAt: 1})))
	require.Contains(t, reply.Body.String(), "in another order")
	reply = postTo(t, slowShards{isMissing: true}, "/v2/process-instances/search?allowPartial=true", fmt.Sprintf(`{"page": {"before": %q}}`, cursorOf(&api.Place{Key: 1})))
	require.Equal(t, 503, reply.Code)
}
