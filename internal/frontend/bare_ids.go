package frontend

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: a request to a deployed key is in that key's tenant, and so is its id. But if its caller reached all tenants and
// named none, cluster version 4 stored it for all of them, under the bare id. The switch itself makes clients repeat requests.
//
// So such a request is also looked for under the bare id. A fingerprint has the caller and the key, so no other request matches.

// bareFingerprint returns CatalogCommand.bare_fingerprint.
func bareFingerprint(req *api.Request) uint64 {
	if req.GetDeleteResource() == nil && req.GetSuspendProcess().GetDefinitionKey() == 0 {
		return 0
	}
	return fingerprintFor(ownerOfID(req), nil, req)
}

// createByKey is create for a request that names a deployed key, unless that is zero. A repeat of an operation for all tenants
// goes on as its first attempt did.
func (c batchCoordinator) createByKey(key uint64, cmd *record.Command, address string, deadline time.Duration, done func(*api.Response)) {
	if key == 0 {
		c.create(cmd, address, deadline, done)
		return
	}
	bare := api.Bare(cmd.Request.RequestId)
	stored := bare
	if address != "" {
		stored = api.ScopedID(bare, address)
	}
	c.read(idHash(stored), nil, done, func(found *api.Batches) {
		if len(found.Batches) > 0 && cmd.Repeats(found.Batches[0].Fingerprint) && slices.ContainsFunc(found.Batches[0].Plan.Conditions, isForAllTenants) {
			plan := cmd.Request.GetCreateBatch()
			plan.Conditions = slices.DeleteFunc(plan.Conditions, (*api.Condition).IsScope)
			cmd.Request.RequestId = bare
		}
		c.create(cmd, address, deadline, done)
	})
}

func isForAllTenants(c *api.Condition) bool { return c.IsScope() && c.Scope.HasTenant(api.AllTenants) }
