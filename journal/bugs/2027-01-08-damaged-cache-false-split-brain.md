# A founder with a damaged catalog cache was taken for a split brain

**How it showed.** `TestSeedsOfALoneFounderWithDamage` failed with seed 44 on `5a7dcfae`. A cluster of one had just gained a second node. The catalog had moved to both, and the shard had not.
The founder then rebooted with a damaged file in its cache of the catalog. When the other node reached it, it stopped, and told the operator to move its data aside. That was the shard's only replica.

**Cause.** The cache ended before the catalog's move, and so said that the node held the catalog alone. The shard's replica therefore recorded a new lone run before it served.
The catalog's old group had been deleted, so nothing could ever list that run.

**Fix.** While the catalog's replica is empty and the cache is cut short, no sole replica of a rebooted node runs until another member has answered. A first fix only left the lone run
out, and so would not have reported a true split brain.

**Test.** `TestAFounderWhoseCatalogIsCutShortWhileItsClusterGrowsIsNoSplitBrain` in `internal/testing/sim/earlier_life_test.go`.
