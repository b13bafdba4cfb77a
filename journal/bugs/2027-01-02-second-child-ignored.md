# After `recover`, a parent could wait for ever for a child that had been replaced

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. The parent had heard that its child had started, and the child's shard then lost that. The parent never went on, and had no incident.

**Cause.** The call was still unconfirmed, so it was sent again and started a second child. The parent took updates only from the first.

**Fix.** A parent follows a later child of the same call, and its journal gets a second `CHILD_STARTED`. See `replacesLostChild` in `internal/shard/loss_repair.go`.

**Test.** `TestACallFollowsTheChildThatReplacesALostOne` in `internal/shard/loss_repair_test.go` fails without the fix.

**Cost.** None. The second child repeats the work of the lost one, as it did before.

**Review.** The test fails without the fix. Without a loss a call has one child, and both updates and throws name that child, so the new branch is never taken. A late update of the lost child has a lower block, and cannot take the call back. Nothing was found.
