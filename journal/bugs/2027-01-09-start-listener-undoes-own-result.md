# A start listener puts its message back over a later result of the same event subprocess

**Found by** the independent check of the second fixes to models at 0a9e454c. It comes from the fix of [start-listener-mixes-messages](2027-01-09-start-listener-mixes-messages.md), and `41c8fb7b` keeps the result.

**How it shows.** A second message waits for its start listener. Meanwhile the first one's path completes a job that writes the same variable. When the listener ends, the variable has the second message's value again.

**Cause.** The start event writes its variables again after its listeners, so that each path begins with its own. Only writes from outside the subprocess prevent that.

**Still open.** One variable cannot have both values. Without the earlier fix, the second path would read the first one's result and never see its own message, which was judged worse.
Showing the message only to its own path would keep both, and has not been tried.

**Test.** `TestAStartListenerBringsNoMessageBackOverAnEarlierPathsResult` in `internal/process` is expected to fail.
