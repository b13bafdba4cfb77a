# Inbound connectors wait while the catalog is down

**Found by** reading the first fixes of the connectors.

**How it showed.** Records wait, and webhooks answer 503, although the shards go on starting known processes. 41c8fb7b went on by its old models, and could lose records that way.

**Cause.** An input is judged by deployments that were read after it arrived.

**Fix.** None is possible, because three promises conflict:

1. Known processes are started while the catalog is down (P9).
2. A record takes effect at each element whose condition it meets, and a webhook checks its newest login.
3. A deployment needs every shard only if it changes a message start event (P9).

Cut the cluster in two. One side has a majority of the catalog, and the other a copy of `connect` and a shard with its own majority.
In one run nothing is deployed. In another, the first side acknowledges a new wait on a topic, or a new password, as 3 demands.
Then a record or a call arrives, and the second side sees the same in both runs. By 1 it goes on in the first, and so it does in the
second. There it commits a record that the new wait never gets, or accepts the old password, against 2.

A lease from the catalog would only move the moment: a deployment must wait for it to run out, so an outage that is longer still stops the intake.
Kafka's consumers could go on without committing, but would then send a key's later records before the earlier ones that only the new wait takes.
Safety comes first, so 1 gives way. Starts and messages through the API, and the jobs of outbound connectors, do not need the catalog.

**Test.** `TestCallsAreTakenWhileTheCatalogIsDown`, which is expected to fail.

**Cost.** Time only.
