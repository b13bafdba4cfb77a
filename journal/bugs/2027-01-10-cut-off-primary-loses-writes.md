# A primary that cannot reach the storage went on after a promotion

**Found by** an independent check, by reading.

**How it showed.** It acknowledged writes without a bound, and the promoted cluster never got them.

**Cause.** The claim in the storage was the only news of a promotion.

**Fix.** For a day, the promoted cluster's replicas of the catalog tell each node of the point's catalog once a second. A primary that reaches neither the storage nor those nodes still goes on, which [no rule can mend](../2027-01-10-promotion.md#a-primary-that-hears-nothing) without giving up another promise.

**Cost.** Three nodes dial the old addresses for that day. The first change of the catalog lists them.

**Test.** `TestAPrimaryThatCannotSeeTheClaimIsToldOfIt` in `e2e`. `TestAPrimaryThatIsCutOffFromItsStorageServesUntilItSeesTheClaim` in `internal/testing/sim` shows what is left.
