# Sound nodes filled their disks with logs for a dead one

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** Beside a node whose syncs all failed, 10 MB of rows filled disks of 800 MB, and starts were refused.

**Cause.** Logs are kept for a replica that is slow but answers, and that one answered.

**Fix.** [A node that can store nothing counts as dead](2027-01-09-planned-stop-beside-dead-disk.md), so no log is kept for it.

**Test.** `TestNoLogIsKeptForADeadDisk` in `internal/testing/sim` fails without the fix.

**Cost.** A replica whose disk recovers may need a snapshot.
