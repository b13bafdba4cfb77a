package frontend

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestARepeatedBatchOperationIsKnownByItsAgeAndNotByItsDate(t *testing.T) {
	erasure := func(process string, endedBy int64, endedAgo *int64) uint64 {
		plan := &api.BatchPlan{Type: api.BatchPlan_DELETE_PROCESS_INSTANCE, EndedAgo: endedAgo, Conditions: []*api.Condition{
			{Field: api.FieldEndDate, Operator: api.Condition_AT_MOST, Operands: []*api.Operand{{Number: endedBy}}},
			{Field: api.FieldProcessID, Operands: []*api.Operand{{Text: process}}},
		}}
		hash := fingerprint(&api.Request{Op: &api.Request_CreateBatch{CreateBatch: plan}})
		require.Equal(t, api.FieldEndDate, plan.Conditions[0].Field, "the plan must keep its date")
		return hash
	}
	age := new(int64(500))
	require.Equal(t, erasure("a", 1000, age), erasure("a", 2000, age))
	require.NotEqual(t, erasure("a", 1000, age), erasure("b", 1000, age))
	require.NotEqual(t, erasure("a", 1000, age), erasure("a", 1000, new(int64(0))))
	require.NotEqual(t, erasure("a", 1000, nil), erasure("a", 2000, nil))
}

func TestAnAgeDoesNotStandForTheEarliestEndDateOfABatchOperation(t *testing.T) {
	erasure := func(endedFrom int64) uint64 {
		return fingerprint(&api.Request{Op: &api.Request_CreateBatch{CreateBatch: &api.BatchPlan{EndedAgo: new(int64(500)), Conditions: []*api.Condition{
			{Field: api.FieldEndDate, Operator: api.Condition_AT_LEAST, Operands: []*api.Operand{{Number: endedFrom}}},
			{Field: api.FieldEndDate, Operator: api.Condition_AT_MOST, Operands: []*api.Operand{{Number: 1000}}},
		}}}})
	}
	require.NotEqual(t, erasure(1), erasure(2))
}

func TestARepeatIsKnownWhetherOrNotItNamesItsTenant(t *testing.T) {
	cancellation := func(scope *api.Scope) *record.Command {
		return commandOf(&api.Request{Scope: scope, Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: 1}}})
	}
	plain := cancellation(nil)
	named := cancellation(api.ScopeOfTenants("acme"))
	require.Equal(t, plain.Fingerprint, named.Fingerprint)

	// Earlier builds have stored these.
	require.Equal(t, xxhash.Sum64(fields{}.number(5))|1, plain.Fingerprint)
	require.Equal(t, xxhash.Sum64(fields{}.number(5).text("acme"))|1, named.FormerFingerprint)
	require.Zero(t, plain.FormerFingerprint)
}

func TestWhatAWriteExpectsIsPartOfItsContent(t *testing.T) {
	setting := func(expected string) uint64 {
		return fingerprint(&api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: 1, ExpectedVariables: []byte(expected)}}})
	}
	completion := func(op *api.CompleteUserTask) uint64 {
		return fingerprint(&api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: op}})
	}
	completing := func(expected string) uint64 {
		return completion(&api.CompleteUserTask{ExpectedVariables: []byte(expected)})
	}
	for _, expecting := range []func(string) uint64{setting, completing} {
		require.NotEqual(t, expecting(`{"a":1}`), expecting(`{"a":2}`))
		require.NotEqual(t, expecting(`{"a":null}`), expecting(""))
		require.Equal(t, expecting(`{"a":1,"b":2}`), expecting(`{"b":2,"a":1}`))
		require.Equal(t, expecting("{}"), expecting(""))
	}
	unassigned := completion(&api.CompleteUserTask{ExpectedAssignee: new("")})
	require.NotEqual(t, unassigned, completing(""))
	require.NotEqual(t, unassigned, completion(&api.CompleteUserTask{ExpectedAssignee: new("ada")}))

	// Earlier builds have stored these.
	require.Equal(t, xxhash.Sum64(fields{}.number(11).variables(nil))|1, setting(""))
	require.Equal(t, xxhash.Sum64(fields{}.number(15).variables(nil).text(""))|1, completing(""))
}

func TestABoundBetweenMillisecondsHasTheFingerprintThatClusterVersion2Stored(t *testing.T) {
	of := func(bound *api.Operand) uint64 {
		c := &api.Condition{Field: api.FieldStartDate, Operator: api.Condition_AT_LEAST, Operands: []*api.Operand{bound}}
		either := &api.Condition{Alternatives: []*api.Alternative{{Conditions: []*api.Condition{c}}}}
		return fingerprint(&api.Request{Op: &api.Request_CreateBatch{CreateBatch: &api.BatchPlan{Conditions: []*api.Condition{c, either}}}})
	}
	bound := api.Condition_AT_LEAST.Bound(time.UnixMicro(7_123))
	require.Equal(t, of(&api.Operand{Number: 7}), of(bound))
	require.EqualValues(t, 8, bound.Number)
}

func TestEachKindOfWriteHasAFingerprintOfItsOwn(t *testing.T) {
	kinds := map[uint64]string{fingerprint(new(api.Request)): "a request without a case"}
	for name, req := range api.EmptyRequests() {
		takesNoID := req.GetActivateJobs() != nil || req.GetSteerBatch() != nil || req.GetDrain() != nil
		if req.Role() >= api.RoleWrite && !takesNoID {
			require.Empty(t, kinds[fingerprint(req)], "has the fingerprint of %s", name)
			kinds[fingerprint(req)] = name
		}
	}
}
