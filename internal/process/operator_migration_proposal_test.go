package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// proposedPlan returns the proposal between two random models of one shape, as a migration reads it.
func proposedPlan(t *testing.T, seed, trim uint64) (*migrationPlan, *api.MigrationProposal) {
	version := func(trim uint64) *bpmn.Process {
		return sketch(t, bpmntest.Random{Shape: seed, Trim: trim, Calls: "q", Crowded: true}.Sketch())
	}
	plan := newMigrationPlan(version(seed), version(trim))
	plan.findHandlers()
	proposal, refusal := ProposeMigration(plan.from, plan.to, new(api.ProposeMigration))
	require.Nil(t, refusal)
	for _, m := range proposal.Mappings {
		if m.TargetId != "" {
			require.Nil(t, plan.read([]*api.ElementMapping{{SourceId: m.SourceId, TargetId: m.TargetId}}), "seed %d", seed)
		}
	}
	return plan, proposal
}

func TestAProposalMapsAllOfAnUnchangedModel(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(200) {
		plan, proposal := proposedPlan(t, seed, seed)
		require.Empty(t, proposal.NewEventIds, "seed %d", seed)
		for _, e := range plan.from.Elements {
			require.True(t, plan.element(e) == plan.to.Elements[e.Index], "seed %d: %q", seed, e.ID)
		}
	}
}

func TestAProposalHasNoMappingThatAMigrationRefuses(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(200) {
		plan, _ := proposedPlan(t, seed, seed+1)
		for _, e := range plan.from.Elements {
			if plan.element(e) != nil && !compensates(e) {
				require.Nil(t, plan.checkToken(&token{element: e, parent: &token{element: e.Scope}}), "seed %d", seed)
				_, refusal := plan.carry(e)
				require.Nil(t, refusal, "seed %d", seed)
			}
		}
	}
}
