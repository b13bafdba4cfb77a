package instances

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// pageLimits keep the core of a snapshot to a few KiB for most instances.
var pageLimits = process.PageLimits{Children: 16, Bytes: 4 << 10}

// pageRows implements process.PageStore with the auxiliary rows of kind rows.AuxPage. They belong to an
// instance's latest snapshot, and are read on demand.
type pageRows struct {
	table    *Table
	instance uint64
}

func (p pageRows) group(kind byte, group uint64) rows.Key {
	return rows.Aux(p.instance, rows.AuxPage).Kind(kind).Number(group)
}

func (p pageRows) key(key process.PageKey) rows.Key {
	return p.group(key.Kind, key.Group).Number(key.Number)
}

func (p pageRows) Get(key process.PageKey) []byte {
	return bytes.Clone(p.table.Rows.Unmetered.Get(p.key(key)))
}

func (p pageRows) Scan(from process.PageKey, visit func(number uint64, value []byte) bool) {
	prefix := p.group(from.Kind, from.Group)
	p.table.Rows.Unmetered.Scan(p.key(from), prefix.End(), func(key, value []byte) bool {
		return visit(rows.Number(key[len(prefix):]), bytes.Clone(value))
	})
}

func (p pageRows) Put(key process.PageKey, value []byte) { p.table.Rows.Put(p.key(key), value) }

func (p pageRows) Delete(key process.PageKey) { p.table.Rows.Delete(p.key(key)) }

// pageRowWork is the work of visiting one of the rows.
const pageRowWork = 40

// Charge charges once in an entry, because the instance then stays in the cache until the entry ends. The
// meter knows each use by a hash, with a bit that no instance's key has.
func (p pageRows) Charge(key process.PageKey, count, size int) {
	if p.table.Meter.FirstUse(xxhash.Sum64(p.key(key)) | 1<<63) {
		p.table.Meter.ChargeLoad(size)
		p.table.Meter.ChargeWork(count * pageRowWork)
	}
}

func (p pageRows) Reopen() *process.Instance {
	i := p.table.cache.get(p.instance)
	second := Instance{Head: i.Head, row: bytes.Clone(i.row), tailAt: i.tailAt, replayOffset: i.replayOffset}
	p.table.replay(&second, p.instance)
	p.table.chargeReplay(i)
	return second.Instance
}

// openSnapshot returns an instance as of its latest snapshot, and the size of that snapshot's core.
func (it *Table) openSnapshot(key, definition uint64) (*process.Instance, int) {
	core := bytes.Clone(it.Rows.Unmetered.Get(rows.Aux(key, rows.AuxSnapshot)))
	inst, err := process.Open(key, it.Models.processOf(definition), core, pageRows{it, key})
	rows.Check(err)
	return inst, len(core)
}
