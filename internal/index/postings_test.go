package index

import "github.com/millrace-io/millrace/internal/keys"

// postings is the usual design: a row for each instance, and one for each of its terms.
type postings struct{ *Index }

func (x *postings) Apply(updates []Update) {
	for _, u := range updates {
		row := x.key(rowPage, keys.Age(u.Key))
		for term, times := range Entry(x.rows.Get(row)).Terms() {
			x.page.add(Count{term, -1, -times})
		}
		for term, times := range u.Entry.Terms() {
			x.page.add(Count{term, 1, times})
		}
		for _, delta := range x.page.counts {
			x.batch.add(delta)
			switch {
			case delta.Term.Kind() == Timer:
			case delta.Instances > 0:
				x.rows.Insert(x.key(rowBitmap, uint64(delta.Term), keys.Age(u.Key)), nil)
			case delta.Instances < 0:
				x.rows.Delete(x.key(rowBitmap, uint64(delta.Term), keys.Age(u.Key)))
			}
		}
		x.page.clear()
		x.store(row, u.Entry)
	}
	x.Index.Apply(nil)
}

func (x *postings) first(term Term, limit int) (found []uint64) {
	x.rows.Scan(x.key(rowBitmap, uint64(term)), x.key(rowBitmap, uint64(term+1)), func(key, _ []byte) bool {
		found = append(found, keys.OfAge(lastNumber(key)))
		return len(found) < limit
	})
	return found
}
