# A write-back overlay, ingested at checkpoints

Date: 2027-01-01
Status: current

## Problem

Every replica applies about ten row writes and eight reads for a shipment, and most of the rows
(timers, subscriptions, jobs) are deleted again within seconds. Through Pebble's memtable each of
them is written to a file, followed by a tombstone, and a memtable that fills faster than it
compacts stalls the writer. The Raft log already makes the writes durable.

## Decision

Writes go to an overlay in memory. A checkpoint sorts it into files and ingests them together with
the log position. Pebble's log and memtable are unused, and an ingestion is never stalled, so
nothing but admission control, fed by `Health`, keeps compaction from falling behind.

The overlay is a hash table of our own, with one pointer a row. Ordered tables add a two-level tree
of row numbers, which lists no tombstones. Scans remember the ranges in which the disk has nothing
visible, so a queue crosses its dead rows once a checkpoint.

## Measurements

`BenchmarkShipment`: 2 million shipments of 12 writes and 8 reads, random values, a checkpoint every
15,000, `GOGC=400`, `GOMAXPROCS=4`, a 256 MiB cache, files in the page cache. A shipment's steps lie
500 shipments apart (hot) or 100,000 (cold), and 1% of them update a much older journal. CPU includes
checkpoints, compactions and the benchmark's own work. Single runs, ten at a time on a shared
machine; a repeat of the first row gave 24.3, 477, 85.6 and 3,571. The store ends at 2 GB or so, and
a larger one will compact more. Checkpoints themselves write 920 B a shipment hot and 1,801 B cold.

| Per shipment | hot: CPU µs | hot: B compacted | cold: CPU µs | cold: B compacted |
|---|---|---|---|---|
| **Big tables apart, and their new rows apart from old ones** | 23.5 | 464 | 87.8 | 3,615 |
| Big tables apart, old and new rows together | 29.0 | 1,133 | 97.3 | 5,192 |
| All tables together, cut only at 16 MiB | 38.5 | 2,478 | 104.1 | 5,596 |
| First row, "big" from 256 KiB instead of 1 MiB | 23.3 | 446 | 92.0 | 3,950 |
| First row, compactions also cut between tables | 23.8 | 430 | 83.8 | 3,561 |
| First row, a new iterator for each read | 32.1 | 477 | 106.1 | 4,032 |
| First row, Pebble's 64 MiB base level instead of 16 | 29.0 | 734 | 83.7 | 3,503 |
| First row, fastest compression instead of none | 25.0 | 453 | 87.0 | 3,689 |
| First row, Pebble's older row-wise blocks | 20.0 | 523 | 81.7 | 5,808 |

New rows in a file of their own overlap nothing and go straight to the bottom level. Pebble never
merges such files, so only a megabyte or more gets one; a quiet store writes one file a checkpoint,
which overlaps the last at the position row and is merged. Cutting between tables in compactions
gained no more than the noise. Row-wise blocks are cheaper on CPU, but that format has no checksum on a
file's footer, and the cold run compacted 60% more.

Creating and closing a store on an in-memory file system takes 0.4 ms.

## What failed

Failing each write in turn showed that Pebble, left alone, does not survive a bad disk.

- **It panics when a directory cannot be synced,** and calls `Fatalf` when the manifest cannot be
  written, either of them possibly on its own goroutine. Both now fail the one store and fence its
  files, which are then as a crash would have left them. Such a store is reopened, not discarded.
- **Opening on a full disk never returned.** Pebble creates an empty log even with the log off,
  replays it, and retries the resulting flush for ever. We delete that file first.

Its source shows that it also retries a failed compaction at once, so our scheduler waits for the
next `Health` call.

One hang in the tests was not the store's: the in-memory file system's `Link`, which ingestion uses,
can deadlock with a concurrent `CrashClone`. A test that crashes a busy store must keep the two apart.

## Limit

Pebble takes a damaged manifest record for the end of the manifest. The store may then open without
an error at an older checkpoint, or blank. Its rows are right for the position it reports, so the
replica must treat a position before the start of its log as a bad disk.

That was not the whole truth. If only the first record survives, Pebble knows the files and not the last sequence
number. The store looked blank, the log was replayed into it, and the old rows then became visible beside the new: one seed in
5,000 ended with a replica that differed. Our test of every flipped byte had read the store once and never written to it again.
Opening now refuses a file that is newer than Pebble's own count.

## Later: deleted rows kept their room

With `--retention 30s` and 3,000 shipments a second, a node's stores grew steadily, to 700 MB in five minutes.
Each checkpoint's tombstones for a table keyed by age overlap only the last two checkpoints' files, so they
formed a chain in level 0 that never got four deep, and Pebble's other trigger is 500 files. With that at 32 the
stores rose and fell between 430 and 810 MB over eight minutes and 1.4 million shipments, and fell to 306 MB at rest.

The overlay has also moved into an arena, and `Get` no longer returns bytes that stay valid; see
[slow-requests.md](slow-requests.md).
