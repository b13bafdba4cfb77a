package wal

import "slices"

// Vouchers.
//
// The problem: after a reboot, a replica cannot tell its disk from an older copy, and so waits for both of its peers.
//
// The invariant: if Options.LastingVouches is set, a voucher in the lasting file covers all that its group has promised.
//
// The steps:
//
//  1. Each lasting receipt has a voucher while its group is verified. That names the end of the group's log, and has a
//     digest of its term, its vote and its recovery state.
//  2. No batch counts until the file is synced. So the log cannot go on without the file, as it otherwise does.
//  3. Open takes a group for verified if its log has been in just that state. One that is merely as late is not enough:
//     its leader would not know that it has other entries.
//
// This holds only as long as the file itself is never set back, which no program on the machine can know.
type voucher struct {
	last   entryID
	digest uint64
}

func newVoucher(group uint64, last entryID, hard hardState, recovery Recovery) voucher {
	return voucher{last, hashWords(append([]uint64{group, last.index, last.term, hard.term, hard.vote}, recovery[:]...)...)}
}

func (g *Group) voucher() voucher { return newVoucher(g.id, g.idAt(g.last()), g.hard, g.recovery) }

// onReplayed is called after each change that Open replays. The log may be some batches ahead of the file.
func (f *lastingFile) onReplayed(g *Group) {
	if r := f.of(g.id); f.options.LastingVouches && r != nil && r.voucher.last.index == g.last() && r.voucher == g.voucher() {
		r.reached = true
	}
}

// recordVouchers follows recordBatch.
func (f *lastingFile) recordVouchers(b *Batch) {
	if !f.options.LastingVouches {
		return
	}
	for _, c := range b.changes {
		if r := f.of(c.group); r != nil {
			r.earned = newVoucher(c.group, c.last(), c.hard, c.recovery)
		}
	}
	for i, r := range f.receipts {
		f.issue(&f.receipts[i], b.after.verifies(r.group))
	}
}

// issue brings a receipt's voucher up to date, or withdraws it.
func (f *lastingFile) issue(r *lastingReceipt, verified bool) {
	var next voucher
	if verified && f.options.LastingVouches {
		next = r.earned
	}
	f.unsaved = f.unsaved || next != r.voucher
	r.voucher = next
}

// redeemVouchers verifies the groups that match their vouchers, and withdraws all others.
func (l *Log) redeemVouchers() {
	f := &l.lasting
	for i := range f.receipts {
		r := &f.receipts[i]
		at := slices.IndexFunc(l.groups, func(g *Group) bool { return g.id == r.group })
		if at < 0 || r.isFree() {
			f.issue(r, false)
			continue
		}
		g := l.groups[at]
		g.verified = g.verified || r.reached && !g.rolledBack
		r.earned = g.voucher()
		f.issue(r, g.verified)
	}
}
