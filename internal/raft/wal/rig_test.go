package wal

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// A rig is a machine with a log on its disk and a mark in its memory. It has three lanes at first, and another number after each restart.
type rig struct {
	*Log
	t            testing.TB
	disk, memory *vfs.MemFS
	settings     Options
	// unrecorded has the batches that are finished and have no commit records yet.
	unrecorded []*Batch
	// onDisk and onMemory, if set, see each file operation first and may fail it.
	onDisk, onMemory errorfs.InjectorFunc
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, disk: vfs.NewCrashableMem(), memory: vfs.NewMem()}
	r.settings = Options{Dir: "data/node/raft", MarkPath: "shm/mark", SegmentBytes: 16 << 10, SpareBytes: 64 << 10}
	r.restart()
	return r
}

func hooked(fs vfs.FS, hook *errorfs.InjectorFunc) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if *hook == nil {
			return nil
		}
		return (*hook)(op)
	}))
}

func failing(kinds ...errorfs.OpKind) errorfs.InjectorFunc {
	return func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) {
			return errorfs.ErrInjected
		}
		return nil
	}
}

// tryRestart opens the log without closing it, as after a kill.
func (r *rig) tryRestart() error {
	r.settings.Lanes = 3 - int(r.settings.Nonce%3)
	r.settings.Nonce++
	r.settings.FS = hooked(r.disk, &r.onDisk)
	r.settings.MarkFS = hooked(r.memory, &r.onMemory)
	l, err := Open(r.settings)
	if err == nil {
		r.Log = l
		r.unrecorded = nil
	}
	return err
}

func (r *rig) restart() {
	r.t.Helper()
	require.NoError(r.t, r.tryRestart())
}

// backup copies what is durable.
func (r *rig) backup() *vfs.MemFS { return r.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (r *rig) restore(disk *vfs.MemFS) {
	r.t.Helper()
	r.disk = disk
	r.restart()
}

func (r *rig) commit() {
	r.t.Helper()
	require.NoError(r.t, r.write(r.Take()))
	for _, l := range r.lanes {
		runReads(l)
	}
}

func (r *rig) Group(id uint64) *Group { return r.lanes[id%uint64(len(r.lanes))].Group(id) }

// Pending ticks the lanes, and reports whether any is pending.
func (r *rig) Pending() (pending bool) {
	for _, l := range r.lanes {
		l.Tick()
		pending = pending || l.Pending()
	}
	return pending
}

// Take has every lane submit a part, and returns their batch.
func (r *rig) Take() *Batch {
	for _, l := range r.lanes {
		l.Submit()
	}
	return r.Log.Take()
}

func (r *rig) Finish(b *Batch) {
	for _, p := range b.Parts {
		r.lanes[p.Lane].Finish(p)
	}
	r.unrecorded = append(r.unrecorded, b)
}

func (r *rig) writeCommitRecords() error {
	err := r.WriteCommitRecords(r.unrecorded)
	if err == nil {
		r.unrecorded = nil
	}
	return err
}

// write takes a batch through all its steps. After an error, it goes on from the step that failed.
func (r *rig) write(b *Batch) error {
	if b == r.outstanding {
		if err := b.Write(); err != nil {
			return err
		}
		r.Finish(b)
	}
	return r.writeCommitRecords()
}

// grow commits a batch of one 1000-byte entry to a group, count times.
func (r *rig) grow(group uint64, count int) {
	r.t.Helper()
	for range count {
		g := r.Group(group)
		g.Append([]*raftpb.Entry{testEntry(g.last()+1, 1, 1000)})
		r.commit()
	}
}

func (r *rig) files() []string {
	numbers, err := r.settings.segmentNumbers()
	require.NoError(r.t, err)
	var paths []string
	for _, number := range numbers {
		paths = append(paths, r.settings.segmentPath(number))
	}
	return paths
}

func (r *rig) read(path string) []byte {
	data, err := r.disk.UnsafeGetFileDataBuffer(path)
	require.NoError(r.t, err)
	return bytes.Clone(data)
}

func (r *rig) replace(fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(r.t, err)
	require.NoError(r.t, file.Close())
}

// flip inverts a byte in place, so that open files see it too.
func (r *rig) flip(fs *vfs.MemFS, path string, offset int64) {
	data, err := fs.UnsafeGetFileDataBuffer(path)
	require.NoError(r.t, err)
	data[offset] ^= 0xff
}

func (r *rig) spoilEntry(group, index uint64) {
	g := r.Group(group)
	at := g.slots[index-g.base.index-1]
	s := r.segmentAt(at.position)
	r.flip(r.disk, r.settings.segmentPath(s.number), at.position-s.start+int64(at.size)-1)
}

func testEntry(index, term uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index, Term: &term, Type: new(raftpb.EntryType(index % 3)),
		Data: bytes.Repeat([]byte{byte(index*7 + term)}, size),
	}
}

func allEntries(t testing.TB, g *Group) []*raftpb.Entry {
	t.Helper()
	first, _ := g.FirstIndex()
	last, _ := g.LastIndex()
	entries, err := readEntries(g, first, last+1)
	require.NoError(t, err)
	require.Len(t, entries, int(last+1-first))
	return entries
}

// runReads reports whether any read was staged.
func runReads(l *Lane) (ran bool) {
	for read := l.TakeRead(); read != nil; read = l.TakeRead() {
		read.Run()
		l.FinishRead(read)
		ran = true
	}
	return ran
}

// readEntries asks for entries until none of them has to be read any more.
func readEntries(g *Group, lo, hi uint64) ([]*raftpb.Entry, error) {
	for {
		entries, err := g.Entries(lo, hi, math.MaxUint64)
		if !runReads(g.lane) {
			return entries, err
		}
	}
}
