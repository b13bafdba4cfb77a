package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestReadersOfTheFeedKeepTheirRateBesideADeadCell(t *testing.T) {
	t.Parallel()
	// One pair of runs differs by a few percent by chance, which can hide the loss.
	var sound, during int
	for seed := uint64(1); seed <= 3; seed++ {
		without := feedPagesWithout(t, seed, 0)
		with := feedPagesWithout(t, seed, 2)
		t.Logf("the readers got %d pages without the outage, and %d with it", without, with)
		require.Greater(t, 100*with, 90*without, knownissue.Worse)
		sound += without
		during += with
	}
	// They spend under 1% of their time on the refusals of the dead shards.
	knownissue.Expect(t, "outage-slows-feed", "is not greater than or equal to", func(t testing.TB) { require.GreaterOrEqual(t, 100*during, 99*sound) })
}

// feedPagesWithout kills some nodes of one cell in 16, and gives the others time to find out. It returns how many pages
// four readers of the feed then get in 3 s, while 500 instances start in each second.
func feedPagesWithout(t *testing.T, seed uint64, killed int) (pages int) {
	p := reliablePlan(seed, 48)
	p.idle = true
	runScript(t, p, func(w *world) {
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		groups := w.groups()
		dead := groups[len(groups)-1].nodes[:killed]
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
		end := w.now + 21*time.Second
		turn := 0
		clients := taskGroup{scheduler: &w.scheduler}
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
		clients.spawn(func() {
			for ; w.now < end; w.sleep(time.Second / 500) {
				clients.spawn(func() { w.exchange(live[w.rand.IntN(len(live))], startOf("long")) })
			}
		})
		w.sleep(3 * time.Second)
		w.stopAll(record.Kill, dead...)
		w.sleep(end - 3*time.Second - w.now)
		pages = 0
		w.must(w.eventually(time.Minute, clients.idle), "a client was never answered")
	})
	return pages
}
