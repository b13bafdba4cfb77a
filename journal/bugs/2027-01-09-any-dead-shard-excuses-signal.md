# Any dead shard excused a late signal

- **Found by** the independent audit of the tests that changed before 41c8fb7b.
- **Showed as** nothing. `verify` could have missed a breach of P9.
- **Cause:** the checker did not know which shard answers a message wait, so any that was down excused the signal, and for any length of time.
- **Fix:** the key of a message with the same correlation key names that shard. Only it excuses the signal, and only until 5 s after it is back. If no such message got a key, it may still be any shard.
- **Test:** `TestOnlyTheShardOfAnUnansweredWaitExcusesALateSignal`.
