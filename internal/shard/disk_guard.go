package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// diskGuard stops the instances that are filling a nearly full disk. It owns the annex rows of kind
// annexGrowth.
//
// The problem: refusing starts does not keep a disk from filling, because one instance in a loop can
// write without end. Yet the other live instances must go on, and all replicas must stop the same
// instances at the same step, although their disks differ.
//
// The invariant: an instance is stopped only while the log says that the disk is low or nearly full, and only
// if its journal has lately grown by several chunks.
//
// The steps:
//
//  1. Each chunk that a journal gains is added to a leaky bucket of its instance.
//  2. The leader logs a DiskState whenever the shard's disks become low, become nearly full, or have room again.
//  3. From when the disk is low, a step of an instance with a full bucket raises an incident
//     instead of entering the next element. So a loop stops before it has all starts refused.
//  4. An operator makes room and resolves the incident, or cancels the instance and erases it.
//
// Whatever else could go on filling the disk waits or is refused: variables for such an instance, and on a nearly full
// disk also the starts that one request has left for later entries, and messages beyond maxBufferedWhileFull.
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

// addChild counts a child like a chunk of the instance at the top of its family, because no admission holds it back.
func (g *diskGuard) addChild(family uint64, bytes int) {
	if g.meta.DiskLow || g.meta.DiskNearlyFull {
		g.addChunk(family, bytes)
	}
}

func (g *diskGuard) isFilling(instance uint64) bool {
	return (g.meta.DiskLow || g.meta.DiskNearlyFull) && g.growth(instance) > stopGrowth
}

// MustStop implements process.Host.
func (g *diskGuard) MustStop(inst *process.Instance) bool {
	return g.isFilling(inst.Key) || inst.Caller.Family != 0 && g.isFilling(inst.Family())
}

// report applies a DiskState.
func (g *diskGuard) report(disk *record.DiskState) {
	g.meta.DiskLow = disk.Low
	g.meta.DiskNearlyFull = disk.NearlyFull
	if !disk.NearlyFull {
		g.meta.BufferedWhileFull = 0
	}
}

// A message that has no receiver yet may be for a live instance, and those must go on. So a shard still buffers some
// thousands of small ones on a nearly full disk. messageOverhead is about what the rows of one take besides its content.
const maxBufferedWhileFull, maxMessageWhileFull, messageOverhead = 4 << 20, 32 << 10, 512

// reserveForMessage reports whether a nearly full disk can spare the room to buffer a message, and counts it if so.
func (mb *mailboxTable) reserveForMessage(op *api.Publish) bool {
	size := int64(messageOverhead + op.SizeVT())
	if size > maxMessageWhileFull || mb.meta.BufferedWhileFull+size > maxBufferedWhileFull {
		return false
	}
	mb.meta.BufferedWhileFull += size
	return true
}

// mayStartMore reports whether a loop that starts instances may go on in this entry.
func (s *state) mayStartMore() bool { return !s.meter.Exhausted() && !s.meta.DiskNearlyFull }

// refuseForDisk refuses a request that would only use up more of a nearly full disk.
func refuseForDisk(why string) Result {
	return refuse(api.Code_RESOURCE_EXHAUSTED, "the disk is nearly full, %s; nothing was stored, try again when there is room", why)
}

// refuses reports whether a request must not add to an instance's journal. A stopped instance enters no element,
// so it has only so many jobs and tasks to finish, but it could be sent variables without end.
func (g *diskGuard) refuses(instance uint64, req *api.Request) bool {
	return (req.GetSetVariables() != nil || req.GetSendMessage() != nil) && g.isFilling(instance)
}
