# An end listener misses the result of a rule task with a conditional boundary event

**Found by** the independent check of the fix of [decision-skips-true-boundary-condition](2027-01-09-decision-skips-true-boundary-condition.md), which caused it.

**How it showed.** The task had an output mapping, and its listener's job had the outer variable of the result's name.

**Cause.** The result was held so that the conditions would not see it. It was then lent to the mappings, and never became local.

**Fix.** In the task's turn, the conditions' waits close and the result becomes local.

**Cost.** Three more events for such a task.

**Test.** `TestTheEndListenerOfAWatchedDecisionSeesItsResult` in `internal/shard`.
