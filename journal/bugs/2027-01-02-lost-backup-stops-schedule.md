# After the catalog had lost a backup, the one before it never ended

**How it showed.** In the simulation, the catalog kept one backup and lost the next. The first then read as running for ever, with no shard done.
If the catalog had not noted that it was whole, the schedule would never begin another, because it waits for a backup that is running.

**Cause.** A shard knows only its latest backup. That was the lost one, so the shard counted neither as done nor as failed.

**Fix.** A shard that has a later backup of an earlier [era](2027-01-02-recover-leaves-shards-ahead.md) fails the catalog's latest, unless that is known to be whole (`backupStatus` in `internal/engine/backups.go`).

**Test.** `TestABackupEndsIfALostOneHasTakenItsPlace` in `internal/testing/sim/lost_versions_test.go` fails without the fix.

**Cost.** That backup may read as failed although its folder is whole. The reason names the command that tells.

**Review.** An independent review saw the test fail at each seed without the fix, and found no fault. By reading, no stamp is of an earlier era until the catalog is recovered, so other clusters are not affected.
The test shows that the backup ends. That the schedule then goes on was checked only by reading.
