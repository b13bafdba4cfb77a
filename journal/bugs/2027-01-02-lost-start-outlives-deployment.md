# After `recover`, a shard that was cut off started a lost version that a deployment had replaced

**How it showed.** In the simulation, the catalog lost a deployment with a message start event, which a shard had logged. That shard was cut off just as the catalog went on.
A version of the process without that event was deployed and acknowledged. A later message still started the lost version.

**Cause.** A deployment waits for the shards only if some version of its processes has start events, and the catalog no longer knew of that version.

**Fix.** Once an [era](2027-01-02-recover-leaves-shards-ahead.md) has begun, every deployment and deletion waits for all shards (`rolloutOf` in `internal/cluster/catalog/start_events.go`).
The catalog's leader asks the shards how far they are, and ends this rule with a change when all have logged the era.

**Test.** `TestADeploymentWaitsForAShardThatMayHaveLostStartEvents` in `internal/testing/sim/lost_versions_test.go` fails without the fix. It also shows that the rule ends.
`TestANodeWithAChangeThatTheCatalogHasReplacedStops` and `TestARecoveredCatalogUsesNoKeyAgainWithAReplicaThatMissedTheOrder` recover only the catalog, and then deploy while shards are down.
They used to need an acknowledgement, and now also take the answer that the deployment is stored. What they check afterwards is the same.

**Cost.** From a recovery of the catalog until every shard has been in reach once, a deployment is stored, but gets 504 while a shard is down. Changes and commands of the catalog have a new field.

**Review.** An independent review saw the test fail at each seed without the fix, and found no fault. By reading, the rule never applies until the catalog is recovered. Deployments are also acknowledged in a cluster that is restored from a recovered one.

They also checked the two changed tests, which still catch what they were written for. `TestARecoveredCatalogUsesNoKeyAgainWithAReplicaThatMissedTheOrder` fails in all 18 cases with a key that is used again, both if no keys are skipped and if a term begins without the news of the loss.
`TestANodeWithAChangeThatTheCatalogHasReplacedStops` fails in all 12 cases because the node goes on, both if it ignores the catalog's answer and if gossip does not compare histories.
Each still needs its deployments to be stored, and no seed or later assertion has changed. They no longer show that such a deployment is acknowledged while a shard is down, which is the cost above.
