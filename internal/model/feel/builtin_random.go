package feel

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// A Seed distinguishes one evaluation from all others, and is the same on every replica.
type Seed [3]uint64

// A Seeded scope lets an expression use uuid() and random number(), which are
// otherwise null. Whoever knows the seed and the time can predict them.
type Seeded interface {
	Scope
	Seed() Seed
}

var randomFunctions = []definition{
	{"uuid()", takesDraw(uuid)},
	{"random number()", takesDraw(randomNumber)},
}

func takesDraw(run func(m *machine, drawn []byte) Value) implementation {
	return func(m *machine, _ []Value) Value {
		scope, ok := m.scope.(Seeded)
		if !ok {
			return nil
		}
		// No two draws of an evaluation have the same steps left.
		m.spend(formatSteps)
		var material []byte
		seed := scope.Seed()
		for _, n := range append(seed[:], uint64(m.now.UnixMilli()), uint64(m.steps)) {
			material = binary.BigEndian.AppendUint64(material, n)
		}
		drawn := sha256.Sum256(material)
		return run(m, drawn[:])
	}
}

// uuid is of version 7, as Camunda's is: it begins with the time.
func uuid(m *machine, b []byte) Value {
	b[0] = 0x70 | b[0]&0x0F
	b[2] = 0x80 | b[2]&0x3F
	millis := uint64(m.now.UnixMilli())
	s := fmt.Sprintf("%08x-%04x-%x-%x-%x", uint32(millis>>16), uint16(millis), b[:2], b[2:4], b[4:10])
	m.reserve(len(s))
	return s
}

// randomNumber is at least 0 and less than 1.
func randomNumber(_ *machine, b []byte) Value {
	const scale = 1e15
	return orNull(integer(int64(binary.BigEndian.Uint64(b) % scale)).quo(integer(int64(scale))))
}
