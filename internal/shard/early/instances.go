package early

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An activeInstance has what the rows of an instance's waits say about it in the first release.
type activeInstance struct {
	firstDefinition uint64
	// pause is the wait after which a step that was cut short goes on, or zero.
	pause       uint64
	processHash uint32
}

// rewriteInstances keeps the journals, whose format has not changed, and drops the snapshots and replay offsets that
// were derived from them. Each instance gets new ones as it goes on.
func (r *rewriter) rewriteInstances() {
	r.each(rows.In(tableInstance), func(key rows.Key, row []byte) {
		instance := keys.FromAge(key[1:])
		chunked, tail, err := rows.JournalTail(row)
		rows.Check(err)
		var journal []byte
		chunks := rows.In(tableAux).Key(instance).Kind('c')
		if chunked != 0 {
			r.each(chunks, func(_ rows.Key, chunk []byte) { journal = append(journal, chunk[8:]...) })
		}
		inst, err := process.FromJournal(instance, append(journal, tail...), r.process)
		rows.Check(err)
		var rewritten []byte
		for _, n := range []uint64{inst.FirstDefinition(), chunked, 0, uint64(len(journal))} {
			rewritten = binary.AppendUvarint(rewritten, n)
		}
		r.Put(key, append(append(rewritten, tail...), 0))
		if inst.State == api.State_ACTIVE {
			r.noteActive(inst)
		}
	})
	const kindAt = 1 + 8
	r.each(rows.In(tableAux), func(key rows.Key, value []byte) {
		switch kind := key[kindAt]; {
		case kind == 's', kind == 'p', kind == 'h', kind == 'o': // The last two are counts for replies that nobody awaits any more.
			r.Delete(key)
		case kind == 't' && r.oldest:
			r.Put(key, tookRow(rows.Number(value)))
		}
	})
}

func (r *rewriter) noteActive(inst *process.Instance) {
	noted := activeInstance{firstDefinition: inst.FirstDefinition(), processHash: uint32(xxhash.Sum64String(inst.Model.ID))}
	for w := range inst.Waits() {
		if w.Resumes() {
			noted.pause = w.ID
		}
	}
	r.active[inst.Key] = noted
}

// rewriteWaits brings the rows that stand for jobs, timers, signal waits and calls up to date.
func (r *rewriter) rewriteWaits() {
	r.rekey(tableJob, func(key rows.Key) rows.Key {
		jobAt := len(key) - 8
		return key[:jobAt].Key(rows.Number(key[jobAt:]))
	})
	r.rekey(tableTimer, func(key rows.Key) rows.Key {
		const ofPauses = 1 << 63
		place := key[len(key)-24:]
		wait := rows.Number(place[16:])
		inst, ofInstance := r.active[keys.FromAge(place[8:])]
		queue := inst.firstDefinition
		if !ofInstance {
			queue = wait // The timer of a start event has its definition there.
		} else if wait == inst.pause {
			queue |= ofPauses
		}
		return append(rows.In(tableTimer).Number(queue), place...)
	})
	r.each(rows.In(tableSignalSubscription), func(key rows.Key, seen []byte) {
		r.Put(key, binary.BigEndian.AppendUint32(seen, r.active[keys.FromAge(key[len(key)-16:])].processHash))
	})
	r.each(rows.In(tableCall), func(key rows.Key, child []byte) {
		if len(child) == 8 {
			r.Put(key, append(child, rows.NumberValue(0)...)) // The call's time is not known.
		}
	})
}

// countEarlierStarts has the row of each business id count that id's earlier starts. Those could outlive the
// row, and one of them then takes its place.
func (r *rewriter) countEarlierStarts() {
	const kindAt = 1 + 3
	r.each(rows.In(tableStart), func(key rows.Key, value []byte) {
		if key[kindAt] != 'e' {
			return
		}
		latestKey := bytes.Clone(key[:rows.SkipText(key, rows.SkipText(key, kindAt+1))])
		latestKey[kindAt] = 'b'
		if latest := rows.Parse[record.Answer](r.Get(latestKey)); latest != nil {
			latest.Earlier++
			value = encode(latest)
		} else {
			r.Delete(key)
		}
		r.Put(latestKey, value)
	})
}
