package store

const (
	// A table is summarized if at least manyMisses reads since the last checkpoint have looked for a row on the disk in vain,
	// and it takes at most summarizedBytes there. Going through bytesPerMiss of it costs about what a summary saves one of them.
	manyMisses      = 1 << 10
	summarizedBytes = 2 << 20
	bytesPerMiss    = 64
)

// A summary is one filter of all the rows that the disk has of a small table, as of a checkpoint.
//
// Tables of rows that live for a moment, such as the outbox, are asked most often for rows that they lack. They
// have a few rows or tombstones in the files of every checkpoint, so without a summary each such read would
// query all those files' filters.
type summary struct {
	table  byte
	filter filter
}

type missedTable struct {
	table  byte
	misses uint64
}

// summarize makes the summaries of those tables that are small. An error only leaves a table without one.
func (d *disk) summarize(tables []missedTable, pace func()) (summaries []summary) {
	for _, missed := range tables {
		table := missed.table
		if size, err := d.db.EstimateDiskUsage([]byte{table}, []byte{table + 1}); err != nil || size > min(summarizedBytes, bytesPerMiss*missed.misses) {
			continue
		}
		it, err := d.db.NewIter(tableBounds(table))
		if err != nil {
			continue
		}
		var keys filterWriter
		for it.First(); it.Valid(); it.Next() {
			keys.AddKey(it.Key())
			if len(keys.prints)%rowsPerPace == 0 {
				pace()
			}
		}
		if it.Close() == nil {
			summaries = append(summaries, summary{table, keys.Finish(nil)})
		}
		pace()
	}
	return summaries
}

// mayHave is false only if a summary shows that the disk has no row for key.
func (s *fileSet) mayHave(key []byte) bool {
	summary := s.summaries[key[0]]
	if summary == nil {
		return true
	}
	p := fingerprintOf(key)
	return summary.lineOf(p).has(p)
}

// takeMuchMissed returns the tables that may be worth summarizing, and begins to count anew.
func (s *fileSet) takeMuchMissed() (tables []missedTable) {
	for table, misses := range &s.misses {
		if misses >= manyMisses {
			tables = append(tables, missedTable{byte(table), misses})
		}
	}
	clear(s.misses[:])
	return tables
}

// checkpointed says that the disk has other rows now.
func (s *fileSet) checkpointed(summaries []summary) {
	s.expire()
	clear(s.summaries[:])
	for _, one := range summaries {
		s.summaries[one.table] = one.filter
	}
}
