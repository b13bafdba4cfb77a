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
// A loss is not repaired until all of those are confirmed, and until then an erasure at the losing shard stays unfinished.

// The passes of the walk over a shard's documents.
const sending, confirming = 0, 1

// BeginRepair does nothing on a shard without documents.
func (t *Table) BeginRepair() {
	first := rows.In(rows.TableDocument)
	hasAny := t.Rows.Any(first)
	t.noteAttaching(hasAny)
	if hasAny {
		t.Sweeps.Soon(state.SweepLostAttachments, t.LossCursor(sending, first))
	}
}

func (t *Table) noteAttaching(is bool) {
	if t.Meta.Losses != nil {
		t.Meta.Losses.Attaching = is
	}
}

// AttachAgain goes through some rows from a cursor on, and returns how many. Its second pass waits at each unconfirmed attachment.
func (t *Table) AttachAgain(cursor []byte) int {
	pass, from, current := t.ReadLossCursor(cursor)
	if !current {
		return 0
	}
	found := t.Rows.FirstKeys(from, rows.In(rows.TableDocument).End(), state.RowsPerItem)
	for n, key := range found {
		switch m := t.attachmentOf(key); {
		case m == nil:
		case pass == sending:
			t.Outbox.Send(m)
		case t.Outbox.Pending(m) != nil:
			t.Sweeps.At(t.Meta.Now, state.SweepLostAttachments, t.LossCursor(pass, key))
			return n + 1
		}
		if n+1 == state.RowsPerItem || t.Meter.Exhausted() {
			t.Sweeps.Soon(state.SweepLostAttachments, t.LossCursor(pass, rows.After(key)))
			return n + 1
		}
	}
	if pass == sending {
		t.Sweeps.Soon(state.SweepLostAttachments, t.LossCursor(confirming, rows.In(rows.TableDocument)))
	} else {
		t.noteAttaching(false)
	}
	return len(found)
}

// attachmentOf returns nil unless a row is that of a document of this shard's which has an instance.
func (t *Table) attachmentOf(key rows.Key) *record.Envelope {
	if len(key) != documentKeyBytes || !t.Slots.Contains(rows.LeadingSlot(key)) {
		return nil
	}
	d := rows.Load[api.Document](t.Rows, key)
	if d.InstanceKey == 0 {
		return nil
	}
	return &record.Envelope{Slot: keys.Slot(d.InstanceKey), DocumentAttachment: &record.DocumentAttachment{Instance: d.InstanceKey, Upload: uploadOf(key, d)}}
}

// OnAttachment leaves the document to an unfinished erasure, whose reply then waits for it. It leaves alone that of an instance
// whose retention is over.
func (t *Table) OnAttachment(m *record.DocumentAttachment, isErased, isUnfinished bool) {
	switch {
	case isErased && !isUnfinished:
		t.Outbox.Send(erasureOf(m.Instance, bytes.Clone(m.Upload)))
	case isErased || t.Instances.Kept(m.Instance):
		t.Rows.Put(attachmentKey(m.Instance, m.Upload), []byte{})
	}
}
