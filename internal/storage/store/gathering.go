package store

const (
	// gatheredSublevels is how many large checkpoints are merged at once. The filter cache makes reads
	// cheap at that depth.
	gatheredSublevels = 24
	// MaxSublevels is the depth beyond which compaction is not keeping up with the writes.
	MaxSublevels = gatheredSublevels + 16
	// gatherCalls is for how many calls of Health a large checkpoint leads the store to expect another.
	gatherCalls = 30
)

// gathering holds compactions back while large checkpoints follow each other.
//
// Merging level 0 rewrites all that the next level has of each table whose keys are random, however few checkpoints
// there are to merge. So a busy store merges many at once. A calm one keeps level 0 shallow, because it can
// afford to, and because scans and the rows that are found pay for each sublevel.
type gathering struct {
	callsLeft int
}

func (g *gathering) checkpointed(rows *layer) {
	g.callsLeft = 0
	if rows.bytes() > smallCheckpointBytes && !rows.hasManyTombstones() {
		g.callsLeft = gatherCalls
	}
}

// goesOn is for Health to call.
func (g *gathering) goesOn(sublevels int) bool {
	g.callsLeft = max(0, g.callsLeft-1)
	return g.callsLeft > 0 && sublevels < gatheredSublevels
}
