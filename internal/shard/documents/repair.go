package documents

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The problem: a document and its instance are on two shards, and a restore or an accepted loss can take either back without
// the other. The instance may then have forgotten the document, or the document its erasure.
//
// The rule: after either, every shard attaches all of its documents again. An instance that has been erased answers with the erasure.

// BeginRepair does nothing on a shard without documents.
func (t *Table) BeginRepair() {
	if first := rows.In(rows.TableDocument); t.Rows.Any(first) {
		t.Sweeps.Soon(state.SweepLostAttachments, first)
	}
}

// AttachAgain goes through some rows from a cursor on, and returns how many.
func (t *Table) AttachAgain(cursor []byte) int {
	found := t.Rows.FirstKeys(bytes.Clone(cursor), rows.In(rows.TableDocument).End(), state.RowsPerItem)
	for n, key := range found {
		if len(key) == documentKeyBytes && t.Slots.Contains(rows.LeadingSlot(key)) {
			if d := rows.Load[api.Document](t.Rows, key); d.InstanceKey != 0 {
				t.Outbox.Send(&record.Envelope{
					Slot: keys.Slot(d.InstanceKey), DocumentAttachment: &record.DocumentAttachment{Instance: d.InstanceKey, Upload: uploadOf(key, d)},
				})
			}
		}
		if n+1 == state.RowsPerItem || t.Meter.Exhausted() {
			t.Sweeps.Soon(state.SweepLostAttachments, rows.After(key))
			return n + 1
		}
	}
	return len(found)
}

// OnAttachment leaves alone the document of an instance whose retention is over.
func (t *Table) OnAttachment(m *record.DocumentAttachment, isErased bool) {
	if isErased {
		t.Outbox.Send(erasureOf(m.Instance, bytes.Clone(m.Upload)))
	} else if t.Instances.Kept(m.Instance) {
		t.Rows.Put(attachmentKey(m.Instance, m.Upload), []byte{})
	}
}
