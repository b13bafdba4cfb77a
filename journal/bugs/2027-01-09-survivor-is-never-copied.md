# A shard that was left to its survivor stayed on one disk

**Found by** the independent check of unusual clusters at 41c8fb7b.

**How it showed.** Two of four nodes were given up, of which one held the catalog. Some shards kept a single replica, and the status said that no move was needed.

**Cause.** The catalog planned nothing while it had more replicas than there were nodes, so that no group would lose one.

**Fix.** It now still moves the shards that gain a replica by it.

**Test.** `TestASurvivorIsCopiedAndItsFormerPeersStop` in `internal/testing/sim`.

**Cost.** Such a shard then needs both nodes that are left, as the catalog does.
