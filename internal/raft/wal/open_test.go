package wal

import (
	"hash/crc32"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Every byte is spoiled in turn. In the last batch that is a torn write, and
// anywhere else damage. Either way the mark no longer verifies the log.
func TestEveryBadByteIsNoticed(t *testing.T) {
	r := newRig(t)
	r.settings.SegmentBytes = segmentHeaderBytes + 3*(recordHeaderBytes+changeHeaderBytes+entryHeaderBytes+10) // Three batches fit.
	r.restart()
	r.Group(1).SetVerified(true)
	var lastBatch int64
	for index := range uint64(6) {
		lastBatch = r.end
		r.Group(1).Append([]*raftpb.Entry{testEntry(index+1, 1, 10)})
		r.commit()
	}
	segments := r.segments
	sound := r.backup()
	chain := r.chain
	require.Len(t, segments, 2)

	for _, s := range segments {
		path := r.settings.segmentPath(s.number)
		r.disk = sound
		for offset := range int64(len(r.read(path))) {
			r.disk = sound
			r.disk = r.backup()
			r.flip(r.disk, path, offset)
			require.NoError(t, r.mark.write(chain, []uint64{1}, nil))
			r.restart()
			require.False(t, r.Group(1).Verified())
			if s.start+offset < lastBatch {
				require.True(t, r.Damaged(), "byte %d of %s", offset, path)
			} else {
				require.Len(t, allEntries(t, r.Group(1)), 5)
			}
		}
	}
}

func TestTornTailIsCutAndWrittenOver(t *testing.T) {
	for _, missing := range []int{1, 500, 1080, 1110} {
		r := newRig(t)
		r.grow(1, 3)
		data := r.read(r.files()[0])
		r.replace(r.disk, r.files()[0], data[:len(data)-missing])
		r.restart()
		r.Group(1).Append([]*raftpb.Entry{testEntry(3, 2, 1)})
		r.commit()

		r.restart()
		require.False(t, r.Damaged())
		require.True(t, sameEntry(testEntry(3, 2, 1), allEntries(t, r.Group(1))[2]))
	}
}

func TestRecordInsideAnEntryIsNotTakenForOne(t *testing.T) {
	r := newRig(t)
	r.grow(1, 2)
	entry := testEntry(3, 1, 0)
	entry.Data = r.read(r.files()[0])
	r.Group(1).Append([]*raftpb.Entry{entry})
	r.commit()
	r.spoilEntry(1, 3)

	r.restart()
	require.Len(t, allEntries(t, r.Group(1)), 2)
}

func TestDamagedLogIsSetAside(t *testing.T) {
	damages := map[string]func(r *rig, files []string){
		"oldest missing": func(r *rig, files []string) { require.NoError(r.t, r.disk.Remove(files[0])) },
		"middle missing": func(r *rig, files []string) { require.NoError(r.t, r.disk.Remove(files[1])) },
		"oldest cut":     func(r *rig, files []string) { r.replace(r.disk, files[0], r.read(files[0])[:5000]) },
		"newest empty":   func(r *rig, files []string) { r.replace(r.disk, files[len(files)-1], nil) },
		"garbage":        func(r *rig, files []string) { r.replace(r.disk, files[1], []byte("not a segment, by any stretch")) },
		"wrong contents": func(r *rig, files []string) { r.replace(r.disk, files[1], r.read(files[0])) },
		"bad sector": func(r *rig, files []string) {
			r.onDisk = func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Path == files[1] {
					return syscall.EIO
				}
				return nil
			}
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for range 2 {
				r.Group(1).SetHardState(3, 1, 0)
				r.Group(1).SetVerified(true)
				r.grow(1, 40)
				damage(r, r.files())
				r.restart()
				require.True(t, r.Damaged())
				require.False(t, r.Intact() || r.Group(1).Verified())
				require.NoError(t, groupModel{}.differsFrom(t, r.Group(1)))
			}
			folders, err := r.disk.List("data/node")
			require.NoError(t, err)
			if r.onDisk == nil {
				require.ElementsMatch(t, []string{"raft", "raft.damaged"}, folders)
			} else {
				// A log that was only unreadable may be sound, so the second does not take the place of the first.
				require.ElementsMatch(t, []string{"raft", "raft.unreadable-0000000000000002", "raft.unreadable-0000000000000003"}, folders)
			}

			r.grow(1, 1)
			r.restore(r.backup())
			require.False(t, r.Damaged())
			require.Len(t, allEntries(t, r.Group(1)), 1)
		})
	}
}

func TestNewerFormatIsRefusedAndKept(t *testing.T) {
	r := newRig(t)
	r.grow(1, 1)
	path := r.files()[0]
	data := r.read(path)
	le.PutUint32(data[8:], formatVersion+1)
	le.PutUint32(data[12:], crc32.Checksum(data[:12], castagnoli))
	r.replace(r.disk, path, data)

	require.ErrorContains(t, r.tryRestart(), "run the release that wrote it")
	require.Equal(t, data, r.read(path))
}

func TestFailureDuringOpenLosesNothing(t *testing.T) {
	r := newRig(t)
	r.Group(1).SetVerified(true)
	r.grow(1, 40)
	for n := int32(0); ; n++ {
		r.onDisk = errorfs.ErrInjected.If(errorfs.OnIndex(n)).MaybeError
		if r.tryRestart() == nil {
			require.Greater(t, n, int32(10))
			break
		}
	}
	r.onDisk = nil
	require.True(t, r.Group(1).Verified())
	require.Len(t, allEntries(t, r.Group(1)), 40)
}

// FuzzSegment offers its input as a whole file, and as the body of a record with
// good checksums, which the fuzzer would never find by itself.
func FuzzSegment(f *testing.F) {
	seed := newRig(f)
	seed.Group(2).Reset(5, 1)
	seed.Group(1).Append([]*raftpb.Entry{testEntry(1, 1, 3), testEntry(2, 2, 0)})
	seed.commit()
	file := seed.read(seed.files()[0])
	f.Add(file, false)
	f.Add(file[segmentHeaderBytes+recordHeaderBytes:], true)

	f.Fuzz(func(t *testing.T, data []byte, asBody bool) {
		if asBody {
			header := make([]byte, recordHeaderBytes)
			(&segment{number: 1}).putHeader(header, segmentHeaderBytes, newRecord(data, 1, 0, 0))
			data = slices.Concat(appendSegmentHeader(nil, 0), header, data)
		}
		r := newRig(t)
		r.replace(r.disk, r.settings.segmentPath(1), data)
		if err := r.tryRestart(); err != nil {
			require.ErrorContains(t, err, "its format is")
			return
		}
		for _, id := range r.Groups() {
			g := r.Group(id)
			// Each bad entry is skipped, until the rest can be read.
			for err := raft.ErrCompacted; err != nil; {
				require.Equal(t, raft.ErrCompacted, err)
				_, err = readEntries(g, g.base.index+1, g.last()+1)
			}
		}
		r.grow(1, 1)
		last := r.Group(1).last()
		r.restart()
		require.Equal(t, last, r.Group(1).last())
	})
}

func TestTheOnlyCopyOfALogOutlastsAReadError(t *testing.T) {
	r := verifiedRig(t)
	r.settings.OnlyCopy = true
	r.onDisk = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}
	require.ErrorContains(t, r.tryRestart(), "no other node has a copy")
	r.onDisk = nil
	r.restart()
	require.True(t, r.Group(1).Verified())
	require.Len(t, allEntries(t, r.Group(1)), 3)
}
