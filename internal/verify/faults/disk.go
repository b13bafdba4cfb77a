package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A file is a file with something in it.
type file struct {
	path     string
	modified time.Time
}

// filesIn lists the files under dir, the most recently written first.
func filesIn(dir string) ([]file, error) {
	var files []file
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, file{path, info.ModTime()})
		}
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s holds nothing to damage", dir)
	}
	slices.SortFunc(files, func(a, b file) int { return cmp.Or(b.modified.Compare(a.modified), cmp.Compare(a.path, b.path)) })
	return files, err
}

// written returns a file's content, and how much of it is not preallocated zeros.
func written(path string) (content []byte, length int, err error) {
	content, err = os.ReadFile(path)
	for length = len(content); length > 1 && content[length-1] == 0; {
		length--
	}
	return content, length, err
}

// tear cuts the end off the file written last, as a disk does that lied about fsync.
func tear(dir string, random *rand.Rand) (string, error) {
	files, err := filesIn(dir)
	if err != nil {
		return "", err
	}
	path := files[0].path
	_, length, err := written(path)
	if err != nil {
		return "", err
	}
	lost := 1 + random.IntN(min(length, 256<<10))
	return fmt.Sprintf("cut %d of %d bytes off %s", lost, length, filepath.Base(path)), os.Truncate(path, int64(length-lost))
}

// corrupt inverts a few runs of bytes in one file, half of the time the one written last.
func corrupt(dir string, random *rand.Rand) (string, error) {
	files, err := filesIn(dir)
	if err != nil {
		return "", err
	}
	path := files[random.IntN(2)*random.IntN(len(files))].path
	content, length, err := written(path)
	if err != nil {
		return "", err
	}
	offsets := make([]int, 1+random.IntN(3))
	for i := range offsets {
		offsets[i] = random.IntN(length)
		for at := offsets[i]; at < min(offsets[i]+16, length); at++ {
			content[at] ^= 0xff >> i // Each run has its own mask, or two could cancel out.
		}
	}
	return fmt.Sprintf("garbled %s at %v of %d", filepath.Base(path), offsets, length), os.WriteFile(path, content, 0o644)
}

// replace moves the folder at from to the place of dir.
func replace(dir, from string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Rename(from, dir)
}
