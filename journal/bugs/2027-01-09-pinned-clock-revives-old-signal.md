# With a pinned clock, a wait takes a signal from before its instance

**Found by.** The independent check that followed up open leads at `41c8fb7b`.

**How it showed.** In `millrace dev`, an instance took a buffered message, and then a signal that was acknowledged before its start.

**Cause.** The run of a buffered message kept its wait's time, but not its order within that millisecond.

**Fix.** An effective time is a moment with a serial, which a sandbox stores with messages, waits and envelopes.

**Test.** `TestAWaitBehindABufferedMessageGetsNoSignalFromBeforeItsCauses` in `internal/shard/causal_history_test.go`.

**Cost.** None.
