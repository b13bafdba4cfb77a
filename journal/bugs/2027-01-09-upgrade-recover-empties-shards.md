# upgrade-recover-empties-shards, recover-starts-switch and two-nodes-lost-during-switch

**Found by** the independent check of the operator's tools at 41c8fb7b. The third was a listed limit.

**How it showed.** Two nodes of a cell were lost before their turn in a rolling upgrade. The others switched without them, the third replica
stayed on the earlier build and read as down, and `recover` began its shards empty. With three nodes, `recover --gone` itself
started the switch, and nothing served again.

**Cause.** The hand-over began when all nodes that were not given up knew the next version. It seals the catalog, and only the catalog can record a recovery.

**Fix.** The hand-over now begins only when the catalog's leader has had every shard commit an entry, and has logged that. If a
shard loses its quorum after that, `recover --gone` has its survivor seal its log alone. The survivor changes over, and the same command then
records the loss as usual. No loss is accepted while a replica of that shard is heard to wait under the earlier build.

The earlier build runs these steps, so `millrace-v2` is 9177a5c3, which is 41c8fb7b and two commits. `millrace-v1` is 63f07a02, which has only
the first rule, because version 1 cannot let one replica go on alone.

We did not change when the catalog raises the version. An unmended node that returned would have applied the same log differently.
The confirmation is a command that 41c8fb7b applies alike.

**Cost.** The switch needs one commit in every shard first, and a shard that is down delays it for the whole cluster, which serves meanwhile.
Rebalancing goes on until the confirmation, so the switch may wait for more moves.

**Tests.** `TestAnUpgradeDoesNotSwitchWhileAShardHasNoQuorum` and `TestASurvivorIsRecoveredInTheMiddleOfAnUpgradesSwitch` in `e2e`.
