# A path behind a start listener builds on its message, and loses a newer result

**Found by** the independent check of the fix of [start-listener-undoes-own-result](2027-01-09-start-listener-undoes-own-result.md), which caused it.

**How it showed.** A job of the main path set `order.paid` while a message's start listener ran. That message's path then mapped `order.seen`, and `paid` was gone.

**Cause.** The path kept its own value whoever had overwritten it.

**Fix.** A write from outside the event subprocess takes its variables out of the copy, as it did before.

**Cost.** Such a write looks through the scopes around the subprocess, but only if one of its events has brought a variable of that name.

**Test.** `TestAPathBehindAStartListenerBuildsOnAnotherPathsResult` in `internal/process`.
