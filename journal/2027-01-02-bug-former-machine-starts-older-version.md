# A node that returned to its former machine started an older version

**How it showed.** The simulation, at seed 1000000422, moved a node to a spare machine, deployed a new version, and moved the node back while it was cut off from the catalog. A start through it got the version before.

**Cause.** When the catalog does not answer, a restarted node trusted its cache on the word of a high-water mark. That mark proves only that the cache is the last one used on that machine.

**Fix.** The node must also have caught up with a majority of one of its shards, and that shard must answer (`cluster/catalog/verification.go`).

**Still open.** The majority can be the node itself and a replica that was down during the whole visit to the spare machine, if the catalog and the third replica are down now. A node that holds no shard has only its mark.
Asking all replicas would close the gap, but then a plain restart beside a dead replica would stop starts while the catalog is down, which P9 forbids. Left to try: to count a node as reached by a deployment only under an incarnation that its peers have stored.

**Test.** `TestANodeOnItsFormerMachineDoesNotTrustItsMarkAlone` in `internal/testing/sim/deployments_test.go` fails without the fix. `TestANodeOnItsFormerMachineDoesNotBelieveAStaleMajority` shows the rest, and is expected to fail.

**Cost.** With the catalog down, a restarted node none of whose shards has a majority answers starts with 503.

**Review.** A second person met the bug at two seeds, and wrote nearly the same fix independently. It passed both seeds, and a script with a stale majority broke it in the way that is described above. A third person saw the fix's test pass at 40 seeds, and fail with the fix disabled.
