package store

import (
	"bytes"
	"slices"
)

// Capture is like Export, but includes the rows that are only in memory, and leaves out the Local
// tables. It costs a copy of the rows in memory, and never waits for the disk.
//
// edit is called with each row, on the export's goroutine. It returns the value to export, or nil
// to leave the row out. It must not change its arguments.
func (s *Store) Capture(at Position, edit func(key, value []byte) []byte) (*Export, error) {
	defer s.endPass()
	return s.BeginCapture(at, edit)
}

// BeginCapture is Capture without the wait. The export must not be read until Pass has made the copy.
func (s *Store) BeginCapture(at Position, edit func(key, value []byte) []byte) (*Export, error) {
	v, err := s.disk.snapshot()
	if err != nil {
		return nil, err
	}
	v.it.First()
	rows := &merger{disk: v, layers: []*layer{s.beginCopy(), s.frozen}, confined: s.confined, edit: edit}
	return &Export{snapshot: v, rows: rows, at: at}, nil
}

// A merger reads layers and the disk below them as one sequence.
type merger struct {
	disk     *diskSnapshot
	layers   []*layer
	confined confinement
	edit     func(key, value []byte) []byte

	// memory has the layers' rows that are still to be returned, for the tables below sortedTables.
	memory       []cell
	sortedTables int
	// fromMemory says where the current row is.
	fromMemory bool
}

func (m *merger) row() (key, value []byte, err error) {
	for ; ; m.next() {
		key, value, err = m.least()
		if key == nil || err != nil {
			return nil, nil, err
		}
		if !m.fromMemory && (hides(m.layers, key) || m.confined.hides(key, value)) {
			continue
		}
		value = m.edit(key, present(value))
		if value != nil {
			return key, value, nil
		}
	}
}

func (m *merger) least() (key, value []byte, err error) {
	for len(m.memory) == 0 && m.sortedTables < Local {
		m.sortTable(m.sortedTables)
		m.sortedTables++
	}
	key, value, err = m.disk.row(Local - 1)
	if err != nil {
		return nil, nil, err
	}
	m.fromMemory = len(m.memory) > 0 && (key == nil || bytes.Compare(m.memory[0].key(), key) < 0)
	if m.fromMemory {
		return m.memory[0].key(), m.memory[0].value(), nil
	}
	return key, value, nil
}

func (m *merger) next() {
	if m.fromMemory {
		m.memory = m.memory[1:]
	} else {
		m.disk.next()
	}
}

func (m *merger) sortTable(number int) {
	for i, l := range m.layers {
		if t := l.tables[number]; t != nil {
			for _, c := range t.all() {
				if c.value() != nil && !hides(m.layers[:i], c.key()) {
					m.memory = append(m.memory, c)
				}
			}
		}
	}
	slices.SortFunc(m.memory, func(a, b cell) int { return bytes.Compare(a.key(), b.key()) })
}
