package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// instanceTable stores process instances. It owns tableInstance, tableAnnex and tableAlias.
//
// An instance is stored as its journal, and loaded by replaying that. The problem is that a journal
// can grow without bound, while neither a step nor a load may cost more for a long history. So a
// journal is stored in up to three forms:
//
//  1. The instance's row holds the tail: the newest steps, which for most instances are all of them.
//     While that is so, the row also has a bookmark, which lets the replay skip what no longer
//     matters.
//  2. A tail that outgrows maxTail moves to a chunk in the annex, the rows that are keyed by the
//     instance.
//  3. Once the chunks since the last snapshot outweigh that snapshot, the instance's state is written
//     as a new one. A load begins there. This is an instance snapshot, which has nothing to do with
//     the snapshots that Raft's replicas send to each other. A load reads only its core, and a step
//     then reads the pages that it uses, so a step costs no more on a wide instance either.
//
// The invariant: the chunks and the tail together hold each version exactly once, and head.snapshot
// <= head.chunked <= the instance's version.
type instanceTable struct {
	*state
	models  *modelTable
	changes *changeLog
	// afterStep is called with an instance after each step that has been recorded.
	afterStep func(*instance)
	disk      *diskGuard

	cache instanceCache
	// lastUsed is the key that was last asked for, which Suspect reports.
	lastUsed uint64
}

// The sizes, in bytes, at which a tail becomes a chunk and at which chunks may earn a snapshot.
const (
	maxTail        = 4 << 10
	minReplayBytes = 16 << 10
	// An instance is wide if it has more than wideBreadth elements and waits, or its snapshot has more
	// elements than that in pages. Replaying one of its steps may read a page, so its tail is shorter, and
	// any chunk may earn a snapshot.
	wideBreadth, maxWideTail = 128, 1 << 10
	// wideReplayWork is the work of replaying one byte of a wide instance's journal.
	wideReplayWork = 8
	// maxWideReplayBytes keeps that replay to a quarter of a budget, however large the snapshot's core is. If
	// loading an instance took a whole budget, its due timer would keep a signal from ever reaching it.
	maxWideReplayBytes = 256 << 10
	// maxReplayedMigrations is how many migrations may follow a snapshot.
	maxReplayedMigrations = 1
	// stepRoom is left after a row for the step that it was loaded for.
	stepRoom = 192
)

// The kinds of row in an instance's annex, with the rest of each key and, after the arrow, the value.
// Rows of the kind 'h' are left from format 2, and go with their journals.
const (
	annexChunk        = 'c' // last version → first version, steps
	annexDeferredPath = 'd' // holder, version → variables; see deferred_paths.go
	annexPathHolder   = 'f' // scope, element → holder
	annexGrowth       = 'g' // → its bucket; see diskGuard
	annexOverdue      = 'l' // rank, due time, wait; see package timers
	annexSnapshot     = 's' // → its core
	annexPage         = 'p' // a process.PageKey; see pageRows
	annexAlias        = 'x' // block of keys
	annexReceipt      = 'y' // target, request id → fingerprint
	annexResult       = 'z' // → what an awaited start is told once the journal has gone
	annexWait         = 't' // message wait → WaitRecord
	annexMissed       = 'm' // name, correlation key → Stay; see missedKey
	annexSignalMark   = 'S' // name → the place of the last signal that it was given
	annexStartedBy    = 'B' // → the nameSet of the signals that led to its start
	annexBacklog      = 'b' // → Backlog
	annexJobResult    = 'j' // job → the request id of its queued result
	annexThrow        = 'e' // thrower, wait → ThrowReceipt
	annexChild        = 'k' // child; see eraser.noteChild
	annexReport       = 'i' // call → the serial of its child's latest report; see call_incidents.go
	annexParentGone   = 'n' // → a mark on an active child whose parent has been erased
	annexParked       = 'r' // the outbox key of an envelope from another family, its loss → a mark that the journal shows it as queued
	annexOrphan       = 'o' // → the loss after which its parent had no call for it, while it runs
	annexSetAside     = 'q' // → the instance's row, once an operator has set it aside
	annexTask         = 'u' // user task → the task as it ended
)

