package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// diskGuard stops the instances that are filling a nearly full disk. It owns the annex rows of kind
// annexGrowth.
//
// The problem: refusing starts does not keep a disk from filling, because one instance in a loop can
// write without end. Yet the other live instances must go on, and all replicas must stop the same
// instances at the same step, although their disks differ.
//
// The invariant: an instance is stopped only while the log says that the disk is nearly full, and only
// if its journal has lately grown by several chunks.
//
// The steps:
//
//  1. Each chunk that a journal gains is added to a leaky bucket of its instance.
//  2. The leader logs a DiskState whenever its disk becomes nearly full, or has room again.
//  3. While the disk is nearly full, a step of an instance with a full bucket raises an incident
//     instead of entering the next element.
//  4. An operator makes room and resolves the incident, or cancels the instance and erases it.
type diskGuard struct{ *state }

const (
	// A chunk counts for at most maxChunkGrowth bytes, so that one or two large results never stop an instance.
	maxChunkGrowth = 32 << 10
	// An instance is stopped while its bucket holds more than stopGrowth.
	stopGrowth = 2 * maxChunkGrowth
	// A bucket holds at most maxGrowth, and loses growthLeak bytes a second. So an instance that has been
	// quiet for ten minutes is not stopped.
	maxGrowth, growthLeak = 2 * stopGrowth, 128
)

// growth returns what an instance's bucket holds now. Its row has the level and the time of the last chunk.
func (g *diskGuard) growth(instance uint64) int64 {
	row := g.rows.Get(annex(instance, annexGrowth))
	if row == nil {
		return 0
	}
	seconds := (g.meta.Now - int64(rows.Number(row[8:]))) / second
	return max(0, int64(rows.Number(row))-seconds*growthLeak)
}

func (g *diskGuard) addChunk(instance uint64, bytes int) {
	level := min(maxGrowth, g.growth(instance)+int64(min(bytes, maxChunkGrowth)))
	g.rows.Put(annex(instance, annexGrowth), rows.Key(nil).Number(uint64(level)).Number(uint64(g.meta.Now)))
}

// MustStop implements process.Host.
func (ph *processHost) MustStop(inst *process.Instance) bool {
	return ph.meta.DiskNearlyFull && ph.instances.disk.growth(inst.Key) > stopGrowth
}

// DiskNearlyFull returns what the last DiskState in the log said.
func (s *Shard) DiskNearlyFull() bool { return s.meta.DiskNearlyFull }
