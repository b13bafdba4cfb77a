# A repaired token passes a queued signal by way of an older message

**Found by.** The independent check of the fixes at 9b050eaa. 41c8fb7b has it too.

**How it showed.** Behind a queued signal, a token was moved to a wait whose message was buffered. It took that and ended its scope, and the signal lapsed.

**Cause.** The offer goes by the time at which its message was stored, and a token counted as repaired only in the run that the resumption continues.

**Fix.** It counts so in every run, until the backlog has come to the place of its repair.

**Test.** `TestAMovedTokenThatTakesAnOlderMessageDoesNotPassAQueuedSignal` in `internal/shard/overtaken_test.go`.

**Cost.** Each repair that passes an input has a small row in the backlog.
