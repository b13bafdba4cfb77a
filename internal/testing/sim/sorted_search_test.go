package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

func TestSortedPagesAreThoseOfAPlainSortThroughAFailoverAndASplit(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		inLife(t, movingPlan(seed, 3), 0, "", func(w *world) {
			w.deploy(sketched("review", "look: userTask; with userTask; with priorityDefinition priority =urgency; each urgency =urgencies\nstart -> look -> end"))
			random := rand.New(rand.NewPCG(seed, 1))
			for range 60 {
				w.startWith("review", fmt.Sprintf(`{"urgencies":[%d,%d,%d]}`, random.IntN(101), random.IntN(101), random.IntN(101)))
			}
			open := []*api.Condition{textIs(api.FieldState, "CREATED"), textIs(api.FieldProcessID, "review")}
			want := w.allPages(&api.Search{Kind: api.Search_USER_TASKS, Conditions: open})
			w.must(len(want) == 180, "there are %d tasks", len(want))
			slices.SortStableFunc(want, func(a, b *api.Item) int { return int(b.UserTask.Priority - a.UserTask.Priority) })

			op := &api.Search{Kind: api.Search_USER_TASKS, Conditions: open, Limit: 6, Sort: []*api.SortField{{Field: api.FieldPriority, Descending: true}}}
			turnTenPages := func() {
				for range 10 {
					page := w.bestOfAllShards(op)
					w.must(len(page.Items) == 6 && page.HasMore == (len(want) > 6) && page.Total == 180, "with %d tasks to come, the page is %v", len(want), page)
					for _, item := range page.Items {
						w.must(item.UserTask.Key == want[0].UserTask.Key, "%v came instead of %v", item, want[0])
						want = want[1:]
						op.PassedOver = append(op.PassedOver, search.HashOf(item.Place))
					}
					w.sleep(time.Second)
				}
			}
			w.failOverAndSplit(turnTenPages)
			turnTenPages()
		})
	})
}

// bestOfAllShards merges the parts of a sorted search.
func (w *world) bestOfAllShards(op *api.Search) *api.Found {
	all := new(api.Found)
	for {
		part := w.askAllShards(&api.Request{Op: &api.Request_Search{Search: op}}).GetFound()
		search.MergeFound(op, all, part)
		op.From = part.Next
		if part.Next == nil {
			return all
		}
	}
}
