package batches

import (
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The reason for which an instance has refused an operation may quote its variables. So a part lists only the instance,
// and the reason is an auxiliary row, which goes when the instance does. This file owns those of the kind rows.AuxBatchFailure.

// maxBatchFailures bounds the failures that a part lists, and maxFailureDetail the bytes of each.
const maxBatchFailures, maxFailureDetail = 10, 1000

func reasonKey(instance, operation uint64) rows.Key {
	return rows.Aux(instance, rows.AuxBatchFailure).Number(operation)
}

func (bo *Operations) listFailure(b *api.Batch, instance uint64, reason string) {
	if len(b.Failures) >= maxBatchFailures {
		return
	}
	b.Failures = append(b.Failures, &api.BatchFailure{InstanceKey: instance})
	if bo.Instances.Kept(instance) {
		bo.Rows.Put(reasonKey(instance, b.Key), []byte(strings.ToValidUTF8(reason[:min(len(reason), maxFailureDetail)], "")))
	}
}

// isForeign reports whether a split has given a failure's instance, and so its reason, to another shard.
func (bo *Operations) isForeign(f *api.BatchFailure) bool {
	return f.InstanceKey != 0 && !bo.Slots.Contains(keys.Slot(f.InstanceKey))
}

// explainFailures fills in the reasons. Cluster version 4 kept them in the part itself.
func (bo *Operations) explainFailures(b *api.Batch) {
	for _, f := range b.Failures {
		switch {
		case f.InstanceKey == 0:
		case !bo.Instances.Kept(f.InstanceKey):
			f.Detail = "the instance is no longer kept, and neither is the reason"
		case f.Detail == "":
			f.Detail = string(bo.Rows.Get(reasonKey(f.InstanceKey, b.Key)))
		}
	}
}

func (bo *Operations) forgetFailures(b *api.Batch) {
	for _, f := range b.Failures {
		if f.InstanceKey != 0 {
			bo.Rows.Delete(reasonKey(f.InstanceKey, b.Key))
		}
	}
}
