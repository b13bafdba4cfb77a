# A spread child's result is shown as queued twice

**Found by.** Seed 8020 of `TestEachInputReachesJustTheWaitsThatItsTimeAllows`.

**How it showed.** Two copies of a result waited in a family's queue as the parent was suspended. Its journal showed both as queued, and later one as lapsed.

**Cause.** A copy was recognized only if it arrived during the suspension.

**Fix.** It is recognized as the instance queues it.

**Test.** `TestTwoCopiesOfAResultThatASuspensionOvertakesAreQueuedOnce` in `internal/shard/causal_random_test.go`.

**Cost.** None.
