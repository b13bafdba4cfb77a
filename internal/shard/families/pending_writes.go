package families

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This file owns the annex rows of the kind rows.AnnexEarlyWrites. They index the early writes that have yet to have their turn,
// so that a turn costs the same behind any number of them.
const (
	// One request can set 100,000 variables, so those share the rows of 256 buckets.
	pendingBucket = 'b' // the last byte of some hashes → PendingHashes
	pendingChange = 'c' // a watched variable, time, serial → PendingChange
	pendingMet    = 'm' // serial, version → MetConditions
)

// pendingWrites has the buckets of one instance that the running command has read.
type pendingWrites struct {
	*state.State
	instance uint64
	buckets  map[byte]*record.PendingHashes
}

// pendingOf returns an index that is valid until the command ends or asks for another.
func (ft *Table) pendingOf(instance uint64) *pendingWrites {
	if ft.pending == nil || ft.pending.instance != instance {
		ft.pending = &pendingWrites{ft.State, instance, map[byte]*record.PendingHashes{}}
	}
	return ft.pending
}

func pendingKey(instance uint64, kind byte) rows.Key {
	return rows.Annex(instance, rows.AnnexEarlyWrites).Kind(kind)
}

func changesOf(instance, variable uint64) rows.Key {
	return pendingKey(instance, pendingChange).Number(variable)
}

func changeKey(instance, variable uint64, at state.Moment) rows.Key {
	return changesOf(instance, variable).Time(at.At).Number(at.Serial)
}

func metKey(instance, serial, version uint64) rows.Key {
	return pendingKey(instance, pendingMet).Number(serial).Number(version)
}

// find returns the bucket of a hash, and where that has it or would.
func (p *pendingWrites) find(hash uint64) (bucket *record.PendingHashes, at int, found bool) {
	bucket = p.buckets[byte(hash)]
	if bucket == nil {
		bucket = cmp.Or(rows.Load[record.PendingHashes](p.Rows, pendingKey(p.instance, pendingBucket).Kind(byte(hash))), new(record.PendingHashes))
		p.Meter.ChargeWork(len(bucket.Sorted))
		p.buckets[byte(hash)] = bucket
	}
	at, found = slices.BinarySearchFunc(bucket.Sorted, hash, func(h *record.PendingHash, hash uint64) int { return cmp.Compare(h.Hash, hash) })
	return bucket, at, found
}

// has reports whether an early write gives a variable some value.
func (p *pendingWrites) has(scope uint64, name, value []byte) bool {
	_, both := hashesOf(scope, name, value)
	_, _, found := p.find(both)
	return found
}

// latestPlace returns that of a variable's latest early write, or nil.
func (p *pendingWrites) latestPlace(scope uint64, name []byte) *record.InputPlace {
	variable, _ := hashesOf(scope, name, nil)
	if bucket, at, found := p.find(variable); found {
		return bucket.Sorted[at].Latest
	}
	return nil
}

// count adds the writes of an input to the buckets, with a change of 1, or takes them out, with -1.
func (p *pendingWrites) count(in *record.Input, change int64) {
	place := &record.InputPlace{At: in.At, Serial: in.Serial, Block: in.Block}
	changed := map[byte]bool{}
	for _, w := range in.Writes {
		for name, value := range variables.All(w.Variables) {
			variable, both := hashesOf(w.Scope, name, value)
			if h := p.countHash(variable, change); h.Latest.GetSerial() < place.Serial {
				h.Latest = place
			}
			p.countHash(both, change)
			changed[byte(variable)] = true
			changed[byte(both)] = true
		}
	}
	for _, n := range slices.Sorted(maps.Keys(changed)) {
		if key := pendingKey(p.instance, pendingBucket).Kind(n); len(p.buckets[n].Sorted) == 0 {
			p.Rows.Delete(key)
		} else {
			p.Rows.Put(key, p.Encode(p.buckets[n]))
		}
	}
}

func (p *pendingWrites) countHash(hash uint64, change int64) *record.PendingHash {
	bucket, at, found := p.find(hash)
	if !found {
		bucket.Sorted = slices.Insert(bucket.Sorted, at, &record.PendingHash{Hash: hash})
	}
	h := bucket.Sorted[at]
	h.Writes += change
	if h.Writes <= 0 {
		bucket.Sorted = slices.Delete(bucket.Sorted, at, at+1)
	}
	return h
}
