package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Four readers go round the feed's cursors while eight clients start instances. One cell in 16 loses its majority.
func TestReadersOfTheFeedKeepTheirRateBesideADeadCell(t *testing.T) {
	t.Parallel()
	var before, during int
	runScript(t, reliablePlan(1, 48), func(w *world) {
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		groups := w.groups()
		dead := groups[len(groups)-1].nodes[:2]
		live := w.others(dead...)
		read := func(cursor *api.FeedCursor) *api.Response {
			_, response := w.exchange(live[w.rand.IntN(len(live))], &api.Request{Op: &api.Request_ReadFeed{ReadFeed: &api.ReadFeed{Cursor: cursor}}})
			w.must(response.GetFeed() != nil || response.GetCode() == api.Code_UNAVAILABLE, "a reader got %v", response)
			return response
		}
		cursors := []*api.FeedCursor{nil}
		for n := 0; n < len(cursors); n++ {
			page := read(cursors[n]).GetFeed()
			cursors[n] = page.GetNext()
			if page.GetRest() != nil {
				cursors = append(cursors, page.Rest)
			}
		}
		countPages := func() (pages int) {
			end := w.now + 3*time.Second
			turn := 0
			clients := taskGroup{scheduler: &w.scheduler}
			for range 8 {
				clients.spawn(func() {
					for w.now < end {
						w.exchange(live[w.rand.IntN(len(live))], startOf("long"))
					}
				})
			}
			for range 4 {
				clients.spawn(func() {
					for w.now < end {
						turn++
						n := turn % len(cursors)
						if page := read(cursors[n]).GetFeed(); page != nil {
							cursors[n] = page.Next
							pages++
						}
					}
				})
			}
			w.must(w.eventually(time.Minute, clients.idle), "a client was never answered")
			return pages
		}
		w.sleep(5 * time.Second)
		before = countPages()
		w.stopAll(record.Kill, dead...)
		countPages() // The nodes learn that the cell is down.
		w.sleep(5 * time.Second)
		during = countPages()
	})
	t.Logf("the readers got %d pages before the outage, and %d during it", before, during)
	require.Greater(t, 100*during, 70*before, knownissue.Worse)
	knownissue.Expect(t, "outage-slows-feed", func(t testing.TB) { require.GreaterOrEqual(t, 100*during, 90*before) })
}
