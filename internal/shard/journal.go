package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// An instance is stored as its journal, and loaded by folding it.
//
// Its row holds the journal's tail, which for most instances is all of it. A tail
// that outgrows maxTail moves to a chunk in the annex. Once the chunks since the
// last snapshot outweigh the state itself, a new snapshot is taken. So neither a
// step nor a load costs more for a long history.
//
// A journal that is all in its row has a bookmark instead, from which the fold begins.
const (
	maxTail         = 4 << 10
	minSnapshotSpan = 16 << 10
	// stepRoom is left after a row for the step that it was loaded for.
	stepRoom = 192
)

// The kinds of row in an instance's annex.
const (
	annexChunk    = 'c' // last version → first version, steps
	annexSnapshot = 's'
	annexAlias    = 'x' // block of keys
	annexReceipt  = 'y' // target, request id → fingerprint
	annexTook     = 't' // wait → its answer to the last offer that it accepted, while it stays open
	annexThrow    = 'e' // thrower, wait
	annexHolds    = 'h' // → how much mail in the outbox holds it
	annexEchoes   = 'o' // → the same of the echoes of throws
	annexSetAside = 'q' // → the instance's row, once an operator has set it aside
	annexTask     = 'u' // user task → the task as it ended
)

func annex(instance uint64, kind byte) rowKey { return in(tableAnnex).key(instance).kind(kind) }

// instance is a process instance and the row that it came from.
type instance struct {
	*process.Instance
	// row is the four numbers of head, then the tail. It is only ever appended to,
	// because the instance's variables are slices of it.
	row    []byte
	tailAt int
	// bookmark is stored after the tail, and its length in the row's last byte.
	bookmark []byte
	head     head
	// span is the memory into which the chunks since the snapshot were loaded.
	span []byte
	// nears is as of its last recorded step; see holds.go.
	nears bpmn.Goals
	// noted is the version that the commit order has for it.
	noted uint64
	// weight is what the cache has counted for it.
	weight int
}

type head struct {
	// definition is the instance's where the fold begins: at the snapshot, if there is one.
	definition uint64
	// The versions up to which the journal is in chunks, and in the snapshot.
	chunked, snapshot uint64
	// span is the size of the chunks since the snapshot.
	span uint64
}

func (h *head) fields() [4]*uint64 {
	return [4]*uint64{&h.definition, &h.chunked, &h.snapshot, &h.span}
}

func (i *instance) tail() []byte { return i.row[i.tailAt:] }

// beginRow gives the instance a new row with an empty tail.
func (i *instance) beginRow(room []byte) {
	i.row = room
	for _, f := range i.head.fields() {
		i.row = binary.AppendUvarint(i.row, *f)
	}
	i.tailAt = len(i.row)
}

// instance returns the instance with this key, or nil. It is valid until the cache is released.
func (s *Shard) instance(key uint64) *instance {
	s.lastUsed = key
	i := s.instances.get(key)
	if i == nil {
		i = s.loadInstance(key)
	}
	if i == nil {
		s.meter.chargeLoad(0)
	} else {
		s.meter.chargeInstance(i)
	}
	return i
}

func (s *Shard) loadInstance(key uint64) *instance {
	row := s.rows.unmetered.Get(in(tableInstance).key(key))
	if row == nil {
		return nil
	}
	i := s.instances.blank()
	last := len(row) - 1
	tailEnd := last - int(row[last])
	i.row = append(slices.Grow(i.row, len(row)+stepRoom), row[:tailEnd]...)
	i.bookmark = append(i.bookmark, row[tailEnd:last]...)
	for _, f := range i.head.fields() {
		value, n := binary.Uvarint(row[i.tailAt:])
		if n <= 0 {
			check(errors.New("an instance's head is cut short"))
		}
		*f = value
		i.tailAt = i.tailAt + n
	}
	s.fold(i, key)
	i.noted = i.Version
	i.nears = i.Nears()
	s.instances.add(i)
	return i
}

func (s *Shard) fold(i *instance, key uint64) {
	m := s.model(i.head.definition).Process
	if i.head.snapshot == 0 {
		i.Reset(key, m)
	} else {
		var err error
		i.Instance, err = process.Restore(key, m, bytes.Clone(s.rows.unmetered.Get(annex(key, annexSnapshot))))
		check(err)
	}
	i.Models = s.processOf
	if i.head.chunked > i.head.snapshot {
		s.loadSpan(i)
		check(i.Replay(i.span))
	}
	check(i.Resume(i.tail(), i.bookmark))
}

// loadSpan goes from the last chunk back, since each names the one before it, and a
// few look-ups cost less than a scan.
func (s *Shard) loadSpan(i *instance) {
	i.span = slices.Grow(i.span, int(i.head.span))[:i.head.span]
	for last, rest := i.head.chunked, i.span; last > i.head.snapshot; {
		chunk := s.rows.unmetered.Get(annex(i.Key, annexChunk).number(last))
		at := len(rest) - len(chunk[8:])
		copy(rest[at:], chunk[8:])
		last = number(chunk) - 1
		rest = rest[:at]
	}
}

