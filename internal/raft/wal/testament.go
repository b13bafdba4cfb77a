package wal

import "slices"

// Testaments.
//
// The problem: a replica that has lost its data folder does not know how much it had acknowledged. Its lasting receipt
// alone does not say, since that may date from a time in which the replica was catching up after an earlier loss.
//
// The invariant: a receipt names an incarnation only if the group was verified under that, and has promised nothing
// unverified since. Package recovery decides how far to believe it.
//
// A testament is stored in the place of a voucher, as a zero, the incarnation and a sum. Where vouchers are in use, nobody needs it.

// A Testament says that a group's log held all that it had ever acknowledged, and where it ended.
type Testament struct{ Incarnation, Index, Term uint64 }

// incarnationWord is the place in a Recovery of the replica's own incarnation.
const incarnationWord = 1

// Testament returns what Open found, until the group promises anything or is blanked. It is zero if there is none.
func (g *Group) Testament() Testament { return g.log.testaments[g.id] }

// testamentWords returns what is stored for a receipt that has a testament under some incarnation.
func (r lastingReceipt) testamentWords(incarnation uint64) voucher {
	return voucher{entryID{term: incarnation}, hashWords(r.sum(), incarnation)}
}

func (f *lastingFile) testaments() map[uint64]Testament {
	all := map[uint64]Testament{}
	for _, r := range f.receipts {
		if r.incarnation != 0 {
			all[r.group] = Testament{r.incarnation, r.last.index, r.last.term}
		}
	}
	return all
}

// recordTestaments follows recordBatch.
func (f *lastingFile) recordTestaments(b *Batch) {
	for i, r := range f.receipts {
		incarnation := r.incarnation
		if at, verified := slices.BinarySearch(b.verified, r.group); verified && !r.isFree() && !f.options.LastingVouches {
			incarnation = b.incarnations[at]
		} else if slices.ContainsFunc(b.changes, func(c *change) bool { return c.group == r.group && c.promises }) {
			incarnation = 0
		}
		f.unsaved = f.unsaved || incarnation != r.incarnation
		f.receipts[i].incarnation = incarnation
	}
}
