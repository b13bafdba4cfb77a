package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// These bound the candidates in one proposal: for how many elements they are listed, and how many each has.
const maxQuestions, maxCandidates = 500, 200

// A proposer works out the mappings under which a migration changes nothing but the model.
//
// It looks at the two models alone. What an instance shows of itself is not enough, because a migration also needs
// the mappings of timers that have fired and of activities that have completed, and the instance may move on meanwhile.
type proposer struct {
	*migrationPlan
	// chosen has the caller's own mappings. An empty target means that the source is to have none.
	chosen    map[string]string
	asked     map[string]bool
	questions int
	proposal  *api.MigrationProposal
}

// ProposeMigration maps each element to the one that has its id and can take over from it, unless the request has chosen otherwise.
func ProposeMigration(from, to *bpmn.Process, req *api.ProposeMigration) (*api.MigrationProposal, *Refusal) {
	if refusal := newMigrationPlan(from, to).read(req.Chosen); refusal != nil {
		return nil, refusal
	}
	p := newProposer(from, to, req.Chosen)
	for _, id := range req.CandidatesFor {
		p.asked[id] = true
	}
	p.proposeElements()
	p.proposeFlows()
	p.proposeCompensations()
	p.listNewEvents()
	p.listRefusals()
	return p.proposal, nil
}

func newProposer(from, to *bpmn.Process, chosen []*api.ElementMapping) *proposer {
	p := &proposer{migrationPlan: newMigrationPlan(from, to), chosen: map[string]string{}, asked: map[string]bool{}, proposal: new(api.MigrationProposal)}
	for _, m := range chosen {
		p.chosen[m.SourceId] = m.TargetId
		p.add(m.SourceId, m.TargetId)
	}
	p.findHandlers()
	return p
}

// imply returns the part of a proposal that a migration takes for granted. The compensations always belong to that.
func (p *migrationPlan) imply(req *api.Migrate) map[string]string {
	rest := newProposer(p.from, p.to, req.Mappings)
	rest.questions = maxQuestions // Nobody needs candidates.
	if req.MapUnchanged {
		rest.proposeElements()
	}
	rest.proposeCompensations()
	return rest.ids
}

// drawn returns the elements that a mapping can name, apart from compensation boundary events.
func drawn(model *bpmn.Process) []*bpmn.Element {
	return slices.DeleteFunc(slices.Clone(model.Elements), func(e *bpmn.Element) bool {
		return e.Kind == bpmn.Root || e.Kind == bpmn.AdHocPath || model.Element(e.ID) != e || compensates(e)
	})
}

// proposeElements decides on each element after its scope, and on each event after the element that awaits it.
func (p *proposer) proposeElements() {
	owners := map[*bpmn.Element]*bpmn.Element{}
	for _, e := range p.from.Elements {
		for _, catch := range e.Catches {
			if catch != e {
				owners[catch] = e
			}
		}
	}
	targets := drawn(p.to)
	open := map[string]bool{}
	for _, e := range drawn(p.from) {
		open[e.ID] = true
	}
	var visit func(*bpmn.Element)
	visit = func(e *bpmn.Element) {
		if e.Kind == bpmn.AdHocPath {
			e = e.Scope
		}
		if !open[e.ID] {
			return
		}
		delete(open, e.ID)
		e = p.from.Element(e.ID)
		visit(e.Scope)
		if owner := owners[e]; owner != nil {
			visit(owner)
			p.proposeEvent(e, p.element(owner))
		} else if scope := p.element(e.Scope); scope != nil {
			p.proposeAmong(e, api.ProposedMapping_REFUSED, p.to.Element(e.ID), targets, func(target *bpmn.Element) bool {
				return target.Scope == scope && alike(e, target) && p.handlers[e] == p.handlers[target]
			})
		}
	}
	for _, e := range p.from.Elements {
		visit(e)
	}
}

