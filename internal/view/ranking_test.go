package view

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/view/index"
	"github.com/millrace-io/millrace/internal/view/search"
)

const review = 4

// startReviews starts instances with one task each, except that one in broadEvery has too many to have their priorities indexed.
func (f *fixture) startReviews(random *rand.Rand, count, broadEvery int) {
	f.deploy(review, "review", bpmntest.Sketch("review", `
		look: userTask; with userTask; with assignmentDefinition candidateGroups =group; with priorityDefinition priority =urgency; each urgency =urgencies
		start -> look -> end`))
	var batch []*record.Command
	for n := range count {
		urgencies := fmt.Sprint(random.IntN(101))
		for more := 0; n%broadEvery == broadEvery-1 && more < maxEagerBreadth; more++ {
			urgencies += fmt.Sprint(",", random.IntN(101))
		}
		batch = append(batch, f.startCommand(review, fmt.Sprint("r", n), fmt.Sprintf(`{"urgencies":[%s],"group":["g%d"]}`, urgencies, random.IntN(3))))
		if len(batch) == 20 || n == count-1 {
			f.commit(batch...)
			f.Follow()
			f.FollowStatistics()
			f.now++
			batch = nil
		}
	}
}

func (f *fixture) setPriority(task uint64, priority int32) {
	f.must(f.command(&api.Request{Op: &api.Request_UpdateUserTask{UpdateUserTask: &api.UpdateUserTask{UserTaskKey: task, Priority: &priority}}}))
}

// unsorted returns all matches in the search's own order.
func (f *fixture) unsorted(kind api.Search_Kind, conditions []*api.Condition) (all []*api.Item) {
	f.Follow()
	for req := (&api.Search{Kind: kind, Conditions: conditions, Limit: 1000}); ; {
		page := f.page(req)
		all = append(all, page.Items...)
		req.From = page.Next
		if req.From == nil {
			return all
		}
	}
}

// best merges the parts of a sorted search, as a node does. It calls between after each step, and cuts a part short if that says so.
func (f *fixture) best(req *api.Search, between func() (cut bool)) (all *api.Found, cost time.Duration) {
	all = &api.Found{Exact: true}
	for {
		s := f.Search(req)
		for done := false; !done; {
			f.Follow()
			done = s.Step() || s.Begun() && between()
			cost += s.Cost()
		}
		part := s.Found()
		search.MergeFound(req, all, part)
		if part.Next == nil {
			return all, cost
		}
		req.From = part.Next
		req.AsOf = part.Coverage.Position
		all.Next = nil
	}
}

func never() bool { return false }

func mostUrgent(conditions ...*api.Condition) *api.Search {
	return &api.Search{
		Kind: api.Search_USER_TASKS, Conditions: append(conditions, is(api.FieldState, "CREATED")), Limit: 10,
		Sort: []*api.SortField{{Field: api.FieldPriority, Descending: true}},
	}
}

func tasksIn(items []*api.Item) (tasks []string) {
	for _, item := range items {
		tasks = append(tasks, fmt.Sprint(item.UserTask.Key, " ", item.UserTask.Priority))
	}
	return tasks
}

// plainlySorted takes a search by priority, and perhaps then by business id.
func plainlySorted(req *api.Search, items []*api.Item) []*api.Item {
	slices.SortStableFunc(items, func(a, b *api.Item) int {
		order := cmp.Compare(a.UserTask.Priority, b.UserTask.Priority)
		if req.Sort[0].Descending {
			order = -order
		}
		if len(req.Sort) > 1 {
			return cmp.Or(order, cmp.Compare(a.UserTask.BusinessId, b.UserTask.BusinessId))
		}
		return order
	})
	return items
}

func TestASortedPageIsThatOfAPlainSortAtItsPosition(t *testing.T) {
	short.Skip(t)
	random := rand.New(rand.NewPCG(1, 3))
	f := newFixture(t)
	f.startReviews(random, 2500, 500)
	for round := range 40 {
		switch round {
		case 20:
			f.reopen()
			f.settle()
		case 30:
			f.keep(lowHalf)
		}
		req := mostUrgent()
		if random.IntN(3) == 0 {
			req = mostUrgent(is(api.FieldCandidateGroup, "g1"))
		}
		req.Limit = []uint32{1, 10, 300}[random.IntN(3)]
		req.Sort[0].Descending = random.IntN(2) == 0
		if random.IntN(3) == 0 {
			req.Sort = append(req.Sort, &api.SortField{Field: api.FieldBusinessID})
		}
		want := plainlySorted(req, f.unsorted(req.Kind, req.Conditions))
		require.Greater(t, len(want), 350)
		skip := random.IntN(40)
		for _, item := range want[:skip] {
			req.PassedOver = append(req.PassedOver, search.HashOf(item.Place))
		}
		slices.Sort(req.PassedOver)
		page, _ := f.best(req, func() bool {
			f.setPriority(want[random.IntN(len(want))].UserTask.Key, random.Int32N(2)*100)
			f.setPriority(want[skip+random.IntN(int(req.Limit))].UserTask.Key, 50)
			return round%2 == 0 && random.IntN(4) == 0
		})
		require.Equal(t, tasksIn(want[skip:][:req.Limit]), tasksIn(page.Items), round)
		require.True(t, page.HasMore)
		require.True(t, page.Total == uint64(len(want)) || !page.Exact && page.Total < uint64(len(want)), round)
	}
}

