package aside

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// outcomes makes random calls on a file, also after closing it, and describes what each returns.
func outcomes(t *testing.T, fs vfs.FS, seed byte) (all []string) {
	note := func(call string, result any, err error) {
		all = append(all, fmt.Sprint(call, result, err == nil, errors.Is(err, io.EOF), errors.Is(err, os.ErrNotExist)))
	}
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	for step := range 40 {
		if step == 30 {
			note("Sync", nil, f.Sync())
			note("SyncData", nil, f.SyncData())
			_, err := f.SyncTo(100)
			note("SyncTo", nil, err)
			note("Close", nil, f.Close())
		}
		p := make([]byte, 1+random.IntN(1<<random.IntN(14)))
		_, _ = source.Read(p)
		switch offset := random.Int64N(20_000); random.IntN(5) {
		case 0:
			n, err := f.Write(p)
			note("Write", n, err)
		case 1:
			n, err := f.WriteAt(p, offset)
			note("WriteAt", n, err)
		case 2:
			note("WriteAtAndSync", nil, WriteAtAndSync(f, p, offset))
		default:
			n, err := f.ReadAt(p, offset)
			note("ReadAt", p[:n], err)
		}
	}
	contents, err := os.ReadFile(path)
	note("contents", contents, err)
	for _, name := range []string{dir, path, path, dir} {
		note("Remove", nil, fs.Remove(name))
	}
	_, err = fs.Open(path)
	note("Open", nil, err)
	return all
}

func TestFilesBehaveLikeOrdinaryOnes(t *testing.T) {
	for seed := range byte(8) {
		got := outcomes(t, FS, seed)
		want := outcomes(t, vfs.Default, seed)
		for step := range want {
			if got[step] != want[step] {
				t.Fatalf("seed %d, step %d: got %.200s, want %.200s", seed, step, got[step], want[step])
			}
		}
	}
}

func TestFailedWritesAndSyncsAreReported(t *testing.T) {
	if !Supported {
		t.Skip("these are ordinary files")
	}
	// The first takes no write, and the second no sync.
	for path, want := range map[string]error{"/dev/full": syscall.ENOSPC, "/dev/null": syscall.EINVAL} {
		f, err := FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if err := WriteAtAndSync(f, []byte("x"), 0); !errors.Is(err, want) {
			t.Errorf("writing and syncing %s: got %v, want %v", path, err, want)
		}
		if f.Sync() == nil || f.SyncData() == nil {
			t.Errorf("a sync of %s has succeeded", path)
		}
		_ = f.Close()
	}
}
