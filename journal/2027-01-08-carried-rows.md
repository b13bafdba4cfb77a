# Writing each row to its table once

Date: 2027-01-08
Status: current. It continues [the cost of storage](2027-01-08-cost-of-storage.md), and replaces its rule for compression.

## The problem

A shipment lives for 5 s, and a busy store took a checkpoint every 5 s. So nearly every journal was written by two checkpoints, and then by the compaction
that dropped the first copy. Every timer and subscription that a checkpoint met was written too, and later its tombstone. A shipment cost 12 to 16 KB of writes on three
replicas, where the goal is 7, and kept 1.4 to 1.7 KB, where the goal is 1.0. The merges raised the p99, and fell behind.

## The design

The files must hold the whole state at one log position, because the log has commands and not rows. So the live rows must be saved by each checkpoint. But they need not be
sorted, indexed, filtered or merged. A checkpoint now **carries** them. It saves them as one write set, in files that the next checkpoint's ingestion cuts out, and they stay in memory.
A journal reaches its table once, in the order of its key, so its file goes straight to the last level.

**Which rows?** Each row notes when it came into memory, and how much later it was last written. Each table keeps a histogram of those lifespans, and carries its rows up to the age that saves the most.
Time is counted in the store's writes, so the rule needs no clock, no setting and no hint from the shard, and it works alike on followers. In the main job it carries journals, starts,
timers and mailboxes for their whole lives, and messages hardly at all. These were rejected without being built:

| Option | Why not |
|---|---|
| Carry what was written in the last 3 s | It cannot tell that a journal has ended, so by calculation it carries half as much again. |
| The shard marks what has ended | It covers only journals. Instances end slightly out of order, so each file would overlap the one before. |
| Write only a journal's new end, as a merge operand | The two parts still overlap, so they are compacted, and every read must join them. |
| Values apart from keys | The first copy of each journal would be garbage in a file of values, which must be rewritten all the same. |

## Each change

The machine was an AMD EPYC with 32 cores and a load of 20 to 70 from other work, so its latencies say nothing. CPU times are from profiles of all nodes, **in percent of the rest of a node's work,**
which none of these changes touches, and which was 125 to 145 µs a shipment. Each figure is one run. Parts that had not changed varied by up to 2 points.

**Carrying, by itself,** in `BenchmarkShipment/hot` of the store, with 1.7 million shipments and the same checkpoints, side by side:

| For one replica | CPU, µs | Checkpoints, B | Compacted, B | Depth of level 0 at the end |
|---|---|---|---|---|
| `ae02345e` | 18.8 | 1,883 | 1,054 | 5 |
| `30bba355` | 13.8 | 1,963 | 231 | 21 |

The second run ended as a merge began, so it still owed about 200 B. Carrying saves compactions, and not the checkpoints' bytes.

The next were three nodes at 11,000 a second for 45 s, which is too short for any compaction. Each row includes those above it.

| | Building files | Writing them | Checkpoints, B a replica | Of those carried | Peak memory, MiB |
|---|---|---|---|---|---|
| before | 9.5 | 9.6 | not counted | | 1,231 |
| carrying, and no copy of the last checkpoint's rows (at 12,000 for 35 s) | | | 2,583 | 1,130 | 865 |
| checkpoints of 120 MiB instead of 80 (112 was kept) | 9.8 | 11.2 | 2,110 | 666 | 1,037 |
| always compressing, in blocks of 8 KiB | 13.8 | 2.9 | 1,738 | 621 | 973 |

- **The last checkpoint's rows** used to stay for 5 s as a cache. The carried rows do that better, so their memory went to larger checkpoints. A restart has up to half as much again to replay, by calculation.
  Four kills each at 7,000 a second took 8 to 24 s until the node was ready before, and 8 to 22 s after, on a machine too busy to show a difference. A failover replays nothing.
- **Compression is now always on,** because a file in the last level gets no second chance. It looked free here, but the writes also varied with whether the virtual machine had used those pages before.
  The writer alone took 1.9 µs for a journal either way at 8 KiB, and has 310 B less to give to the kernel.
- **Direct I/O** lost before, because the files were read again. Carried rows never are. Neither are a table's new rows, if hardly any of its old ones change, so those pass the page cache by once the node's stores
  outgrow its memory. It took writing the files from 3.8 to 2.3 on three nodes, and from 1.6 to 0.8 on two single nodes side by side.
- **The pace of merges** is 10% of a core instead of 15%, and rises only from a depth of 34. A merge then lasts for most of the time until the next.

Then these ran for five minutes with 200,000 residents a node, side by side on a machine that did nothing else. **All three were overloaded** at 11,000 a second, and refused a tenth of their starts. They had no direct I/O yet,
and the later two also had other work's changes to the shard. The profiles cover two of the last three minutes.

