package keys

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Most runs of an element are given no key, because an instance has only seven that cost no row. Their keys are
// computed from the instance's key and the version of the event that activated them, and can be taken apart again:
//
//	| slot: 18 bits | 1 | widths: 5 bits | version | high part of the block | low part of the block |
//
// A shard's counter counts up in the low part, and jumps in the high part after a loss. Each part takes about as many
// bits as it needs, and the version has the rest. That is 23 bits on a new shard, and 15 after 16 million instances.
const (
	computedFlag   = 1 << (slotShift - 1)
	computedBits   = slotShift - 1 - 5
	lowBlockBits   = 30
	leastLowBits   = 16
	lowWidthStep   = 2
	highWidthStep  = 3
	leastHighBits  = 5
	lowWidthCodes  = 8
	highWidthCodes = 4
)

func blockWidths(code uint64) (low, high int) {
	low = leastLowBits + lowWidthStep*int(code%lowWidthCodes)
	if step := int(code / lowWidthCodes); step > 0 {
		high = leastHighBits + highWidthStep*(step-1)
	}
	return low, high
}

// Where the version has no room, as is soon so after a restore, the key has widths that no other has, and then:
//
//	| end of the block: 14 bits | the version, plus a hash of the instance's key: 25 bits |
//
// Like the key of a variable, that leads to its instance only by a scan of the slot.
const (
	hashedMark        = computedFlag | (lowWidthCodes*highWidthCodes-1)<<computedBits
	hashedVersionBits = 25
	hashedVersionMask = 1<<hashedVersionBits - 1
)

// OfElement returns the key of the element that an instance activated at some version. It may be zero beyond 33 million events.
func OfElement(instance, version uint64) uint64 {
	if key := PackedElement(instance, version); key != 0 || version > hashedVersionMask {
		return key
	}
	blockEnd := Block(instance) & (1<<(computedBits-hashedVersionBits) - 1)
	return New(Slot(instance), 0) | hashedMark | blockEnd<<hashedVersionBits | (version+hashOf(instance))&hashedVersionMask
}

func hashOf(instance uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, instance))
}

// IsHashedElement reports whether a key is one of OfElement that SplitElement cannot take apart.
func IsHashedElement(key uint64) bool { return key&hashedMark == hashedMark }

// VersionOfElement undoes OfElement for a known instance. ok is false if the key is none of that instance's.
func VersionOfElement(instance, key uint64) (version uint64, ok bool) {
	_, version, _ = SplitElement(key)
	if IsHashedElement(key) {
		version = (key - hashOf(instance)) & hashedVersionMask
	}
	return version, version != 0 && OfElement(instance, version) == key
}

// PackedElement is OfElement for a key that has the whole of its instance's. It returns zero if there is no room for that.
func PackedElement(instance, version uint64) uint64 {
	lowPart := Block(instance) & (1<<lowBlockBits - 1)
	highPart := Block(instance) >> lowBlockBits
	for code := range uint64(lowWidthCodes * highWidthCodes) {
		low, high := blockWidths(code)
		if bits.Len64(lowPart) <= low && bits.Len64(highPart) <= high && bits.Len64(version) <= computedBits-low-high {
			return New(Slot(instance), 0) | computedFlag | code<<computedBits | (version<<high|highPart)<<low | lowPart
		}
	}
	return 0
}

// SplitElement undoes PackedElement. ok is false for a key that PackedElement does not return.
func SplitElement(key uint64) (instance, version uint64, ok bool) {
	low, high := blockWidths(key & (computedFlag - 1) >> computedBits)
	rest := key & (1<<computedBits - 1)
	instance = New(Slot(key), rest>>low&(1<<high-1)<<lowBlockBits|rest&(1<<low-1))
	version = rest >> (low + high)
	return instance, version, version != 0 && PackedElement(instance, version) == key
}
