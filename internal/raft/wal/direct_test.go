package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Some writes fail and are repeated, the file is opened again now and then, and in the end the file system refuses direct I/O.
func TestASyncedFileHoldsWhatWasWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var onDisk errorfs.InjectorFunc
	fs := hooked(vfs.Default, &onDisk)
	path := filepath.Join(t.TempDir(), "file")
	failOnce := func(kind errorfs.OpKind, err error) {
		onDisk = func(op errorfs.Op) error {
			if op.Kind != kind {
				return nil
			}
			onDisk = nil
			return err
		}
	}
	var f syncedFile
	defer f.close()
	var want []byte
	for step := range 100 {
		if step%20 == 0 {
			require.NoError(t, f.open(fs, path))
			f.resume(want)
		}
		data := make([]byte, 1+random.IntN(1<<random.IntN(15)))
		if step%45 == 10 {
			data = make([]byte, 2*directBufferBytes+step)
		}
		for i := range data {
			data[i] = byte(1 + random.IntN(255))
		}
		zeros := random.IntN(2) * random.IntN(3*blockBytes)
		if step%30 == 5 {
			data = bytes.Repeat(data, maxRoom/len(data))
			zeros = maxZeros
		}
		written := bytes.Clone(data)
		if step%3 != 0 {
			data = append(f.room(int64(len(want)), int64(len(data))), data...)
		}
		if random.IntN(4) == 0 {
			failOnce(errorfs.OpFileSyncData, syscall.EIO)
			require.ErrorIs(t, f.write(data, int64(len(want)), zeros), syscall.EIO)
		}
		if step == 90 && f.direct {
			failOnce(errorfs.OpFileWriteAt, syscall.EINVAL)
		}
		require.NoError(t, f.write(data, int64(len(want)), zeros))
		want = append(want, written...)
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(got), len(want)+zeros)
		require.True(t, bytes.Equal(want, bytes.TrimRight(got, "\x00")), "after step %d", step)
	}
	require.False(t, f.direct)
}

func TestALogOnARealDiskOpensAgain(t *testing.T) {
	dir := t.TempDir()
	options := Options{
		FS: vfs.Default, Dir: filepath.Join(dir, "log"), MarkPath: "mark", ExternalFS: vfs.Default, ExternalPath: filepath.Join(dir, "records"),
		SegmentBytes: 16 << 10,
	}
	for round := range uint64(4) {
		options.Nonce = round
		options.MarkFS = vfs.NewMem()
		l, err := Open(options)
		require.NoError(t, err)
		require.False(t, l.Damaged() || l.RolledBack())
		entries := allEntries(t, l.Lane(0).Group(1))
		require.Len(t, entries, int(10*round))
		for i, entry := range entries {
			require.True(t, sameEntry(testEntry(uint64(i+1), 1, 1000), entry))
		}
		(&rig{Log: l, t: t}).grow(1, 10)
		require.NoError(t, l.Close())
	}
}
