package shard

import (
	"bytes"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// retainedSignals keeps the latest signals for the late waits that have missed them. It owns tableRetained.
//
// The invariant: they take at most maxRetainedBytes, and the oldest go first. One sweep is scheduled while there are any.
type retainedSignals struct {
	*state
}

const (
	retainFor        = int64(time.Hour / time.Millisecond)
	maxRetainedBytes = 64 << 20
)

// The kinds of row in tableRetained. The first three go on with a name, a place and a signal.
const (
	retainedAtOrigin = 'o' // The shard has the name.
	retainedHeld     = 'h' // It has subscribers, and a reply was held for the signal.
	retainedUnheld   = 'u'
	retainedByAge    = 'a' // serial → time, size, the key of one of the others
)

// A moment orders what a shard has logged, even within one millisecond.
type moment struct {
	at     int64
	serial uint64
}

func (s *state) moment() moment { return moment{s.meta.Now, s.meta.Serial} }

func (m moment) before(n moment) bool { return m.at < n.at || m.at == n.at && m.serial < n.serial }

func later(m, n moment) moment {
	if m.before(n) {
		return n
	}
	return m
}

// place encodes a moment so that it sorts in order.
func (m moment) place() []byte { return make(rows.Key, 0, 16).Time(m.at).Number(m.serial) }

// momentAt undoes place. An empty place is before all others.
func momentAt(place []byte) moment {
	if len(place) == 0 {
		return moment{}
	}
	return moment{int64(rows.Number(place)), rows.Number(place[8:])}
}

func retainedOf(kind byte, name string) rows.Key { return rows.In(tableRetained).Kind(kind).Text(name) }

func ageKey(serial uint64) rows.Key { return rows.In(tableRetained).Kind(retainedByAge).Number(serial) }

func (rs *retainedSignals) add(kind byte, in *record.SignalInput) {
	if rs.meta.RetainedBytes == 0 {
		rs.meta.RetainedFrom = rs.meta.Serial
		rs.sweeps.at(rs.meta.Now+retainFor, sweepRetained, nil)
	}
	key := retainedOf(kind, in.Signal.Name).Time(in.At).Number(in.Serial).Key(in.Signal.Key)
	size := int64(2*len(key) + in.SizeVT())
	rs.rows.Insert(key, rs.encode(in))
	rs.rows.Insert(ageKey(rs.nextSerial()), append(rows.Key{}.Time(rs.meta.Now).Number(uint64(size)), key...))
	rs.meta.RetainedBytes += size
	if rs.meta.RetainedBytes > maxRetainedBytes {
		// Some more room is made, so that not every signal has to search for the oldest.
		rs.dropOldest(func(int64, int) bool { return rs.meta.RetainedBytes > maxRetainedBytes-maxRetainedBytes>>10 })
	}
}

// expire is the sweep. It returns how many signals it has dropped.
func (rs *retainedSignals) expire() int {
	dropped, next := rs.dropOldest(func(at int64, dropped int) bool { return at+retainFor < rs.meta.Passed && dropped < rowsPerItem })
	if rs.meta.RetainedBytes > 0 {
		rs.sweeps.at(max(next+retainFor, rs.meta.Passed-second), sweepRetained, nil)
	}
	return dropped
}

// dropOldest drops signals while a condition holds. It returns how many, and since when the next has been retained.
func (rs *retainedSignals) dropOldest(while func(at int64, dropped int) bool) (dropped int, next int64) {
	var gone [][]byte
	rs.rows.Scan(ageKey(rs.meta.RetainedFrom), rows.In(tableRetained).Kind(retainedByAge).End(), func(key, value []byte) bool {
		next = int64(rows.Number(value))
		rs.meta.RetainedFrom = rows.Number(key[2:])
		if !while(next, dropped) {
			return false
		}
		dropped++
		rs.meta.RetainedBytes -= int64(rows.Number(value[8:]))
		gone = append(gone, bytes.Clone(key), bytes.Clone(value[16:]))
		return true
	})
	for _, key := range gone {
		rs.rows.Delete(key)
	}
	return dropped, next
}

// first returns the earliest signal of a name in a range, or nil.
func (rs *retainedSignals) first(name string, missed *record.MissedSignals) (first *record.SignalInput) {
	through := momentAt(missed.Through)
	search := func(kind byte, after moment) {
		if after.before(through) {
			beyond := func(m moment) rows.Key { return retainedOf(kind, name).Time(m.at).Number(m.serial + 1) }
			rs.rows.Scan(beyond(after), beyond(through), func(_, value []byte) bool {
				first = rows.Parse[record.SignalInput](value)
				through = moment{first.At, first.Serial}
				return false
			})
		}
	}
	search(retainedHeld, momentAt(missed.HeldAfter))
	search(retainedUnheld, momentAt(missed.UnheldAfter))
	return first
}