| | Compaction | Building files | Writing them | Reads | Compacted, B a replica | Written, KB in all | Kept, KB on one |
|---|---|---|---|---|---|---|---|
| before | 19.1 | 9.9 | 16.1 | 15.7 | not counted | about 12 | about 1.6 |
| now, with merges at 15% | 12.8 | 12.5 | 11.9 | 11.5 | 203 | 10.0 | 1.15 |
| now, at 6% | 6.7 | 12.3 | 10.7 | 13.1 | 214 | 10.0 | 1.14 |

At 6% a merge took nearly as long as the next one's checkpoints took to gather, which is why 10% was chosen. That pace has not been run under this load.

## What lost, or was not built

| Compressing real rows, B and µs for each | None, 8 KiB | MinLZ, 4 KiB | 8 KiB | 16 KiB | Zstandard, 16 KiB |
|---|---|---|---|---|---|
| journal | 1,005 and 1.9 | 743 and 1.9 | 694 and 1.9 | 667 and 1.6 | 541 and 6.0 |
| message | 245 | 193 | 187 | 186 | 146 and 1.6 |
| start and mailbox | 202 | 141 | 139 | 137 | 103 and 1.3 |

- **Zstandard** would keep 0.86 KB, and so meet that goal. It would cost about 20 µs on three replicas before any merge, and Pebble's decoder without cgo is too slow for a storm.
- **Compressing the log** on the leader would leave 75% of its bytes for 1.1 ns each, or with Zstandard 61% for 5.7. The first saves 1 KB of 10, at about the cost of the bytes that it saves. It was not built, because the
  bounds on entries in flight count their encoded size.
- **Chunks of rows that are not cleared first** (`176bbb59`) took 16.2 and 16.2 µs in the store's benchmark, against 14.7 and 16.3. Recycling them would break the rule that a value stays valid until its row is written.
- **Followers that ingest their leader's files** were [built and measured before](2027-01-08-cost-of-storage.md#what-lost), and lengthen a failover. Followers that still apply write sets, and take only the files, would save building
  1.7 KB at about 3 ns a byte and pay about 2 for the network. They would also copy a leader's wrong row, where a comparison now finds it. That form was not built.
- **A level 0 twice as deep** would halve the merges, but each row that is found on the disk pays for every sublevel, and real shipments are all cold.

## Wrong guesses and faults

- That carrying would cost no more bytes than before. With checkpoints of the old size it wrote each live row 1.3 times, because carried rows take half of the room.
- That the merges which are left would be nearly free. Starts and mailboxes are keyed by hash, and cost about 1 µs a row for each merge, however small they are.
- Smaller files made the simulation flip a bit in a footer. Pebble then retried to read that file's statistics without a pause, until the store was closed. That had always been possible, and is now held back.
- Carried rows were written in the order of the hash table, whose seed differs between processes. The files' sizes varied with it, and so did the scrubber's pauses, so a seed of the simulation
  gave another run in each process. Its test of that repeats a run within one process, and saw nothing. We found the first difference by logging every scheduled event of two runs.
  A checkpoint now visits rows in the order of their memory. That also took the store's benchmark from 16.9 to 18.0 µs down to 15.4 to 16.5, in three pairs side by side.

## What is left

**Both goals for the disk are missed,** at 10.0 KB and 1.14 KB. Each replica writes 1.4 KB of log, 1.15 of tables, 0.55 of carried rows and 0.2 in merges. Reaching 7 KB needs Zstandard for all four, which would cost over 40 µs.
**No hold of ten minutes was made,** and 16,800 a second is beyond these machines at this cost. The merges grow with the store, and only two rounds of them were seen.

Expiry still reads an instance, its start, its message and its mailbox on the apply loop, without reading ahead. That of instances alone was a quarter of the time for applying entries on a node with a retention of two minutes, with all files in memory. It [reads ahead now](2027-01-08-rows-and-the-cache.md#expiry).

## Whether the disk levels off

One node of `bc4d7982`, which has only the carrying, ran the main job at 500 a second with `--retention 2m --dedup-window 2m` and 20,000 residents. The log took 272 MiB more.

| Minutes | 9 to 20 | 21 to 40 | 41 to 60 | 66 to 85 | 86 to 95 |
|---|---|---|---|---|---|
| Stores, MiB | 263 to 408 | 349 to 564 | 497 to 743 | 881 to 983 | 820 to 996 |

Journals level off within ten minutes. The rise after that is the messages, which live for an hour. Other work took the node's core from minute 65 to 85, and it refused a fifth
of its starts then. It refused hardly any before or after. A second run with a later build, 1,000 a second and messages that live for two minutes stayed below 570 MiB for half an hour, but refused over a third
of its starts on that same core, so it shows little.

Deleted rows keep their room until their tombstones have passed through each level. When the store gained a level, that was 300 MiB of journals, or a third of it.