// annex returns the prefix of an instance's annex rows of one kind.
func annex(instance uint64, kind byte) rows.Key { return rows.In(tableAnnex).Key(instance).Kind(kind) }

// instance is a process instance and the row that it came from.
type instance struct {
	*process.Instance
	// row is the four numbers of head, then the tail, which begins at tailAt. It is only ever appended
	// to, because the instance's variables are slices of it.
	row    []byte
	tailAt int
	// bookmark is stored after the tail. The last byte of the stored row is its length.
	bookmark []byte
	head     head
	// replayBuffer is the memory into which the chunks since the snapshot were loaded.
	replayBuffer []byte
	// coreBytes is the size of the snapshot's core.
	coreBytes int
	// reportedVersion is the last version that the change log has for it.
	reportedVersion uint64
	// reportedIncident is its HasIncident before the present step.
	reportedIncident bool
	// weight is what the cache has counted for it.
	weight int
}

// head is the beginning of an instance's row. It says where the rest of the journal is.
type head struct {
	// definition is the one that the instance had where the replay begins: at the snapshot, if there is
	// one.
	definition uint64
	// chunked and snapshot are the last versions that the chunks and the snapshot cover.
	chunked, snapshot uint64
	// replayBytes is the size of the chunks since the snapshot.
	replayBytes uint64
}

func (h *head) fields() [4]*uint64 {
	return [4]*uint64{&h.definition, &h.chunked, &h.snapshot, &h.replayBytes}
}

func (i *instance) wide() bool { return max(i.Breadth(), i.PagedTokens()) > wideBreadth }

