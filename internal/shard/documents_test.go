package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/documents"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// upload takes one step. As on a node, the fingerprint is the same for all steps and objects.
func (c *cluster) upload(requestID string, step api.StoreDocument_Step, d *api.Document) Result {
	cmd := c.command(requestID, d.Id, &api.Request{Op: api.UploadStep(d, step)})
	cmd.Fingerprint = xxhash.Sum64String(d.ContentHash) | 1
	result := c.submit(cmd)
	if result.Key != 0 {
		d.Object = api.ReservedObject(d.Object, result.Key)
	}
	return result
}

func (c *cluster) mustUpload(requestID string, d *api.Document, steps ...api.StoreDocument_Step) {
	for _, step := range steps {
		require.Equal(c.t, api.Code_OK, c.upload(requestID, step, d).Code, step)
	}
}

const reserve, attach, commitDocument = api.StoreDocument_RESERVE, api.StoreDocument_ATTACH, api.StoreDocument_COMMIT

func (c *cluster) deleteDocument(requestID, id string) api.Code {
	return c.submit(c.command(requestID, id, &api.Request{Op: &api.Request_DeleteDocument{DeleteDocument: &api.DeleteDocument{Id: id}}})).Code
}

func (c *cluster) document(id string) *api.Document {
	return c.owner(keys.SlotOf(testSalt, id)).Read(&api.Request{Op: &api.Request_GetDocument{GetDocument: &api.GetDocument{Id: id}}}, c.now).GetDocument()
}

// collect returns the objects that a node would remove.
func (c *cluster) collect() (objects []string) {
	for _, r := range c.shards {
		for _, d := range r.Read(&api.Request{Op: &api.Request_ListDiscards{}}, c.now).GetDiscards().Discards {
			require.True(c.t, r.Slots.Contains(d.Slot))
			objects = append(objects, d.Object)
			c.commit(r, c.command("forget", "", &api.Request{Op: &api.Request_ForgetDiscard{ForgetDiscard: d}}))
		}
	}
	return objects
}

func TestRepeatsUndoNeitherAnUploadNorADeletion(t *testing.T) {
	c := newDayLongCluster(t)
	first := &api.Document{Id: "invoice", ContentHash: "a", Object: "1"}
	c.mustUpload("first", first, reserve, commitDocument, commitDocument)
	same := c.upload("same", reserve, &api.Document{Id: "invoice", ContentHash: "a", Object: "2"})
	require.Equal(t, []any{api.Code_OK, uint64(0)}, []any{same.Code, same.Key})
	second := &api.Document{Id: "invoice", ContentHash: "b", Object: "3"}
	require.Equal(t, api.Code_ALREADY_EXISTS, c.upload("second", reserve, second).Code)
	require.Equal(t, api.Code_REQUEST_ID_REUSED, c.upload("first", reserve, second).Code)
	require.Empty(t, c.collect())

	require.Equal(t, api.Code_OK, c.deleteDocument("delete", "invoice"))
	c.mustUpload("first", first, reserve, commitDocument)
	require.Nil(t, c.document("invoice"))
	c.mustUpload("second", second, reserve, commitDocument)
	require.Equal(t, api.Code_OK, c.deleteDocument("delete", "invoice"))
	require.Equal(t, second.Object, c.document("invoice").Object)
	require.Equal(t, []string{first.Object}, c.collect())
}

func TestADocumentExpiresAndAReservationLapses(t *testing.T) {
	c := newDayLongCluster(t)
	brief := &api.Document{Id: "brief", Object: "1", ExpiresAt: c.now + hour}
	c.mustUpload("a", brief, reserve, commitDocument)
	late := &api.Document{Id: "late", Object: "2"}
	c.mustUpload("b", late, reserve)
	c.now += documents.ReservationLife + minute
	c.settle()
	require.Equal(t, []string{late.Object}, c.collect())
	require.Equal(t, api.Code_UNAVAILABLE, c.upload("b", commitDocument, late).Code)
	require.Equal(t, []string{late.Object}, c.collect(), "it may have been written after its removal")
	require.NotNil(t, c.document("brief"))
	c.now += hour
	require.Nil(t, c.document("brief"))
	c.settle()
	require.Equal(t, []string{brief.Object}, c.collect())
	c.mustLeaveNothing()
}

