# Pruning could delete the last sound point

**Found by** an independent check, by reading. A test of the backup's files shows it.

**How it showed.** A file of the third point was damaged, and so were all later points. Pruning deleted the first two.

**Cause.** It only looked whether the files of the oldest point that was to stay were there.

**Fix.** It reads those of them that are later than the oldest point of all, and the catalog's, and goes back to an earlier point if one is damaged. Any other file is used by every
earlier point too, so keeping those would save nothing. Relying on the scrub was rejected by argument: at 8 MiB/s it may never have read a whole point of a large cluster, and a new leader forgets what it has read.

**Cost.** The catalog's leader reads each file once more, if it is still in use when its point is `backup-keep` old. That was not measured at full size. After damage, old points stay until a sound one is that old.

**Left.** The metric still takes an unread point for whole, a new leader begins the scrub again, a damaged file of the catalog needs an operator, and nothing scrubs a standby's mirrors.
A scrub of the earlier points was not built. It would have to list every file that is kept, which is one for each shard and point, and share the 8 MiB/s with the latest point. That is the only one whose damage the cluster can mend.

**Test.** `TestPruningKeepsTheLastPointWithoutDamage` in `internal/storage/backup`.
