package store

// ReadAhead returns a function that brings some rows of one table from the disk into the caches, so that Get need
// not wait for them. It is safe on any goroutine, and changes no result. It is nil if there is nothing to read.
func (s *Store) ReadAhead(keys [][]byte) func() {
	var cold [][]byte
	for _, key := range keys {
		if _, ok := s.inMemory(key); !ok {
			cold = append(cold, key)
		}
	}
	if len(cold) == 0 {
		return nil
	}
	d := s.disk
	return func() {
		// A damaged block is left for Get or the scrub to report.
		_ = d.use(func() error {
			it, err := d.db.NewIter(tableBounds(cold[0][0]))
			if err != nil {
				return nil
			}
			for _, key := range cold {
				if it.SeekPrefixGE(key) {
					_, _ = it.ValueAndErr()
				}
			}
			_ = it.Close()
			return nil
		})
	}
}
