// Package documents keeps the descriptions of documents, and decides when their bytes may leave the store.
package documents

import (
	"bytes"
	"crypto/sha256"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Table owns rows.TableDocument, rows.TableDiscard and rows.TableSentinels.
//
// The problem: a document's bytes are an object in a store that has no transactions with the log, and the node that
// writes them may die at any time. No acknowledged document may lack its object, and no object may be forgotten.
//
// The invariant: each attempt at an upload has an object of its own, which is in turn reserved, perhaps the document's,
// and discarded. It never goes back. So the removal of a discarded object cannot harm a later upload under the same id.
//
// The steps:
//
//  1. RESERVE names the object before it is written. A sweep discards it if nothing follows. The name has a new serial
//     each time, so a late copy of this step cannot bring back an object that has been discarded.
//  2. ATTACH notes it in the auxiliary rows of the document's instance, if there is one. The erasure of that sends a
//     DocumentErasure.
//  3. COMMIT makes the object the document's, or else discards it. A deletion, the expiry and an erasure discard it too.
//  4. The leader's node removes the discarded objects from the store, and then has the shard forget them.
//
// A COMMIT and a forgetting also leave the writer's sentinel, so that an older copy of the store can be told without that node.
type Table struct {
	*state.State
	Instances *instances.Table
	Outbox    *outbox.Outbox
}

// ReservationLife is far longer than a node waits for its store.
const ReservationLife = 15 * 60 * state.Second

const (
	// hashBytes of SHA-256 stand for an id, so that what outlives a document does not tell its name.
	hashBytes = 16
	// documentKeyBytes is the length of a document's key. That begins the keys of its other rows, which go on with a kind.
	documentKeyBytes = 1 + 3 + hashBytes

	kindReservation = 'u' // object → reserved and the latest loss, or revoked
	kindAck         = 'r' // request id → fingerprint

	reserved, revoked = 1, 2

	discardsPerPage = 256
	// writersKept bounds the sentinels. The one that was written last exposes any older copy, but commits can overtake each other.
	writersKept = 16
)

func (t *Table) keyOf(id string) rows.Key {
	hash := sha256.Sum256([]byte(id))
	return append(rows.In(rows.TableDocument).Slot(keys.SlotOf(t.Salt, id)), hash[:hashBytes]...)
}

func below(document rows.Key, kind byte, text string) rows.Key {
	return append(rows.Key(bytes.Clone(document)).Kind(kind), text...)
}

func discardKey(slot uint32, object string) rows.Key {
	return append(rows.In(rows.TableDiscard).Slot(slot), object...)
}

func uploadOf(document rows.Key, d *api.Document) []byte {
	return append(bytes.Clone(document), d.Object...)
}

func attachmentKey(instance uint64, upload []byte) rows.Key {
	return append(rows.Aux(instance, rows.AuxDocument), upload...)
}

func hasExpired(d *api.Document, now int64) bool { return d.ExpiresAt != 0 && d.ExpiresAt <= now }

// Read returns nil if there is no such document.
func (t *Table) Read(id string, now int64) *api.Document {
	if d := rows.Load[api.Document](t.Rows, t.keyOf(id)); d != nil && !hasExpired(d, now) {
		return d
	}
	return nil
}

// live is Read for a command, which does not wait for the sweep.
func (t *Table) live(key rows.Key) *api.Document {
	d := rows.Load[api.Document](t.Rows, key)
	if d != nil && hasExpired(d, t.Meta.Now) {
		t.remove(key, d)
		return nil
	}
	return d
}

func (t *Table) remove(key rows.Key, d *api.Document) {
	t.Rows.Delete(key)
	t.discard(key, d.Object)
}

func (t *Table) discard(key rows.Key, object string) {
	t.Rows.Put(discardKey(rows.LeadingSlot(key), object), []byte{1})
}

// Store answers one step of an upload.
func (t *Table) Store(cmd *record.Command, op *api.StoreDocument) state.Result {
	d := op.Document
	key := t.keyOf(d.Id)
	switch op.Step {
	case api.StoreDocument_RESERVE:
		return t.reserve(cmd, key, d)
	case api.StoreDocument_ATTACH:
		return t.attach(cmd.Scope, key, d)
	default:
		t.noteSentinel(op.Sentinel)
		return t.commit(cmd, key, d)
	}
}

// judge returns the answer to an upload that needs no new document, and reports whether it is one.
func (t *Table) judge(cmd *record.Command, key rows.Key, d *api.Document) (_ state.Result, isAnswered bool) {
	result, isRepeat := t.firstAnswer(cmd, key)
	switch present := t.live(key); {
	case isRepeat:
	case present != nil && !isSame(present, d):
		result = state.Refuse(api.Code_ALREADY_EXISTS, "document %q exists with other content or metadata: delete it first, or choose another id", api.Bare(d.Id))
	case present != nil:
		t.fileAck(cmd, key)
	case hasExpired(d, t.Meta.Now):
		result = state.Refuse(api.Code_INVALID_ARGUMENT, "expiresAt has passed: give a later time, or none to keep the document")
	default:
		return result, false
	}
	return result, true
}

func isSame(a, b *api.Document) bool {
	return a.ContentHash == b.ContentHash && a.ContentType == b.ContentType && a.FileName == b.FileName && a.ExpiresAt == b.ExpiresAt &&
		a.ProcessId == b.ProcessId && a.InstanceKey == b.InstanceKey && bytes.Equal(a.CustomProperties, b.CustomProperties)
}

func (t *Table) reserve(cmd *record.Command, key rows.Key, d *api.Document) state.Result {
	if result, isAnswered := t.judge(cmd, key, d); isAnswered {
		return result
	}
	serial := t.NextSerial()
	reservation := below(key, kindReservation, api.ReservedObject(d.Object, serial))
	t.Rows.Put(reservation, rows.Key{reserved}.Number(t.LatestLoss()))
	t.Sweeps.At(t.Meta.Now+ReservationLife, state.SweepDocument, reservation)
	return state.Result{Key: serial}
}

func (t *Table) attach(scope *api.Scope, key rows.Key, d *api.Document) state.Result {
	if i := t.Instances.Get(d.InstanceKey); i == nil || api.TenantOf(i.Model.ID) != api.TenantOf(d.Id) || !i.HasWorkFor(scope) {
		return state.NotFound(api.NounInstance, d.InstanceKey)
	}
	t.Rows.Put(attachmentKey(d.InstanceKey, uploadOf(key, d)), []byte{})
	return state.Result{}
}

func (t *Table) commit(cmd *record.Command, key rows.Key, d *api.Document) state.Result {
	reservation := below(key, kindReservation, d.Object)
	standing := bytes.Clone(t.Rows.Get(reservation))
	t.Rows.Delete(reservation)
	result, isAnswered := t.judge(cmd, key, d)
	switch {
	case isAnswered:
	case len(standing) == 0:
		result = state.Refuse(api.Code_UNAVAILABLE, "the upload took too long; nothing was stored, try again")
	case standing[0] == revoked:
		result = state.NotFound(api.NounInstance, d.InstanceKey)
	case rows.Number(standing[1:]) != t.LatestLoss(): // The repair may have passed this document's place already.
		result = state.Refuse(api.Code_UNAVAILABLE, "a shard has lost writes during the upload; nothing was stored, try again")
	default:
		t.Rows.Put(key, t.Encode(d))
		t.fileAck(cmd, key)
		if d.ExpiresAt != 0 {
			t.Sweeps.At(d.ExpiresAt, state.SweepDocument, key)
		}
	}
	if t.live(key).GetObject() != d.Object {
		t.discard(key, d.Object)
	}
	return result
}

// Delete answers a DeleteDocument request.
func (t *Table) Delete(cmd *record.Command, op *api.DeleteDocument) state.Result {
	key := t.keyOf(op.Id)
	if result, isRepeat := t.firstAnswer(cmd, key); isRepeat {
		return result
	}
	d := t.live(key)
	if d == nil || op.OnlyOwn && (cmd.Actor == "" || d.Uploader != cmd.Actor) {
		return state.Result{Code: api.Code_NOT_FOUND, Detail: api.NoSuchDocument(op.Id).Detail}
	}
	t.remove(key, d)
	t.fileAck(cmd, key)
	return state.Result{}
}

// firstAnswer keeps the repeat of an upload from undoing a deletion, and that of a deletion from undoing an upload.
func (t *Table) firstAnswer(cmd *record.Command, key rows.Key) (_ state.Result, isRepeat bool) {
	first := t.Rows.Get(below(key, kindAck, cmd.Request.RequestId))
	if first != nil && rows.Number(first) != cmd.Fingerprint {
		return state.Reused(cmd.Request.RequestId), true
	}
	return state.Result{}, first != nil
}

func (t *Table) fileAck(cmd *record.Command, key rows.Key) {
	ack := below(key, kindAck, cmd.Request.RequestId)
	t.Rows.Put(ack, rows.NumberValue(cmd.Fingerprint))
	t.Sweeps.At(t.Meta.Now+t.IdLife(), state.SweepDocumentAck, ack)
}

// ErasureFor returns the envelope that passes on an erasure, or nil if an auxiliary row of the instance is about no
// document.
func ErasureFor(instance uint64, auxRow rows.Key) *record.Envelope {
	if auxRow[rows.KindOfAuxAt] != rows.AuxDocument {
		return nil
	}
	return erasureOf(instance, auxRow[rows.KindOfAuxAt+1:])
}

func erasureOf(instance uint64, upload []byte) *record.Envelope {
	return &record.Envelope{Slot: rows.LeadingSlot(upload), DocumentErasure: &record.DocumentErasure{Instance: instance, Upload: upload}}
}

// OnErasure deletes the document that an upload has made, or keeps it from making one.
func (t *Table) OnErasure(m *record.DocumentErasure) {
	key := rows.Key(m.Upload[:documentKeyBytes:documentKeyBytes])
	object := string(m.Upload[documentKeyBytes:])
	if d := t.live(key); d.GetObject() == object {
		t.remove(key, d)
	} else if reservation := below(key, kindReservation, object); t.Rows.Get(reservation) != nil {
		t.Rows.Put(reservation, []byte{revoked}) // It is not discarded yet, because its object may still be written.
	}
}

// Review is the sweep of a document that may have expired, or of a reservation that has lapsed.
func (t *Table) Review(row rows.Key) {
	if len(row) == documentKeyBytes {
		t.live(row)
	} else if t.Rows.Get(row) != nil {
		t.Rows.Delete(row)
		t.discard(row, string(row[documentKeyBytes+1:]))
	}
}

// Discards returns some of the objects that are to be removed from the store, and the sentinels by which to know that store.
func (t *Table) Discards() *api.Discards {
	page := &api.Discards{Sentinels: t.sentinels()}
	for _, key := range t.Rows.FirstKeys(discardKey(t.Slots.First, ""), discardKey(t.Slots.Last, "").End(), discardsPerPage) {
		page.Discards = append(page.Discards, &api.Discard{Slot: rows.LeadingSlot(key), Object: string(key[len(discardKey(0, "")):])})
	}
	return page
}

// Forget is told that a discarded object has been removed.
func (t *Table) Forget(d *api.Discard) {
	t.Rows.Delete(discardKey(d.Slot, d.Object))
	t.noteSentinel(d.Sentinel)
}

// sentinels returns nil if the shard knows of none.
func (t *Table) sentinels() *api.Sentinels {
	return rows.Load[api.Sentinels](t.Rows, rows.In(rows.TableSentinels))
}

func (t *Table) noteSentinel(s *api.Sentinel) {
	if latest, isNews := api.WithSentinel(t.sentinels().GetLatest(), s); isNews {
		t.Rows.Put(rows.In(rows.TableSentinels), t.Encode(&api.Sentinels{Latest: latest[:min(len(latest), writersKept)]}))
	}
}
