# Each refused promotion used up a range of keys

**Found by** an independent check of `bfe372ce`, which caused it, on real processes.

**How it showed.** While a stale bid was in the way, each `promote --accept-data-loss` left another `.restored-…` file. After 128 of those, promotions and restores are refused until an operator deletes them.

**Cause.** The range is reserved before the claim, under a cluster id that each attempt draws anew.

**Fix.** All attempts of one run of the founder reserve under the id of the first. A run founds at most one cluster, so no two share a range.

**Cost.** None. An attempt after a restart still takes another range.

**Test.** `TestRefusedPromotionsShareOneRangeOfKeys` in `internal/testing/sim`.
