package store

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// lifespans counts a table's rows by how long after their arrival in memory they were last written or deleted.
// The time is the number of writes to the store, so no clock is needed. There are eight classes for each doubling.
type lifespans [256]int32

const (
	// Retaining a row over a checkpoint costs about one part in retainAdvantage of writing it to its table in vain.
	retainAdvantage = 4
	// maxRetainedPeriods is the most periods between checkpoints that a row is retained for. So nothing
	// is retained once the writes stop.
	maxRetainedPeriods = 2
)

func lifespanClass(writes uint32) byte {
	shift := max(0, bits.Len32(writes)-4)
	return byte(8*shift + int(writes>>shift))
}

// shortestOf returns the least lifespan in a class.
func shortestOf(class int) uint64 {
	shift := max(0, class/8-1)
	return uint64(class-8*shift) << shift
}

func (c cell) born() uint32        { return binary.LittleEndian.Uint32(c[bornAt:]) }
func (c cell) setBorn(time uint32) { binary.LittleEndian.PutUint32(c[bornAt:], time) }

func (t *table) noteArrival(c cell) {
	c.setBorn(t.layer.now)
	c[lifespanAt] = 0
	t.lifespans[0]++
}

func (t *table) noteWrite(c cell) {
	t.setLifespan(c, t.layer.now-c.born())
	t.layer.now++
}

func (t *table) setLifespan(c cell, writes uint32) {
	t.lifespans[c[lifespanAt]]--
	c[lifespanAt] = lifespanClass(writes)
	t.lifespans[c[lifespanAt]]++
}

// youth returns the age up to which the table's rows are worth retaining over a checkpoint.
//
// The chance that a checkpoint falls within a row's life is in proportion to its lifespan. So an age saves the sum of
// the lifespans up to it, and costs itself for every row.
func (t *table) youth() uint32 {
	var rows uint64
	for _, count := range &t.lifespans {
		rows += uint64(count)
	}
	limit := min(maxRetainedPeriods*uint64(t.layer.now-t.layer.began), math.MaxInt32)
	var best, bestGain, saved uint64
	for class := 1; shortestOf(class+1) <= limit; class++ {
		saved += retainAdvantage * uint64(t.lifespans[class]) * shortestOf(class)
		if age := shortestOf(class + 1); saved > bestGain+age*rows {
			best = age
			bestGain = saved - age*rows
		}
	}
	// The few rows that live a little longer would have a whole file rewritten.
	return uint32(min(best+best/8, limit))
}