// proposeEvent takes what the event's owner becomes. Without that, no instance that awaits the event can be migrated.
func (p *proposer) proposeEvent(e, owner *bpmn.Element) {
	if owner != nil {
		p.proposeAmong(e, api.ProposedMapping_WAIT_CLOSED, p.to.Element(e.ID), owner.Catches, func(target *bpmn.Element) bool {
			return alike(e, target) && slices.Contains(owner.Catches, target)
		})
	}
}

// proposeFlows decides on the flows on which a token can wait at a gateway.
func (p *proposer) proposeFlows() {
	for _, f := range p.from.Flows {
		joins := len(f.Target.Incoming) > 1 && (f.Target.Kind == bpmn.ParallelGateway || f.Target.Kind == bpmn.InclusiveGateway)
		if f.ID == "" || !joins || p.element(f.Target) == nil {
			continue
		}
		m := &api.ProposedMapping{SourceId: f.ID}
		if p.flow(f) != nil {
			m.TargetId = f.ID
		}
		if p.decide(m) {
			incoming := p.element(f.Target).Incoming
			for _, candidate := range incoming[:min(len(incoming), maxCandidates)] {
				m.Candidates = append(m.Candidates, candidate.ID)
			}
		}
	}
}

// proposeCompensations lets a compensation boundary event follow its activity. If that has no mapping, the activity's
// id counts, or else the event's own, unless that leads to an activity to which another one is mapped.
func (p *proposer) proposeCompensations() {
	ofActivity := map[string]*bpmn.Element{}
	for _, e := range p.to.Elements {
		if compensates(e) {
			ofActivity[e.AttachedTo.ID] = e
		}
	}
	taken := map[string]bool{}
	for _, e := range p.from.Elements {
		taken[p.ids[e.ID]] = true
	}
	for _, e := range p.from.Elements {
		if !compensates(e) {
			continue
		}
		obvious := cmp.Or(ofActivity[e.AttachedTo.ID], p.to.Element(e.ID))
		if activity := p.ids[e.AttachedTo.ID]; activity != "" || compensates(obvious) && taken[obvious.AttachedTo.ID] {
			obvious = ofActivity[activity]
		}
		p.proposeAmong(e, api.ProposedMapping_NOT_COMPENSATED, obvious, p.to.Elements, compensates)
	}
}

func (p *proposer) proposeAmong(e *bpmn.Element, ifUnmapped api.ProposedMapping_Outcome, obvious *bpmn.Element, among []*bpmn.Element, fits func(*bpmn.Element) bool) {
	m := &api.ProposedMapping{SourceId: e.ID, IfUnmapped: ifUnmapped}
	if obvious != nil && fits(obvious) {
		m.TargetId = obvious.ID
	}
	if !p.decide(m) {
		return
	}
	for _, target := range among {
		if len(m.Candidates) < maxCandidates && fits(target) {
			m.Candidates = append(m.Candidates, target.ID)
		}
	}
}

// decide adds a mapping, with the caller's target if it has chosen one. It reports whether the caller needs the candidates.
func (p *proposer) decide(m *api.ProposedMapping) bool {
	target, chosen := p.chosen[m.SourceId]
	if chosen {
		m.TargetId = target
	}
	if m.TargetId != "" {
		p.add(m.SourceId, m.TargetId)
	}
	p.proposal.Mappings = append(p.proposal.Mappings, m)
	if m.TargetId != "" && !chosen && !p.asked[m.SourceId] {
		return false
	}
	p.questions++
	return p.questions <= maxQuestions
}

// listNewEvents finds the events for which a migration opens a wait, wherever their owner is active.
func (p *proposer) listNewEvents() {
	for _, e := range p.from.Elements {
		owner := p.element(e)
		if owner == nil {
			continue
		}
		carried, _ := p.carry(e) // The migration itself refuses a choice that does not fit.
		for _, catch := range owner.Catches {
			if catch != owner && !carried[catch] {
				p.proposal.NewEventIds = append(p.proposal.NewEventIds, catch.ID)
			}
		}
	}
	slices.Sort(p.proposal.NewEventIds)
	p.proposal.NewEventIds = slices.Compact(p.proposal.NewEventIds)
}
