# A promotion from a damaged point stopped the primary

**Found by** an independent check, in the simulation.

**How it showed.** A standby of six nodes claimed the primary's place and never served, because a shard that its founder did not hold was damaged.

**Cause.** Only the founder loaded the point before the claim. It took a later point after the claim in the same way, and reserved its range of keys only then.

**Fix.** Every node loads the point first, and the keys are reserved first. A point that comes with the claim is taken only if no node has trouble with it. [The design](../2027-01-10-promotion.md) has the options.

**Cost.** Two round trips, and the slowest node's loading now comes before the claim. The nodes have a new kind of frame.

**Test.** `TestDamageThatOnlyAnotherNodeMeetsClaimsNothing`, `TestAPointThatComesWithTheClaimIsTakenOnlyIfItIsSound` and `TestAPromotionThatCannotReserveItsKeysClaimsNothing` in `internal/testing/sim`.
