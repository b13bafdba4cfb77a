# A suspension drops a request that it overtakes

**Found by.** The independent check of the core at 4b37015e.

**How it showed.** A user task's completion got 504 while it waited for a shard that was down. After a suspension and a resumption, it had not taken effect.

**Cause.** It had its turn at the suspended instance, and got a 409 that nobody heard.

**Fix.** It moves to the backlog, and its reply goes on waiting.

**Test.** `TestAQueuedRequestKeepsItsPlaceThroughASuspension` in `internal/shard/overtaken_test.go`.

**Cost.** Its outcome is unknown until the resumption.
