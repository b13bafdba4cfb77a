package timers

import (
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// This is the part of Queues that lets a leader learn what the steps after timers will cost; see shardhost/admission/cost_estimator.go.

// expected returns the commit's record of the timers at a wait's element, or nil if those may well not fire.
func (tq *Queues) expected(inst *process.Instance, w *process.Wait) *state.ExpectedTimers {
	prospect, element := inst.OutlookOf(w)
	if prospect == process.Uncertain {
		return nil
	}
	site := state.TimerSite{Definition: inst.FirstDefinition(), Element: element}
	all := tq.Effects.Expected
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].TimerSite == site {
			return &all[i]
		}
	}
	tq.Effects.Expected = append(all, state.ExpectedTimers{TimerSite: site, Prospect: prospect})
	return &tq.Effects.Expected[len(all)]
}

func (tq *Queues) expect(inst *process.Instance, w *process.Wait) {
	if e := tq.expected(inst, w); e != nil {
		e.Set++
		e.Instance = inst.Key
		e.Wait = w.ID
		e.Span = w.DueAt - w.OpenedAt
		tq.Effects.Timers = append(tq.Effects.Timers, state.TimerChange{TimerSite: e.TimerSite, Due: queuedFor(inst, w)})
	}
}

func (tq *Queues) unexpect(inst *process.Instance, w *process.Wait) {
	if e := tq.expected(inst, w); e != nil {
		e.Removed++
	}
	if due := queuedFor(inst, w); due > tq.Meta.Passed {
		site := state.TimerSite{Definition: inst.FirstDefinition(), Element: w.ElementIndex()}
		tq.Effects.Timers = append(tq.Effects.Timers, state.TimerChange{TimerSite: site, Due: due, Removed: true})
	}
}

// DryRun is process.DryRunTimer for a stored instance, if that could take the timer now. It changes no row, and is for use between commits.
func (tq *Queues) DryRun(instance, wait uint64, goOn func(work int) bool) {
	defer tq.Instances.Release()
	i := tq.Instances.Get(instance)
	if i == nil || i.Wait(wait) == nil || i.Running() || i.Suspended() || i.PagedTokens() > 0 {
		return
	}
	tq.Instances.Evict(instance)
	// A step that panics is left to the real firing, which says what to do.
	defer bookkeeping.Survive("the dry run of a timer")
	process.DryRunTimer(i.Instance, i.Wait(wait), goOn)
}
