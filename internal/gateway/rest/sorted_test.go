package rest

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/view/search"
)

// A taskList answers searches as the shards would. It knows the total only of a sorted one, of which it reads 700 tasks at a time.
type taskList []*api.UserTask

func (l *taskList) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	everySlot := keys.Range{Last: keys.Slots - 1}
	op := proto.CloneOf(req.GetSearch())
	op.From = search.FromIn(op, everySlot)
	matches := new(api.Found)
	for _, task := range *l {
		if place := placeOfTask(task); !search.Skips(op, place) {
			matches.Items = append(matches.Items, &api.Item{Place: place, UserTask: task})
		}
	}
	if len(op.Sort) > 0 {
		if len(matches.Items) > 700 {
			matches.Next = search.Unfinished(op, everySlot, matches.Items[700].Place)
			matches.Items = matches.Items[:700]
		}
		matches.Total = uint64(len(matches.Items))
	}
	page := &api.Found{Coverage: new(api.Coverage)}
	search.MergeFound(op, page, matches)
	done(&api.Response{Result: &api.Response_Found{Found: page}})
}

// placeOfTask gives a task that names no instance one of its own.
func placeOfTask(task *api.UserTask) *api.Place {
	return &api.Place{StartedAt: int64(cmp.Or(task.InstanceKey, task.Key)), Rank: task.Key}
}

func (l *taskList) search(t *testing.T, body string) (status int, keys []Key, paging Paging) {
	recorder := httptest.NewRecorder()
	New(l).ServeHTTP(recorder, httptest.NewRequest("POST", "/v2/user-tasks/search", strings.NewReader(body)))
	var page UserTaskPage
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &page))
	for _, task := range page.Items {
		keys = append(keys, task.UserTaskKey)
	}
	return recorder.Code, keys, page.Page
}

func tasksOf(count int) (l taskList) {
	for key := range uint64(count) {
		l = append(l, &api.UserTask{Key: key + 1, Priority: int32(key % 100)})
	}
	return l
}

func TestNullSortsLastInEitherDirection(t *testing.T) {
	l := tasksOf(4)
	l[1].Assignee = "bob"
	l[3].Assignee = "ada"
	_, keys, _ := l.search(t, `{"sort": [{"field": "assignee"}, {"field": "priority", "order": "DESC"}]}`)
	require.Equal(t, []Key{4, 2, 3, 1}, keys)
	_, keys, _ = l.search(t, `{"sort": [{"field": "assignee", "order": "DESC"}]}`)
	require.Equal(t, []Key{2, 4, 1, 3}, keys)
}

func TestASortedSearchRepeatsAndSkipsNothingWhileItemsLeave(t *testing.T) {
	l := tasksOf(2500)
	const query = `{"sort": [{"field": "priority", "order": "DESC"}], "page": {"limit": 333, "after": %q}}`
	seen := map[Key]bool{}
	lastPriority := Key(100)
	for paging := (Paging{HasMore: true}); paging.HasMore; {
		var keys []Key
		_, keys, paging = l.search(t, fmt.Sprintf(query, paging.EndCursor))
		require.EqualValues(t, len(l), paging.TotalItems)
		for _, key := range keys {
			require.False(t, seen[key])
			require.LessOrEqual(t, (key-1)%100, lastPriority)
			seen[key] = true
			lastPriority = (key - 1) % 100
		}
		l = slices.DeleteFunc(l, func(task *api.UserTask) bool { return seen[Key(task.Key)] && task.Key%2 == 0 })
	}
	require.Len(t, seen, 2500)
}

func TestASortedSearchRepeatsAndSkipsNothingWhileValuesChange(t *testing.T) {
	l := tasksOf(10)
	const query = `{"sort": [{"field": "priority", "order": "DESC"}], "page": {"limit": 5, "after": %q}}`
	_, first, paging := l.search(t, fmt.Sprintf(query, ""))
	require.Equal(t, []Key{10, 9, 8, 7, 6}, first)
	l[9].Priority = 0
	l[1].Priority = 90
	_, second, paging := l.search(t, fmt.Sprintf(query, paging.EndCursor))
	require.Equal(t, []Key{2, 5, 4, 3, 1}, second)
	require.False(t, paging.HasMore)
	_, third, _ := l.search(t, fmt.Sprintf(query, paging.EndCursor))
	require.Empty(t, third)
}

