package store

// Most rows have left the processor's cache by the time that they are read again. A read then waits for memory twice in
// a row, for the row's slot and for the row. So a caller that knows its next few reads names them first, and all their waits overlap.

type expectedRow struct {
	table byte
	hash  uint32
}

// Expect says that a row will soon be read. FetchExpected must follow. Neither changes what any call returns.
func (s *Store) Expect(key []byte) {
	row := expectedRow{key[0], hashKey(key)}
	s.active.fetchSlot(row.table, row.hash)
	s.frozen.fetchSlot(row.table, row.hash)
	s.expected = append(s.expected, row)
}

// FetchExpected has the processor fetch those of the expected rows that are in memory.
func (s *Store) FetchExpected() {
	for _, row := range s.expected {
		_ = s.active.fetchCell(row.table, row.hash, expectedBytes) || s.frozen.fetchCell(row.table, row.hash, expectedBytes)
	}
	s.expected = s.expected[:0]
}

// expectedBytes is the beginning of a row, which has its size. Get fetches the rest.
const expectedBytes = 128
