# After the catalog had lost a backup, a later one could write into its folder

**How it showed.** In the simulation, the catalog lost the change that had begun a backup, and gave the same id to a later one. That overwrote the first backup file by file.
Until it had ended, or for good if it failed or the shards had split, the folder held parts of both, and nothing in them told the two apart.

**Cause.** A folder's name, which is also the label in each file, was made of the cluster's id and the backup's. A backup's id is a version of the catalog, and a recovered catalog uses the lost versions again.

**Fix.** The name has the backup's [stamp](2027-01-02-recover-leaves-shards-ahead.md) in place of its id (`folderOf` in `internal/engine/backups.go`). Until the catalog is recovered, the two are the same.

**Test.** `TestABackupWithTheIDOfALostOneGetsItsOwnFolder` in `internal/testing/sim/lost_versions_test.go` fails without the fix.

**Cost.** After a recovery of the catalog, the number in a folder's name has nineteen digits. Later backups still have higher numbers.

**Review.** An independent review saw the test fail at each seed without the fix. By reading, no name changes until the catalog is recovered, and nothing parses the number: verifying and restoring take the name from the catalog's file.
`TestARecoveredClusterCanBeRestoredAndBackedUpAgain` verifies and restores folders with the long names, over two generations. The command line and S3 were not run with such names.
The name has since got a random part too, because a stamp is used twice if [all disks are set back](2027-01-02-setback-overwrites-backup.md).
