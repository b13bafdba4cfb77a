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
	// deepest is the longest chain at whose depth anything has waited since the barriers last ended.
	deepest chain
	// ofWork is the longest chain that has moved the instance, or waited for it, since it last had no work of its own left.
	ofWork chain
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

// blocks reports whether any envelope blocks the barrier of some name at some depth.
func (row *barrierRow) blocks(name uint64, depth uint32) bool {
	return row.waits > 0 || row.cancellations > 0 || slices.ContainsFunc(row.byDepth[depth:], func(counts envelopeCounts) bool {
		return counts.onward > 0 || counts.echoes > 0 && name&forCaller == 0
	})
}

func (row *barrierRow) envelopes() uint64 {
	count := row.waits + row.cancellations
	for _, counts := range &row.byDepth {
		count += counts.onward + counts.echoes
	}
	return count
}

func (row *barrierRow) fields() [8]*uint64 {
	return [8]*uint64{&row.waits, &row.cancellations, &row.pausedSteps, &row.begun, &row.passed, &row.left, &row.workThrough, &row.doneThrough}
}

func (row *barrierRow) chains() [2]*chain { return [2]*chain{&row.deepest, &row.ofWork} }

func (ab *ackBarriers) load(instance uint64) (row barrierRow) {
	stored := ab.rows.Get(annex(instance, annexBarriers))
	next := func() uint64 {
		value, size := binary.Uvarint(stored)
		stored = stored[size:]
		return value
	}
	for _, field := range row.fields() {
		*field = next()
	}
	for _, c := range row.chains() {
		c.depth = uint32(next())
		size := next()
		c.names = string(stored[:size])
		stored = stored[size:]
	}
	for len(stored) > 0 {
		counts := &row.byDepth[next()]
		counts.onward = next()
		counts.echoes = next()
	}
	return row
}

// save leaves out the depths that have no envelopes, and the zeros at the end of a row, which load fills in.
func (ab *ackBarriers) save(instance uint64, row barrierRow) {
	key := annex(instance, annexBarriers)
	if row == (barrierRow{}) {
		ab.rows.Delete(key)
		return
	}
	ab.encoded = ab.encoded[:0]
	add := func(value uint64) { ab.encoded = binary.AppendUvarint(ab.encoded, value) }
	for _, field := range row.fields() {
		add(*field)
	}
	for _, c := range row.chains() {
		add(uint64(c.depth))
		add(uint64(len(c.names)))
		ab.encoded = append(ab.encoded, c.names...)
	}
	for depth, counts := range &row.byDepth {
		if counts != (envelopeCounts{}) {
			add(uint64(depth))
			add(counts.onward)
			add(counts.echoes)
		}
	}
	if row.deepest.names == "" && row.ofWork.names == "" { // A hash may end in a zero.
		ab.encoded = bytes.TrimRight(ab.encoded, "\x00")
	}
	ab.rows.Put(key, ab.encoded)
}
