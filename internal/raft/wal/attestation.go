package wal

import "slices"

// Disk attestations.
//
// The problem: after a reboot, a replica cannot tell its disk from an older copy, and so waits for both of its peers.
//
// The invariant: if Options.ExternalAttests is set, an attestation in the external file covers all that its group has promised.
//
// The steps:
//
//  1. Each external commit record has an attestation while its group is verified. That names the end of the group's log, and has a
//     digest of its term, its vote and its recovery state.
//  2. No batch counts until the file is synced. So the log cannot go on without the file, as it otherwise does.
//  3. Open takes a group for verified if its log has been in just that state. One that is merely as late is not enough:
//     its leader would not know that it has other entries.
//
// This holds only as long as the file itself is never set back, which no program on the machine can know.
type attestation struct {
	last   entryID
	digest uint64
}

func newAttestation(group uint64, last entryID, hard hardState, recovery Recovery) attestation {
	return attestation{last, hashWords(append([]uint64{group, last.index, last.term, hard.term, hard.vote}, recovery[:]...)...)}
}

func (g *Group) attestation() attestation {
	return newAttestation(g.id, g.idAt(g.last()), g.hard, g.recovery)
}

// onReplayed is called after each change that Open replays. The log may be some batches ahead of the file.
func (f *externalFile) onReplayed(g *Group) {
	if r := f.of(g.id); f.options.ExternalAttests && r != nil && r.attestation.last.index == g.last() && r.attestation == g.attestation() {
		r.reached = true
	}
}

// recordAttestations follows recordBatch.
func (f *externalFile) recordAttestations(b *Batch) {
	if !f.options.ExternalAttests {
		return
	}
	for _, c := range b.changes {
		if r := f.of(c.group); r != nil {
			r.candidate = newAttestation(c.group, c.last(), c.hard, c.recovery)
		}
	}
	for i, r := range f.records {
		f.issue(&f.records[i], b.after.verifies(r.group))
	}
}

// issue brings a commit record's attestation up to date, or withdraws it.
func (f *externalFile) issue(r *externalRecord, verified bool) {
	var next attestation
	if verified && f.options.ExternalAttests {
		next = r.candidate
	}
	f.unsaved = f.unsaved || next != r.attestation
	r.attestation = next
}

// checkAttestations verifies the groups that match their attestations, and withdraws all others.
func (l *Log) checkAttestations() {
	f := &l.external
	for i := range f.records {
		r := &f.records[i]
		at := slices.IndexFunc(l.groups, func(g *Group) bool { return g.id == r.group })
		if at < 0 || r.isFree() {
			f.issue(r, false)
			continue
		}
		g := l.groups[at]
		g.verified = g.verified || r.reached && !g.rolledBack
		r.candidate = g.attestation()
		f.issue(r, g.verified)
	}
}
