package frontend

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// The problem: a node writes a batch operation to each shard by itself, so a backup that is taken meanwhile can have it, or its
// latest order, on only some. The request may have been acknowledged afterwards, and its client then has no reason to repeat it.
//
// The rule: in a restored cluster, the catalog's leader gives every shard what any has. It leaves an operation that some shards
// had lacked since well before the backup. That has got 504, and its client may not expect it to go on.
// The cluster serves meanwhile, so a shard that gets an operation this late gives it only the instances of the backup.

const (
	// aroundBackup is far longer than a request lasts, and than clocks differ.
	aroundBackup       = time.Minute
	retryRestoredAfter = time.Second
)

// completeRestored runs on the control loop, and tries until it has had the lead and succeeded. That is harmless more than once.
func (c batchCoordinator) completeRestored() {
	m := c.Catalog.Map()
	from := m.Restored()
	if from == nil {
		return
	}
	again := func(*api.Response) { c.Loop.After(retryRestoredAfter, c.completeRestored) }
	if m.IsLoading() || !c.Hosts.Control().Leads(m.Catalog.Id) {
		again(nil)
		return
	}
	isLeftAlone := func(b *api.Batch) bool {
		margin := aroundBackup.Milliseconds()
		return b.Ended() || b.CreatedAt > max(from.Began, from.Until)+margin || b.State == api.Batch_CREATED && b.CreatedAt < from.Began-margin
	}
	c.get(new(api.GetBatches), func(listed *api.Response) {
		if all := listed.GetBatches(); all == nil || len(all.Coverage.MissingShards) > 0 {
			again(listed)
		} else {
			c.spreadEach(slices.DeleteFunc(all.Batches, isLeftAlone), again)
		}
	})
}

// spreadEach stops at the first failure. It reads each operation by its key, since a list has neither filters nor orders.
func (c batchCoordinator) spreadEach(listed []*api.Batch, failed func(*api.Response)) {
	if len(listed) == 0 {
		return
	}
	next := func(response *api.Response) {
		if response.Code == api.Code_OK {
			c.spreadEach(listed[1:], failed)
		} else {
			failed(response)
		}
	}
	c.read(listed[0].Key, nil, failed, func(found *api.Batches) {
		if len(found.Batches) == 0 || len(found.Coverage.MissingShards) > 0 {
			failed(nil)
		} else {
			c.spread(found.Batches[0], true, c.Runtime.Now()+router.Timeout, new(api.Response), next)
		}
	})
}
