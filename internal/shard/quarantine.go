package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A panic that one instance causes costs only that instance.
//
// The problem: a step cannot be undone by itself, and all replicas must change course alike.
//
// The invariant: no input is lost. An instance in quarantine takes its inputs and answers its envelopes as usual, and only its
// tokens stop, with incidents; see process.Quarantine.
//
// The steps:
//
//  1. The replicas halt at the entry. Their leader logs the order that Suspect names, which they run before that entry; see package replica.
//  2. The instance is in quarantine for that one entry. After that its incidents hold it, so there is nothing to lift.
//  3. Each order costs a replay of the log. So after a few for one definition, all its instances are in quarantine for a while,
//     or until one of their incidents is resolved.
//  4. If a request panics outside any step, or in spite of the quarantine, it is not run for that while.
//
// Any other panic needs an operator; see set_aside.go.

const (
	// panicsOfADefinition put it in quarantine, unless quarantineFor passes between two of them.
	panicsOfADefinition = 3
	quarantineFor       = 5 * 60 * state.Second
)

// quarantines implements process.Quarantine.
type quarantines struct{ *Shard }

func (qs quarantines) Holds(inst *process.Instance) bool {
	return slices.ContainsFunc(qs.Meta.Quarantines, func(q *record.Quarantine) bool {
		return q.Instance == inst.Key || q.Definition == inst.DefinitionKey && q.Panics >= panicsOfADefinition
	})
}

// Retry lets a definition run again until its next panic. It may have been this very resolution that led to the order.
func (qs quarantines) Retry(inst *process.Instance) {
	if q := qs.of(inst.DefinitionKey); q != nil && q.Until != 0 {
		q.Panics = min(q.Panics, panicsOfADefinition-1)
	}
}

func (qs quarantines) of(definition uint64) *record.Quarantine {
	for _, q := range qs.Meta.Quarantines {
		if q.Definition == definition {
			return q
		}
	}
	return nil
}

// take runs an order.
func (qs quarantines) take(order *record.Quarantine) {
	qs.isOrdering = true
	qs.Meta.Quarantines = append(qs.Meta.Quarantines, &record.Quarantine{Instance: order.Instance, Command: order.Command})
	if order.Definition == 0 {
		return
	}
	q := qs.of(order.Definition)
	if q == nil {
		q = &record.Quarantine{Definition: order.Definition}
		qs.Meta.Quarantines = append(qs.Meta.Quarantines, q)
	}
	q.Panics++
	q.Until = 0
}

// begin is called as a commit begins.
func (qs quarantines) begin() {
	qs.isOrdering = false
	qs.Runner.Quarantine = nil
	if len(qs.Meta.Quarantines) > 0 {
		qs.Meta.Quarantines = slices.DeleteFunc(qs.Meta.Quarantines, func(q *record.Quarantine) bool { return q.Until != 0 && q.Until <= qs.Meta.Now })
		qs.Runner.Quarantine = qs
	}
}

// end is called as a commit ends.
func (qs quarantines) end() {
	if qs.isOrdering {
		return
	}
	qs.Meta.Quarantines = slices.DeleteFunc(qs.Meta.Quarantines, func(q *record.Quarantine) bool { return q.Instance != 0 })
	for _, q := range qs.Meta.Quarantines {
		if q.Until == 0 {
			q.Until = qs.Meta.Now + quarantineFor
		}
	}
}

// answer does not say that nothing was stored, since the request may be a repeat of one that was.
func (qs quarantines) answer(cmd *record.Command) (_ Result, isHeld bool) {
	if len(qs.Meta.Quarantines) == 0 || cmd.Request == nil {
		return Result{}, false
	}
	id := identity(cmd)
	if !slices.ContainsFunc(qs.Meta.Quarantines, func(q *record.Quarantine) bool { return q.Command == id }) {
		return Result{}, false
	}
	return state.Refuse(api.Code_UNKNOWN, "this request has made the engine panic, and was not run: "+
		"report the stack trace in the nodes' logs, and repeat it with the same request id under a build that mends that"), true
}

// orderFor returns the order that may get the shard past a panic, or nil.
func (qs quarantines) orderFor(stepping *process.Instance, running *record.Command) *record.Quarantine {
	switch {
	case stepping != nil && !qs.Holds(stepping):
		return &record.Quarantine{Instance: stepping.Key, Definition: stepping.DefinitionKey}
	case running.GetRequest() != nil:
		return &record.Quarantine{Command: identity(running)}
	}
	return nil
}
