package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Unreadable reports whether err says that the disk failed to do what it was asked. That may be a bad sector,
// but it may also pass and leave every byte as it was.
//
// It goes by the text, because Pebble passes some errors on only as part of a message of its own.
func Unreadable(err error) bool {
	return err != nil && strings.Contains(err.Error(), syscall.EIO.Error())
}

// Discard moves the closed store in dir aside, so that Open starts blank. cause is the error that it gave.
//
// The store takes the place of the one that was discarded before it, unless it has no rows. It is then
// deleted, because the earlier one may still be the only copy of its rows.
func Discard(dir string, opts Options, cause error) error {
	if err := discard(opts.withDefaults().FS, dir, cause); err != nil {
		return fmt.Errorf("discard store %s: %w", dir, err)
	}
	return nil
}

// Drop deletes the closed store in dir, so that Open starts blank. It is for one whose rows others have.
func Drop(dir string, opts Options) error {
	files := opts.withDefaults().FS
	err := recoverInstall(files, dir)
	if err == nil {
		err = moveAside(files, dir, damagedSuffix) // A crash must not leave a part of it in place.
	}
	if err == nil {
		err = files.RemoveAll(dir + damagedSuffix)
	}
	if err != nil {
		return fmt.Errorf("drop store %s: %w", dir, err)
	}
	return nil
}

func discard(files vfs.FS, dir string, cause error) error {
	if err := recoverInstall(files, dir); err != nil {
		return err
	}
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, withSuffix(".sst")) && (exists(files, dir+damagedSuffix) || exists(files, dir+unreadableSuffix)) {
		return files.RemoveAll(dir)
	}
	suffix := damagedSuffix
	other := unreadableSuffix
	if Unreadable(cause) {
		suffix, other = other, suffix
	}
	if err := files.RemoveAll(dir + other); err != nil {
		return err
	}
	return moveAside(files, dir, suffix)
}

// exists is true also if the disk cannot tell.
func exists(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// ExamineUnreadable reads all of the store that was discarded from dir for being unreadable, calling pace as
// it goes. It returns that store's position, and whether there is one and every byte of it is sound by now.
func ExamineUnreadable(dir string, opts Options, pace func()) (at Position, sound bool) {
	files := opts.withDefaults().FS
	if _, err := files.Stat(files.PathJoin(dir+unreadableSuffix, formatFile)); err != nil {
		return Position{}, false
	}
	s, err := Open(dir+unreadableSuffix, opts)
	if err != nil {
		return Position{}, false
	}
	at = s.Durable()
	scrub := s.Scrub()
	for more := true; more; {
		_, more, err = scrub.Next(pace)
	}
	return at, errors.Join(err, s.Close()) == nil
}

// PutBackUnreadable replaces the closed store in dir with the one that ExamineUnreadable has found sound.
func PutBackUnreadable(dir string, opts Options) error {
	files := opts.withDefaults().FS
	err := recoverInstall(files, dir)
	if err == nil {
		err = moveAside(files, dir, replacedSuffix)
	}
	if err == nil {
		err = rename(files, dir+unreadableSuffix, dir)
	}
	if err != nil {
		return fmt.Errorf("put back store %s: %w", dir, err)
	}
	return nil
}
