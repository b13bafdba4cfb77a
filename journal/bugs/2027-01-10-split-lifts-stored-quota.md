# A split lifted the quota of stored bytes

**Found by** an independent check of `7db3989f`.

**How it showed.** A tenant at 2,000 times its quota had 60 to 148 starts accepted while three nodes joined.

**Cause.** A new leader refused nothing until it had counted, which it cannot do while a split's index is pruned.

**Fix.** The tenant's last total stands until all slots are counted again. A node keeps it for all its shards, and the ledger tells a new node. See [the decision](../2027-01-10-quotas-across-shards.md).

**Cost.** A shard that can neither count nor learn the total refuses that tenant's starts as under overload, usually for one round trip.

**Test.** `TestAQuotaOfStoredBytesHoldsWhileShardsSplit` in `internal/testing/sim`.
