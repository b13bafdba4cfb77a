# A message started nothing, because the instance that the last one had started was still about to end

**How it showed.** A message started an instance that only evaluated a decision and ended. The sender's next message with that correlation key had no time to live, found the key taken, and expired. `FuzzPlacementChangesNoHistory` found it.

**Cause.** The end of such an instance was waited for only if some deployed process opened a wait as soon as a message started it. But a free key is itself what the next message needs.

**Fix.** That end is always waited for, and calls are followed once a process has both a message start event and a call. The barrier path `BySuccession` and its analysis are deleted.

**Test.** `TestAMessageFindsTheKeyThatTheLastOneLedToBeingFreed` in `internal/shard` fails without the fix.

**Cost.** The message that starts such an instance is acknowledged only when the instance waits or has ended. It stays unknown if the instance loops for ever on a path that could end it.

**Review.** An independent review ended such instances through a grandchild, several decisions, the error of a child and a terminate event, with repeats and splits. The next message always started an instance.
