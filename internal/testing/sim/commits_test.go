package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Only the links between a shard's replicas are slow here. So each commit in a row adds one slow round trip to
// a request, in virtual time, and all the rest comes to less than one.
func TestTheMainJobsRequestsTakeAtMostTwoCommitsInARow(t *testing.T) {
	t.Parallel()
	const lag = 40 * time.Millisecond
	eachSeed(t, "3-sites", func(t *testing.T, seed uint64) {
		withSites(t, seed, 3, func(w *world, sites []site) {
			home := sites[0]
			post := sites[1]
			entrance := site{w, sites[2].members[:1]}
			w.command(&api.Request{Op: deployment(models.Shipment)})
			home.setLag(home, lag)
			post.setLag(post, lag)
			w.sleep(5 * time.Second)
			instances := home.anyShard()
			buffers := post.anyShard()
			// The first shipment also has its shard log the model, find the other leaders and register for the signal.
			for n := range 4 {
				mustTake := func(commits int, req *api.Request) *api.Response {
					w.sleep(time.Second)
					began := w.now
					response := entrance.tell(req)
					took := w.now - began
					w.must(n == 0 || int(took/(2*lag)) == commits, "%v took %s, and a commit takes %s", req, took, 2*lag)
					return response
				}
				id := w.boxOn(instances)
				box := w.boxOn(buffers)
				variables := fmt.Appendf(nil, `{"customsRef":%q,"port":"rotterdam","hold":"PT48H","returnWindow":"P7D"}`, box)
				key := mustTake(1, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "shipment", BusinessId: id, Variables: variables}}}).Key
				mustTake(2, completionOf(w.jobOf(key)))
				mustTake(2, publication("customs-cleared", box, time.Hour))
				w.must(w.countEvents(record.Key(key), record.MessageReceived) == 1, "the acknowledged message is not in the journal")
			}
		})
	})
}
