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
// A testament is stored in the place of a voucher, as the term of the last vote, the incarnation and a sum. Where vouchers are in use, nobody needs it.

// A Testament says that a group's log held all that it had ever acknowledged, and where it ended.
type Testament struct{ Incarnation, Term, LastIndex, LastTerm uint64 }

// A standing is what a testament adds to a lasting receipt. It is zero if there is none.
type standing struct{ incarnation, term uint64 }

// incarnationWord is the place in a Recovery of the replica's own incarnation.
const incarnationWord = 1

// Testament returns what Open found, until the group promises anything or is blanked. It is zero if there is none.
func (g *Group) Testament() Testament { return g.log.testaments[g.id] }

// testamentWords returns what is stored for a receipt that has a testament.
func (r lastingReceipt) testamentWords(s standing) voucher {
	return voucher{entryID{s.term, s.incarnation}, hashWords(r.sum(), s.term, s.incarnation)}
}

// decodeTestament tells a testament from the voucher as which it has been read.
func (r *lastingReceipt) decodeTestament() {
	if s := (standing{incarnation: r.voucher.last.term, term: r.voucher.last.index}); r.voucher == r.testamentWords(s) {
		r.standing = s
		r.voucher = voucher{}
	}
}

func (f *lastingFile) testaments() map[uint64]Testament {
	all := map[uint64]Testament{}
	for _, r := range f.receipts {
		if r.incarnation != 0 {
			all[r.group] = Testament{r.incarnation, r.term, r.last.index, r.last.term}
		}
	}
	return all
}

// recordTestaments follows recordBatch.
func (f *lastingFile) recordTestaments(b *Batch) {
	for i, r := range f.receipts {
		next := r.standing
		if at, verified := slices.BinarySearch(b.verified, r.group); verified && !r.isFree() && !f.options.LastingVouches {
			next = b.standings[at]
		} else if slices.ContainsFunc(b.changes, func(c *change) bool { return c.group == r.group && c.promises }) {
			next = standing{}
		}
		f.unsaved = f.unsaved || next != r.standing
		f.receipts[i].standing = next
	}
}
