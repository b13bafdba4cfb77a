package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A file is a file with something in it.
type file struct {
	path     string
	size     int64
	modified time.Time
}

// filesIn lists the files under dir, the most recently written first. The log's commit record comes last, because it is
// written after every batch, and would draw all the damage that is meant for those.
func filesIn(dir string) ([]file, error) {
	var files []file
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			f := file{path: path, size: info.Size()}
			if entry.Name() != "receipt" {
				f.modified = info.ModTime()
			}
			files = append(files, f)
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
	return fmt.Sprintf("cut %d of %d bytes off %s", lost, length, strings.TrimPrefix(path, dir)), os.Truncate(path, int64(length-lost))
}

// pick returns the file written last, or any file, or the file of any byte.
func pick(files []file, random *rand.Rand) file {
	switch random.IntN(3) {
	case 0:
		return files[0]
	case 1:
		return files[random.IntN(len(files))]
	}
	var picked file
	var total int64
	for _, f := range files {
		total += f.size
		if random.Int64N(total) < f.size {
			picked = f
		}
	}
	return picked
}

// corrupt garbles a few runs of bytes in one file.
func corrupt(dir string, random *rand.Rand) (string, error) {
	files, err := filesIn(dir)
	if err != nil {
		return "", err
	}
	path := pick(files, random).path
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
	return fmt.Sprintf("garbled %s at %v of %d", strings.TrimPrefix(path, dir), offsets, length), os.WriteFile(path, content, 0o644)
}

// replace moves the folder at from to the place of dir.
func replace(dir, from string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return os.Rename(from, dir)
}
