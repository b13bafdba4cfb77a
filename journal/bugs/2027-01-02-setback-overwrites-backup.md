# After all disks are set back, a backup could take the folder of an earlier one

**How it showed.** In the simulation, all nodes rebooted on copies of their disks from before a backup. The next backup got the same name.
It read as whole, but its folder kept the files of the earlier one, so it lacked writes that had been acknowledged before it began.

**Cause.** A backup was named after the cluster and a version of the catalog, and no node can tell that [all disks are older](2027-01-02-two-older-copies.md).
A [guard](2027-01-02-recover-overwrites-backup.md) kept any file in a folder on a disk from being replaced, and reported success without writing. Without the guard, the later backup replaced the earlier one.

**Fix.** The node that is asked draws a random nonce, the catalog stores it in the change that begins the backup, and the folder's name ends in it. A repeated request finds the same change.
The change's id would not do, since it is a hash of the history and the time, and a clock can be set back with a disk.
The barrier still carries only the stamp. A leader looks the nonce up in its node's cache of the catalog, and waits if the barrier has arrived first. It writes nothing for a backup that the catalog lacks.

An earlier fix listed `--backup-dir` and began an era above the highest folder. It failed where the node could not see that folder, and is removed.
The era remains for another purpose: if only the catalog's disks are set back, shards keep a barrier with a higher stamp, and would ignore the next one. The node now sends the highest stamp that it has heard from its peers.

If only a shard's disks were set back, the shard logged the latest barrier again and replaced its part with older rows. It now writes no part of a backup that its node knows to be whole.
Nor does a node replace a file that it can see, on a disk or in S3. That is the old guard, which is right now that a folder belongs to one backup.

**Still open.** Until the catalog has noted the backup as whole, such a shard still writes a part from its older rows if its node sees none: it had not written one, the nodes have separate folders, or the node may not read.
The backup can then read as whole although its parts do not fit together. The shard cannot tell that it has lost writes, so this is listed under `two-older-copies`.

The guard itself causes one such case. If all disks are set back to the instant between a backup's beginning and its barriers, and only some parts had been written, those are kept and joined by new ones.
In the simulation, the restored cluster had seven deliveries whose messages it lacked. Without the guard, all parts are written anew, and it had none.

One fix was built and taken out again: a node wrote no part of a backup that had begun before its process started. The backup then failed instead of mixing its parts.
But so did sound backups whose shards were merely down when they began (`TestABackupWaitsForShardsWhoseNodesWereDownWhenItBegan`), and the rule depended on the machine's clock.

**Test.** These are in `internal/testing/sim/lost_backups_test.go`.

- `TestABackupIsKeptAlthoughAllDisksWereSetBack` and `TestABackupThatCannotBeListedIsKeptAlthoughAllDisksWereSetBack` fail without the nonce, as does `TestABackupIsWrittenAlthoughAllDisksWereSetBack`.
- `TestALeaderThatSavesTheCatalogLateWritesItsPartThen` fails without the wait.
- `TestABackupAfterOneThatTheCatalogLostUnawaresIsWholeAndChangesNothingElse` fails without the era.
- `TestAWholeBackupIsKeptAlthoughAllDisksOfAShardWereSetBack` fails without the check of the catalog's note.
- `TestAnUnconfirmedBackupIsKeptAlthoughAllDisksOfAShardWereSetBack` fails without the guard, as does a test in each of the packages `backup` and `s3`.
- `TestAWholeBackupIsKeptAlthoughAllDisksWereSetBackToItsBeginning` fails without the guard too.
- `TestAnUnconfirmedBackupThatCannotBeReadIsKeptAlthoughAllDisksOfAShardWereSetBack` and `TestAPartialBackupHasNoEffectWithoutItsCauseAfterAllDisksWereSetBackToItsBeginning` are expected to fail.

**Cost.** Names are seventeen characters longer, and the catalog's change and command and a shard's control entry have a new field. Each file in S3 takes one more request. A backup that is taken while builds with and without the nonce run together is spread over two folders, and cannot be restored.
A backup fails as stuck if a leader's node cannot save the catalog for a minute. After a setback, the numbers of folders no longer give their order.

**Review.** An independent review saw each test fail without its fix, added the guard, and mended two faults. Both need the catalog's disks to be set back, and a backup to begin while the nodes that know of a lost barrier are down.

- If the lost barrier had a higher stamp, the backup never ended, so the schedule would begin no other. It now fails, and the next one works (`TestABackupEndsIfAbsentShardsHaveALaterBarrierThatTheCatalogLostUnawares`).
- If it had the same stamp, shards counted as done whose parts were in the lost backup's folder. The entry that ends a part now names its folder, and any other is a failure (`TestABackupDoesNotCountThePartsOfALostOneWithTheSameStamp`).

The tests of stray folders, of the highest folder in S3 and of a listing that hangs went with the listing, and rightly so. The test of an era keeps its checks, and now begins the era with a real loss.
The guard would hide the faults that four tests of overwriting look for, so those now use storage that does not tell which parts it has.

Another independent review reviewed the guard and the two mends, and changed no code of the engine.

- The guard stays. Its harm needs copies from one short instant and a backup that was left partial. Without it, a shard that is set back to any earlier time spoils an unconfirmed backup, which may have the only copy of the lost writes.
- Without a setback, the guard keeps nothing wrong, by reading. A file gets its name only after its sync, a second writer syncs the folder again, and a sealed shard applies no barrier, so it writes no part under its successor's name.
- In S3, the answers 403 and 404 are not retried. Errors of the server are, within the request's 50 seconds, and then count as absence. Only a stand-in server was used.
- The folder's name survives splits, moves and reboots. `TestABackupStillReadsAsWholeAfterSplitsMovesAndReboots` in `backup_faults_test.go` fails if the control state drops it.
  By reading, a node with a stale catalog can report a backup as failed once a later one has superseded it. So does an unconfirmed backup that an older build wrote.
- The four changed tests are as strict as before. With the nonce and the two checks in `createPart` removed, all four fail, but they would all pass on ordinary storage.
