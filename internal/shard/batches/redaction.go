package batches

import (
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// redact takes the erased data out of an erasure that has ended, and out of the other ended operations that selected by the
// same values, as the cancellation before it did. The caller must save the erasure.
func (bo *Operations) redact(erasure *api.Batch) {
	erased := api.QuotedData(erasure.Plan.Conditions)
	slices.Sort(erased)
	isErased := func(value string) bool {
		_, found := slices.BinarySearch(erased, value)
		return found
	}
	for _, key := range bo.listed(api.MaxSiftedBatches) {
		if bo.Meter.Exhausted() {
			break
		}
		part := bo.load(key) // The erasure's own may not have been saved yet.
		if b := part.GetBatch(); b != nil && b.Ended() && erasure.Plan.Scope().HasBatch(b.Plan) && slices.ContainsFunc(api.QuotedData(b.Plan.Conditions), isErased) {
			b.Plan = b.Plan.Redact()
			bo.save(part)
		}
	}
	erasure.Plan = erasure.Plan.Redact()
}

// RedactEnded takes erased data out of the filters that earlier releases have kept.
func RedactEnded(bo *Operations) {
	all := rows.In(rows.TableBatch).Kind(batchByKey)
	for _, key := range bo.Rows.FirstKeys(all, all.End(), math.MaxInt) {
		if part := bo.load(rows.Number(key[len(all):])); part.Batch.Ended() && part.Batch.Plan.QuotesErasedData() {
			bo.redact(part.Batch)
			bo.save(part)
		}
	}
}