func TestAnErasureTakesTheDocumentsOfATreeButTheRetentionDoesNot(t *testing.T) {
	for _, erases := range []bool{true, false} {
		c := newDayLongCluster(t)
		c.deploy("child", "start -> end")
		c.deploy("p", "call: callActivity; call child; each x =[1,2,3,4]\nstart -> call")
		parent := c.must("r", "k1", start("p", "", nil))
		c.settle()
		var all []*api.Document
		for n := range 20 {
			all = append(all, &api.Document{Id: fmt.Sprint("scan-", n), Object: fmt.Sprint(n), InstanceKey: c.allInstances()[n%5]})
			c.mustUpload("up", all[n], reserve, attach, commitDocument)
		}
		underWay := &api.Document{Id: "under way", Object: "w", InstanceKey: parent}
		c.mustUpload("up", underWay, reserve, attach)
		require.Equal(t, api.Code_NOT_FOUND, c.upload("up", attach, &api.Document{Id: api.Qualify("acme", "x"), Object: "x", InstanceKey: parent}).Code)
		if !erases {
			c.outliveEverything()
			require.Empty(t, c.allInstances())
			require.Equal(t, []string{underWay.Object}, c.collect())
			continue
		}
		for turn := 0; !c.acknowledged("erase", erase(parent)); turn++ {
			require.Less(t, turn, 20)
			c.deliverOnce()
		}
		for _, d := range all {
			require.Nil(t, c.document(d.Id))
		}
		require.Equal(t, api.Code_NOT_FOUND, c.upload("up", commitDocument, underWay).Code)
		require.Len(t, c.collect(), 21)
		c.mustLeaveNothing()
	}
}

// Uploads to a few ids overlap, are given up, and have their steps repeated, while documents are deleted and shards split.
// Uploader has the request id and the proposed name of each.
func TestEachDocumentHasItsObjectAndNoOtherObjectStays(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newDayLongCluster(t)
		ids := []string{"a", "b", "c", "d"}
		store := map[string]string{}
		var attempts []*api.Document
		written := map[*api.Document]bool{}
		collect := func() {
			for _, object := range c.collect() {
				delete(store, object)
			}
		}
		for turn := range 300 {
			id := ids[random.IntN(len(ids))]
			switch action := random.IntN(12); {
			case action < 4 || len(attempts) == 0:
				d := &api.Document{Id: id, ContentHash: fmt.Sprint(random.IntN(2)), Uploader: fmt.Sprint(turn), Object: fmt.Sprint(turn), ExpiresAt: random.Int64N(2) * (c.now + hour)}
				if result := c.upload(d.Uploader, reserve, d); result.Key != 0 {
					attempts = append(attempts, d)
				}
			case action < 8:
				d := attempts[max(0, len(attempts)-1-random.IntN(5))]
				if !written[d] {
					written[d] = true
					store[d.Object] = d.ContentHash
				}
				c.upload(d.Uploader, commitDocument, d)
			case action == 8:
				late := proto.CloneOf(attempts[len(attempts)-1])
				late.Object = late.Uploader
				c.upload(late.Uploader, reserve, late)
			case action == 9:
				c.deleteDocument(fmt.Sprint("delete-", turn), id)
			case action == 10:
				c.now += random.Int64N(10 * minute)
				c.settle()
			case random.IntN(4) == 0 && c.owner(keys.SlotOf(testSalt, id)).Slots.First != keys.SlotOf(testSalt, id):
				c.splitAt(keys.SlotOf(testSalt, id))
			}
			collect()
			for _, id := range ids {
				if d := c.document(id); d != nil {
					require.Equal(t, d.ContentHash, store[d.Object], "seed %d, turn %d", seed, turn)
				}
			}
		}
		for _, id := range ids {
			c.deleteDocument("last", id)
		}
		c.outliveEverything()
		collect()
		require.Empty(t, store, "seed %d", seed)
		c.mustLeaveNothing()
	}
}

