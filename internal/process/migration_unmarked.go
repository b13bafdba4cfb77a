package process

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// The problem: an event that a migration adds passes over the inputs that its instance has had, which it knows by their marks.
// The messages of cluster version 3 have none.
//
// The invariant: no migration adds an event for a source while the instance may have had an unmarked input of it that is still
// buffered, or may be repeated.

// Unmarked says until when a shard was of that version, or zero, and for how long a sender may repeat. Both are in milliseconds.
type Unmarked struct{ Until, DedupWindow int64 }

func (u Unmarked) check(inst *Instance, p *migrationPlan, now int64) *Refusal {
	if u.Until == 0 {
		return nil
	}
	before := p.from.ServedEvents()
	isKept := map[bpmn.Route]bool{}
	for _, e := range before {
		isKept[e.Route()] = true
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(inst.DefinitionsSince(0)))) {
		before = append(before, inst.Models(key).ServedEvents()...)
	}
	hadFor := map[string]time.Duration{}
	for _, e := range before {
		if e.Intake != nil {
			hadFor[e.Intake.Source] = max(hadFor[e.Intake.Source], e.Intake.TimeToLive)
		}
	}
	for _, e := range p.to.ServedEvents() {
		if e.Intake == nil || isKept[e.Route()] {
			continue
		}
		timeToLive, hasHad := hadFor[e.Intake.Source]
		buffered := u.Until + max(timeToLive, e.Intake.TimeToLive).Milliseconds()
		if until := buffered + u.DedupWindow; hasHad && inst.StartedAt <= buffered && now <= until {
			return cannotMigrate("the added event %q could take again what the instance has had of %s from before the upgrade: "+
				"try again after %s, or give it another webhook id or topic", e.ID, e.Intake.Source, time.UnixMilli(until+1000).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
