# A wait behind a condition takes a signal from before its cause

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A suspended child's old result made a condition true whose wait had opened later. The wait behind that took a signal from between the two. So did one behind an inclusive join that another token had passed by.

**Cause.** The token had only the time of the write.

**Fix.** Its [origin](../2027-01-09-origins-of-tokens.md) joins those of the wait and the write, also across a pause. The same holds for a message that is sent to an open wait. A token that may turn away from an inclusive join leaves its origin there.

**Test.** `TestAWaitCountsFromTheLastThingThatItsTokenHasWaitedFor` and `TestAQueuedMessageDoesNotTakeARepairedTokenBackInTime` in `internal/shard/token_contexts_test.go`.

**Cost.** A small row for each conditional wait that opens late, and for each such join.
