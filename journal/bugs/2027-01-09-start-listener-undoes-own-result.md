# A start listener puts its message back over a later result of the same event subprocess

**Found by** the independent check of the second fixes to models at 0a9e454c. It comes from the fix of [start-listener-mixes-messages](2027-01-09-start-listener-mixes-messages.md), and `41c8fb7b` keeps the result.

**How it shows.** A second message waits for its start listener. Meanwhile the first one's path completes a job that writes the same variable. When the listener ends, the variable has the second message's value again.

**Cause.** The start event wrote its variables again after its listeners, so that each path began with its own. Only writes from outside the subprocess prevented that.

**Fix.** The variables are written once, when the event happens. Those that differ when the listeners end are shown to that path alone, until they are next written (`process/overtaken.go`).
Local variables would not do, because they would swallow the path's results and hide later writes. A write from outside the subprocess is seen by the path too; see [own-value-undoes-newer-result](2027-01-09-own-value-undoes-newer-result.md).

**Cost.** Two more destinations in the journal, and a mark in snapshots. The overwritten values count towards the instance's limit until the subprocess ends. A path can [write its own value back](2027-01-09-own-copy-undoes-earlier-paths-result.md). Searches show only the instance's value.

**Tests.** `TestAStartListenerBringsNoMessageBackOverAnEarlierPathsResult`, `TestTheLastMessageStaysWhateverOrderItsListenersEndIn` and `TestAPathSeesItsOwnMessageOnlyUntilTheVariableIsWritten` in `internal/process`.
