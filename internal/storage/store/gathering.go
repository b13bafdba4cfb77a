package store

const (
	// gatheredSublevels is how many large checkpoints are merged at once. The filter cache makes reads
	// cheap at that depth.
	gatheredSublevels = 20
	// MaxSublevels is the depth beyond which compaction is not keeping up with the writes.
	MaxSublevels = gatheredSublevels + 28
	// gatherCalls is for how many calls of Health a large checkpoint leads the store to expect another.
	gatherCalls = 30
	// roomToGather is the least free space for it. A merge needs room for its output before it frees its input, and
	// those of all a node's stores must not come near the disk's reserve.
	roomToGather = 8 << 30
)

// gathering holds compactions back while large checkpoints follow each other.
//
// Merging level 0 rewrites all that the next level has of each table whose keys are random, however few checkpoints
// there are to merge. So a busy store merges many at once. A calm one keeps level 0 shallow, because it can
// afford to, and because scans and the rows that are found pay for each sublevel.
type gathering struct {
	callsLeft int
}

// invitesGathering is for a checkpoint's own goroutine to call.
func (d *disk) invitesGathering(rows *layer) bool {
	if rows.bytes() <= d.smallCheckpointBytes || rows.hasManyTombstones() {
		return false
	}
	return d.space.Measure().Free >= roomToGather
}

func (g *gathering) checkpointed(invites bool) {
	g.callsLeft = 0
	if invites {
		g.callsLeft = gatherCalls
	}
}

// goesOn is for Health to call.
func (g *gathering) goesOn(sublevels int) bool {
	g.callsLeft = max(0, g.callsLeft-1)
	return g.callsLeft > 0 && sublevels < gatheredSublevels
}
