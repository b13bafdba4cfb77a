package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Open replays the log in o.Dir, or starts a blank one, and makes what it found durable. It
// discards a torn last batch. Other damage is not an error either: see Damaged.
//
// The loss of the newest batches or segments looks just like a torn write, or like the log at an
// earlier moment. Only the mark or a commit record reveals it: see Group.Verified and Group.RolledBack.
func Open(o Options) (*Log, error) {
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	o.SpareBytes = cmp.Or(o.SpareBytes, defaultSpareBytes)
	o.Lanes = max(1, o.Lanes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))

	l, err := open(o)
	switch {
	case !errors.Is(err, errDamaged):
	case o.OnlyCopy && errors.Is(err, syscall.EIO):
		err = fmt.Errorf("%w; no other node has a copy, so start this one again once its disk works, or move the folder away to give the log up", err)
	default:
		l, err = startOver(o, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open the Raft log in %s: %w", o.Dir, err)
	}
	return l, nil
}

func open(o Options) (*Log, error) {
	if err := folder.Make(o.FS, o.Dir); err != nil {
		return nil, err
	}
	l := &Log{options: o, mark: mark{fs: o.MarkFS, path: o.MarkPath, logger: o.Logger}, commitRecord: commitRecordFile{options: o}, external: externalFile{options: o}}
	l.external.read()
	r := replay{Log: l}
	err := r.run()
	if err == nil {
		err = l.checkMark(r.last.previous)
	}
	if err == nil {
		err = l.checkCommitRecord()
	}
	if err == nil {
		l.checkMachine()
		err = l.checkExternalRecords()
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	for _, g := range l.groups {
		g.staged = staged{hard: g.hard, recovery: g.recovery, common: g.common, verified: g.verified, floor: g.floor}
		g.stored = stored{hard: g.hard, recovery: g.recovery, common: g.common, last: g.idAt(g.last())}
		l.standings.setVerified(g.id, g.verified)
		l.standings.setFloor(g.id, g.floor)
	}
	for id := range lane.ID(o.Lanes) {
		l.lanes = append(l.lanes, &Lane{Log: l, id: id})
	}
	l.silent = o.Lanes
	l.isFresh = true
	l.publish()
	return l, nil
}

func startOver(o Options, damage error) (*Log, error) {
	aside := o.FS.PathJoin(o.Dir) + ".damaged"
	if errors.Is(damage, syscall.EIO) {
		aside = fmt.Sprintf("%s.unreadable-%016x", o.FS.PathJoin(o.Dir), o.Nonce)
	}
	o.Logger.Error("the Raft log is damaged; starting blank", "moved_to", aside, "error", damage)
	if err := o.FS.RemoveAll(aside); err != nil {
		return nil, err
	}
	if err := o.FS.Rename(o.Dir, aside); err != nil {
		return nil, err
	}
	l, err := open(o)
	if err == nil {
		l.damaged = true
	}
	return l, err
}

// checkMark compares the mark with the end of the log. It also accepts the chain value before the
// last, because the process may have died between a batch's fsync and its mark. Nobody was told of
// such a batch.
func (l *Log) checkMark(previous uint64) error {
	chain, verified, floors := l.mark.read()
	if l.mark.id == 0 {
		l.mark.id = max(1, uint32(hashWords(l.options.Nonce)))
		l.mark.displace(displacedLog{chain: unknownLog, atLeast: l.progress()})
	}
	l.intact = chain != 0 && (chain == l.chain || chain == previous)
	l.rolledBack = chain != 0 && !l.intact
	if l.rolledBack {
		l.findRolledBack(previous)
		l.mark.displace(displacedLog{chain: chain, verified: verified})
		// The old mark stays until the first batch, in which the caller records the rollback.
		return nil
	}
	for _, id := range verified {
		l.group(id).verified = true
	}
	for _, f := range floors {
		l.group(f.group).floor = f.Floor
	}
	return l.mark.write(l.chain, verified, floors)
}

// progress describes the groups that have had an entry.
func (l *Log) progress() (all []progress) {
	for _, g := range l.groups {
		if g.last() > 0 {
			all = append(all, g.progress())
		}
	}
	return all
}

// findRolledBack flags the groups of which this log may lack something, given that it is not the
// last one used here. The others are as verified as they were when it was displaced.
func (l *Log) findRolledBack(previous uint64) {
	displaced := l.mark.findDisplaced(l.chain, previous)
	for _, g := range l.groups {
		g.rolledBack = displaced == nil || !displaced.covers(g)
		g.verified = !g.rolledBack && slices.Contains(displaced.verified, g.id)
	}
}

// A replay rebuilds a Log from its files.
type replay struct {
	*Log
	// file holds the segment last loaded.
	file []byte
	last storedRecord
}

func (r *replay) run() error {
	numbers, err := r.options.segmentNumbers()
	if err != nil || len(numbers) == 0 {
		return err
	}
	oldest, err := r.oldestNeeded(numbers[len(numbers)-1])
	if err != nil {
		return err
	}
	stale, found := slices.BinarySearch(numbers, oldest)
	if !found {
		return fmt.Errorf("%w: segment %d is missing", errDamaged, oldest)
	}
	for _, number := range numbers[stale:] {
		if err := r.addSegment(number); err != nil {
			return err
		}
	}
	for _, number := range numbers[:stale] {
		if err := r.options.FS.Remove(r.options.segmentPath(number)); err != nil {
			return err
		}
	}
	// The last batch may be only in the page cache, and even marked clean there if its fsync
	// failed. Writing it again is the only way to be sure that it is durable.
	if err := r.newest.open(r.options.FS, r.options.segmentPath(numbers[len(numbers)-1])); err != nil {
		return err
	}
	r.newest.resume(r.file[:r.last.offset])
	return r.newest.write(r.file[r.last.offset:r.last.end()], int64(r.last.offset), 0)
}

// oldestNeeded reads from the newest segment where the log begins. It first checks that the
// segment's records end in at most one torn batch.
func (r *replay) oldestNeeded(newest uint64) (oldest uint64, err error) {
	s := &segment{number: newest}
	defer func() { err = errors.Join(err, s.close()) }()
	records, err := r.load(s)
	if err != nil {
		return 0, err
	}
	last := records[len(records)-1]
	// A batch is begun only once the one before is durable, so a later header proves damage.
	if s.hasHeaderAfter(r.file, last.end()) {
		return 0, fmt.Errorf("%w: segment %d has a bad record at byte %d, and more after it", errDamaged, newest, last.end())
	}
	return last.oldest, nil
}

func (r *replay) load(s *segment) (records []storedRecord, err error) {
	if err := s.open(r.options.FS, r.options.segmentPath(s.number)); err != nil {
		return nil, err
	}
	r.file, err = readWhole(s.file, r.file)
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	if err == nil {
		records, err = s.parse(r.file)
	}
	if err != nil {
		return nil, fmt.Errorf("segment %d: %w", s.number, err)
	}
	return records, nil
}

func (r *replay) addSegment(number uint64) error {
	s := &segment{number: number, start: r.end}
	r.segments = append(r.segments, s)
	records, err := r.load(s)
	if err != nil {
		return err
	}
	for _, next := range records {
		// This also finds a bad record in an earlier segment, and a missing segment.
		if r.chain != 0 && next.previous != r.chain {
			return fmt.Errorf("%w: records are lost before byte %d of segment %d", errDamaged, next.offset, number)
		}
		if !r.applyChanges(next.body, s.start+int64(next.offset+recordHeaderBytes)) {
			return fmt.Errorf("%w: the record at byte %d of segment %d is malformed", errDamaged, next.offset, number)
		}
		r.last = next
		r.chain = next.chain
		r.external.onReplay(next.previous)
		r.external.onReplay(next.chain)
		r.end = s.start + int64(next.end())
	}
	return nil
}

func (r *replay) applyChanges(body []byte, position int64) (ok bool) {
	var c change
	for len(body) > 0 {
		size, ok := c.decode(body, position)
		if !ok {
			return false
		}
		g := r.group(c.group)
		g.apply(&c)
		r.external.onReplayed(g)
		body = body[size:]
		position = position + int64(size)
	}
	return true
}
