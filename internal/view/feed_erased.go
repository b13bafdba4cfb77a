package view

import (
	"iter"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// An erased instance has no journal. From its tombstone, a reader that is behind still gets its first and its last event,
// without their data, so that what the reader counts does not depend on when it reads. Every reader then gets the erasure.

// addErased is add for an erased instance.
func (r *FeedRead) addErased(t *record.Tombstone, c shard.Change, given uint64) {
	last := t.LastVersions[len(t.LastVersions)-1]
	reached, definition := r.reach(definitionRangesOf(t), last)
	if reached == 0 {
		return
	}
	step := &api.FeedStep{InstanceKey: c.Instance, Definition: r.view.shard.Definition(definition)}
	had, _ := r.reach(definitionRangesOf(t), c.Version-c.Events)
	has, _ := r.reach(definitionRangesOf(t), c.Version)
	for _, e := range []*api.Event{
		{Version: 1, Type: "INSTANCE_STARTED", Time: t.StartedAt},
		{Version: last, Type: "INSTANCE_" + t.State.String(), Time: t.EndedAt},
	} {
		if had+given < e.Version && e.Version <= has {
			step.Events = append(step.Events, e)
		}
	}
	if c.Erased {
		erasure := &api.Event{Version: reached + 1, Type: api.EventErased, Time: t.ErasedAt}
		step.Events = append(step.Events, erasure)
		// A reader from whose processes it was migrated away must drop its data too, but learns nothing else.
		if reached == last {
			erasure.Actor = t.Actor
			step.FinalState = t.State.String()
		}
	}
	if len(step.Events) > 0 {
		r.mayRepeat = r.mayRepeat || had < c.Version-c.Events && t.StartedAt <= r.view.shard.Meta.ConvertedAt
		r.give(step)
	}
}

func definitionRangesOf(t *record.Tombstone) iter.Seq[process.DefinitionRange] {
	return func(yield func(process.DefinitionRange) bool) {
		after := uint64(0)
		for i, through := range t.LastVersions {
			if !yield(process.DefinitionRange{Key: t.Definitions[i], After: after, Through: through}) {
				return
			}
			after = through
		}
	}
}
