package sim

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// describeDocument takes the steps of an upload as a node does, but writes no bytes. Like a client, it begins again if the last is refused for now.
func (w *world) describeDocument(instance uint64) *api.Document {
	d := &api.Document{Id: w.fresh("scan"), InstanceKey: instance}
	request := func(step api.StoreDocument_Step) *api.Request {
		return &api.Request{RequestId: "upload", Op: api.UploadStep(proto.CloneOf(d), step)}
	}
	for {
		d.Object = w.fresh("object")
		key := w.sendUntilAnswered(request(api.StoreDocument_RESERVE), w.nodes...).Key
		w.must(key != 0, "a refused attempt has stored %v", d)
		d.Object = api.ReservedObject(d.Object, key)
		w.sendUntilAnswered(request(api.StoreDocument_ATTACH), w.nodes...)
		var response *api.Response
		w.persist(func(via *node) (e record.Exchange) {
			e, response = w.exchange(via, request(api.StoreDocument_COMMIT))
			if strings.Contains(e.Detail, "nothing was stored, try again") {
				e.Status = http.StatusConflict // The shard has judged it, and would judge a repeat alike.
			}
			return e
		})
		if response.Code != api.Code_UNAVAILABLE {
			w.must(response.Code == api.Code_OK, "the upload of %v got %v", d, response)
			return d
		}
	}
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
			moved := api.NextStore(7, 9)
			w.must(chooseStore(w, moved) == moved && chooseStore(w, api.NextStore(7, 10)) == moved, "the first move of the store has not stayed")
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
