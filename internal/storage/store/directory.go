package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// The directories that may lie beside a store's.
const (
	importSuffix     = ".import"     // a snapshot being received
	replacedSuffix   = ".replaced"   // the old store, while an import takes its place
	damagedSuffix    = ".damaged"    // the last store discarded, kept for a post-mortem
	unreadableSuffix = ".unreadable" // the same, if its disk gave an error that may pass
)

const (
	// formatVersion 2 has retained rows, which a build of format 1 would not see.
	formatVersion = 2
	formatFile    = "FORMAT"
	formatLayout  = "millrace store %d %x\n"
	lockFile      = "LOCK" // Pebble's
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// formatText includes a checksum, so that a flipped bit is not taken for a newer format.
func formatText(version int) string {
	return fmt.Sprintf(formatLayout, version, crc32.Checksum(fmt.Append(nil, version), castagnoli))
}

// checkFormat returns the format of the store in dir, or zero if there is none. Writing the format file is the last step of
// creating a store, and comes before any row. So a folder without it is either half created, and is
// then emptied, or damaged.
func checkFormat(files vfs.FS, dir string) (version int, err error) {
	file, err := files.Open(files.PathJoin(dir, formatFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, clearHalfCreated(files, dir)
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if Unreadable(err) {
		return 0, corrupt(err)
	}
	if err != nil {
		return 0, err
	}
	var sum int
	if _, err := fmt.Sscanf(string(text), formatLayout, &version, &sum); err != nil || string(text) != formatText(version) {
		return 0, corrupt(fmt.Errorf("its %s file is unreadable", formatFile))
	}
	if version > formatVersion {
		return 0, fmt.Errorf("format %d is beyond %d: %w", version, formatVersion, ErrFormat)
	}
	return version, checkPebbleFormat(files, dir)
}

// checkPebbleFormat is needed because Pebble's own error for a later format cannot be told from damage.
func checkPebbleFormat(files vfs.FS, dir string) error {
	marker, _ := atomicfs.ReadMarker(files, dir, "format-version") // Pebble reports one that is unreadable.
	if version, err := strconv.ParseUint(marker, 10, 64); err == nil && version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("format %d of Pebble is beyond %d: %w", version, pebble.FormatNewest, ErrFormat)
	}
	return nil
}

func clearHalfCreated(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, withSuffix(".sst")) {
		return corrupt(fmt.Errorf("its %s file is missing", formatFile))
	}
	// An import writes its parts before it creates the store.
	return removeFiles(files, dir, func(name string) bool {
		return name != lockFile && !strings.HasSuffix(name, partSuffix)
	})
}

func withSuffix(suffix string) func(name string) bool {
	return func(name string) bool { return strings.HasSuffix(name, suffix) }
}

func removeFiles(files vfs.FS, dir string, unwanted func(name string) bool) error {
	names, err := files.List(dir)
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = files.Remove(files.PathJoin(dir, name))
		}
	}
	return err
}

func writeFormat(files vfs.FS, dir string) error {
	return writeFile(files, files.PathJoin(dir, formatFile), []byte(formatText(formatVersion)))
}

// writeFile durably replaces a file, and makes the names beside it durable too.
func writeFile(files vfs.FS, path string, contents []byte) error {
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return rename(files, path+".new", path)
}

// recoverInstall undoes or completes an Install that was interrupted, and removes what imports have
// left behind, unless that can be resumed.
func recoverInstall(files vfs.FS, dir string) error {
	_, err := files.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = rename(files, dir+replacedSuffix, dir)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err == nil {
		// A crash must not undo the rename that made the old store dispensable.
		err = folder.Make(files, dir)
	}
	if err == nil {
		err = files.RemoveAll(dir + replacedSuffix)
	}
	if err == nil && !isResumable(files, dir+importSuffix) {
		err = files.RemoveAll(dir + importSuffix)
	}
	if err != nil {
		return fmt.Errorf("prepare store %s: %w", dir, err)
	}
	return nil
}

// moveAside renames dir, if it exists, over whatever has the suffix.
func moveAside(files vfs.FS, dir, suffix string) error {
	if _, err := files.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := files.RemoveAll(dir + suffix); err != nil {
		return err
	}
	// If an earlier removal beside dir were not durable, a crash could revive an old store.
	if err := folder.Sync(files, files.PathDir(dir)); err != nil {
		return err
	}
	return rename(files, dir, dir+suffix)
}

// rename durably renames within one directory.
func rename(files vfs.FS, from, to string) error {
	if err := files.Rename(from, to); err != nil {
		return err
	}
	return folder.Sync(files, files.PathDir(to))
}
