package store

// MostAhead is how many rows a Lookahead takes. It ignores any more, which would leave the cache before their use.
const MostAhead = 48

// A Lookahead has the processor fetch rows in memory that will soon be read, so that their cache misses overlap.
// It changes nothing in the store, and never reads the disk.
type Lookahead struct {
	store *Store
	count int
	rows  [MostAhead]rowAhead
}

type rowAhead struct {
	hash  uint32
	bytes uint16
	table byte
}

// Lookahead returns an empty one, for the store's goroutine.
func (s *Store) Lookahead() Lookahead { return Lookahead{store: s} }

// Add names a row and how many of its bytes are worth fetching. It fetches the slot that leads there.
func (l *Lookahead) Add(key []byte, bytes uint16) {
	if l.count == MostAhead {
		return
	}
	hash := hashKey(key)
	l.store.active.fetchSlot(key[0], hash)
	l.store.frozen.fetchSlot(key[0], hash)
	l.rows[l.count] = rowAhead{hash, bytes, key[0]}
	l.count++
}

// Fetch fetches the rows that have been added.
func (l *Lookahead) Fetch() {
	for _, r := range l.rows[:l.count] {
		if !l.store.active.fetchCell(r.table, r.hash, int(r.bytes)) {
			l.store.frozen.fetchCell(r.table, r.hash, int(r.bytes))
		}
	}
}
