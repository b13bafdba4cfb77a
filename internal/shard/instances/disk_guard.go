package instances

import (
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// DiskGuard stops the instances that are filling a nearly full disk. It owns the auxiliary rows of kind
// rows.AuxGrowth.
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
//     instead of entering the next element. So a loop stops before it has all starts refused. A multi-instance
//     activity grows as quickly but ends, so its instance may first write ItemsAllowance, unless the disk is nearly full.
//  4. An operator makes room and resolves the incident, or cancels the instance and erases it.
//
// Whatever else could go on filling the disk waits or is refused: variables for such an instance, and on a nearly full
// disk also the starts that one request has left for later entries, and messages beyond messages.MaxBufferedWhileFull.
type DiskGuard struct{ *state.State }

const (
	// A chunk counts for at most maxChunkGrowth bytes, so that one or two large results never stop an instance.
	maxChunkGrowth = 32 << 10
	// An instance is stopped while its bucket holds more than StopGrowth.
	StopGrowth = 2 * maxChunkGrowth
	// A bucket holds at most maxGrowth, and loses growthLeak bytes a second. So an instance that has been
	// quiet for ten minutes is not stopped.
	maxGrowth, growthLeak = 2 * StopGrowth, 128
	// ItemsAllowance is as much as one start may store, so stopping an instance for less would save nothing while starts are accepted.
	ItemsAllowance = 4 << 20
)

// growth returns what an instance's bucket holds now, and what is left of its allowance. Its row has the level,
// the time of the last chunk and, unless that is zero, the allowance.
func (g *DiskGuard) growth(instance uint64) (level, allowance int64) {
	row := g.Rows.Get(rows.Aux(instance, rows.AuxGrowth))
	if row == nil {
		return 0, 0
	}
	if len(row) > 16 {
		allowance = int64(rows.Number(row[16:]))
	}
	seconds := (g.Meta.Now - int64(rows.Number(row[8:]))) / state.Second
	return max(0, int64(rows.Number(row))-seconds*growthLeak), allowance
}

// addChunk adds what a model has written to an instance's bucket.
func (g *DiskGuard) addChunk(instance uint64, model *bpmn.Process, bytes int) {
	level, allowance := g.growth(instance)
	if level == 0 && slices.ContainsFunc(model.Elements, func(e *bpmn.Element) bool { return e.Kind == bpmn.MultiInstance }) {
		allowance = ItemsAllowance
	}
	row := rows.Key(nil).Number(uint64(min(maxGrowth, level+int64(min(bytes, maxChunkGrowth))))).Number(uint64(g.Meta.Now))
	if left := allowance - int64(bytes); left > 0 {
		row = row.Number(uint64(left))
	}
	g.Rows.Put(rows.Aux(instance, rows.AuxGrowth), row)
}

// AddChild counts a child like a chunk of the instance at the top of its call tree, because no admission holds it back.
func (g *DiskGuard) AddChild(parent *process.Instance, bytes int) {
	if g.Meta.DiskLow || g.Meta.DiskNearlyFull {
		g.addChunk(parent.CallTree(), parent.Model, bytes)
	}
}

func (g *DiskGuard) isFilling(instance uint64) bool {
	if !g.Meta.DiskLow && !g.Meta.DiskNearlyFull {
		return false
	}
	level, allowance := g.growth(instance)
	return level > StopGrowth && (allowance == 0 || g.Meta.DiskNearlyFull)
}

// MustStop implements process.Host.
func (g *DiskGuard) MustStop(inst *process.Instance) bool {
	return g.isFilling(inst.Key) || inst.Caller.CallTree != 0 && g.isFilling(inst.CallTree())
}

// Report applies a DiskState.
func (g *DiskGuard) Report(disk *record.DiskState) {
	g.Meta.DiskLow = disk.Low
	g.Meta.DiskNearlyFull = disk.NearlyFull
	if !disk.NearlyFull {
		g.Meta.BufferedWhileFull = 0
	}
}

// Refuses reports whether a request must not add to an instance's journal. A stopped instance enters no element,
// so it has only so many jobs and tasks to finish, but it could be sent variables without end.
func (g *DiskGuard) Refuses(instance uint64, req *api.Request) bool {
	return (req.GetSetVariables() != nil || req.GetSendMessage() != nil) && g.isFilling(instance)
}
