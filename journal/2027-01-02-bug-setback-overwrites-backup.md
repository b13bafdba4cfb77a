# After all disks are set back, a backup can take the folder of an earlier one

**How it showed.** In the simulation, all nodes rebooted on copies of their disks from before a backup. The next backup got the same name.
It read as whole, but its folder kept the files of the earlier one, so it lacked writes that had been acknowledged before it began.

**Cause.** A backup is named after the cluster and a version of the catalog, and no node can tell that [all disks are older](2027-01-02-bug-two-older-copies.md).
A [guard](2027-01-02-bug-recover-overwrites-backup.md) kept any file in a folder on a disk from being replaced, and reported success without writing.

**Fix.** The guard is removed, so a backup that reads as whole has been written, as it always was in S3.
Before it begins a backup, a node also lists `--backup-dir`, and tells the catalog the highest number among this cluster's folders.
If the catalog has not got that far, it has lost changes, and begins an era so that the new number is higher. Otherwise names are as they were.

**Still open.** The node must be able to see the earlier backup. If the listing fails, or if the nodes have separate folders and this node's lacks that backup,
the later one can still replace it (`setback-overwrites-backup`). A failed listing only logs a warning, because a node that may only write would otherwise take no backups at all.
To close this, the name should include the id of the catalog's change, which the barrier does not carry. That was not built.

**Test.** In `internal/testing/sim/lost_backups_test.go`, `TestABackupIsWrittenAlthoughAllDisksWereSetBack` fails with the guard, and `TestABackupIsKeptAlthoughAllDisksWereSetBack` without the listing.
`TestABackupThatCannotBeListedIsKeptAlthoughAllDisksWereSetBack` is expected to fail. `TestTheHighestBackupOfAClusterIsFoundInS3` in `e2e` covers a bucket.

**Cost.** One listing for each backup, and a new field in the catalog's command. While the storage of the node that is asked hangs, the backup does not begin; it used to begin and lack its catalog.
The era makes folders' numbers longer, and each shard rebuilds its view if an operator has declared an index.

**Review.** The test of the listing fails without the new era. One flaw was found and fixed: a stray folder whose number left no room for eras hid all the others, so the earlier backup was replaced.
Such names are now skipped (`TestAStrayFolderDoesNotHideTheBackupFromBeforeASetback`, at no cost). A name that is forged to lie just under that limit still ends the protection, but whoever can create it can write among the backups anyway.
`TestAnEraThatAStrayFolderBeginsChangesNothingElse` shows that an era without a loss keeps suspensions, message starts and schedules, that a repeated request gets the same folder, and that the next backup begins no further era.
By reading, concurrent backups begin no era, since a folder appears only after its change is committed. The two changed tests are as strict as before: the old case of hanging storage is now the subtest `listing`. S3, indexes and restored clusters were not run in this review.
The remainder has no small safe fix. Refusing a backup after a failed listing would leave a node that may only write without backups, and separate folders would need an answer from every node, so that one dead node would stop all backups.
