// Package early rewrites the rows of the two development builds, 5c48dae and d6824da, into those of the first
// release. All three call their rows format 2, and package shard converts that further.
//
// Such rows come only from a backup, so no client waits for the shard, and every instance may be visited. The layouts
// below are fixed for good, and so are spelled out here and not shared with package shard.
package early

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const (
	tableMeta        = 1
	tableModel       = 2
	tableStart       = 3
	tableBuffer      = 4
	tablePastSignals = 6
	tableMessage     = 11
	tableInstance    = 12
	tableLastTaken   = 13
	tableCall        = 30

	tableAux                = store.Ordered | 3
	tableBuffered           = store.Ordered | 4
	tableSignalSubscription = store.Ordered | 8
	tableTimer              = store.Ordered | 9
	tableJob                = store.Ordered | 10
	tableOutbox             = store.Ordered | 11
	tableFanoutBarrier      = store.Ordered | 13
)

// IsWholeModel reports whether a key of the models' table is from an early build, which kept each model in one row.
func IsWholeModel(key []byte) bool { return len(key) == 1+8 }

// A rewriter has the rows, and what it has learned from them so far.
type rewriter struct {
	*store.Store
	// oldest says that they are from d6824da.
	oldest    bool
	processes map[uint64]*bpmn.Process
	active    map[uint64]activeInstance
}

// Rewrite changes nothing if the rows are those of the first release. The models tell. A shard without
// any has no instances, and its other rows are changed only if they show that they need it.
func Rewrite(stored *store.Store) {
	released := false
	stored.Scan(rows.In(tableModel), rows.In(tableModel).End(), func(key, _ []byte) bool {
		released = !IsWholeModel(key)
		return false
	})
	if released {
		return
	}
	const timerFloor = 10
	r := &rewriter{Store: stored, processes: map[uint64]*bpmn.Process{}, active: map[uint64]activeInstance{}}
	r.oldest = message(r.Get(rows.In(tableMeta))).number(timerFloor) != 0
	r.splitModels()
	r.rewriteInstances()
	r.rewriteWaits()
	r.countEarlierStarts()
	r.rewriteMessages()
	r.rewriteSignals()
}

func (r *rewriter) splitModels() {
	r.each(rows.In(tableModel), func(key rows.Key, value []byte) {
		if !IsWholeModel(key) {
			return
		}
		model := rows.Parse[record.Model](value)
		source := model.Xml
		model.Xml = nil
		model.XmlHash = xxhash.Sum64(source)
		model.ParseWork = int64(dmn.ByteWork * len(source))
		if d := model.Definition; d != nil {
			parsed, err := bpmn.ParseProcess(d.ResourceName, d.ProcessId, source)
			rows.Check(err)
			r.processes[d.Key] = parsed
			model.ParseWork = int64(bpmn.ByteWork * len(source))
		}
		r.Delete(key)
		r.Put(key.Kind('h'), encode(model))
		r.Put(key.Kind('s'), source)
	})
}

func (r *rewriter) process(definition uint64) *bpmn.Process { return r.processes[definition] }

// each visits copies of the rows under a prefix, so that visit may write. It may also meet rows that visit has added.
func (r *rewriter) each(prefix rows.Key, visit func(key rows.Key, value []byte)) {
	const batchBytes = 1 << 20
	for from := prefix; ; {
		var batch [][2][]byte
		size := 0
		r.Scan(from, prefix.End(), func(key, value []byte) bool {
			batch = append(batch, [2][]byte{bytes.Clone(key), append([]byte{}, value...)})
			size += len(key) + len(value)
			return size < batchBytes
		})
		if len(batch) == 0 {
			return
		}
		from = rows.After(batch[len(batch)-1][0])
		for _, row := range batch {
			visit(row[0], row[1])
		}
	}
}

// rekey gives each row of a table the key that newKey returns.
func (r *rewriter) rekey(table byte, newKey func(old rows.Key) rows.Key) {
	var moved [][2][]byte
	r.each(rows.In(table), func(key rows.Key, value []byte) {
		r.Delete(key)
		moved = append(moved, [2][]byte{newKey(key), value})
	})
	for _, row := range moved {
		r.Put(row[0], row[1])
	}
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := m.MarshalVT()
	rows.Check(err)
	return encoded
}

// A message is one of Protocol Buffers, encoded. Today's types lack some of its fields, or have used their numbers again.
type message []byte

// field returns the last field that has a number and a type, without its tag. rest is the message without any such field.
func (m message) field(number protowire.Number, kind protowire.Type) (value []byte, rest message) {
	for len(m) > 0 {
		itsNumber, itsKind, size := protowire.ConsumeField(m)
		rows.Check(protowire.ParseError(size))
		if itsNumber == number && itsKind == kind {
			value = m[protowire.SizeTag(number):size]
		} else {
			rest = append(rest, m[:size]...)
		}
		m = m[size:]
	}
	return value, rest
}

func (m message) number(field protowire.Number) uint64 {
	value, _ := m.field(field, protowire.VarintType)
	n, _ := protowire.ConsumeVarint(value)
	return n
}

func (m message) withoutNumber(field protowire.Number) message {
	_, rest := m.field(field, protowire.VarintType)
	return rest
}

func (m message) withNumber(field protowire.Number, n uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(slices.Clip(m), field, protowire.VarintType), n)
}

// inner returns a field that is a message itself, or nil.
func (m message) inner(field protowire.Number) message {
	value, _ := m.field(field, protowire.BytesType)
	inner, _ := protowire.ConsumeBytes(value)
	return inner
}

// withInner adds to such a field, since a decoder merges the fields of one number.
func (m message) withInner(field protowire.Number, added message) message {
	return protowire.AppendBytes(protowire.AppendTag(slices.Clip(m), field, protowire.BytesType), added)
}
