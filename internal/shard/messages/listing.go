package messages

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A listing looks at so many of a slot's names, and at so many of the newest positions of each correlation buffer. It
// ends once it has maxListed messages, because each is read with its variables.
const maxListedNames, listedPositions, maxListed = 128, 3, 12

// List answers a ListMessages request. Correlation buffers are in the order of their names, so it costs one seek for
// each name in the key's slot.
func (mb *CorrelationBuffers) List(op *api.ListMessages, now int64) *api.Messages {
	slot := keys.SlotOf(mb.Salt, op.CorrelationKey)
	names := []string{op.Name}
	all := rows.In(rows.TableBuffer).Slot(slot)
	for from := rows.Key(bytes.Clone(all)); len(names) < maxListedNames; {
		found := mb.Rows.FirstKeys(from, all.End(), 1)
		if len(found) == 0 {
			break
		}
		if name := rows.TextAt(found[0], len(all)); name != op.Name {
			names = append(names, name)
		}
		from = found[0][:rows.SkipText(found[0], len(all))].End()
	}
	listed := new(api.Messages)
	for _, name := range names {
		if !op.Scope.HasName(name) || len(listed.Messages) >= maxListed {
			continue
		}
		var newest []uint64
		b := mb.Load(slot, name, op.CorrelationKey, "")
		mb.ScanBuffer(b, b.Last-min(b.Last, listedPositions), func(buffered *record.BufferedMessage) bool {
			if !slices.Contains(newest, buffered.Message) { // One that was renewed has two positions.
				newest = append(newest, buffered.Message)
			}
			return true
		})
		for _, key := range slices.Backward(newest) {
			listed.Messages = append(listed.Messages, mb.Describe(key, now))
		}
	}
	return listed
}
