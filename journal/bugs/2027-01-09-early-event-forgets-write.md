# A conditional event that is brought forward counts from before its write

**Found by.** Seed 1341 of `TestEachInputReachesJustTheWaitsThatItsTimeAllows`.

**How it showed.** During a suspension, one write freed a token inside a subprocess, and a later one triggered its boundary event. The wait behind that event took a message that had expired between the two.

**Cause.** The end of the scope brought the queued event forward, and gave it the time of the run.

**Fix.** Such an event has the origin of its own write.

**Test.** `TestAnEventThatTheEndOfItsScopeBringsForwardCountsFromItsWrite` in `internal/shard/token_contexts_test.go`.

**Cost.** None.
