# A condition at which no token waits stops a finite loop

**Found by.** The independent check of the fixes at c3623188. It is a regression from 7f921593, by the fix of [late-condition-forgets-write](2027-01-09-late-condition-forgets-write.md).

**How it showed.** A loop counted to 1,000, and a costly condition further on watched its counter. The loop got `RUN_TOO_LONG`.

**Cause.** Each write was judged for that condition, and that counted towards the run.

**Fix.** The writes of a step are judged together, on a budget of their own. That is small once the run has entered about 250 elements.

**Test.** `TestACostlyConditionAtWhichNoTokenWaitsDoesNotStopALoop` in `internal/shard/token_contexts_test.go`.

**Cost.** A late token keeps its own time if such a step has made its condition true.
