package store

// manyWaits between two calls of Idle make it worth telling the disk what is coming.
const manyWaits = 32

// WaitsForDisk reports whether reads have lately needed the disk itself, and not only the page cache.
func (s *Store) WaitsForDisk() bool { return s.waits >= manyWaits || s.formerWaits >= manyWaits }

// Expect has the disk begin to fetch what a Get of a row would wait for, and does not wait for that itself. Reads of
// rows that were all expected first take about as long as one does. It reports whether there is anything to wait for.
// If not, it has done the work of that Get.
func (s *Store) Expect(key []byte) (isOnItsWay bool) {
	_, isKnown := s.Peek(key)
	return !isKnown
}

// Peek is Expect for a caller that has use for the value, if that needs no waiting. It leaves a damaged block for Get to report.
func (s *Store) Peek(key []byte) (value []byte, isKnown bool) {
	if value, ok := s.inMemory(key); ok {
		return value, true
	}
	value, took, _ := s.fetch(key, notWaiting)
	return value, took != leftToDisk
}
