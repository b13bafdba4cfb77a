package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

// Open verifies every segment, but a node may then run for months without reading one. Damage
// that arises meanwhile would cost it the whole log at its next start. So segments are verified
// again now and then, and a damaged one is deleted as soon as all groups have released its
// entries. The stores have those entries by then, and each segment begins by restating the
// terms and votes, so nothing is lost.

// A SegmentCheck verifies the part of a segment that had been written when the check was created.
type SegmentCheck struct {
	options      Options
	number, salt uint64
	// Bytes is how much of the file has finished batches.
	Bytes int64
	// buffer is shared by the checks of one pass.
	buffer *[]byte
}

// checkedAtOnce is how many bytes a check reads between two calls of its pacing function.
const checkedAtOnce = 256 << 10

// Checks returns a check for each segment, oldest first. They must be run one at a time.
func (l *Log) Checks() []SegmentCheck {
	buffer := new([]byte)
	var checks []SegmentCheck
	held := l.published.Load()
	for i, s := range held.segments {
		end := held.end
		if i+1 < len(held.segments) {
			end = held.segments[i+1].start
		}
		checks = append(checks, SegmentCheck{options: l.options, number: s.number, salt: s.salt, Bytes: end - s.start, buffer: buffer})
	}
	return checks
}

// Run reads the segment on any goroutine, and calls pace as it goes. Its result is for
// Lane.Report, which knows whether the segment has been recycled meanwhile.
func (c SegmentCheck) Run(pace func()) error {
	file, err := c.options.FS.Open(c.options.segmentPath(c.number))
	if err != nil {
		return err
	}
	defer file.Close()
	if int64(len(*c.buffer)) < c.Bytes {
		*c.buffer = make([]byte, c.Bytes+c.Bytes/8) // Segments differ a little in size.
	}
	data := (*c.buffer)[:c.Bytes]
	for offset := 0; offset < len(data); offset += checkedAtOnce {
		piece := data[offset:min(offset+checkedAtOnce, len(data))]
		n, err := file.ReadAt(piece, int64(offset))
		if n < len(piece) && errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the file ends at byte %d of %d", errDamaged, offset+n, len(data))
		}
		if n < len(piece) {
			return err
		}
		pace()
	}
	found := segment{number: c.number}
	records, err := found.parse(data)
	if err != nil {
		return err
	}
	if end := records[len(records)-1].end(); int64(end) != c.Bytes || found.salt != c.salt {
		return fmt.Errorf("%w: the record at byte %d is bad", errDamaged, end)
	}
	return nil
}

// Report takes the result of a check, and returns whether it has found new damage. If so, HasDamagedSegment is
// true until the log has deleted that segment. Only one lane may report.
func (l *Lane) Report(c SegmentCheck, result error) (damaged bool) {
	if result == nil || c.number < l.published.Load().segments[0].number || c.number <= l.damagedSegment.Load() {
		return false
	}
	if !errors.Is(result, errDamaged) && !errors.Is(result, fs.ErrNotExist) && !errors.Is(result, syscall.EIO) {
		l.options.Logger.Warn("cannot verify a segment of the Raft log", "segment", c.number, "error", result)
		return false
	}
	l.options.Logger.Error("a segment of the Raft log is damaged, and will be deleted after the next checkpoints; check the disk",
		"segment", c.number, "error", result)
	l.damagedSegment.Store(c.number)
	l.pending = true // If it is the newest segment, the next batch begins another.
	return true
}

// HasDamagedSegment reports whether the log still has a segment that is known to be damaged. The groups
// should then release all that they can.
func (l *Log) HasDamagedSegment() bool {
	held := l.published.Load()
	return len(held.segments) > 0 && l.mustDelete(held.segments[0])
}

// mustDelete reports whether a segment must be deleted regardless of SpareBytes. Segments are
// deleted oldest first, so that holds for all up to the damaged one.
func (l *Log) mustDelete(s *segment) bool { return s.number <= l.damagedSegment.Load() }
