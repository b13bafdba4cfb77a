package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/transport/clock"
)

// A node saves its interval of the cluster's time beside its marks, so that its shards go on after a restart although no
// other node can tell it the time. The file is named after the machine's boot, like the clock that the interval runs on.
// An old one is merely wider, so it needs no sync.

const saveTimeEvery = time.Second

// Interval returns the node's bounds on the cluster's time, for a simulation to compare. It runs on the control loop.
func (e *Engine) Interval() clock.Interval {
	if e.mesh == nil {
		return clock.Interval{}
	}
	return e.mesh.Clock.Interval()
}

func (e *Engine) timePath(folder string) string { return e.MarkPath("time-" + folder) }

// loadTime returns the zero interval for a file that is missing or damaged, and for a node without data.
func (e *Engine) loadTime(folder string) (saved clock.Interval) {
	if !e.KeepsUptime {
		return saved
	}
	// The data that is gone may have been that of a split brain, whose catalog has kept another time in the same era.
	if len(e.log.Groups()) == 0 {
		_ = e.MarkFS.Remove(e.timePath(folder)) // It is usually absent, and the next save replaces it anyway.
		return saved
	}
	file, err := e.MarkFS.Open(e.timePath(folder))
	if err != nil {
		return saved
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	if _, err := binary.Decode(data, binary.LittleEndian, &saved); err != nil || !bytes.Equal(data, encodeTime(saved)) || saved.Uptime > e.Runtime.Uptime() {
		return clock.Interval{}
	}
	return saved
}

func encodeTime(t clock.Interval) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, t) // It fails only for types without a fixed size.
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

func (e *Engine) keepSavingTime(folder string) {
	if !e.KeepsUptime {
		return
	}
	var saving, hasWarned bool
	loop.Every(e.loop, saveTimeEvery, func() {
		t := e.mesh.Clock.Interval()
		if saving || t.Era == 0 {
			return
		}
		saving = true
		e.background.Post(func() {
			err := e.saveTime(e.timePath(folder), t)
			e.loop.Post(func() {
				saving = false
				if err != nil && !hasWarned {
					hasWarned = true
					e.Logger.Warn("after a restart, this node will have to hear the time from another", "error", err)
				}
			})
		})
	})
}

func (e *Engine) saveTime(path string, t clock.Interval) error {
	file, err := e.MarkFS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("save the cluster's time in --mark-dir: %w", err)
	}
	_, err = file.Write(encodeTime(t))
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("save the cluster's time in --mark-dir: %w", err)
	}
	return e.MarkFS.Rename(path+".new", path)
}