func TestLongTextsAreSortedByAllTheirBytes(t *testing.T) {
	l := tasksOf(3)
	for n, last := range []string{"c", "a", "b"} {
		l[n].Name = strings.Repeat("x", 300) + last
	}
	_, keys, _ := l.search(t, `{"sort": [{"field": "name"}]}`)
	require.Equal(t, []Key{2, 3, 1}, keys)
}

func TestAnyOrderServesAnyNumberOfMatches(t *testing.T) {
	l := tasksOf(maxGatheredItems + 1)
	for body, want := range map[string]int{
		`{"sort": [{"field": "priority"}]}`:                          200,
		`{"sort": [{"field": "priority"}], "page": {"from": 50001}}`: 413,
		`{"page": {"from": 5000}}`:                                   413,
		`{"sort": [{"field": "processInstanceStartDate"}]}`:          200,
		`{"sort": [{"field": "candidateUsers"}]}`:                    400,
	} {
		status, _, _ := l.search(t, body)
		require.Equal(t, want, status, body)
	}

	_, keys, paging := l.search(t, `{"page": {"from": 1500, "limit": 2}}`)
	require.Equal(t, []Key{1501, 1502}, keys)
	_, keys, _ = l.search(t, fmt.Sprintf(`{"page": {"after": %q, "limit": 1}}`, paging.EndCursor))
	require.Equal(t, []Key{1503}, keys)
	status, _, _ := l.search(t, fmt.Sprintf(`{"sort": [{"field": "priority"}], "page": {"after": %q}}`, paging.EndCursor))
	require.Equal(t, 400, status, "that cursor belongs to another order")
}

func TestASortedPageAtAnyOffsetIsThatOfAPlainSort(t *testing.T) {
	short.Skip(t)
	synctest.Test(t, checkSortedPagesAtAnyOffset) // A search has a deadline, which a busy machine would miss.
}

func checkSortedPagesAtAnyOffset(t *testing.T) {
	l := tasksOf(12_000)
	random := rand.New(rand.NewPCG(1, 1))
	for _, task := range l {
		task.Priority = random.Int32N(101)
	}
	sorted := slices.Clone(l)
	slices.SortStableFunc(sorted, func(a, b *api.UserTask) int { return int(b.Priority - a.Priority) })
	want := list(sorted, func(task *api.UserTask) Key { return Key(task.Key) })
	const query = `{"sort": [{"field": "priority", "order": "DESC"}], "page": {"limit": 30, "from": %d, "after": %q}}`
	for _, from := range []int{0, 1, 985, 1000, 6543, 11_950} {
		_, first, paging := l.search(t, fmt.Sprintf(query, from, ""))
		require.EqualValues(t, len(l), paging.TotalItems)
		_, second, paging := l.search(t, fmt.Sprintf(query, 0, paging.EndCursor))
		require.Equal(t, want[from:min(from+60, len(l))], append(first, second...), from)
		require.Equal(t, from+60 < len(l), paging.HasMore)
	}
}

func TestASortedSearchIsRefusedOnlyBeyondWhatItsCursorHolds(t *testing.T) {
	l := tasksOf(3)
	for returned, want := range map[int]int{gateway.MaxPassedOver: 200, gateway.MaxPassedOver + 1: 413} {
		cursor, _ := (&api.Place{SortFields: 1, Returned: make([]uint64, returned)}).MarshalVT()
		status, _, _ := l.search(t, fmt.Sprintf(`{"sort": [{"field": "priority"}], "page": {"after": %q}}`, base64.StdEncoding.EncodeToString(cursor)))
		require.Equal(t, want, status)
	}
}
