# Inbound connectors wait while the catalog is down

**Found by** reading the first fixes of the connectors.

**How it showed.** Records wait, and webhooks answer 503, although the shards go on starting known processes. 41c8fb7b went on by its old models, and could lose records that way.

**Cause.** An input is judged by deployments that were read after it arrived.

**Fix.** None is safe. Let two of the catalog's three replicas stop answering. Either nothing has changed, or they acknowledged a deployment while the rest could not hear them. The rest see the same in both cases. In the second, going on would commit records that the new version wants, map them by the old one, or accept a password that has been replaced. A fence in the shards would tell the cases apart only if every deployment of a connector needed every shard, which the guarantees rule out too. Where promises conflict, safety comes first. Starts and messages through the API, and the jobs of outbound connectors, do not need the catalog.

**Test.** `TestCallsAreTakenWhileTheCatalogIsDown`, which is expected to fail.

**Cost.** Time only.
