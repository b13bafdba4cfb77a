package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

const erasedAddress = "ada@example.com"

func erasureByAddress() *api.BatchPlan {
	return &api.BatchPlan{Type: api.BatchPlan_DELETE_PROCESS_INSTANCE, Conditions: []*api.Condition{
		{Field: api.FieldProcessID, Operands: []*api.Operand{{Text: "p"}}},
		{Field: api.FieldVariables, Variable: "email", Operands: []*api.Operand{{Text: `"` + erasedAddress + `"`}}},
	}}
}

func storedBatches(r *replica) (all string) {
	r.Rows.Unmetered.Scan(rows.In(rows.TableBatch), rows.In(rows.TableBatch).End(), func(_, value []byte) bool {
		all += string(value)
		return true
	})
	return all
}

func TestAnErasureThatHasEndedStoresNoValueOfItsFilter(t *testing.T) {
	for name, end := range map[string]*record.Command{
		"completed": {BatchSlice: &record.BatchSlice{BatchKey: 1}},
		"failed":    {BatchSlice: &record.BatchSlice{BatchKey: 1, Refusal: "too costly"}},
		"cancelled": {Batch: &api.Batch{Key: 1, Plan: erasureByAddress(), Orders: []*api.BatchOrder{{State: api.Batch_CANCELED}}}},
	} {
		c := newCluster(t)
		r := c.shards[0]
		for n, id := range []string{erasedAddress, "bob@example.com"} {
			cancellation := &api.BatchPlan{Type: api.BatchPlan_CANCEL_PROCESS_INSTANCE, Conditions: []*api.Condition{{Field: api.FieldBusinessID, Operands: []*api.Operand{{Text: id}}}}}
			c.commit(r, &record.Command{Batch: &api.Batch{Key: uint64(2 + n), Plan: cancellation}})
			c.commit(r, &record.Command{BatchSlice: &record.BatchSlice{BatchKey: uint64(2 + n)}})
		}
		c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: erasureByAddress()}})
		require.Contains(t, storedBatches(r), erasedAddress)
		c.commit(r, end)
		require.Contains(t, storedBatches(r), "bob@example.com")
		require.NotContains(t, storedBatches(r), erasedAddress, name)
	}
}

// What is left of the filter would select far more.
func TestAShardThatGetsOnlyARedactedPlanErasesNothing(t *testing.T) {
	c := newCluster(t)
	r := c.shards[0]
	redacted := erasureByAddress().Redact()
	c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: redacted}})
	require.Nil(t, r.NextBatch(0))
	require.Equal(t, api.Batch_FAILED, r.batches.Read(1, nil).Batches[0].State)

	c.commit(r, &record.Command{Batch: &api.Batch{Key: 3, Plan: erasureByAddress(), Orders: []*api.BatchOrder{{State: api.Batch_CANCELED}}}})
	require.NotContains(t, storedBatches(r), erasedAddress, "an erasure that comes with its cancellation")

	c.commit(r, &record.Command{Batch: &api.Batch{Key: 2, Plan: redacted.Unredact(erasureByAddress())}})
	require.Equal(t, erasureByAddress().String(), r.NextBatch(0).Batch.Plan.String())
}

func TestTheConversionRedactsEndedErasuresAndKeepsTheTimeOfTheLast(t *testing.T) {
	c := newCluster(t)
	r := c.shards[0]
	c.commit(r, &record.Command{Batch: &api.Batch{Key: 1, Plan: erasureByAddress()}})
	part := r.NextBatch(0)
	part.Batch.State = api.Batch_COMPLETED
	r.reopenInFormat(4, func() {
		r.Rows.Put(rows.In(rows.TableBatch).Kind('k').Number(1), marshal(part))
		r.Meta.ConvertedAt = 7
	})
	require.NotContains(t, storedBatches(r), erasedAddress)
	require.EqualValues(t, 7, r.Meta.ConvertedAt, "the feed and searches by signal go by when the rows left format 3")
}
