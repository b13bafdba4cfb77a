# `recover` overwrote the latest backup with what was left after the loss

**How it showed.** In the simulation, a backup was taken while one replica was down, and the other two were then wiped. After `recover`, the shard's file in that backup was replaced by one without the lost writes.
The backup still read as whole. So the only copy of those writes was gone, and the parts no longer fitted together.

**Cause.** The shard had lost the backup's barrier together with its writes. Its leader took the backup for a new one, logged the barrier again, and wrote its part again.

**Fix.** A shard writes no part of a backup that began before a loss of its own (`createPart` in `internal/engine/backups.go`). A backup that the catalog knows to be whole reads as whole all the same.
The first attempt left a gap, because the replica that comes to lead may be on a node that has not saved the news of the loss yet. So a shard now goes on only once all peers whose logs it keeps have that news (`AllKnowOfLoss` in package `catalog`).
As a second guard, a file in a folder on a disk is never replaced. S3 has no such guard.

**Test.** Three tests in `internal/testing/sim/lost_versions_test.go` fail without the fix: `TestAShardThatHasLostWritesLeavesItsPartOfABackupAlone`, `TestAShardThatHasLostWritesAddsNoPartToAnEarlierBackup` and
`TestAShardGoesOnOnlyUnderALeaderThatKnowsOfItsLoss`. So does `TestAPartOnADiskIsNeverReplaced` in package `backup`.

**Cost.** A recovered shard goes on one exchange of gossip later, and not while a peer with a log cannot save the catalog. Its leader logs an error about the part that it does not write.
A backup that the catalog had not noted as whole reads as failed after such a loss, and only `millrace backup verify` tells whether it is.

**Review.** None yet.
