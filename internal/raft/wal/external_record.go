package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// External commit records.
//
// The problem: a data folder that is restored during a reboot brings its own commit record, and the mark is gone.
//
// The invariant: a file apart from the data folder names the last entry of each group on which a majority may count.
//
// The steps:
//
//  1. After a batch with new entries is durable, and before it counts towards a majority, the file is overwritten and synced.
//  2. Open takes a group for rolled back if the log has neither that batch nor an entry that is as late.
//
// The file only ever speaks against a log, because it may have been restored too; for the exception, see attestation.go. So one
// that is stale, torn or missing does no more harm than having none. A replica that abstains leaves its commit record alone, so a true disk
// that is put back is an older copy only for the groups that have gone on without it.
//
// A log that comes without its records may be a copy on another machine; see machine_id.go. The groups of Options.NeedsExternalRecord then count as rolled back.

// The file is an array of records. None crosses a sector, and each keeps its place, so a torn write leaves
// each either old or new. A free place has a chain value of zero.
//
//	record  group:8 lastIndex:8 lastTerm:8 chain:8 sum:8 attestedIndex:8 attestedTerm:8 attestedDigest:8
const externalRecordBytes = 64

// An externalRecord says that a group's log reached an entry with the batch that has a chain value.
type externalRecord struct {
	group uint64
	last  entryID
	chain uint64
	// attestation is zero unless the group is verified. candidate is what it would be then, and is not stored.
	attestation, candidate attestation
	// reached says that Open has found the state that the attestation names.
	reached bool
}

func (r externalRecord) isFree() bool { return r.chain == 0 }

func (r externalRecord) sum() uint64 { return hashWords(r.group, r.last.index, r.last.term, r.chain) }

type externalFile struct {
	options Options
	file    syncedFile
	buffer  []byte
	records []externalRecord
	// replayed has the chain values that Open found in the file, and says whether the log has those batches.
	replayed map[uint64]bool
	// unsaved says that the commit records differ from the file, and failing that the last attempt to save them failed.
	unsaved, failing bool
}

// read loads the records that are valid.
func (f *externalFile) read() {
	if f.options.ExternalPath == "" {
		return
	}
	file, err := f.options.ExternalFS.Open(f.options.ExternalPath)
	if err != nil {
		return
	}
	defer file.Close()
	data, _ := readWhole(file, nil)
	f.replayed = map[uint64]bool{}
	for record := range slices.Chunk(data, externalRecordBytes) {
		words := wordReader{rest: record}
		r := externalRecord{group: words.word(), last: entryID{words.word(), words.word()}, chain: words.word()}
		isValid := words.word() == r.sum()
		r.attestation = attestation{entryID{words.word(), words.word()}, words.word()}
		if !isValid {
			r = externalRecord{}
		}
		f.records = append(f.records, r)
		f.replayed[r.chain] = false
	}
}

func (f *externalFile) onReplay(chain uint64) {
	if _, named := f.replayed[chain]; named {
		f.replayed[chain] = true
	}
}

// of returns a group's commit record, or nil.
func (f *externalFile) of(group uint64) *externalRecord {
	for i, r := range f.records {
		if r.group == group && !r.isFree() {
			return &f.records[i]
		}
	}
	return nil
}

func (f *externalFile) isNeededFor(group uint64) bool {
	return f.options.ExternalPath != "" && f.options.NeedsExternalRecord != nil && f.options.NeedsExternalRecord(group)
}

// record notes how far a group has got. Only a verified group's commit record may go back, as when a leader replaces entries.
func (f *externalFile) record(next externalRecord, verified bool) {
	place := f.of(next.group)
	if place == nil {
		if !slices.ContainsFunc(f.records, externalRecord.isFree) {
			f.records = append(f.records, externalRecord{})
		}
		place = &f.records[slices.IndexFunc(f.records, externalRecord.isFree)]
	}
	if place.last.before(next.last) || verified && place.last != next.last || place.isFree() && f.isNeededFor(next.group) {
		place.group = next.group
		place.last = next.last
		place.chain = next.chain
		f.unsaved = true
	}
}

// recordBatch notes what a durable batch has changed.
func (f *externalFile) recordBatch(b *Batch) {
	for _, c := range b.changes {
		if r := f.of(c.group); r != nil && c.blanks() {
			*r = externalRecord{}
			f.unsaved = true
		} else if c.promises {
			f.record(externalRecord{group: c.group, last: c.last(), chain: b.chain}, b.after.verifies(c.group))
		}
	}
}

// save makes the commit records durable. The log goes on without them if it fails, since they are on another disk than the data.
// It returns the error only if they hold attestations.
func (f *externalFile) save() error {
	if !f.unsaved || f.options.ExternalPath == "" {
		return nil
	}
	err := f.overwrite()
	if err != nil {
		err = errors.Join(err, f.close())
	}
	if err != nil && f.options.ExternalAttests {
		return fmt.Errorf("write the external commit records in %s; check that disk: %w", f.options.ExternalPath, err)
	}
	if err != nil && !f.failing {
		f.options.Logger.Warn("cannot write the external commit records; after a reboot this node may not notice an older copy of its data folder",
			"path", f.options.ExternalPath, "error", err)
	}
	f.failing = err != nil
	f.unsaved = f.failing
	return nil
}

func (f *externalFile) overwrite() error {
	if !f.file.isOpen() {
		if err := f.open(); err != nil {
			return err
		}
	}
	f.buffer = f.buffer[:0]
	for _, r := range f.records {
		f.buffer = appendWords(f.buffer, r.group, r.last.index, r.last.term, r.chain, r.sum(), r.attestation.last.index, r.attestation.last.term, r.attestation.digest)
	}
	return f.file.write(f.buffer, 0, 0)
}

func (f *externalFile) open() error {
	fs := f.options.ExternalFS
	dir := fs.PathDir(f.options.ExternalPath)
	if err := folder.Make(fs, dir); err != nil {
		return err
	}
	if err := f.file.open(fs, f.options.ExternalPath); err != nil {
		return err
	}
	return folder.Sync(fs, dir)
}

func (f *externalFile) close() error { return f.file.close() }

// checkExternalRecords flags the groups that fall short of their commit records.
func (l *Log) checkExternalRecords() error {
	for _, g := range l.groups {
		r := l.external.of(g.id)
		if r == nil && l.external.isNeededFor(g.id) {
			g.rolledBack = true // It gets a record only with its next promise, which stores what the caller has concluded.
			continue
		}
		if r != nil && !l.external.replayed[r.chain] && g.idAt(g.last()).before(r.last) {
			l.rolledBack = true
			g.rolledBack = true
			g.verified = false
		}
		if !g.rolledBack {
			// Whatever Open has found may be acknowledged from now on.
			l.external.record(externalRecord{group: g.id, last: g.idAt(g.last()), chain: l.chain}, g.verified)
		}
	}
	l.checkAttestations()
	return l.external.save()
}
