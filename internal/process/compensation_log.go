package process

import (
	"iter"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// An undoLog holds the completions inside completed subprocesses, with the variables that those subprocesses had when
// they completed. That is BPMN's snapshot data. The records nest like brackets, so each subprocess's variables are kept once:
//
//	begin {"hotel":"fjord"}, 1 × book, begin {"guest":"Ada"}, 2 × greet, end, end
//
// No pair of brackets is empty. The variables go on counting towards the instance's limit, which so bounds the log.
// Save moves runs of records to blobs, so that a long log does not make every step dearer.
type undoLog struct {
	records []undoRecord
	// bytes is what the log adds to Instance.localBytes.
	bytes int
}

// An undoRecord begins a scope if it has variables, counts the completions of an activity if it has a count,
// stands for other records if it has a blob, and otherwise ends a scope.
type undoRecord struct {
	variables []byte
	// activity is an element's index.
	activity, count int
	blob            *blob
}

func (u undoRecord) begins() bool { return u.variables != nil }

func (u undoRecord) ends() bool { return u.variables == nil && u.count == 0 && u.blob == nil }

func (u undoRecord) size() int { return 1 + len(u.variables) }

func (u undoRecord) fits(model *bpmn.Process) bool {
	return u.count == 0 || u.activity < len(model.Elements) && model.Elements[u.activity].Undo != nil
}

func (l *undoLog) size() int {
	if l == nil {
		return 0
	}
	return l.bytes
}

// add appends a record that is no blob. A scope that turns out to be empty is dropped.
func (l *undoLog) add(u undoRecord) {
	if last := len(l.records) - 1; u.ends() && last >= 0 && l.records[last].begins() {
		l.bytes -= l.records[last].size()
		l.records = l.records[:last]
		return
	}
	l.records = append(l.records, u)
	l.bytes += u.size()
}

// all yields the records, and those of each blob in its place.
func (l *undoLog) all() iter.Seq[undoRecord] {
	return func(yield func(undoRecord) bool) {
		for i, u := range l.records {
			records := l.records[i : i+1]
			if u.blob != nil {
				records = undoRecordsIn(u.blob)
			}
			if slices.ContainsFunc(records, func(u undoRecord) bool { return !yield(u) }) {
				return
			}
		}
	}
}

// translated returns a copy whose completions belong to other activities. Those for which translate returns nil are left out.
func (l *undoLog) translated(model *bpmn.Process, translate func(*bpmn.Element) *bpmn.Element) *undoLog {
	if l.size() == 0 {
		return nil
	}
	result := new(undoLog)
	for u := range l.all() {
		if u.count == 0 {
			result.add(u)
		} else if activity := translate(model.Elements[u.activity]); activity != nil {
			result.add(undoRecord{activity: activity.Index, count: u.count})
		}
	}
	return result
}

// at returns a record. If that is a blob, it is first replaced by its records.
func (l *undoLog) at(i int) *undoRecord {
	if b := l.records[i].blob; b != nil {
		l.records = slices.Replace(l.records, i, i+1, undoRecordsIn(b)...)
	}
	return &l.records[i]
}

// first returns the position of the first completion. The records before it begin the scopes around it.
func (l *undoLog) first() (i int) {
	for l.at(i).count == 0 {
		i++
	}
	return i
}

// dropFirst removes one completion, and the scopes that have no other.
func (l *undoLog) dropFirst() {
	from := l.first()
	l.records[from].count--
	if l.records[from].count > 0 {
		return
	}
	to := from + 1
	for from > 0 && l.at(to).ends() {
		from--
		to++
	}
	for _, u := range l.records[from:to] {
		l.bytes -= u.size()
	}
	// The gap is closed from the front, where there are few records.
	gap := to - from
	copy(l.records[gap:], l.records[:from])
	clear(l.records[:gap])
	l.records = l.records[gap:]
}

// undoLogMark takes the place of a token's ID in a snapshot, before the ID of a token and its log.
const undoLogMark = math.MaxUint64 - 16

// appendUndoLog appends nothing unless t has a log. pages is nil for a snapshot.
func (t *token) appendUndoLog(b []byte, pages *pageWriter) []byte {
	l := t.undo.log
	if l.size() == 0 {
		return b
	}
	records := l.all()
	if pages != nil {
		l.moveToBlobs(pages)
		records = slices.Values(l.records)
	}
	return appendBytes(appendNumbers(b, undoLogMark, t.id, uint64(l.bytes)), encodeUndoRecords(records))
}

// moveToBlobs leaves only a short run of records outside blobs, at the end.
func (l *undoLog) moveToBlobs(pages *pageWriter) {
	var moved []undoRecord
	var from, size int
	moveBefore := func(end int) {
		if from < end {
			moved = append(moved, undoRecord{blob: pages.newBlob(encodeUndoRecords(slices.Values(l.records[from:end])))})
		}
		from = end
		size = 0
	}
	for i, u := range l.records {
		size += u.size()
		if u.blob != nil {
			moveBefore(i)
			moved = append(moved, u)
			from++
		} else if size >= pages.limits.Bytes {
			moveBefore(i + 1)
		}
	}
	l.records = append(moved, l.records[from:]...)
}

// appendBlobs appends the keys of the rows that the log owns. l may be nil.
func (l *undoLog) appendBlobs(keys []PageKey) []PageKey {
	for i := 0; l != nil && i < len(l.records); i++ {
		if b := l.records[i].blob; b != nil {
			keys = append(keys, b.key)
		}
	}
	return keys
}

func encodeUndoRecords(records iter.Seq[undoRecord]) (b []byte) {
	for u := range records {
		b = appendNumbers(b, bit(u.blob != nil))
		if u.blob != nil {
			b = u.blob.append(b)
		} else {
			b = appendNumbers(appendBytes(b, u.variables), uint64(u.activity), uint64(u.count))
		}
	}
	return b
}

func (r *restorer) undoRecords() (records []undoRecord) {
	for r.more() {
		if r.uint() != 0 {
			records = append(records, undoRecord{blob: r.blob()})
		} else {
			records = append(records, undoRecord{variables: r.bytes(), activity: r.below(math.MaxInt), count: r.below(math.MaxInt)})
		}
	}
	return records
}

func undoRecordsIn(b *blob) []undoRecord {
	r := restorer{reader: reader{data: b.load()}}
	return r.undoRecords()
}

// undoLog undoes token.appendUndoLog, after the mark.
func (r *restorer) undoLog() {
	t := r.knownToken()
	l := &undoLog{bytes: r.below(math.MaxInt)}
	inner := restorer{reader: reader{data: r.bytes()}, paging: r.paging}
	l.records = inner.undoRecords()
	isUnsound := func(u undoRecord) bool { return u.blob != nil && r.paging == nil || !u.fits(r.inst.Model) }
	if inner.failed || slices.ContainsFunc(l.records, isUnsound) {
		r.fail()
	}
	t.undo.log = l
	r.inst.localBytes += l.bytes
}
