# Wide multi-instances with decisions or start listeners take quadratic time

**Found by** the independent check of the second fixes to models at 0a9e454c. It comes from the fixes of second-decision-changes-first and start-listener-mixes-messages, and `41c8fb7b` does not have it.

**How it shows.** 20,000 parallel decisions that read an earlier decision's result took over 7 s, against 0.4 s. 73d1d6b8 brought that to 4.3 s. The results are right.

**Cause.** `hasReadWaitingResult` looks through all the waits for each such decision. Likewise, `supersedeAtStarts` walks all the items after each write, if they contain an event subprocess with a start listener.

**Still open.** A count of the waiting results by element, and one of the held messages, would end both walks. That has not been tried.

**Test.** `TestParallelDecisionsThatReadAnEarlierResultCostTheSameAtAnyWidth` in `internal/shard` is expected to fail. The listeners' case has no test.
