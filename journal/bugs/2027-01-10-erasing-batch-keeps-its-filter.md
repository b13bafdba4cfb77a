# The operation that erased a person showed that person's address

**Found by** an evaluation of a46fcb10 from a user's side.

**Cause.** Each shard kept an operation's plan for 31 days, and reading the operation showed its filter.

**Fix.** No reply shows such a filter, and a shard redacts the plan as its part ends. See [the design](../2027-01-10-erasure-and-retention-in-the-feed.md).

**Tests.** `TestAnErasureThatHasEndedStoresNoValueOfItsFilter`, `TestAShardThatGetsOnlyARedactedPlanErasesNothing` and `TestAnErasureByFilterReachesTheFeedAndKeepsNothingOfWhatItErased`.

**Cost.** Nobody can see afterwards what such an operation selected by. `millrace_erasures` says what it erased.
