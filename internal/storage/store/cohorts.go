package store

import (
	"encoding/binary"
	"os"
	"strconv"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

func knob(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var cohortBits = knob("CB", 5)
var trigger = uint8(knob("TR", 2))
var whole = knob("WH", 1)
var linesPerProbe = knob("LP", 16)

const maxArrivals = 1 << 15

type cohorts struct {
	arrivals []arrival
	next     uint16
	seen     [64]sighting
}

type arrival struct {
	slot
	bytes uint32
}

type sighting struct {
	cohort      uint16
	round, rows uint8
}

func (c cell) arrival() uint16 { return binary.LittleEndian.Uint16(c[arrivalAt:]) }

func (k *cohorts) add(s slot, c cell) {
	if int(k.next) == len(k.arrivals) {
		k.arrivals = append(k.arrivals, arrival{})
	}
	k.set(k.next, s, c)
	k.next = (k.next + 1) % maxArrivals
}

func (k *cohorts) set(number uint16, s slot, c cell) {
	binary.LittleEndian.PutUint16(c[arrivalAt:], number)
	k.arrivals[number] = arrival{s, uint32(c.size() - headerBytes)}
}

func (t *table) noteUse(c cell, round uint8) {
	cohort := c.arrival() >> cohortBits
	seen := &t.cohorts.seen[cohort%64]
	if seen.cohort != cohort || seen.round != round {
		*seen = sighting{cohort: cohort, round: round}
	}
	seen.rows++
	if seen.rows != trigger {
		return
	}
	rest := t.cohorts.arrivals[cohort<<cohortBits:]
	for _, a := range rest[:min(len(rest), 1<<cohortBits)] {
		cpucache.Fetch(&t.slots[a.hash&uint32(len(t.slots)-1)])
		if whole == 1 {
			t.layer.arena.fetch(a.row, int(a.bytes))
		} else {
			t.layer.arena.fetch(a.row, 16)
		}
	}
}

func (s *Store) Warm() {
	s.round++
	for _, t := range &s.active.tables {
		if t != nil {
			if len(t.slots)/8 <= linesPerProbe*t.probes {
				for i := 0; i < len(t.slots); i += 8 {
					cpucache.Fetch(&t.slots[i])
				}
			}
			t.probes = 0
		}
	}
}
