package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A barrierRow is what an instance's annex has about its barriers. Most often there is none.
type barrierRow struct {
	// waits and cancellations count the unconfirmed updates of message waits and the cancellations of calls. They depend on
	// nothing that a signal can hold up, and block at every depth.
	waits, cancellations uint64
	// deepest is the greatest depth at which anything has waited since the barriers last ended.
	deepest uint64
	// pausedSteps is one if the instance is paused on its way to a throw, and one more for each step that countPausedStep has counted since it last caught up with a result.
	pausedSteps uint64
	barrierRounds
	byDepth [maxDepth + 1]envelopeCounts
}

// envelopeCounts are the unconfirmed envelopes that move other instances, and the echoes of throws.
type envelopeCounts struct{ onward, echoes uint64 }

func (row *barrierRow) countOf(m *record.Envelope) *uint64 {
	switch {
	case m.Wait != nil:
		return &row.waits
	case terminatesChild(m):
		return &row.cancellations
	case m.Throw.GetEcho():
		return &row.byDepth[m.BarrierDepth].echoes
	default:
		return &row.byDepth[m.BarrierDepth].onward
	}
}

// blocks reports whether any envelope blocks the barrier of some name.
func (row *barrierRow) blocks(name uint64) bool {
	depth := name&^forCaller - instanceOfBarrier(name)
	return row.waits > 0 || row.cancellations > 0 || slices.ContainsFunc(row.byDepth[depth:], func(counts envelopeCounts) bool {
		return counts.onward > 0 || counts.echoes > 0 && name&forCaller == 0
	})
}

func (row *barrierRow) envelopes() uint64 {
	count := row.waits + row.cancellations
	for _, counts := range row.byDepth {
		count += counts.onward + counts.echoes
	}
	return count
}

func (row *barrierRow) fields() [9 + 2*(maxDepth+1)]*uint64 {
	fields := [9 + 2*(maxDepth+1)]*uint64{
		&row.waits, &row.cancellations, &row.deepest, &row.pausedSteps, &row.begun, &row.passed, &row.left, &row.workThrough, &row.doneThrough,
	}
	for depth := range row.byDepth {
		fields[9+2*depth] = &row.byDepth[depth].onward
		fields[10+2*depth] = &row.byDepth[depth].echoes
	}
	return fields
}

func (ab *ackBarriers) load(instance uint64) (row barrierRow) {
	stored := ab.rows.Get(annex(instance, annexBarriers))
	for _, field := range row.fields() {
		value, size := binary.Uvarint(stored)
		*field = value
		stored = stored[size:]
	}
	return row
}

// save leaves out the zeros at the end of a row, which load fills in.
func (ab *ackBarriers) save(instance uint64, row barrierRow) {
	key := annex(instance, annexBarriers)
	if row == (barrierRow{}) {
		ab.rows.Delete(key)
		return
	}
	ab.encoded = ab.encoded[:0]
	for _, field := range row.fields() {
		ab.encoded = binary.AppendUvarint(ab.encoded, *field)
	}
	ab.rows.Put(key, bytes.TrimRight(ab.encoded, "\x00"))
}
