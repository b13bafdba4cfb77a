# A later wait shares the old signal that a late wait collects

**Found by.** The review of the core's design at `41c8fb7b`.

**How it showed.** A late wait collected a signal, and another wait of its instance took it too, although its cause came a second after the acknowledgement.

**Cause.** A signal reached all the waits that its instance had in its turn.

**Fix.** A collected or queued signal reaches only the waits that count from before it.

**Test.** `TestALaterWaitDoesNotShareTheSignalThatALateOneCollects` in `internal/shard/token_contexts_test.go`.

**Cost.** None.