func TestTheMostUrgentTasksAreFoundWithoutReadingAllUnlessAnEntryLacksPriorities(t *testing.T) {
	f := newFixture(t)
	f.startReviews(rand.New(rand.NewPCG(1, 4)), 4000, 5000)
	req := mostUrgent()
	all := f.unsorted(req.Kind, req.Conditions)
	for _, item := range all {
		if item.UserTask.Priority == 100 {
			f.setPriority(item.UserTask.Key, 99)
		}
	}
	youngest := all[len(all)-1]
	f.setPriority(youngest.UserTask.Key, 100)
	want := tasksIn(plainlySorted(req, f.unsorted(req.Kind, req.Conditions))[:10])
	page, narrowedCost := f.best(mostUrgent(), never)
	require.Equal(t, want, tasksIn(page.Items))
	require.True(t, page.Exact)
	require.EqualValues(t, len(all), page.Total)

	// The entry becomes as the first releases have stored it.
	key := youngest.Instance.InstanceKey
	entry := f.serving.Page(index.PageOf(key)).Entry(key)
	var terms []index.Term
	for term, times := range entry.Terms() {
		if term.Kind() != index.Priority {
			terms = append(terms, slices.Repeat([]index.Term{term}, int(times))...)
		}
	}
	startedAt, _ := entry.Times()
	f.serving.Apply([]index.Update{{Key: key, Entry: index.AppendEntry(nil, startedAt, 0, review, 0, terms)}})
	page, fullCost := f.best(mostUrgent(), never)
	require.Equal(t, want, tasksIn(page.Items))
	require.Less(t, narrowedCost, fullCost/4)
}

func TestAllVariablesOfALargeScopeAreSorted(t *testing.T) {
	f := newFixture(t)
	var members []string
	for n, value := range rand.New(rand.NewPCG(1, 5)).Perm(4500) {
		members = append(members, fmt.Sprintf(`"v%04d":"%04d"`, n, value))
	}
	f.start(order, "", "{"+strings.Join(members, ",")+"}")
	for _, between := range []func() bool{never, func() bool { return true }} {
		page, _ := f.best(&api.Search{Kind: api.Search_VARIABLES, Limit: 50, Sort: []*api.SortField{{Field: api.FieldValue}}}, between)
		require.EqualValues(t, 4500, page.Total)
		require.Len(t, page.Items, 50)
		for n, item := range page.Items {
			require.Equal(t, fmt.Sprintf(`"%04d"`, n), string(item.Variable.Value))
		}
	}
}

func BenchmarkMostUrgentOfAMillion(b *testing.B) {
	const tasks = 1_000_000
	f := emptyFixture(b, store.Options{FS: vfs.NewMem()}, "shard")
	f.settle()
	f.startReviews(rand.New(rand.NewPCG(1, 6)), tasks, tasks+1)
	f.checkpoint()
	f.checkpoint()
	thenByName := mostUrgent()
	thenByName.Sort = append(thenByName.Sort, &api.SortField{Field: api.FieldBusinessID})
	for name, req := range map[string]*api.Search{"all": mostUrgent(), "group": mostUrgent(is(api.FieldCandidateGroup, "g1")), "two-fields": thenByName} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				page, cost := f.best(req, never)
				require.EqualValues(b, 100, page.Items[9].UserTask.Priority)
				b.ReportMetric(cost.Seconds()*1000, "charged-ms")
			}
		})
	}
}

func TestASortedSearchCanKeepToTheItemsThatItLists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 10))
	f := newFixture(t)
	f.startReviews(random, 1000, 500)
	req := mostUrgent()
	req.OnlyPassedOver = true
	listed := slices.DeleteFunc(f.unsorted(req.Kind, req.Conditions), func(*api.Item) bool { return random.IntN(30) > 0 })
	for _, item := range listed {
		req.PassedOver = append(req.PassedOver, search.HashOf(item.Place))
	}
	slices.Sort(req.PassedOver)
	page, _ := f.best(req, never)
	require.Equal(t, tasksIn(plainlySorted(req, listed)[:10]), tasksIn(page.Items))
}
