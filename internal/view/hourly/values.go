package hourly

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
)

// MaxValues is how many values of a variable are counted apart, for one definition in one hour.
const MaxValues = 256

// The values that are counted apart are those that came first in their hour. Of two that came in the same millisecond, the
// one that is listed stays. All generations share the list, so a recount keeps every value that has had figures,
// although it meets the runs in another order, and may miss some that an erasure or a split has taken.

// allGenerations stands for the generation in the keys of such lists.
const allGenerations = math.MaxUint32

// A valueList has for each value its hash, by which it is sorted, and the millisecond of the hour in which it first came.
type valueList []byte

const listedBytes = 8 + 4

func (l valueList) len() int { return len(l) / listedBytes }

func (l valueList) since(n int) uint32 { return binary.BigEndian.Uint32(l[n*listedBytes+8:]) }

func (l valueList) find(hash uint64) (n int, found bool) {
	return sort.Find(l.len(), func(n int) int { return cmp.Compare(hash, binary.BigEndian.Uint64(l[n*listedBytes:])) })
}

func (l valueList) latest() (latest int) {
	for n := range l.len() {
		if l.since(n) > l.since(latest) {
			latest = n
		}
	}
	return latest
}

func (l valueList) without(n int) valueList {
	return slices.Concat(l[:n*listedBytes], l[(n+1)*listedBytes:])
}

func (l valueList) with(hash uint64, since uint32) valueList {
	n, _ := l.find(hash)
	listed := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, hash), since)
	return slices.Concat(l[:n*listedBytes], listed, l[n*listedBytes:])
}

func valueListKey(hour uint32, definition, variable uint64) []byte {
	return keyIn(allGenerations, hour, rowValues, definition, variable)
}

// admit reports whether a value of the step that is being added is counted apart.
func (t *Table) admit(id seriesID) bool {
	key := valueListKey(uint32(id.hour), id.definition, id.variable)
	list := valueList(t.rows.Get(key))
	since := uint32(t.sums.step.time % uint64(Hour))
	if n, found := list.find(id.valueHash); found || list.len() == MaxValues {
		if !found {
			n = list.latest()
		}
		if list.since(n) <= since {
			return found
		}
		list = list.without(n)
		t.sums.step.displaced = t.sums.step.displaced || !found
	}
	t.rows.Put(key, list.with(id.valueHash, since))
	return true
}
