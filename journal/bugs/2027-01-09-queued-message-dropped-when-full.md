# A queued message lapses because it no longer fits

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A suspended instance acknowledged a message of 0.9 MB, and then a write that took its room. The message lapsed, and its wait stayed open.

**Cause.** Only a job's result was kept after a refusal in its turn.

**Fix.** An acknowledged message is not refused. Its catch event keeps it with an incident, as it does a published one.

**Test.** `TestAQueuedMessageThatNoLongerFitsIsKept` in `internal/shard/overtaken_test.go`.

**Cost.** An inbox can exceed its limit by what the backlog held.
