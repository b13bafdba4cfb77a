# The wiped founder of a restored cluster restored a second one

**Found by** an independent check of the operator's tools at 4b37015e. 41c8fb7b has it too.

**How it showed.** On loopback, the founder kept `--restore` and lost its data folder while the others were paused. It founded a cluster from the latest backup, answered 404 for 20 instances, and acknowledged a start that the true cluster never got.

**Cause.** A node took flags that chose another backup than its cluster began from for an operator's order. But unchanged flags do that as soon as a later backup is in the same place.

**Fix.** Its notes in `--mark-dir` and `--state-dir` now have its flags too, and only a change of those is an order (`cluster/identity/verdict.go`).

**Left.** A restored cluster does not stop when an older one reaches it, since a survivor of the lost cluster must not end a restore. So under [loopback-seeds-found-again](2027-01-02-loopback-seeds-found-again.md), nodes that still have `--restore` go on.

**Test.** `TestTheWipedFounderOfARestoredClusterDoesNotRestoreAgain` in `internal/testing/sim`.

**Cost.** A second restore on loopback, with the same flags and folders, needs `millrace init`. The notes have one more field.
