// Package keys lays out the 63-bit keys of instances, jobs, messages and
// signals, and the slots that place them.
//
//	| slot: 18 bits | block: 42 bits | member: 3 bits |
//
// The slot says which shard owns the key. The block comes from that shard's
// counter, which both halves inherit when it splits. An instance takes a whole
// block and gives the other seven members to its first jobs and elements, so
// those lead back to the instance without a row of their own.
package keys

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	slotBits   = 18
	blockBits  = 42
	memberBits = 3
	slotShift  = blockBits + memberBits
	memberMask = 1<<memberBits - 1

	// Slots is the number of slots.
	Slots = 1 << slotBits
)

// A Range is the slots from First to Last, inclusive.
type Range struct{ First, Last uint32 }

// Contains reports whether slot is in r.
func (r Range) Contains(slot uint32) bool { return r.First <= slot && slot <= r.Last }

// Keys returns the first and the last key in r.
func (r Range) Keys() (first, last uint64) {
	return max(1, New(r.First, 0)), New(r.Last+1, 0) - 1
}

// A Salt seeds the hash of names, so that a set of names that collides in one cluster does not
// collide in all.
type Salt uint64

// SlotOf places a name chosen by a client.
func SlotOf(salt Salt, name string) uint32 {
	var d xxhash.Digest
	d.ResetWithSeed(uint64(salt))
	_, _ = d.WriteString(name)
	return uint32(d.Sum64() >> (64 - slotBits))
}

// New returns the first key of a block.
func New(slot uint32, block uint64) uint64 { return uint64(slot)<<slotShift | block<<memberBits }

// Valid reports whether key could have been handed out.
func Valid(key uint64) bool { return key > 0 && key < 1<<63 }

// Slot returns the slot of key.
func Slot(key uint64) uint32 { return uint32(key >> slotShift) }

// Block returns the block of key.
func Block(key uint64) uint64 { return key >> memberBits & (1<<blockBits - 1) }

// Head returns the first key of key's block.
func Head(key uint64) uint64 { return key &^ memberMask }

// Next returns the key after key, if its block has one.
func Next(key uint64) (uint64, bool) { return key + 1, key&memberMask != memberMask }

// AppendByAge appends key in a form that sorts older keys first, whatever their
// slot. Rows keyed this way are written at the end of their table, where the
// storage engine rarely has to merge them with old ones.
func AppendByAge(dst []byte, key uint64) []byte { return binary.BigEndian.AppendUint64(dst, Age(key)) }

// FromAge undoes AppendByAge.
func FromAge(b []byte) uint64 { return OfAge(binary.BigEndian.Uint64(b)) }

// Age returns a number that is less for an older key.
func Age(key uint64) uint64 { return bits.RotateLeft64(key, 64-slotShift) }

// OfAge undoes Age.
func OfAge(age uint64) uint64 { return bits.RotateLeft64(age, slotShift) }

// A variable has no row, so its key is computed:
//
//	| slot of its instance: 18 bits | end of that instance's block: 12 bits | hash: 33 bits |
//
// The first two parts lead to the instance, among the few of its slot. The hash tells its variables apart.
const (
	variableHashBits  = 33
	variableBlockMask = 1<<(slotShift-variableHashBits) - 1
)

// OfVariable returns the key of a variable, given the key of its scope and the version that activated that. A version
// can come again after a rollback, so a scope whose key is from beyond that jump of the counter goes by its key.
func OfVariable(instance, scope, version uint64, name []byte) uint64 {
	seed := instance + version<<32
	if scope&computedFlag == 0 && Block(scope) >= Block(instance)+1<<lowBlockBits {
		seed = scope
	}
	var d xxhash.Digest
	d.ResetWithSeed(seed)
	_, _ = d.Write(name)
	return variablePrefix(instance)<<variableHashBits | max(1, d.Sum64()>>(64-variableHashBits))
}

// MayHaveVariable reports whether an instance can have a variable with some key.
func MayHaveVariable(instance, variable uint64) bool {
	return variable>>variableHashBits == variablePrefix(instance)
}

func variablePrefix(instance uint64) uint64 {
	return uint64(Slot(instance))<<(slotShift-variableHashBits) | Block(instance)&variableBlockMask
}
