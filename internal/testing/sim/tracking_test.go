package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// watchParcel holds what a watcher has seen against the journal.
func (w *world) watchParcel(key uint64) (events int) {
	var seen []*api.Event
	for page := new(api.Journal); !page.GetEnded() && !w.closing; {
		op := &api.GetJournal{InstanceKey: key, From: uint64(len(seen) + 1), History: page.GetHistory(), Await: &api.Await{Timeout: 1000}}
		_, response := w.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: op}})
		if response.Code == api.Code_INVALID_STATE && len(w.catalog().Losses().GetAccepted()) > 0 {
			seen = nil
		} else {
			w.must(response.Code == api.Code_OK, "a wait for %d got %v", key, response)
		}
		page = response.GetJournal()
		seen = append(seen, page.GetEvents()...)
	}
	whole := w.journalIn("", key).GetJournal().GetEvents()
	w.must(slices.EqualFunc(seen, whole[:min(len(seen), len(whole))], func(a, b *api.Event) bool { return proto.Equal(a, b) }), "a watcher saw %v of %v", seen, whole)
	return len(seen)
}

// keepDocument reads a document after its upload and after its deletion, and then repeats the upload's last step.
func (w *world) keepDocument(instance uint64) {
	d := w.describeDocument(instance)
	read := func() *api.Response {
		_, found := w.ask(&api.Request{Op: &api.Request_GetDocument{GetDocument: &api.GetDocument{Id: d.Id}}})
		return found
	}
	w.sleep(w.millis(3 * time.Second))
	found := read()
	w.must(proto.Equal(d, found.GetDocument()), "%v reads as %v", d, found)
	w.sendUntilAnswered(&api.Request{RequestId: "delete", Op: &api.Request_DeleteDocument{DeleteDocument: &api.DeleteDocument{Id: d.Id}}}, w.nodes...)
	w.sendUntilAnswered(&api.Request{RequestId: "upload", Op: api.UploadStep(d, api.StoreDocument_COMMIT)}, w.nodes...)
	found = read()
	w.must(found.Code == api.Code_NOT_FOUND, "%v is deleted, and reads as %v", d, found)
}

// These are the runs of TestSeeds and TestSeedsWithMoves, with one more story.
func TestSeedsWithDocumentsAndWatchers(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	eachSeed(t, "storm", func(t *testing.T, seed uint64) {
		for _, p := range []plan{drawPlan(seed), drawMovingPlan(seed)} {
			var documents, events int
			track := func(w *world) {
				if key := uint64(w.start(record.Request{Process: delivery, Name: commonJob, Delay: w.millis(5 * time.Second)})); key != 0 {
					w.meanwhile(0, func() {
						w.keepDocument(key)
						documents++
					})
					seen := w.watchParcel(key)
					events += seen
				}
			}
			v := simulate(t, p, logs(), func(w *world) {
				w.storyTasks.spawn(func() {
					w.eventually(time.Hour, func() bool { return w.opened })
					w.keepSpawning(&w.storyTasks, time.Second, func() { track(w) })
				})
				w.storm()
			}).judge()
			require.Empty(t, v.details)
			t.Logf("%d documents and %d watched events", documents, events)
		}
	})
}
