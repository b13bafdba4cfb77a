# A backup disk that had filled up was never pruned

**Found by** the independent check of the operator's tools at 954f2048. 41c8fb7b has it too.

**How it showed.** Points failed for want of room. The old ones stayed beyond `--backup-keep`, even after that was lowered, so no point ever succeeded again.

**Cause.** Only a whole point set off the pruning.

**Fix.** A point that has failed does so too, unless the node is one that the cluster has given up. The last whole point always stays.

**Test.** `TestOldPointsArePrunedWhileTheStorageTakesNoFiles` in `internal/testing/sim`.

**Cost.** If points fail for longer than `--backup-keep`, only the last whole one is left. Its predecessors used to stay until the next success.
