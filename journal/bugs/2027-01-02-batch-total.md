# A batch operation's total counted instances that had started after it

**How it showed.** `operationsTotalCount` was 7 for an operation that was owed to six instances.

**Cause.** A shard's total comes from the search for its first slice. That runs after the operation has been logged, and did not obey the youngest key that the turns obey.

**Fix.** That search now leaves out the younger instances, and takes them off the index's count. If there are more than 256 pages of them, it counts only what it has found, which is a lower bound.

**Test.** `TestABatchTotalLeavesOutTheInstancesThatStartLater` in `internal/testing/sim/batch_operations_test.go` reads a total of 100 for 50 instances without the fix. The bug had been seen once, and had no script.

**Cost.** The search for each slice reads up to 256 more pages of the index.

**Review.** An independent review ran twelve cancellations on real nodes beside six clients that kept starting instances. No total ever passed the number that was changed in the end.
