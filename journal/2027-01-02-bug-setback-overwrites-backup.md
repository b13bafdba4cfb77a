# After all disks are set back, a backup can take the folder of an earlier one

**How it showed.** In the simulation, all nodes rebooted on copies of their disks from before a backup. The next backup got the same name.
It read as whole, but its folder kept the files of the earlier one, so it lacked writes that had been acknowledged before it began.

**Cause.** A backup is named after the cluster and a version of the catalog, and no node can tell that [all disks are older](2027-01-02-bug-two-older-copies.md).
A [guard](2027-01-02-bug-recover-overwrites-backup.md) kept any file in a folder on a disk from being replaced, and reported success without writing.

**Fix.** The guard is removed, so a backup that reads as whole has been written, as it always was in S3.

**Still open.** The later backup replaces the earlier one, which may be the only copy of the writes that were set back. If it fails, the folder can hold parts of both (`setback-overwrites-backup`).
Refusing to replace a file would fail a sound backup whenever a new leader writes a part again. The name should include the id of the catalog's change, which the barrier does not carry yet. That was not built.

**Test.** `TestABackupIsWrittenAlthoughAllDisksWereSetBack` in `internal/testing/sim/lost_backups_test.go` fails with the guard. `TestABackupIsKeptAlthoughAllDisksWereSetBack` is expected to fail.

**Cost.** None beyond what is still open.

**Review.** None yet.
