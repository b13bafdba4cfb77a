# A restore to a time could have writes from after it

**Found by** an independent check of stored data.

**How it showed.** `--restore-at` took a full backup that had begun by that time, and had writes from 5.7 ms after it. A shard that is down makes that longer.

**Cause.** Only a point's name says where its writes end.

**Fix.** The first row of each part has its shard's time, which is an upper bound on its last write. The choice reads those, and passes over a full backup in which one is later than the time.
A backup's own `TIME` still names it. The backups of earlier releases have that row too.

**Cost.** Each node of such a restore reads the beginning of every part of that backup. The format is unchanged.

**Test.** `TestATimePassesOverAFullBackupWithALaterWrite` in `internal/storage/backup`.
