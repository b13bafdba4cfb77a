package replica

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

const (
	// A disk counts as slow for slowFor after two slow syncs in a row, and during or after one that is stuck.
	slowSync, stuckSync = 250 * time.Millisecond, time.Second
	slowFor             = 5 * time.Second

	// The disk is nearly full when less than reserveBytes, and less than one reserveShare-th of it, would
	// be free if the stores wrote all that they hold in memory.
	reserveBytes, reserveShare = 1 << 30, 10
)

// LogWrites counts the batches written to the log, each with its fsync.
type LogWrites struct {
	Syncs    uint64
	SyncTime time.Duration
}

// LogWrites returns the count since the host started.
func (h *Host) LogWrites() LogWrites { return h.disk.LogWrites }

type diskWatch struct {
	LogWrites
	writeBegan, slowUntil time.Duration
	wasSlow               bool
	usualSync             time.Duration
	// nearlyFull is shared with the other loops.
	nearlyFull atomic.Bool
	// room is the bytes that were free beyond the reserve at the last look, and unwritten the bytes of the
	// rows that await a checkpoint. Any loop may change them.
	room, unwritten atomic.Int64
}

func (d *diskWatch) wrote(took, now time.Duration) {
	if took > stuckSync || took > slowSync && d.wasSlow {
		d.slowUntil = now + slowFor
	}
	d.wasSlow = took > slowSync
	d.usualSync += (took - d.usualSync) / 8
	d.Syncs++
	d.SyncTime += took
}

func (h *Host) watchFreeSpace() {
	h.disk.room.Store(math.MaxInt64)
	h.syncLoop.Post(h.measureRoom)
	loop.Every(h.syncLoop, time.Second, h.measureRoom)
}

// measureRoom may run on any loop that can wait for the disk.
func (h *Host) measureRoom() {
	room := int64(math.MaxInt64)
	if usage, err := h.Store.FS.GetDiskUsage(h.Dir); err == nil {
		room = int64(usage.AvailBytes) - int64(min(reserveBytes, usage.TotalBytes/reserveShare))
	}
	h.disk.room.Store(room)
	h.disk.addUnwritten(0)
}

// addUnwritten counts rows that are on their way to the disk, or with a negative number no longer are.
func (d *diskWatch) addUnwritten(bytes int) {
	d.nearlyFull.Store(d.unwritten.Add(int64(bytes)) > d.room.Load())
}

func (h *Host) diskIsSlow() bool {
	now := h.Runtime.Now()
	return now < h.disk.slowUntil || h.writing && now-h.disk.writeBegan > stuckSync
}
