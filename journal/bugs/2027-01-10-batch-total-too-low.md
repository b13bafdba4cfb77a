# A batch operation's total is too low

**Found by.** An independent check of 7db3989f. 100,000 instances were "about 33,159".

**Cause.** Each shard counts with its first slice, and the sum of those that had was shown.

**Fix.** There is no total until every shard has counted.

**Cost.** An operation that is suspended before then has none until it is resumed.

**Test.** `TestABatchOperationHasNoTotalUntilEveryShardHasCounted`. `console/test/truth.spec.ts` has what the page then shows.
