package wal

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FormatOf returns the format of the log in a folder, or zero if no segment says. It changes nothing.
func FormatOf(fs vfs.FS, dir string) uint32 {
	o := Options{FS: fs, Dir: dir}
	numbers, _ := o.segmentNumbers()
	for _, number := range numbers {
		file, err := fs.Open(o.segmentPath(number))
		if err != nil {
			continue
		}
		header, _ := io.ReadAll(io.LimitReader(file, segmentHeaderBytes))
		_ = file.Close()
		if _, err := parseSegmentHeader(header); !errors.Is(err, errDamaged) {
			return le.Uint32(header[len(segmentMagic):])
		}
	}
	return 0
}
