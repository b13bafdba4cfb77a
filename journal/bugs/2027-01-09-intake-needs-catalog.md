# Inbound connectors wait while the catalog is down

**Found by** reading the first fixes of the connectors.

**How it showed.** Records waited, and webhooks answered 503, although the shards went on starting known processes. 41c8fb7b went on by its old models, and could lose records that way.

**Cause.** An input was judged by deployments that were read from the catalog after it arrived.

**Something must give way.** Cut the cluster in two. One side has a majority of the catalog, and the other a copy of `connect` and a shard with its own majority.
In one run nothing is deployed. In another, the first side acknowledges a new wait on a topic, or a new password. The second side sees the same in both, so it either stops in the first or goes by the earlier models in the second.
We first took this for a proof that inputs must wait. But a deployment already has a way to say that it has not taken effect everywhere: it waits for every node, and names those that it has not reached.

**Fix.** A node that has found the catalog without a quorum answers the inventory from its cache, so inputs have the same guarantee as starts. Two rules keep the exception small.
A node that reaches none of its neighbours still refuses, so its client asks another. And a client never replaces its inventory with an older one from a cache.

**Not chosen.** A list of the running copies of `connect` in the catalog would name them exactly, but needs leases and a protocol of its own. A lease from the catalog only moves the moment at which the intake stops.

**Cost.** Inputs wait for the first seconds of an outage, until a node has its verdict. A copy that reaches only nodes which a deployment has named as unreached goes by the earlier models, where it used to wait.

**Tests.** `TestTheInventoryIsServedWhileTheCatalogIsDownButNotByANodeThatIsCutOff` in `internal/testing/sim`, and `TestANodesCacheOfTheCatalogNeverTakesADeploymentBack` in `internal/connect`.
