# one-id-two-batches: nothing decided between two plans

**Found by.** The independent check of the views and batch operations at `41c8fb7b`.

**How it showed.** Two batch operations that were sent at once under one request id each ran on some shards. One that had cancelled instances then got 422.

**Cause.** Each was sent to all shards together, and each shard kept the first that it got.

**Fix.** The shard of the operation's key logs it first. The others get the plan that it has kept, so two attempts with `endedAgo` also agree on one date.

**Test.** `TestOfTwoBatchOperationsUnderOneIDOnlyOneRuns` in `internal/testing/sim`.

**Cost.** Creating an operation takes one more commit and one more read.
