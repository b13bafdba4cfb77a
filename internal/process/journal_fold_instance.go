package process

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// This file folds the events that concern no particular kind of element: incidents, terminations and an operator's changes.

// isNote reports whether Runner.note has written e. Cluster version 1 left the destination out, and its events do count.
func (e *event) isNote() bool {
	switch e.kind {
	case executionPaused, executionResumed, conditionDeferred, conditionResumed, instanceSuspended, instanceResumed, instanceStartedSuspended,
		inputQueued, inputLapsed, messageMayHaveBeenMissed, signalMayHaveBeenMissed, signalWaitConfirmed, childStarted, childIncidentRaised, childIncidentCleared:
		return e.destination == nowhere
	}
	return false
}

func (inst *Instance) applyStartOptions(doc []byte) bool {
	inst.options = new(startOptions)
	return json.Unmarshal(doc, inst.options) == nil
}

func (inst *Instance) applyIncident(t *token, e *event, now int64) {
	inst.hadIncident = true
	inst.endResuming(t)
	leaving := e.raisedOnLeaving()
	if leaving {
		inst.holdUpLeaving(t)
	}
	inst.setIncident(t, &incident{e.key, now, leaving, failure{e.name, e.text}})
	inst.takeKeys(t, e)
}

func (inst *Instance) setIncident(t *token, next *incident) {
	if t.incident != nil {
		inst.incidents--
		inst.incidentBytes -= len(t.incident.message)
	}
	t.incident = next
	if next != nil {
		inst.incidents++
		inst.incidentBytes += len(next.message)
	}
}

// applyResolution folds the resolution of t's incident.
func (inst *Instance) applyResolution(t *token) {
	if t.isStopped() && t.parent.spawns() {
		inst.queueChild(t.parent)
	}
	if t.isPlaceholder() {
		inst.resuming = append(inst.resuming, t.id)
	}
	inst.setIncident(t, nil)
}

// changesNothing reports whether e only records that a catch has happened, or that its path was deferred.
func (e *event) changesNothing() bool {
	switch e.kind {
	case messageReceived, signalReceived, escalationCaught, conditionMet:
		return e.isWithoutPath()
	}
	return e.kind == pathDeferred
}

// applyResumedPath folds the beginning of a path. The last one begins at the placeholder itself, or at its start event.
func (inst *Instance) applyResumedPath(t *token, e *event) {
	inst.endResuming(t)
	inst.endResuming(t.parent)
	inst.applyResult(t, e.destination, e.variables)
}

// setSequel reports false if there is no such token. id may be zero.
func (inst *Instance) setSequel(t *token, id uint64) bool {
	if before := inst.sequelOf(t); before != nil {
		before.termination.awaited--
	}
	t.termination.sequel = id
	sequel := inst.sequelOf(t)
	if sequel != nil {
		sequel.termination.awaited++
	}
	return sequel != nil || id == 0
}

func (inst *Instance) applyTerminating(t *token, sequelID uint64) bool {
	if !t.termination.begun {
		inst.finish(t)
		t.termination.begun = true
		t.listeners = listenerProgress{}
		t.postponedAt = 0 // A task listener's result lapses.
	}
	if !inst.setSequel(t, sequelID) {
		return false
	}
	if sequel := inst.sequelOf(t); sequel != nil && sequel.element.Kind == bpmn.TerminateEnd {
		inst.interrupt(t.parent) // An event subprocess that started now would outlive the end event.
	}
	return true
}

func (inst *Instance) applyTerminatingInstance() {
	root := &inst.root
	for root.waits != nil {
		inst.closeWait(root.waits)
	}
	root.termination.begun = true
	inst.backlog = backlog{} // All its tokens have been terminated.
}

func encodeIDs(ids []string) string {
	var b []byte
	for _, id := range ids {
		b = appendBytes(b, id)
	}
	return string(b)
}

func decodeIDs(text string) (ids []string) {
	for r := (reader{data: []byte(text)}); r.more(); {
		ids = append(ids, r.string())
	}
	return ids
}

func (inst *Instance) applySuspension(e *event, now int64) bool {
	if e.kind != instanceResumed {
		inst.suspension = suspension{cmp.Or(inst.suspension.since, now, 1), decodeIDs(e.text), e.number == withParent}
		return true
	}
	wasSuspended := inst.Suspended()
	inst.suspension = suspension{}
	inst.resumedAt = now
	return wasSuspended
}

// migrate gives the held elements their ids in the target. One without a mapping keeps its id.
func (s *suspension) migrate(p *migrationPlan) {
	var ids []string
	for _, id := range s.holdBefore {
		ids = append(ids, cmp.Or(p.ids[id], id))
	}
	s.holdBefore = api.MergeHoldBefore(ids, nil)
}

// applyMigration checks only what it needs, so that an old journal folds whatever
// the rules for a migration have become.
func (inst *Instance) applyMigration(e *event) bool {
	if len(inst.arrivals) > 0 {
		return false
	}
	inst.touchAll()
	p := newMigrationPlan(inst.Model, inst.Models(e.key))
	for source, target := range variables.All(e.variables) {
		p.add(string(source), idOf(target))
	}
	clear(inst.turns)
	for _, w := range inst.waits {
		w.element = p.element(w.element)
		if w.element == nil {
			return false
		}
		inst.countTurn(w, 1)
	}
	for _, t := range inst.tokens {
		if target := p.element(t.element); target != nil && e.number == renamesCollections {
			inst.renameCollection(t, target)
		}
	}
	if !p.move(inst, &inst.root) || slices.ContainsFunc(inst.tokens, func(t *token) bool { return !p.move(inst, t) }) {
		return false
	}
	inst.migrations = append(inst.migrations, migration{inst.Version, inst.DefinitionKey})
	inst.suspension.migrate(p)
	inst.Model = p.to
	inst.DefinitionKey = e.key
	return true
}
