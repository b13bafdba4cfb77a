package replica

import (
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

const (
	// A disk counts as slow for slowFor after two slow syncs in a row, and during or after one that is stuck.
	slowSync, stuckSync = 250 * time.Millisecond, time.Second
	slowFor             = 5 * time.Second

	// The disk is nearly full when less than reserveBytes, and less than one reserveShare-th of it, is free.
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
	look := func() {
		usage, err := h.Store.FS.GetDiskUsage(h.Dir)
		nearlyFull := err == nil && usage.AvailBytes < min(reserveBytes, usage.TotalBytes/reserveShare)
		h.Loop.Post(func() { h.disk.nearlyFull.Store(nearlyFull) })
	}
	h.syncLoop.Post(look)
	loop.Every(h.syncLoop, time.Second, look)
}

func (h *Host) diskIsSlow() bool {
	now := h.Runtime.Now()
	return now < h.disk.slowUntil || h.writing && now-h.disk.writeBegan > stuckSync
}
