package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// describeDocument takes the steps of an upload as a node does, but writes no bytes.
func (w *world) describeDocument(instance uint64) *api.Document {
	d := &api.Document{Id: w.fresh("scan"), Object: w.fresh("object"), InstanceKey: instance}
	for _, step := range []api.StoreDocument_Step{api.StoreDocument_RESERVE, api.StoreDocument_ATTACH, api.StoreDocument_COMMIT} {
		op := api.UploadStep(d, step)
		if key := w.sendUntilAnswered(&api.Request{RequestId: "upload", Op: op}, w.nodes...).Key; key != 0 {
			d.Object = api.ReservedObject(d.Object, key)
		}
	}
	return d
}

func TestDocumentsOutlastAFailoverASplitAndARestoreUntilTheirErasure(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		var (
			keys      []uint64
			documents []*api.Document
			backup    string
			seen      *api.Journal
		)
		erased := map[uint64]bool{}
		eraseAndCheck := func(w *world, key uint64) {
			w.cancelInstance(key)
			w.sendUntilAnswered(&api.Request{RequestId: "erase", Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}}, w.nodes...)
			erased[key] = true
			for _, d := range documents {
				_, found := w.ask(&api.Request{Op: &api.Request_GetDocument{GetDocument: &api.GetDocument{Id: d.Id}}})
				w.must(erased[d.InstanceKey] && found.Code == api.Code_NOT_FOUND || !erased[d.InstanceKey] && proto.Equal(d, found.GetDocument()), "%v reads as %v", d, found)
			}
		}
		chooseStore := func(w *world, proposed uint64) uint64 {
			return w.sendUntilAnswered(&api.Request{Op: &api.Request_ChooseStore{ChooseStore: &api.ChooseStore{Proposed: proposed}}}, w.nodes...).Key
		}
		p := movingPlan(seed, 3)
		inLife(t, p, 0, "", func(w *world) {
			keys = w.startParcels(4)
			w.must(chooseStore(w, 0) == 0 && chooseStore(w, 7) == 7 && chooseStore(w, 8) == 7, "the first store that was proposed has not stayed")
			w.failOverAndSplit(func() {
				for n := range 20 {
					d := w.describeDocument(keys[n%len(keys)])
					documents = append(documents, d)
					w.sleep(300 * time.Millisecond)
				}
			})
			eraseAndCheck(w, keys[0])
			backup = w.awaitBackup(w.beginBackup()).Name
			w.scan(keys[2])
			seen = w.journalIn("", keys[2]).GetJournal()
		})
		inLife(t, p, 1, backup, func(w *world) {
			w.clockShift = time.Hour // The first life has taken minutes.
			w.must(chooseStore(w, 9) == 7, "the restored cluster has another store")
			w.scan(keys[2])
			w.scan(keys[2])
			resumed := w.waitForEvents(keys[2], seen.JournalVersion+1, time.Second)
			w.must(resumed.Code == api.Code_INVALID_STATE, "a watcher of the lost history got %v", resumed)
			eraseAndCheck(w, keys[1])
			discarded := map[string]bool{}
			_, cluster := w.ask(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
			for _, shard := range cluster.GetCluster().GetShards() {
				page := w.sendUntilAnswered(&api.Request{Op: &api.Request_ListDiscards{ListDiscards: &api.ListDiscards{Shard: shard.Id}}}, w.nodes...)
				for _, d := range page.GetDiscards().GetDiscards() {
					discarded[d.Object] = true
				}
			}
			for _, d := range documents {
				w.must(discarded[d.Object] == erased[d.InstanceKey], "the object of %v is discarded: %t", d, discarded[d.Object])
			}
		})
	})
}
