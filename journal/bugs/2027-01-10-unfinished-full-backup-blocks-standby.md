# A full backup that never finished kept a new standby from its points

**Found by** an independent check, on real processes.

**How it showed.** A region was lost during a full backup that had begun after the last point. The runbook's standby loaded nothing, and `promote` was refused.

**Cause.** The standby looked for its cluster as a restore chooses its backup, which never passes over a newer one that is not whole.

**Fix.** It passes over such a full backup if that cluster has another backup. If it is the only sign of its cluster, it still refuses, because it would otherwise follow a predecessor.

**Cost.** None.

**Test.** `TestAStandbyPassesOverAnUnfinishedBackupOnlyOfAClusterThatHasOthers` in `internal/storage/backup`. The first case holds.
