# The feed left out shards in silence after a search that asked only one

**Found by** reading the feed at a46fcb10.

**Cause.** Each entry of a position starts the feed for its own slots. A search by key or business id has one entry, and so did not cover the feed. Nor did one with missing shards.

**Fix.** Such entries end in `_part`, and the feed refuses them unless it is told to follow only those slots. See [the design](../2027-01-10-answers-that-do-not-mislead.md).

**Test.** `TestTheFeedRefusesAPositionThatCoversOnlySomeShards`.
