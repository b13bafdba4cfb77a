# A message without a key skips the instance that waits for it

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A message that started one process never reached the waiting instance of another, in 10 of 10 cases.

**Cause.** The claim of a whole process has the instance zero, and so has the delivery of a start that is not confirmed yet. `Claim.wants` took the two for the same instance.

**Fix.** It compares instances only once the delivery names one.

**Test.** `TestAMessageWithoutAKeyBothStartsAProcessAndReachesAnother` in `internal/shard/causal_history_test.go`.

**Cost.** None.
