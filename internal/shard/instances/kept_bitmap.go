package instances

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A keptBitmap has a bit for each block of keys, which says whether an instance with that block is kept. It owns rows.TableKeptBitmap.
//
// The problem: the trim of the change log asks that about the instance of every change. The instance's own rows are large
// and far apart, and to find one gone means reading two tombstones from the disk.
//
// The invariant: from the block Meta.bitmap_from on, the bit of each of the shard's own instances is set for exactly as long as it is
// kept. Older instances are from an earlier release, and are looked up.
//
// Both successors of a split get all the rows. Each clears the bit of another's instance when it trims a change of that.
type keptBitmap struct{ *state.State }

// blocksPerBitmap keeps the row small that the expiry of an old instance rewrites.
const blocksPerBitmap = 512

// BitmapKey returns the key of the row that has an instance's bit.
func BitmapKey(instance uint64) rows.Key {
	return rows.In(rows.TableKeptBitmap).Number(keys.Block(instance) / blocksPerBitmap)
}

func placeOfBit(instance uint64) (at int, bit byte) {
	block := keys.Block(instance)
	return int(block % blocksPerBitmap / 8), 1 << (block % 8)
}

func hasBit(row []byte, instance uint64) bool {
	at, bit := placeOfBit(instance)
	return at < len(row) && row[at]&bit != 0
}

func (b keptBitmap) covers(instance uint64) bool {
	return b.Meta.BitmapFrom != 0 && keys.Block(instance) >= b.Meta.BitmapFrom
}

func (b keptBitmap) add(instance uint64) {
	if b.Meta.BitmapFrom == 0 {
		b.Meta.BitmapFrom = keys.Block(instance)
	}
	b.set(instance, true)
}

func (b keptBitmap) remove(instance uint64) { b.set(instance, false) }

// set leaves out the zero bytes at a row's end. It is a small part of work that has been charged for.
func (b keptBitmap) set(instance uint64, isKept bool) {
	if !b.covers(instance) {
		return
	}
	key := BitmapKey(instance)
	stored := b.Rows.Unmetered.Get(key)
	if hasBit(stored, instance) == isKept {
		return
	}
	var whole [blocksPerBitmap / 8]byte
	copy(whole[:], stored)
	at, bit := placeOfBit(instance)
	whole[at] ^= bit
	switch row := bytes.TrimRight(whole[:], "\x00"); {
	case len(row) == 0:
		b.Rows.Unmetered.Delete(key)
	case stored == nil:
		b.Rows.Unmetered.Insert(key, row)
	default:
		b.Rows.Unmetered.Put(key, row)
	}
}

// has reports whether an instance is kept. It goes only by the block, so the key must be one that an instance has had.
func (b keptBitmap) has(instance uint64) bool {
	switch {
	case !b.Slots.Contains(keys.Slot(instance)):
		return false
	case b.covers(instance):
		return hasBit(b.Rows.Get(BitmapKey(instance)), instance)
	}
	return isStored(b.Rows, instance)
}

// expect has the disk begin to fetch what has will read.
func (b keptBitmap) expect(instance uint64) {
	if b.covers(instance) {
		b.Rows.Unmetered.Expect(BitmapKey(instance))
	} else {
		b.Rows.Unmetered.Expect(LocatorKey(instance))
		b.Rows.Unmetered.Expect(RowKey(instance))
	}
}

// rulesOut reports whether the bitmap shows that no instance with some key is kept.
func (b keptBitmap) rulesOut(key uint64) bool { return b.covers(key) && !b.has(key) }
