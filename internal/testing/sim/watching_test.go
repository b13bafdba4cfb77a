package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) waitForEvents(key, from uint64, wait time.Duration) *api.Response {
	op := &api.GetJournal{InstanceKey: key, From: from, Await: &api.Await{Timeout: wait.Milliseconds()}}
	_, response := w.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: op}})
	return response
}

func (w *world) startParcels(count int) (keys []uint64) {
	w.deploy(sketched("parcel", "work: serviceTask; job pack\nstart -> work"))
	for range count {
		keys = append(keys, w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_Start{Start: &api.Start{ProcessId: "parcel"}}}, w.nodes...).Key)
	}
	return keys
}

func (w *world) scan(key uint64) {
	op := &api.SetVariables{ScopeKey: key, Variables: fmt.Appendf(nil, `{"at":%q}`, w.fresh("depot"))}
	w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_SetVariables{SetVariables: op}}, w.nodes...)
}

// failOverAndSplit runs a step beside each of the two.
func (w *world) failOverAndSplit(step func()) {
	for _, upset := range []func(){func() { w.crash(record.Kill, w.anyNode()) }, func() { w.join(2) }} {
		all(w, []func(){upset, step}, func(f func()) { f() })
		w.settle(time.Minute)
		w.awaitReady()
	}
}

func TestWatchersSeeEveryEventOnceThroughAFailoverAndASplit(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		inLife(t, movingPlan(seed, 3), 0, "", func(w *world) {
			keys := w.startParcels(8)
			watchers := []func(){func() {
				w.failOverAndSplit(func() {
					for range 10 {
						all(w, keys, w.scan)
						w.sleep(time.Second)
					}
				})
				all(w, keys, w.cancelInstance)
			}}
			for _, key := range slices.Concat(keys, keys) {
				watchers = append(watchers, func() {
					seen := new(api.Journal)
					for !seen.Ended {
						response := w.waitForEvents(key, seen.JournalVersion+1, 3*time.Second)
						w.must(response.Code == api.Code_OK, "a wait got %v", response)
						proto.Merge(seen, response.GetJournal())
					}
					whole := w.journalIn("", key).GetJournal()
					w.must(len(whole.Events) > 20 && proto.Equal(seen, whole), "a watcher saw %v of %v", seen, whole)
				})
			}
			all(w, watchers, func(f func()) { f() })
		})
	})
}

func TestAWaitEndsWithAnEventOrQuietly(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		inLife(t, reliablePlan(seed, 3), 0, "", func(w *world) {
			key := w.startParcels(1)[0]
			next := w.journalIn("", key).GetJournal().JournalVersion + 1
			began := w.now
			quiet := w.waitForEvents(key, next, 5*time.Second)
			w.must(quiet.GetJournal().IsQuiet() && w.now-began > 4900*time.Millisecond, "after %s, a quiet wait got %v", w.now-began, quiet)
			beyond := w.waitForEvents(key, next+1, 5*time.Second)
			w.must(beyond.Code == api.Code_INVALID_STATE, "a wait beyond the end got %v", beyond)

			var scanned, woken time.Duration
			all(w, []func(){
				func() { w.sleep(2500 * time.Millisecond); w.scan(key); scanned = w.now },
				func() {
					w.must(len(w.waitForEvents(key, next, 5*time.Second).GetJournal().GetEvents()) > 0, "the wait has missed the event")
					woken = w.now
				},
			}, func(f func()) { f() })
			w.must(woken < scanned+500*time.Millisecond, "the commit has not woken the wait, which took %s more", woken-scanned)
		})
	})
}
