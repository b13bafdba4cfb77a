# One account of a node's free space

**The problem.** Compactions, copies and uploads each filled a disk to its last byte, on which not even a deletion can be logged.
Each wrote until it got `ENOSPC`, and began again.

**The design.** `folder.Account` measures the disk and counts what has been claimed. Each kind of work has a floor. A claim keeps other work
from counting on the same bytes, and each write is also held to the floor, because sizes are only estimates. The log and checkpoints never ask.

## Making a compaction small

Only the last option was built. The others were ruled out by reading Pebble 2.1.

| Option | Why not |
|---|---|
| Ask for a small range | Pebble takes whole files, so one file of tombstones still brings in all beneath it. |
| End a checkpoint's files where the lowest level's do | It does nothing for files that exist, and a merge of level 0 joins them again. |
| Rewrite the live rows ourselves, and ingest them | It would race with checkpoints, and be a second compactor that can lose rows. |
| Refuse the compaction, and excise an absent key at each boundary | Chosen. It writes no row, covers Pebble's own compactions too, and does nothing on a disk with room. |

With 1,000 MB disks that were filled until starts were refused, erasing half gave 268 MB back in 21 s, and the free space fell from 98 to 80 MB at the least.

## Wrong guesses

- Pebble's estimate of what a file's tombstones delete counts those among the rows. For half of the rows it says a third, so a threshold of a half found nothing after a restart.
- A replica that has just opened does not know its store's size yet, and so took the back-off instead of dropping that store.

## Left

A follower's log can still take its disk to the end while the other two have room. Its spare log is given up only when a checkpoint fails.
