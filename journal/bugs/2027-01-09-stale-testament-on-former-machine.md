# stale-testament-on-former-machine

**Found by** the independent check of disk recovery at fade67e3. It came with [testaments](2027-01-09-lost-disk-beside-reboot.md), and 41c8fb7b waits instead.

**How it showed.** C is down. A stops, runs on a spare machine, and acknowledges 20 starts with B. A returns to its first machine with an empty data folder,
B is restored from an older copy of its data and state folders, and C returns. All are ready, and the 20 instances are gone.

**Cause.** The first machine's mark still has A's testament from before the move. C never heard of the later incarnation, and B has forgotten it. Their answers are those of an honest wipe beside a reboot.

**Fix.** Testaments are removed, and disk recovery has the rules of 41c8fb7b again. This was the second loss that they caused, and the bug that they narrowed only makes shards wait.

**Cost.** All of lost-disk-beside-reboot is open again.

**Test.** `TestALostFolderOnAFormerMachineStillWaits` in the simulation, which loses writes at 4cd49d6c. The check's script on three real nodes now waits too.
