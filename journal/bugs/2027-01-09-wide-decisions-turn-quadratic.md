# Wide multi-instances with decisions or start listeners take quadratic time

**Found by** the independent check of the second fixes to models at 0a9e454c. It comes from the fixes of second-decision-changes-first and start-listener-mixes-messages, and `41c8fb7b` does not have it.

**How it shows.** 20,000 parallel decisions that read an earlier decision's result took over 7 s, against 0.4 s. 73d1d6b8 brought that to 4.3 s. The results are right.

**Cause.** Each such decision looked through all the waits. Likewise, each write walked all the items, if they contained an event subprocess with a start listener.

**Fix.** An instance counts its waiting results by element. The second walk is made only for a write from outside the subprocess, of a variable that one of its events has brought.

**Cost.** A mark in snapshots, while results wait.

**Tests.** `TestParallelDecisionsThatReadAnEarlierResultCostTheSameAtAnyWidth` and `TestWritesBesideListenedEventSubProcessesCostTheSameAtAnyWidth` in `internal/shard`.