// The instance is on shard 1, and some of the documents are on each shard.
func TestAnErasureMissesNoDocumentAfterARollback(t *testing.T) {
	for _, rollback := range []string{"a loss of the attachments", "a restore without the attachments", "a loss of the erasure"} {
		t.Run(rollback, func(t *testing.T) {
			c := newLosingCluster(t, "start -> end")
			key := c.must("r", "k1", start("p", "", nil))
			var all []*api.Document
			for n := 0; len(all) < state.RowsPerItem; n++ { // With their request ids, they take more than one item of a sweep.
				if id := fmt.Sprint("scan-", n); c.owner(keys.SlotOf(testSalt, id)) == c.shards[1] {
					all = append(all, &api.Document{Id: id, Object: id, InstanceKey: key})
				}
			}
			underWay := all[0]
			uploadAll := func() {
				c.mustUpload("up", underWay, reserve, attach)
				for _, d := range all[1:] {
					c.mustUpload("up", d, reserve, attach, commitDocument)
				}
			}
			eraseIt := func() {
				c.acknowledged("erase", erase(key))
				c.settle()
			}
			switch rollback {
			case "a loss of the attachments":
				c.lose(1, uploadAll)
				c.repair()
				require.Equal(t, api.Code_UNAVAILABLE, c.upload("up", commitDocument, underWay).Code)
			case "a restore without the attachments":
				c.forget(1, uploadAll)
				for _, r := range c.shards {
					r.Config.Generation++
					r.Reload()
					c.commit(r)
				}
				c.settle()
			default:
				uploadAll()
				c.lose(2, eraseIt)
				c.repair()
			}
			eraseIt()
			for _, d := range all {
				require.Nil(t, c.document(d.Id))
			}
			require.GreaterOrEqual(t, len(c.collect())+len(c.collect()), len(all)-1)
		})
	}
}

func TestAnErasureJustAfterALossWaitsForItsDocument(t *testing.T) {
	c := newLosingCluster(t, "start -> end")
	key := c.must("r", "k1", start("p", "", nil))
	d := &api.Document{Id: "scan", Object: "1", InstanceKey: key}
	for c.owner(keys.SlotOf(testSalt, d.Id)) != c.shards[1] {
		d.Id += "s"
	}
	c.lose(1, func() { c.mustUpload("up", d, reserve, attach, commitDocument) })
	require.False(t, c.acknowledged("erase", erase(key)), "the document outlives the acknowledgement")
	for range 3 {
		c.now += state.Second
		c.workOff()
		c.carryExcept(func(_ *replica, m *record.Envelope) bool { return m.DocumentAttachment != nil })
	}
	require.False(t, c.registered(), "the repair has not waited for the attachment")
	require.False(t, c.acknowledged("erase", erase(key)))
	for turn := 0; !c.registered(); turn++ {
		require.Less(t, turn, 10)
		c.now += state.Second
		c.settle()
	}
	c.losses.Repaired = 1
	c.everywhere(&record.Command{Losses: &c.losses})
	for turn := 0; !c.acknowledged("erase", erase(key)); turn++ {
		require.Less(t, turn, 10)
		c.now += state.Second
		c.workOff()
		c.deliverOnce()
	}
	require.Nil(t, c.document(d.Id))
}

func TestAShardKeepsTheLatestSentinelsOfItsLastWriters(t *testing.T) {
	c := newDayLongCluster(t)
	commit := func(series, number uint64) {
		op := api.UploadStep(&api.Document{Id: "invoice", Object: "1"}, commitDocument)
		op.StoreDocument.Sentinel = &api.Sentinel{Series: fmt.Sprint(series), Number: number}
		c.submit(c.command("up", "invoice", &api.Request{Op: op}))
	}
	for series := range uint64(20) {
		commit(series, 5)
	}
	commit(19, 4)
	r := c.owner(keys.SlotOf(testSalt, "invoice"))
	c.commit(r, c.command("forget", "", &api.Request{Op: &api.Request_ForgetDiscard{ForgetDiscard: &api.Discard{Slot: r.Slots.First, Sentinel: &api.Sentinel{Series: "18", Number: 6}}}}))
	var known []string
	for _, s := range r.Read(&api.Request{Op: &api.Request_ListDiscards{}}, c.now).GetDiscards().Sentinels.Latest {
		known = append(known, fmt.Sprint(s.Series, "-", s.Number))
	}
	require.Len(t, known, 16)
	require.Equal(t, []string{"18-6", "19-5", "17-5"}, known[:3])
}
