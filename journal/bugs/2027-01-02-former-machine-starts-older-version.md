# A node that returned to its former machine started an older version

**How it showed.** The simulation, at seed 1000000422, moved a node to a spare machine, deployed a new version, and moved the node back while it was cut off from the catalog. A start through it got the version before.

**Cause.** When the catalog does not answer, a restarted node trusted its cache on the word of a high-water mark. That mark proves only that the cache is the last one used on that machine.

**Fix.** The node must also have caught up with another replica of one of its shards, which knows no later [incarnation](2027-01-02-former-machine-votes.md) of it, and that shard must answer. In turn, a deployment counts a node as reached only if each of its peers has either the deployment or that node's present incarnation. So whichever peer the node asks later has the version or exposes the former machine. A node that holds no shard waits for the catalog. See `cluster/catalog/verification.go`.

**Test.** `TestANodeOnItsFormerMachineDoesNotTrustItsMarkAlone`, `TestANodeOnItsFormerMachineDoesNotBelieveAStaleMajority` and `TestANodeWithoutShardsDoesNotTrustItsMark` in `internal/testing/sim/deployments_test.go` fail without the fix.

**Cost.** With the catalog down, a restarted node answers starts with 503 if it has no shard with a majority. While a node recovers beside a dead peer, deployments name it, and the third replica, as not reached. Gossip has one more field.

**Review.** A first fix asked only for a majority of one shard. An independent review broke it with a replica that had been down during the whole visit to the spare machine, which led to the rule for incarnations. Another independent review saw the second test fail without that rule, and looked for nodes that it names needlessly. After growth, restarts and reboots, with 24 timings, a deployment named only the node that was dead.
