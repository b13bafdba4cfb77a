package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// NextKey implements process.Host. An instance that has used up its block of keys gets another, and
// an alias row leads from that block back to the instance.
func (it *instanceTable) NextKey(instance, last uint64) uint64 {
	if next, ok := keys.Next(last); ok {
		return next
	}
	block := it.newKey(keys.Slot(instance))
	it.rows.Insert(rows.In(tableAlias).Key(block), rows.NumberValue(instance))
	it.rows.Insert(annex(instance, annexAlias).Key(block), []byte{})
	return block
}

// annexRows returns the keys of the first rows in an instance's annex, and reports whether more may be left. Unless all is set,
// it leaves out the kinds that outlast the journal. Chunks can be large, so it also stops when the meter is exhausted.
func (it *instanceTable) annexRows(instance uint64, all bool) (found []rows.Key, more bool) {
	end := annex(instance, annexAlias)
	if all {
		end = rows.In(tableAnnex).Key(instance).End()
	}
	it.rows.Scan(rows.In(tableAnnex).Key(instance), end, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		more = len(found) == rowsPerItem || len(found) > 1 && it.meter.Exhausted()
		return !more
	})
	return found, more
}

// deleteAnnexRow deletes one of those, and returns the children that it shows if it is a chunk.
func (it *instanceTable) deleteAnnexRow(instance uint64, key rows.Key) (children []uint64) {
	switch key[annexKindAt] {
	case annexAlias:
		it.rows.Delete(rows.In(tableAlias).Key(keys.FromAge(key[annexKindAt+1:])))
	case annexChunk:
		children = slices.Collect(process.Children(instance, it.rows.Get(key)[8:]))
	}
	it.rows.Delete(key)
	return children
}
