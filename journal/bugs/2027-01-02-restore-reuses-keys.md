# A restored cluster handed out keys again that had been used after the backup

**How it showed.** A restored cluster was backed up before it had committed anything. After that backup was restored, a late worker's results completed other instances' jobs. And after any restore, the key of a lost definition started whatever was deployed next.

**Cause.** A shard skipped one gap of keys however many restores lay behind its rows. The catalog skipped none.

**Fix.** A shard skips one gap for each restore. The catalog skips keys of definitions, decisions and forms in the same way. Both add an offset from the new cluster's random id, so that two restores of one backup collide only by chance: for definitions about once in two million for each that is deployed.

**Test.** `TestARestoredClusterUsesNoKeyThatWasHandedOutAfterTheBackup` in `internal/testing/sim/restore_test.go` fails without either half of the fix. Both original reproductions hold.

**Cost.** A definition is found by a binary search. Keys last for about 170 restores in a row at the least, in place of 256.

**Review.** An independent review read the fix, reran both reproductions, and ran the test with 30 timings. Two restores of one backup know nothing of each other, so [chance is all](2027-01-02-two-restores-share-keys.md) that can keep their keys apart.