// migratedOften reports whether the instance needs a snapshot, so that loading it does not parse one model after another.
func (i *instance) migratedOften() bool {
	return len(i.DefinitionsSince(i.head.snapshot)) > maxReplayedMigrations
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

// instanceKey returns the key of an instance's row.
func instanceKey(instance uint64) rows.Key { return rows.In(tableInstance).Key(instance) }

// isChunked reports whether some of the journal is in the annex.
func (i *instance) isChunked() bool { return i.head.chunked > 0 }

// begin and end enclose a log entry.
func (it *instanceTable) begin() { it.cache.pinned = true }

func (it *instanceTable) end() { it.cache.unpin() }

// release ends the use of all instances; see instanceCache.release.
func (it *instanceTable) release() { it.cache.release() }

// inUse returns the instance whose step is running.
func (it *instanceTable) inUse(inst *process.Instance) *instance { return it.cache.get(inst.Key) }

// evict drops an instance from memory, as one must be whose start was refused.
func (it *instanceTable) evict(key uint64) { it.cache.drop(key) }

// get returns the instance with this key, or nil. It is valid until the cache is released.
func (it *instanceTable) get(key uint64) *instance {
	it.lastUsed = key
	i := it.cache.get(key)
	if i == nil {
		i = it.load(key)
	}
	if i == nil {
		it.meter.ChargeLoad(0)
	} else {
		it.charge(i)
	}
	return i
}

// load reads an instance into the cache. Its reads are not metered, because a replica that has the
// instance cached does not make them.
func (it *instanceTable) load(key uint64) *instance {
	row := it.rows.Unmetered.Get(instanceKey(key))
	if row == nil {
		return nil
	}
	i := it.cache.blank()
	last := len(row) - 1
	tailEnd := last - int(row[last])
	i.row = append(slices.Grow(i.row, len(row)+stepRoom), row[:tailEnd]...)
	i.bookmark = append(i.bookmark, row[tailEnd:last]...)
	for _, f := range i.head.fields() {
		value, n := binary.Uvarint(row[i.tailAt:])
		if n <= 0 {
			rows.Check(errors.New("an instance's head is cut short"))
		}
		*f = value
		i.tailAt = i.tailAt + n
	}
	it.replay(i, key)
	if i.head.snapshot > i.head.chunked || i.head.chunked > i.Version {
		panic(fmt.Sprintf("shard: instance %d is at version %d, with chunks up to %d and a snapshot at %d", key, i.Version, i.head.chunked, i.head.snapshot))
	}
	i.reportedVersion = i.Version
	i.reportedIncident = i.HasIncident()
	it.cache.add(i)
	return i
}

// replay rebuilds an instance's state from its snapshot, the chunks since, and its tail.
func (it *instanceTable) replay(i *instance, key uint64) {
	if i.head.snapshot == 0 {
		i.Reset(key, it.models.processOf(i.head.definition))
	} else {
		i.Instance, i.coreBytes = it.openSnapshot(key, i.head.definition)
	}
	i.Models = it.models.processOf
	if i.head.chunked > i.head.snapshot {
		it.loadChunks(i)
		rows.Check(i.Replay(i.replayBuffer))
	}
	rows.Check(i.Resume(i.tail(), i.bookmark))
}

// loadChunks reads the chunks since the snapshot. It goes from the last one back, because each says
// where the one before it ends, and a few look-ups cost less than a scan.
func (it *instanceTable) loadChunks(i *instance) {
	i.replayBuffer = slices.Grow(i.replayBuffer, int(i.head.replayBytes))[:i.head.replayBytes]
	for last, rest := i.head.chunked, i.replayBuffer; last > i.head.snapshot; {
		chunk := it.rows.Unmetered.Get(annex(i.Key, annexChunk).Number(last))
		if len(chunk) < 8 || rows.Number(chunk) > last {
			panic(fmt.Sprintf("shard: instance %d has no valid chunk that ends at version %d (%d bytes)", i.Key, last, len(chunk)))
		}
		at := len(rest) - len(chunk[8:])
		copy(rest[at:], chunk[8:])
		last = rows.Number(chunk) - 1
		rest = rest[:at]
	}
}

// chunks visits an instance's chunks, beginning with the one that holds version.
func (it *instanceTable) chunks(key, version uint64, visit func(first uint64, steps []byte) bool) {
	it.rows.Scan(annex(key, annexChunk).Number(version), annex(key, annexChunk).End(), func(_, value []byte) bool {
		return visit(rows.Number(value), bytes.Clone(value[8:]))
	})
}

// blank returns an empty instance with a new key, for the runner to start. Nothing is stored until
// create is called.
func (it *instanceTable) blank(slot uint32, m *model) *instance {
	it.lastUsed = 0
	i := it.cache.blank()
	i.Reset(it.newKey(slot), m.Process)
	i.head.definition = m.definition.Key
	i.Models = it.models.processOf
	it.cache.add(i)
	return i
}

// create stores a new instance with its first step.
func (it *instanceTable) create(i *instance, step []byte) *instance {
	i.beginRow(i.row)
	it.record(i, step)
	return i
}

// record appends a step to an instance's journal.
func (it *instanceTable) record(i *instance, step []byte) {
	it.movedProcess = i.FirstDefinition()
	first := i.head.chunked == 0 && len(i.tail()) == 0
	if size := len(i.tail()) + len(step); size > maxTail || size > maxWideTail && i.wide() || i.migratedOften() {
		it.spill(i, step)
	} else {
		i.row = append(i.row, step...)
	}
	i.moveBookmark(len(step))
	row := append(append(i.row, i.bookmark...), byte(len(i.bookmark)))
	i.row = row[:len(i.row)]
	if first {
		it.rows.Insert(instanceKey(i.Key), row)
	} else {
		it.rows.Put(instanceKey(i.Key), row)
	}
	it.changes.addStep(i)
	it.afterStep(i)
}

// moveBookmark brings the bookmark up to date after a step. An instance that has ended gets none,
// because it is kept for long and seldom loaded.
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
func (it *instanceTable) spill(i *instance, step []byte) {
	it.encoded = append(append(binary.BigEndian.AppendUint64(it.encoded[:0], i.head.chunked+1), i.tail()...), step...)
	it.rows.Insert(annex(i.Key, annexChunk).Number(i.Version), it.encoded)
	it.fileReceipts(i.Key, it.encoded[8:])
	it.disk.addChunk(i.Key, len(i.tail())+len(step))
	i.head.chunked = i.Version
	i.head.replayBytes += uint64(len(i.tail()) + len(step))
	outgrown := i.head.replayBytes > uint64(i.coreBytes) && (i.head.replayBytes >= minReplayBytes || i.wide())
	if outgrown || i.wide() && i.head.replayBytes > maxWideReplayBytes || i.migratedOften() {
		core := i.Save(pageRows{it, i.Key}, pageLimits)
		it.rows.Put(annex(i.Key, annexSnapshot), core)
		i.coreBytes = len(core)
		i.head.snapshot = i.Version
		i.head.replayBytes = 0
		i.head.definition = i.DefinitionKey
	}
	i.beginRow(make([]byte, 0, stepRoom))
}

// fileReceipts gives the request ids in some steps rows of their own, so that they are found once
// those steps have left the tail.
func (it *instanceTable) fileReceipts(instance uint64, steps []byte) {
	for id, receipt := range process.Receipts(instance, steps) {
		it.fileReceipt(instance, string(id), receipt)
	}
}

// fileReceipt gives one request id a row.
func (it *instanceTable) fileReceipt(instance uint64, requestID string, receipt process.Receipt) {
	it.rows.Put(receiptKey(instance, receipt.Target, requestID), rows.NumberValue(receipt.Fingerprint))
}

func receiptKey(instance, target uint64, requestID string) rows.Key {
	return annex(instance, annexReceipt).Number(target).Text(requestID)
}

// receipt returns the fingerprint of the request that was accepted under a request id, or zero. i is
// nil if the instance is no longer kept: its request ids can outlast it.
func (it *instanceTable) receipt(i *instance, key, target uint64, requestID string) uint64 {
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
	if value := it.rows.Get(receiptKey(key, target, requestID)); value != nil {
		return rows.Number(value)
	}
	return 0
}

// owner returns the key of the instance that a job, element or incident belongs
// to, and the instance if it is kept.
func (it *instanceTable) owner(member uint64) (uint64, *instance) {
	key := keys.Head(member)
	if i := it.get(key); i != nil {
		return key, i
	}
	if alias := it.rows.Get(rows.In(tableAlias).Key(key)); alias != nil {
		return rows.Number(alias), it.get(rows.Number(alias))
	}
	if instance, _, ok := keys.SplitElement(member); ok {
		return instance, it.get(instance)
	}
	return key, nil
}

// charge charges for an instance as if it had not been cached. A short one is replayed for each
// use. A long one stays in the cache until the entry ends, and so is charged once.
func (it *instanceTable) charge(i *instance) {
	it.models.pay(i.DefinitionKey)
	it.models.pay(i.head.definition)
	for _, earlier := range i.DefinitionsSince(i.head.snapshot) {
		it.models.pay(earlier)
	}
	replayed := len(i.row) + int(i.head.replayBytes)
	switch {
	case !i.long():
		it.meter.ChargeLoad(replayed)
	case !it.meter.FirstUse(i.Key):
	case i.head.snapshot == 0:
		it.meter.ChargeLoad(replayed + i.Weight())
	case i.wide():
		it.meter.ChargeLoad(replayed + i.coreBytes)
		it.meter.ChargeWork(replayed * wideReplayWork)
	default:
		it.meter.ChargeLoad(replayed + i.coreBytes)
	}
}

// remove deletes the row of an instance. Its annex stays.
func (it *instanceTable) remove(key uint64) {
	it.meta.IdsOutliveJournals = true
	it.rows.Delete(instanceKey(key))
	it.cache.drop(key)
	it.changes.add(Change{Instance: key}, nil)
}

// setAside moves the row of an instance to its annex without loading it, and reports whether there was one.
func (it *instanceTable) setAside(key uint64) bool {
	row := it.rows.Get(instanceKey(key))
	if row == nil || !it.Slots.Contains(keys.Slot(key)) {
		return false
	}
	it.rows.Insert(annex(key, annexSetAside), bytes.Clone(row))
	it.remove(key)
	return true
}

// rowsFrom returns the keys of the next rows of instances.
func (it *instanceTable) rowsFrom(from rows.Key) []rows.Key {
	return it.rows.FirstKeys(from, rows.In(tableInstance).End(), rowsPerItem)
}

// firstRow is before the rows of all instances.
func firstRow() rows.Key { return rows.In(tableInstance) }

// newTable returns a table that keeps so many bytes of instances decoded.
func newTable(models *modelTable, changes *changeLog, cacheBytes int, afterStep func(*instance)) instanceTable {
	s := models.state
	return instanceTable{state: s, models: models, changes: changes, disk: &diskGuard{s}, cache: newInstanceCache(cacheBytes), afterStep: afterStep}
}
