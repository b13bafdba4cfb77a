package store

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Digest captures the rows of all tables but the Local ones, and returns a function that hashes
// them on any goroutine. Until that is called, the files of this moment are kept on the disk. Equal
// rows give equal digests, no matter when the checkpoints were taken.
func (s *Store) Digest() func() (uint64, error) {
	layers := []*layer{s.beginCopy(), s.frozen}
	s.endPass()
	confined := s.confined
	v, err := s.disk.snapshot()
	return sync.OnceValues(func() (uint64, error) {
		if err != nil {
			return 0, err
		}
		defer v.close()
		var sum rowSum
		if err := v.disk.use(func() error { return sum.addDisk(v, layers, &confined) }); err != nil {
			return 0, err
		}
		for i, l := range layers {
			sum.addLayer(l, layers[:i])
		}
		return sum.total, nil
	})
}

// A rowSum adds up the hashes of rows, so that they may come in any order.
type rowSum struct {
	total uint64
	hash  xxhash.Digest
}

func (s *rowSum) add(key, value []byte) {
	var keyLen [4]byte
	binary.BigEndian.PutUint32(keyLen[:], uint32(len(key)))
	s.hash.Reset()
	for _, field := range [...][]byte{keyLen[:], key, value} {
		_, _ = s.hash.Write(field) // It cannot fail.
	}
	s.total += s.hash.Sum64()
}

func (s *rowSum) addDisk(v *diskSnapshot, above []*layer, confined *confinement) error {
	for v.it.First(); ; v.it.Next() {
		key, value, err := v.row(Local - 1)
		if key == nil || err != nil {
			return err
		}
		if !hides(above, key) && !confined.hides(key, value) {
			s.add(key, value)
		}
	}
}

func (s *rowSum) addLayer(l *layer, above []*layer) {
	for _, t := range l.tables[:Local] {
		if t == nil {
			continue
		}
		for _, c := range t.all() {
			if c.value() != nil && !hides(above, c.key()) {
				s.add(c.key(), c.value())
			}
		}
	}
}
