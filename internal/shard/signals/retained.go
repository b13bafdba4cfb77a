package signals

import (
	"bytes"
	"math"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Retained keeps the latest signals for the late waits that have missed them. It owns rows.TableRetained.
//
// The invariant: each is kept for retainFor. A name that takes too much room is refused, and displaces no other. One sweep is scheduled while there are any.
type Retained struct {
	*state.State
}

const (
	retainFor = int64(time.Hour / time.Millisecond)
	// A name's large signals may take MaxRetainedOfName, and less on a nearly full disk.
	MaxRetainedOfName, MaxRetainedOfNameWhileFull = 1 << 30, 16 << 20
)

// The kinds of row in rows.TableRetained. The first two go on with a name, a place and a signal.
const (
	retainedAtOrigin = 'o' // The shard has the name.
	retainedForWaits = 'h' // It has subscribers.
	retainedOfName   = 'n' // name → the size of its large signals, at its origin
	retainedByAge    = 'a' // serial → time, size, the key of one of the others
)

func retainedOf(kind byte, name string) rows.Key {
	return rows.In(rows.TableRetained).Kind(kind).Text(name)
}

func ageKey(serial uint64) rows.Key {
	return rows.In(rows.TableRetained).Kind(retainedByAge).Number(serial)
}

func (rs *Retained) add(kind byte, in *record.SignalInput) {
	if rs.Meta.RetainedBytes == 0 {
		rs.Meta.RetainedFrom = rs.Meta.Serial
		rs.Sweeps.At(rs.Meta.Now+retainFor, state.SweepRetained, nil)
	}
	key := retainedOf(kind, in.Signal.Name).Time(in.At).Number(in.Serial).Key(in.Signal.Key)
	size := int64(2*len(key) + in.SizeVT())
	rs.Rows.Insert(key, rs.Encode(in))
	rs.Rows.Insert(ageKey(rs.NextSerial()), append(rows.Key{}.Time(rs.Meta.Now).Number(uint64(size)), key...))
	rs.Meta.RetainedBytes += size
	rs.charge(key, size, 1)
}

// smallSignal is how much of a retained signal's size does not count against its name. So signals with few variables are never refused.
const smallSignal = 4 << 10

// charge adds a retained signal to the size of its name, with a sign of 1, or takes it away, with -1.
func (rs *Retained) charge(key []byte, size, sign int64) {
	if key[1] != retainedAtOrigin || size <= smallSignal {
		return
	}
	name := rows.TextAt(key, 2)
	if total := rs.sizeOf(name) + sign*(size-smallSignal); total > 0 {
		rs.Rows.Put(retainedOf(retainedOfName, name), rows.NumberValue(uint64(total)))
	} else {
		rs.Rows.Delete(retainedOf(retainedOfName, name))
	}
}

func (rs *Retained) sizeOf(name string) int64 {
	if row := rs.Rows.Get(retainedOf(retainedOfName, name)); row != nil {
		return int64(rows.Number(row))
	}
	return 0
}

// isFlooded reports whether a name has used up its room for large signals.
func (rs *Retained) isFlooded(name string) bool {
	size := rs.sizeOf(name)
	return size >= MaxRetainedOfName || rs.Meta.DiskNearlyFull && size >= MaxRetainedOfNameWhileFull
}

// Expire is the sweep. It returns how many signals it has dropped.
func (rs *Retained) Expire() int {
	dropped, next := rs.dropOldest(func(at int64, dropped int) bool { return at+retainFor < rs.Meta.Passed && dropped < state.RowsPerItem })
	if rs.Meta.RetainedBytes > 0 {
		rs.Sweeps.At(max(next+retainFor, rs.Meta.Passed-state.Second), state.SweepRetained, nil)
	}
	return dropped
}

// dropOldest drops signals while a condition holds. It returns how many, and since when the next has been retained.
func (rs *Retained) dropOldest(while func(at int64, dropped int) bool) (dropped int, next int64) {
	var gone [][2][]byte
	rs.Rows.Scan(ageKey(rs.Meta.RetainedFrom), rows.In(rows.TableRetained).Kind(retainedByAge).End(), func(key, value []byte) bool {
		next = int64(rows.Number(value))
		rs.Meta.RetainedFrom = rows.Number(key[2:])
		if !while(next, dropped) {
			return false
		}
		dropped++
		rs.Meta.RetainedBytes -= int64(rows.Number(value[8:]))
		gone = append(gone, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return true
	})
	for _, row := range gone {
		signal := row[1][16:]
		rs.Rows.Delete(row[0])
		rs.Rows.Delete(signal)
		rs.charge(signal, int64(rows.Number(row[1][8:])), -1)
	}
	return dropped, next
}

// first returns the earliest signal of a name in a range, or nil.
func (rs *Retained) first(name string, missed *record.MissedSignals) (first *record.SignalInput) {
	after := state.MomentAt(missed.After)
	through := state.MomentAt(missed.Through)
	if !after.Before(through) {
		return nil
	}
	beyond := func(m state.Moment) rows.Key {
		return retainedOf(retainedForWaits, name).Time(m.At).Number(m.Serial + 1)
	}
	rs.Rows.Scan(beyond(after), beyond(through), func(_, value []byte) bool {
		first = rows.Parse[record.SignalInput](value)
		return false
	})
	return first
}

// ConvertRetained joins the two kinds of row in which format 3 kept signals for waits, and adds up the sizes of the names.
func ConvertRetained(rs *Retained) {
	const unheld = 'u'
	all := rows.In(rows.TableRetained).Kind(retainedByAge)
	for _, age := range rs.Rows.FirstKeys(all, all.End(), math.MaxInt) {
		entry := bytes.Clone(rs.Rows.Get(age))
		key := entry[16:]
		if key[1] == unheld {
			signal := bytes.Clone(rs.Rows.Get(key))
			rs.Rows.Delete(key)
			key[1] = retainedForWaits
			rs.Rows.Insert(key, signal)
			rs.Rows.Put(age, entry)
		}
		rs.charge(key, int64(rows.Number(entry[8:])), 1)
	}
}
