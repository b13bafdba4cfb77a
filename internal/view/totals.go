package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/index"
)

// A Total counts what all versions of one process have on a shard, or on several.
type Total struct {
	// Instances counts those that have not ended, and Incidents those that are open.
	Instances, Incidents int64
}

// Plus returns the sum of two.
func (t Total) Plus(other Total) Total {
	return Total{t.Instances + other.Instances, t.Incidents + other.Incidents}
}

// Totals returns the processes that have instances which have not ended. It reads only the index's counters,
// and no model. It returns nil while those do not stand for this shard.
func (v *View) Totals() map[string]Total {
	if v.serving == nil || !v.Countable() {
		return nil
	}
	totals := map[string]Total{}
	for _, kind := range []index.Kind{index.State, index.Incident} {
		for _, c := range v.countsOf(kind) {
			if kind == index.State && api.State(c.Term.Value()).Ended() {
				continue
			}
			id := v.shard.Definition(c.Term.Definition()).ProcessId
			part := Total{Instances: c.Times}
			if kind == index.Incident {
				part = Total{Incidents: c.Times}
			}
			totals[id] = totals[id].Plus(part)
		}
	}
	return totals
}
