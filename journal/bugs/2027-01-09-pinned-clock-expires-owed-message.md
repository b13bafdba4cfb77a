# With a pinned clock, a wait behind a queued result misses a message

**Found by.** The independent check that followed up open leads at `41c8fb7b`.

**How it showed.** In `millrace dev`, a resumed instance missed a message without a time to live that it takes on a node.

**Cause.** The wait was ordered by when it subscribed, and not by when its cause came.

**Fix.** A subscription carries the serial of its cause, and a message that of its storing.

**Test.** `TestAWaitBehindAQueuedResultGetsOnlyTheMessagesSinceThat` in `internal/shard/causal_history_test.go`.

**Cost.** None.
