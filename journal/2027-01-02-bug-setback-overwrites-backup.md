# After all disks are set back, a backup could take the folder of an earlier one

**How it showed.** In the simulation, all nodes rebooted on copies of their disks from before a backup. The next backup got the same name.
It read as whole, but its folder kept the files of the earlier one, so it lacked writes that had been acknowledged before it began.

**Cause.** A backup was named after the cluster and a version of the catalog, and no node can tell that [all disks are older](2027-01-02-bug-two-older-copies.md).
A [guard](2027-01-02-bug-recover-overwrites-backup.md) kept any file in a folder on a disk from being replaced, and reported success without writing. Without the guard, the later backup replaced the earlier one.

**Fix.** The guard is removed. The node that is asked draws a random nonce, the catalog stores it in the change that begins the backup, and the folder's name ends in it. A repeated request finds the same change.
The change's id would not do, since it is a hash of the history and the time, and a clock can be set back with a disk.
The barrier still carries only the stamp. A leader looks the nonce up in its node's cache of the catalog, and waits if the barrier has arrived first. It writes nothing for a backup that the catalog lacks.

An earlier fix listed `--backup-dir` and began an era above the highest folder. It failed where the node could not see that folder, and is removed.
The era remains for another purpose: if only the catalog's disks are set back, shards keep a barrier with a higher stamp, and would ignore the next one. The node now sends the highest stamp that it has heard from its peers.

If only a shard's disks were set back, the shard logged the latest barrier again and replaced its part with older rows. It now writes no part of a backup that its node knows to be whole.

**Still open.** That last guard needs the catalog's note, which follows a backup by a few seconds. Without it, a shard that has lost writes unawares still replaces its own part. This is listed under `two-older-copies`.
Keeping any part that exists was considered and not built: it needs permission to read, and could join parts from before and after a setback in a backup that reads as whole.

**Test.** These are in `internal/testing/sim/lost_backups_test.go`.

- `TestABackupIsKeptAlthoughAllDisksWereSetBack` and `TestABackupThatCannotBeListedIsKeptAlthoughAllDisksWereSetBack` fail without the nonce, and `TestABackupIsWrittenAlthoughAllDisksWereSetBack` with the old guard.
- `TestALeaderThatSavesTheCatalogLateWritesItsPartThen` fails without the wait.
- `TestABackupAfterOneThatTheCatalogLostUnawaresIsWholeAndChangesNothingElse` fails without the era.
- `TestAWholeBackupIsKeptAlthoughAllDisksOfAShardWereSetBack` fails without the last guard. `TestAnUnconfirmedBackupIsKeptAlthoughAllDisksOfAShardWereSetBack` is expected to fail.

**Cost.** Names are seventeen characters longer, and the catalog's change and command have a new field. A backup that is taken while builds with and without the nonce run together is spread over two folders, and cannot be restored.
A backup fails as stuck if a leader's node cannot save the catalog for a minute. After a setback, the numbers of folders no longer give their order.

**Review.** The fix with the nonce has not been reviewed by a second person.
