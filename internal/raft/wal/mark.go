package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The mark's file has the following layout, followed by whatever is left of a longer mark. The last
// byte of the magic is the version. Each sum covers all that is before it, and a mark may end after the first.
//
//	mark       magic:8 id:8 chain:8 groups count:8 displaced... sum:8 count:8 floor... sum:8
//	floor      group:8 index:8 term:8
//	displaced  chain:8 groups groups count:8 progress...
//	groups     count:8 group:8...
//	progress   group:8 term:8 vote:8 lastIndex:8 lastTerm:8
const (
	markMagic = "millmrk4"
	// The mark remembers up to maxDisplaced displaced logs. It forgets one once more than
	// maxMovedOn groups have moved on without it.
	maxDisplaced, maxMovedOn = 4, 256
)

// A mark is the log's high-water mark: the chain value of the last durable batch, and the groups
// that were verified then.
//
// Raft assumes that a disk never forgets. But a data folder can be restored from an older copy,
// which looks perfectly valid, and a replica that voted from it could undo commits. So the mark is
// kept apart from the log, in a file system in memory that outlives the process. The invariant is
// that a mark which matches a log lists only groups of which that log holds everything that they
// have acknowledged.
//
//  1. After each batch is durable, and before anybody is told of it, the mark is overwritten.
//  2. Open compares the mark with the end of the log. If they match, the groups that it lists are
//     verified, and may vote at once.
//  3. If they differ, the log was rolled back or replaced. No group is verified, unless the log is a
//     displaced one.
//  4. If there is no mark, as after a reboot, nothing is known, and no group is verified either.
//
// The mark is never synced. Losing it is safe, since unverified replicas check with their peers
// before they vote. A stale mark is not safe, since it would match an older copy, so a mark that
// cannot be written is removed.
type mark struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger

	// id is drawn when the mark is created, and is not zero.
	id uint32

	file   vfs.File
	buffer []byte
	// exists is set once a valid mark has been read or written.
	exists    bool
	abandoned bool
	// displaced has the latest logs that were replaced by another, oldest first.
	displaced []displacedLog
}

// A groupFloor is kept in the mark under the same rules as a verification.
type groupFloor struct {
	group uint64
	Floor
}

func floorOf(floors []groupFloor, group uint64) Floor {
	for _, f := range floors {
		if f.group == group {
			return f.Floor
		}
	}
	return Floor{}
}

// A displacedLog is one that was in use here until its disk was emptied or replaced. If an
// operator puts that disk back, it is an older copy only for the groups that have moved on since.
type displacedLog struct {
	// chain is where the log ended, or unknownLog.
	chain uint64
	// verified has the groups that were verified then.
	verified, movedOn []uint64
	// atLeast says how far the groups of the unknown log had got, at the least. It leaves out those that have moved on.
	atLeast []progress
}

// unknownLog stands for whichever log was in use before the mark was created. A machine may have rebooted on
// an empty folder or on an older copy, so that is either the log that the mark first met, or one that continues it.
const unknownLog = 0

// A progress says how far a group had got.
type progress struct {
	group, term, vote uint64
	last              entryID
}

func (g *Group) progress() progress {
	return progress{g.id, g.hard.term, g.hard.vote, g.idAt(g.last())}
}

// continues reports whether p has the vote of an earlier state, and all its committed entries. The second holds
// for any log that is as up to date by the rule that Raft uses for votes.
func (p progress) continues(earlier progress) bool {
	keepsVote := p.term > earlier.term || p.term == earlier.term && (earlier.vote == 0 || p.vote == earlier.vote)
	return keepsVote && !p.last.before(earlier.last)
}

// covers reports whether a log that is taken for d has all that is known to have been promised in one of its groups.
func (d *displacedLog) covers(g *Group) bool {
	return !slices.Contains(d.movedOn, g.id) &&
		!slices.ContainsFunc(d.atLeast, func(p progress) bool { return p.group == g.id && !g.progress().continues(p) })
}

// displace records that a log is no longer the one in use. To make room, it first forgets a log that had no verified
// group, so that no number of wrong folders pushes the true one out.
func (m *mark) displace(d displacedLog) {
	if len(m.displaced) >= maxDisplaced {
		at := max(0, slices.IndexFunc(m.displaced, func(d displacedLog) bool { return d.chain != unknownLog && len(d.verified) == 0 }))
		m.displaced = slices.Delete(m.displaced, at, at+1)
	}
	m.displaced = append(m.displaced, d)
}

// findDisplaced returns the displaced log that ended at one of two chain values, or else the unknown one, or nil.
func (m *mark) findDisplaced(chain, previous uint64) *displacedLog {
	for i, d := range slices.Backward(m.displaced) {
		if d.chain == chain || d.chain == previous || d.chain == unknownLog {
			return &m.displaced[i]
		}
	}
	return nil
}

// recordMovedOn records that a group has promised something which no displaced log holds.
func (m *mark) recordMovedOn(group uint64) {
	for i, d := range m.displaced {
		if !slices.Contains(d.movedOn, group) {
			m.displaced[i].movedOn = append(d.movedOn, group)
			m.displaced[i].atLeast = slices.DeleteFunc(d.atLeast, func(p progress) bool { return p.group == group })
		}
	}
	m.displaced = slices.DeleteFunc(m.displaced, func(d displacedLog) bool { return len(d.movedOn) > maxMovedOn })
}

