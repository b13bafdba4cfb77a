# Two restores of one backup can hand out the same key

**How it showed.** By reading [the fix for restored keys](2027-01-02-restore-reuses-keys.md). Each restored cluster begins at an offset that it takes from its random id. If two offsets are close, a client of the first restore can reach something else in the second with an old key. For definitions that happens about once in two million for each that is deployed, and for instances and jobs far more rarely.

**Cause.** The two clusters know nothing of each other.

**Fix.** The founder claims the next free generation, and so a range of keys, with a file that only one can create. It does so in the backup and in `--backup-dir`, where restores of the cluster's other backups see it too. Keys have room for 256 generations, so claims end at 128. `TestEachRestoreOfAClustersBackupsGetsItsOwnRangeOfKeys` shows it.

**The limit.** The restores share no place that they can write. A restore then has only the backup, its flags, its clocks and random numbers, and a backup may be copied or read-only, so nothing can count the restores. The first two are the same for both restores, and the clocks may be. Whatever range of keys one of them can choose, the other can then choose too. A range for each moment of time does not fit either: a key has 42 bits for its block, and at 100,000 blocks a second those last for 17 months. A catalog that is [recovered](2027-01-02-recover-reuses-definition-keys.md) twice from the same state is in the same position, with odds of one in 16,000.

**Test.** `TestOnlyChanceKeepsApartTwoRestoresThatCanWriteNowhere` in `internal/cluster/catalog/restore_test.go` shows the limit.

**Cost.** Two small files for each restore.

**A failure is no refusal** (2027-01-09). A restore also went on without its claim if the storage merely failed just then. It now stops, unless the backup's place is read-only or forbids the write. `TestOnlyABackupThatRefusesWritesIsRestoredWithoutAClaim` in `internal/cluster/restore` shows it. Those restores are not refused too, since restoring from a read-only backup is ordinary, and a writable copy of it would share no claim either.

A read-only backup was still restored without any claim if `--backup-dir` merely failed. That stops the restore too now, as `TestAFailingBackupDirStopsOnlyARestoreThatHasNoOtherClaim` shows.
Refusing every restore that has nowhere to write was weighed again. The operator would then name some new `--backup-dir`, which an earlier restore has not seen either, so it would delay a recovery and keep no keys apart.
An independent review found two more cases that the proof did not cover: a full disk, and 128 claims. Both stop the restore now, and say what to do. `TestARestoreStopsOnceEveryRangeIsClaimed` shows the second.

**The independent check of the proofs at 45e0d0f3**, by reading. It holds for restores that share no writable place.