// chunks visits an instance's chunks, beginning with the one that holds version.
func (s *Shard) chunks(key, version uint64, visit func(first uint64, steps []byte) bool) {
	s.rows.Scan(annex(key, annexChunk).number(version), annex(key, annexChunk).end(), func(_, value []byte) bool {
		return visit(number(value), bytes.Clone(value[8:]))
	})
}

// newInstance returns the memory in which the runner is to start an instance.
func (s *Shard) newInstance(slot uint32, m *model) *instance {
	s.lastUsed = 0
	i := s.instances.blank()
	i.Reset(s.newKey(slot), m.Process)
	i.head.definition = m.definition.Key
	i.Models = s.processOf
	s.instances.add(i)
	return i
}

// create stores a new instance with its first step.
func (s *Shard) create(i *instance, step []byte) *instance {
	i.beginRow(i.row)
	s.record(i, step)
	return i
}

// record appends a step to the instance's journal and acts on where it ended up.
func (s *Shard) record(i *instance, step []byte) {
	first := i.head.chunked == 0 && len(i.tail()) == 0
	if len(i.tail())+len(step) > maxTail {
		s.spill(i, step)
	} else {
		i.row = append(i.row, step...)
	}
	i.moveBookmark(len(step))
	row := append(append(i.row, i.bookmark...), byte(len(i.bookmark)))
	i.row = row[:len(i.row)]
	if first {
		s.rows.Insert(in(tableInstance).key(i.Key), row)
	} else {
		s.rows.Put(in(tableInstance).key(i.Key), row)
	}
	s.noteStep(i)

	if s.hold(i) != 0 {
		s.reviews = append(s.reviews, i.Key)
	}
	i.nears = i.Nears()
	if i.State != api.State_ACTIVE {
		s.sweepAt(s.meta.Now+s.meta.Settings.Retention, sweepJournal, numberValue(i.Key))
		s.vacate(i)
		if i.Caller.Instance != 0 {
			s.childEnded(i)
		}
	}
}

// moveBookmark follows a step. An instance that has ended is seldom loaded, and long kept.
func (i *instance) moveBookmark(stepSize int) {
	if i.head.chunked > 0 || i.State != api.State_ACTIVE {
		i.bookmark = i.bookmark[:0]
		return
	}
	var room [process.MaxBookmark]byte
	if bookmark, ok := i.AppendBookmark(room[:0], i.tail(), len(i.tail())-stepSize); ok {
		i.bookmark = append(i.bookmark[:0], bookmark...)
	}
}

// spill moves the tail and one more step to a chunk.
func (s *Shard) spill(i *instance, step []byte) {
	s.encoded = append(append(binary.BigEndian.AppendUint64(s.encoded[:0], i.head.chunked+1), i.tail()...), step...)
	s.rows.Insert(annex(i.Key, annexChunk).number(i.Version), s.encoded)
	s.fileReceipts(i.Key, s.encoded[8:])
	i.head.chunked = i.Version
	before := i.head.span
	i.head.span += uint64(len(i.tail()) + len(step))
	// Size is only an estimate, and may differ between an instance that ran here
	// and one that was loaded. The last snapshot's size is the same everywhere.
	// Finding that out reads it, and so waits for the span to double.
	if i.head.span >= minSnapshotSpan && bits.Len64(i.head.span) > bits.Len64(before) &&
		i.head.span > uint64(len(s.rows.Get(annex(i.Key, annexSnapshot)))) {
		s.rows.Put(annex(i.Key, annexSnapshot), i.Snapshot())
		i.head.snapshot = i.Version
		i.head.span = 0
		i.head.definition = i.DefinitionKey
	}
	i.beginRow(make([]byte, 0, stepRoom))
}

// fileReceipts gives the request ids in some steps rows of their own.
func (s *Shard) fileReceipts(instance uint64, steps []byte) {
	for id, receipt := range process.Receipts(instance, steps) {
		s.rows.Put(receiptKey(instance, receipt.Target, string(id)), numberValue(receipt.Fingerprint))
	}
}

func receiptKey(instance, target uint64, requestID string) rowKey {
	return annex(instance, annexReceipt).number(target).text(requestID)
}

// receipt returns the fingerprint that a request id was accepted with, or zero.
// i is nil if the instance is no longer kept, which its ids can outlast.
func (s *Shard) receipt(i *instance, key, target uint64, requestID string) uint64 {
	if i != nil {
		for id, receipt := range process.Receipts(key, i.tail()) {
			if receipt.Target == target && string(id) == requestID {
				return receipt.Fingerprint
			}
		}
		if i.head.chunked == 0 {
			return 0
		}
	}
	if value := s.rows.Get(receiptKey(key, target, requestID)); value != nil {
		return number(value)
	}
	return 0
}

// owner returns the key of the instance that a job, element or incident belongs
// to, and the instance if it is kept.
func (s *Shard) owner(member uint64) (uint64, *instance) {
	key := keys.Head(member)
	if i := s.instance(key); i != nil {
		return key, i
	}
	if alias := s.rows.Get(in(tableAlias).key(key)); alias != nil {
		return number(alias), s.instance(number(alias))
	}
	return key, nil
}
