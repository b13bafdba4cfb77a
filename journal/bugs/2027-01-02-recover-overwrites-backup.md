# `recover` overwrote the latest backup with what was left after the loss

**How it showed.** In the simulation, a backup was taken while one replica was down, and the other two were then wiped. After `recover`, the shard's file in that backup was replaced by one without the lost writes.
The backup still read as whole. So the only copy of those writes was gone, and the parts no longer fitted together.

**Cause.** The shard had lost the backup's barrier together with its writes. Its leader took the backup for a new one, logged the barrier again, and wrote its part again.

**Fix.** A shard writes no part of a backup that began before a loss of its own (`createPart` in `internal/engine/backups.go`). A backup that the catalog knows to be whole reads as whole all the same.
The first attempt left a gap, because the replica that comes to lead may be on a node that has not saved the news of the loss yet. So a shard now goes on only once all peers whose logs it keeps have that news (`AllKnowOfLoss` in package `catalog`).

**Test.** Three tests in `internal/testing/sim/lost_versions_test.go` fail without the fix: `TestAShardThatHasLostWritesLeavesItsPartOfABackupAlone`, `TestAShardThatHasLostWritesAddsNoPartToAnEarlierBackup` and
`TestAShardGoesOnOnlyUnderALeaderThatKnowsOfItsLoss`.

**Cost.** A recovered shard goes on one exchange of gossip later, and not while a peer with a log cannot save the catalog. Its leader logs an error about the part that it does not write.
A backup that the catalog had not noted as whole reads as failed after such a loss, and only `millrace backup verify` tells whether it is.

**Review.** An independent review saw the three tests fail without the check in `createPart`, and the last one without the wait for the peers. They mended two faults.

- A second guard never replaced a file on a disk, and so [could report a backup that it had not written](2027-01-02-setback-overwrites-backup.md). It was removed together with its test, and the three tests pass without it. Both came back once each backup had a folder of its own.
- `millrace backup` advised deleting the folder of any failed backup, although that may now be whole and hold the lost writes. It now advises verifying it first. `TestAFailedBackupIsToBeVerifiedBeforeItIsDeleted` in `cmd/millrace` fails with the old wording.

The wait for the peers does not last for good. If a peer cannot save the news and is then stopped, the wait is reported again, and `--gone` ends it. If its disk is full, the shard goes on once that has room.
Until then the command only says that shards may still wait, and does not name the peer. A recovered cluster was also backed up, restored, and backed up and restored again.
These cases are in `internal/testing/sim/lost_backups_test.go`. The review used neither real processes nor S3.
