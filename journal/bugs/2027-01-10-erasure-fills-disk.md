# An erasure on a disk that was 80% full freed nothing, and filled it again and again

**Found** by an independent check. One of two processes, whose instances lay in turns, was erased. The free space fell from 240 MB
to nothing every few seconds, and 42 to 98% of the other starts were refused.

**Cause.** One small file of tombstones lay above most of the store, and Pebble compacts a file with all that lies beneath it. That
needed room for all the live rows, failed, and was repeated. The list of garbage was also lost by a restart, and left out thin garbage.

**Fix.** Each compaction claims its inputs' size from the node's [account of free space](../2027-01-10-account-of-free-space.md). One that is
refused has its upper files cut, so that it is made in pieces. After a restart, and on a disk that is three quarters full, garbage is found from the files' statistics.

**Result.** On 1,500 MB, 106 MB were back after 11 s, the free space fell from 241 to no less than 222 MB, and no start was refused.

**Cost.** One `statfs` for each 192 KiB that a compaction writes. Point reads of a cut file go through Pebble until it is compacted.

**Tests.** `TestScatteredDeletionsGiveTheirSpaceBackWithoutFillingTheDisk` and `TestCuttingFilesChangesNoRow`.
