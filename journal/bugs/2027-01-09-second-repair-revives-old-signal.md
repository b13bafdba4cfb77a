# The wait behind a second repair counts from the first

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** Two incidents were resolved during one suspension. The wait behind the second took a signal from between the two.

**Cause.** The unfinished run kept only the cause of the first repair.

**Fix.** [A token's time never goes back](../2027-01-09-origins-of-tokens.md).

**Test.** `TestEachRepairedTokenCountsFromItsOwnRepair` in `internal/shard/token_contexts_test.go`.

**Cost.** See that entry.
