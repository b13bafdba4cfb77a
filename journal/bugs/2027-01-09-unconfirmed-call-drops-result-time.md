# A spread child's late result loses its time while its call is unconfirmed

**Found by.** Reading the code for a failure of the random dramas, which itself turned out to be a mistake of their critic.

**How it showed.** In a test of the shards, the receipt of a call was lost, and a timer ended the child. The parent's next wait missed a signal from after that cause.

**Cause.** The result took over the call's holds, and with them the call's whole cause.

**Fix.** It takes only the holds, unless it has no cause of its own.

**Test.** `TestALateResultKeepsItsTimeWhileItsCallIsUnconfirmed` in `internal/shard/token_contexts_test.go`.

**Cost.** None.
