package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestInstancesThatEndBetweenThePagesOfASearchByEndComeOnce(t *testing.T) {
	t.Parallel()
	for _, newestFirst := range []bool{false, true} {
		mustRecover(t, reliablePlan(1, 3), func(w *world) {
			first, _ := w.startPacker()
			started := []uint64{first}
			for range 80 {
				started = append(started, w.startWith("packer", "{}"))
			}
			var found []uint64
			op := &api.Search{ByEnd: true, NewestFirst: newestFirst, Limit: 7}
			for ended := 0; ended == 0 || op.From != nil; {
				for range 3 {
					w.cancelInstance(started[ended*31%len(started)])
					ended++
				}
				w.sleep(time.Second)
				page := w.askAllShards(&api.Request{Op: &api.Request_Search{Search: op}}).GetFound()
				for _, item := range page.Items {
					found = append(found, item.Instance.InstanceKey)
				}
				op.From = page.Next
			}
			slices.Sort(started)
			slices.Sort(found)
			w.must(slices.Equal(found, started), "the pages have %v instead of %v", found, started)
		})
	}
}
