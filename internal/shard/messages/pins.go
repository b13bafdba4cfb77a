package messages

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file is frozen, and owns rows.TablePin. Cluster version 3 pinned the correlation buffers that a suspended
// instance foresaw. Those pins run out.

// maxPinsRead bounds the work of deleting a message.
const maxPinsRead = 64

// OnPin stores a pin. Those of one process and time share a row.
func (mb *CorrelationBuffers) OnPin(m *record.Envelope) {
	pin := m.Pin
	key := appendBufferKey(nil, m.Slot, pin.Name, pin.CorrelationKey, "").Under(rows.TablePin).Time(max(0, pin.Since)).Text(pin.ProcessId)
	until := mb.Meta.Now + pin.Lasts
	mb.Rows.Put(key, rows.NumberValue(uint64(until)))
	mb.Sweeps.At(until, state.SweepPin, key)
}

// ForgetPin deletes a pin unless it has been renewed.
func (mb *CorrelationBuffers) ForgetPin(key rows.Key) {
	if mb.hasRunOut(key) {
		mb.Rows.Delete(key)
	}
}

// hasRunOut reports whether a row holds a time that has passed.
func (mb *CorrelationBuffers) hasRunOut(key rows.Key) bool {
	row := mb.Rows.Get(key)
	return row != nil && int64(rows.Number(row)) <= mb.Meta.Passed
}

// isPinned reports whether a suspended instance may yet come for a message. In doubt it does.
func (mb *CorrelationBuffers) isPinned(b *buffer, msg *record.Message) (pinned bool) {
	all := b.key.Under(rows.TablePin)
	read := 0
	mb.Rows.Scan(all, slices.Clone(all).Time(mb.expiryOf(b, msg, false)+1), func(key, _ []byte) bool {
		read++
		pinned = read == maxPinsRead || !takenBy(msg, rows.TextAt(key, len(all)+8))
		return !pinned
	})
	return pinned
}

// nameAt is where the name begins in the keys of a correlation buffer's rows.
const nameAt = 4

// hasPinBefore reports whether the correlation buffer that a row belongs to is pinned since before some time.
func (mb *CorrelationBuffers) hasPinBefore(row rows.Key, t int64) bool {
	buffer := row[:rows.SkipText(row, rows.SkipText(row, nameAt))]
	all := buffer.Under(rows.TablePin)
	return mb.Rows.Any(buffer.Under(rows.TableParked)) || len(mb.Rows.FirstKeys(all, slices.Clone(all).Time(t+1), 1)) > 0
}
