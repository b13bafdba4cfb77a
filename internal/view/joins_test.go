package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestTokensAtAJoinAreCountedFoundAndMoved(t *testing.T) {
	plan := &api.BatchPlan{Type: api.BatchPlan_MODIFY_PROCESS_INSTANCE, Mappings: []*api.ElementMapping{{SourceId: "join", TargetId: "end"}}}
	f, started := beginBatch(t, `
choice: exclusiveGateway
join: parallelGateway
start -> join -> end
start -> choice
choice -> join if =true
choice -> join by default`, 1, plan)
	f.settle()
	require.Equal(t, []*api.ElementCount{{ElementId: "join", Active: 2}}, f.Count(new(api.Count), f.now).Definitions[0].Elements)
	require.Equal(t, started, instancesOf(f.find(api.Search_INSTANCES, is(api.FieldElementID, "join"))))
	require.Zero(t, f.page(&api.Search{Kind: api.Search_ELEMENTS, Conditions: []*api.Condition{is(api.FieldState, "ACTIVE")}, Limit: 10}).Total)

	f.commit(f.nextSlice())
	require.Equal(t, api.State_COMPLETED, f.instance(started[0]).Summary.State)
	f.settle()
	require.Len(t, f.find(api.Search_ELEMENTS, is(api.FieldElementID, "end")), 1)
}
