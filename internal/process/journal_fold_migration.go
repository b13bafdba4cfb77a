package process

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// This file folds a migration, by the mappings that its event records. The operator_ files decide whether one is allowed.

// A migration records that the events up to version belong to the definition from.
type migration struct{ version, from uint64 }

// A migrationPlan maps the elements of one model to those of another.
type migrationPlan struct {
	from, to *bpmn.Process
	// ids has an empty target for a source that is to have none.
	ids map[string]string
	// implied has the mappings that the request did not name. Each moves to ids when it is needed, so the journal gets no others.
	implied map[string]string
	// undoes has the activities whose compensation boundary events are mapped, or nil for those that are to have none.
	undoes map[*bpmn.Element]*bpmn.Element

	// doc is ids in the encoding of the journal.
	doc []byte
	// carried holds, for each token, the target's catch events that take over an existing wait.
	carried map[uint64]map[*bpmn.Element]bool
	// handlers has the compensation handlers of both models.
	handlers map[*bpmn.Element]bool
}

func newMigrationPlan(from, to *bpmn.Process) *migrationPlan {
	return &migrationPlan{from: from, to: to, ids: map[string]string{}, undoes: map[*bpmn.Element]*bpmn.Element{}}
}

func (p *migrationPlan) add(sourceID, targetID string) {
	p.ids[sourceID] = targetID
	source := p.from.Element(sourceID)
	target := p.to.Element(targetID)
	if compensates(source) && compensates(target) {
		p.undoes[source.AttachedTo] = target.AttachedTo
	} else if compensates(source) && targetID == "" {
		p.undoes[source.AttachedTo] = nil
	}
}

// record adds a mapping that the journal is to have.
func (p *migrationPlan) record(sourceID, targetID string) {
	p.add(sourceID, targetID)
	p.doc = variables.Append(p.doc, []byte(sourceID), variables.AppendString(nil, []byte(targetID)))
}

func (p *migrationPlan) targetID(sourceID string) string {
	if _, known := p.ids[sourceID]; !known && p.implied[sourceID] != "" {
		p.record(sourceID, p.implied[sourceID])
	}
	return p.ids[sourceID]
}

func compensates(e *bpmn.Element) bool {
	return e != nil && e.Kind == bpmn.BoundaryEvent && e.Trigger.Kind == bpmn.Compensation
}

// element returns what e becomes, or nil.
func (p *migrationPlan) element(e *bpmn.Element) *bpmn.Element {
	if e.Kind == bpmn.Root {
		return p.to.Elements[0]
	}
	if e.Kind == bpmn.AdHocPath {
		if subprocess := p.element(e.Scope); subprocess != nil && subprocess.AdHoc != nil {
			return subprocess.AdHoc.Path
		}
		return nil
	}
	target := p.to.Element(p.targetID(e.ID))
	if e.Scope.Kind == bpmn.MultiInstance && target != nil && target.Loop != nil {
		return target.Loop.Activity
	}
	return target
}

// flow returns what a flow into a gateway becomes, or nil. It need not be mapped if it keeps its id.
func (p *migrationPlan) flow(f *bpmn.Flow) *bpmn.Flow {
	gateway := p.element(f.Target)
	id := cmp.Or(p.ids[f.ID], f.ID)
	if gateway == nil {
		return nil
	}
	if i := slices.IndexFunc(gateway.Incoming, func(f *bpmn.Flow) bool { return f.ID == id }); i >= 0 {
		return gateway.Incoming[i]
	}
	return nil
}

// undone returns the target activity whose handler will compensate a completed activity, or nil.
func (p *migrationPlan) undone(activity *bpmn.Element) *bpmn.Element {
	if target, decided := p.undoes[activity]; decided {
		return target
	}
	if target := p.element(activity); target != nil && target.Undo != nil {
		return target
	}
	return nil
}

// undoneOrAlike is undone for what an earlier version has dropped, and so has not named in its migrations. That keeps its id.
func (p *migrationPlan) undoneOrAlike(activity *bpmn.Element) *bpmn.Element {
	_, decided := p.undoes[activity]
	if alike := p.to.Element(activity.ID); p.undone(activity) == nil && !decided && alike != nil && alike.Undo != nil {
		return alike
	}
	return p.undone(activity)
}

func idOf(quoted []byte) (id string) {
	_ = json.Unmarshal(quoted, &id) // No id is found for "".
	return id
}

func (p *migrationPlan) move(inst *Instance, t *token) bool {
	target := p.element(t.element)
	if target == nil || target.Kind != t.element.Kind {
		return false
	}
	joined := t.joined
	t.keepInputShape(target)
	t.element = target
	t.joined = nil
	for index, count := range joined {
		flow := p.flow(p.from.Flows[index])
		if flow == nil {
			return false
		}
		t.children -= count
		t.addJoined(flow.Index, count)
	}
	inst.migrateUndoable(&t.undo, p)
	return true
}
