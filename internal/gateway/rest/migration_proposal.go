package rest

import "github.com/millrace-io/millrace/internal/schema/api"

type proposalRequest struct {
	SourceProcessDefinitionKey Key                  `json:"sourceProcessDefinitionKey"`
	TargetProcessDefinitionKey Key                  `json:"targetProcessDefinitionKey"`
	MappingInstructions        []mappingInstruction `json:"mappingInstructions,omitempty" doc:"Your own choices, on which the rest is built. An empty target leaves its source unmapped."`
	CandidatesFor              []string             `json:"candidatesFor,omitempty" doc:"Elements whose candidates are to be listed although they have a target."`
}

func proposeMigration(_ *call, b *proposalRequest) *api.Request {
	return &api.Request{Op: &api.Request_ProposeMigration{ProposeMigration: &api.ProposeMigration{
		SourceKey: uint64(b.SourceProcessDefinitionKey), TargetKey: uint64(b.TargetProcessDefinitionKey),
		Chosen: mappingsOf(b.MappingInstructions), CandidatesFor: b.CandidatesFor,
	}}}
}

// A MigrationProposal has the mappings under which a migration changes nothing but the model.
type MigrationProposal struct {
	MigrationPlan migrationRequest  `json:"migrationPlan" doc:"To be sent as it is, for one instance or for a batch."`
	Elements      []ProposedMapping `json:"elements" doc:"What lies in an element without a target, or is attached to it, is left out."`
	NewEventIDs   []string          `json:"newEventIds" doc:"The target's events that nothing is mapped to. The migration opens their waits."`
	Refusals      []string          `json:"refusals,omitempty" doc:"Why this plan would be refused for the sake of a connector's inputs, each with its remedy. An instance's earlier migrations can add to these."`
}

// A ProposedMapping says what an element, or a flow into a join, becomes.
type ProposedMapping struct {
	SourceElementID string       `json:"sourceElementId"`
	TargetElementID NullableText `json:"targetElementId"`
	IfUnmapped      string       `json:"ifUnmapped" doc:"What it means to have no target. REFUSED: an instance that is there is not migrated. WAIT_CLOSED: the event is no longer awaited. NOT_COMPENSATED: its activity can no longer be undone."`
	Candidates      []string     `json:"candidates" doc:"Up to 200 possible targets, for the first 500 elements that have none, were chosen or were asked for."`
}

func proposalOf(req *api.Request, resp *api.Response) MigrationProposal {
	proposal := resp.GetMigrationProposal()
	asked := req.GetProposeMigration()
	chosen := list(asked.GetChosen(), func(m *api.ElementMapping) mappingInstruction { return mappingInstruction{m.SourceId, m.TargetId} })
	plan := migrationRequest{Key(asked.GetTargetKey()), chosen, true}
	elements := list(proposal.GetMappings(), func(m *api.ProposedMapping) ProposedMapping {
		return ProposedMapping{m.SourceId, NullableText(m.TargetId), m.IfUnmapped.String(), append([]string{}, m.Candidates...)}
	})
	return MigrationProposal{plan, elements, append([]string{}, proposal.GetNewEventIds()...), proposal.GetRefusals()}
}