// read loads the mark. It returns a zero chain value if there is no valid one.
func (m *mark) read() (chain uint64, verified []uint64, floors []groupFloor) {
	file, err := m.fs.Open(m.path)
	if err != nil {
		return 0, nil, nil
	}
	defer file.Close()
	data, err := readWhole(file, nil)
	if err != nil {
		return 0, nil, nil
	}
	m.id, chain, verified, floors, m.displaced = decodeMark(data)
	m.exists = chain != 0
	return chain, verified, floors
}

func appendGroups(data []byte, groups []uint64) []byte {
	return appendWords(appendWords(data, uint64(len(groups))), groups...)
}

func appendProgress(data []byte, all []progress) []byte {
	data = appendWords(data, uint64(len(all)))
	for _, p := range all {
		data = appendWords(data, p.group, p.term, p.vote, p.last.index, p.last.term)
	}
	return data
}

// A wordReader reads 64-bit words. Once the data runs out, it returns zeros and sets short.
type wordReader struct {
	rest  []byte
	short bool
}

func (r *wordReader) word() uint64 {
	if len(r.rest) < 8 {
		r.short = true
		return 0
	}
	word := le.Uint64(r.rest)
	r.rest = r.rest[8:]
	return word
}

func (r *wordReader) groups() (groups []uint64) {
	for left := r.word(); left > 0 && !r.short; left-- {
		groups = append(groups, r.word())
	}
	return groups
}

func (r *wordReader) progress() (all []progress) {
	for left := r.word(); left > 0 && !r.short; left-- {
		all = append(all, progress{r.word(), r.word(), r.word(), entryID{r.word(), r.word()}})
	}
	return all
}

func decodeMark(data []byte) (id uint32, chain uint64, verified []uint64, floors []groupFloor, displaced []displacedLog) {
	body, ok := bytes.CutPrefix(data, []byte(markMagic))
	r := wordReader{rest: body, short: !ok}
	id = uint32(r.word())
	chain = r.word()
	verified = r.groups()
	for left := r.word(); left > 0 && !r.short; left-- {
		displaced = append(displaced, displacedLog{r.word(), r.groups(), r.groups(), r.progress()})
	}
	if !r.checkSum(data) {
		return 0, 0, nil, nil, nil
	}
	for left := r.word(); left > 0 && !r.short; left-- {
		floors = append(floors, groupFloor{r.word(), Floor{r.word(), r.word(), true}})
	}
	if !r.checkSum(data) {
		floors = nil
	}
	return id, chain, verified, floors, displaced
}

// checkSum reads a word, and reports whether it is the sum of all that has been read of data.
func (r *wordReader) checkSum(data []byte) bool {
	sum := xxhash.Sum64(data[:len(data)-len(r.rest)])
	return r.word() == sum && !r.short
}

// write replaces the mark. If it cannot, it removes the mark and keeps none from then on. It fails
// only if the old mark can be neither replaced nor removed.
func (m *mark) write(chain uint64, verified []uint64, floors []groupFloor) error {
	if m.abandoned {
		return nil
	}
	m.buffer = appendWords(append(m.buffer[:0], markMagic...), uint64(m.id), chain)
	m.buffer = appendGroups(m.buffer, verified)
	m.buffer = appendWords(m.buffer, uint64(len(m.displaced)))
	for _, d := range m.displaced {
		m.buffer = appendGroups(appendGroups(appendWords(m.buffer, d.chain), d.verified), d.movedOn)
		m.buffer = appendProgress(m.buffer, d.atLeast)
	}
	m.buffer = appendWords(m.buffer, xxhash.Sum64(m.buffer))
	m.buffer = appendWords(m.buffer, uint64(len(floors)))
	for _, f := range floors {
		m.buffer = appendWords(m.buffer, f.group, f.Index, f.Term)
	}
	m.buffer = appendWords(m.buffer, xxhash.Sum64(m.buffer))
	if err := m.overwrite(m.buffer); err != nil {
		return m.abandon(err)
	}
	m.exists = true
	return nil
}

func (m *mark) overwrite(data []byte) error {
	if m.file == nil {
		if err := m.fs.MkdirAll(m.fs.PathDir(m.path), 0o755); err != nil {
			return err
		}
		file, err := m.fs.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		m.file = file
	}
	_, err := m.file.WriteAt(data, 0)
	return err
}

func (m *mark) abandon(cause error) error {
	cause = errors.Join(cause, m.close())
	if err := m.fs.Remove(m.path); err != nil && m.exists && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the high-water mark %s can be neither written nor removed; delete it: %w",
			m.path, errors.Join(cause, err))
	}
	m.abandoned = true
	m.logger.Warn("cannot write the high-water mark; after a restart this node must ask its peers before it votes",
		"path", m.path, "error", cause)
	return nil
}

func (m *mark) close() error { return closeOnce(&m.file) }
