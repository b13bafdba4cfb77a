# What a shipment costs the stores

Date: 2027-01-08
Status: current. It continues [followers](followers.md) and [growing stores](growing-stores.md). [Carried rows](2027-01-08-carried-rows.md) goes on from here, and changes what is compressed.

## The problem

Three one-core nodes may take 140 µs of CPU for a shipment. Their stores, write sets, checkpoints, views and reads took
117 µs of 274, before any compaction. In a run of five minutes, compaction added 24 µs. The other goals were to write 7 KB
for a shipment on all replicas, and to keep 1.0 KB on one.

A shipment made 48 reads on its leader, of which 22 found nothing, and 27 writes. Each follower applied 24 writes of 2.6 KB in all.

**The floor is about 35 µs.** On this machine a read that misses the caches takes 130 ns, or 8 ns if it overlaps with others,
and a copy takes 0.12 ns a byte. The leader's 30 unavoidable misses are 4 µs, and its 75 hashes and probes 3. Fourteen writes on each
follower are 3. Copying 2 KB a dozen times is 3. Pebble's writer takes 0.25 µs a row, and the kernel 0.45 ns a byte, which is 7 for writing
everything once on three replicas, and 9 for merging the random keys twice. The index and two replays for reads are 6.

## Method

The figures are µs a shipment, from CPU profiles of all three nodes under `millrace bench shipments`. They were taken on a 2.1 GHz Xeon whose 32 cores
had a load of about 100, with the nodes pinned and given priority. Each is one run. The parts that had not changed varied by up to 10% between
runs, so trust only larger differences. The p99s of those runs say little, because the disk was shared too.

## Each change

These ran at 7,000 a second for 45 to 50 s. Each row includes those above it.

| | follower's write sets | leader's write sets | leader's writes | views | TCP |
|---|---|---|---|---|---|
| before | 30.4 | 10.1 | 17.9 | 10.9 | 9.1 |
| notes instead of copies, and a pipeline on followers | 23.7 | 9.6 | 14.8 | 10.0 | 11.1 |
| fetching the next cells, and not copying a `place` | 20.2 | 9.3 | 13.2 | 10.1 | 10.0 |
| no compression of write sets | 16.9 | 4.4 | 12.6 | 9.8 | 12.8 |
| write sets of up to 896 KiB instead of 256 (768 was kept) | 13.5 | 2.9 | 11.4 | 9.6 | 12.0 |
| the index by shapes, and a radix sort (at 8,000 a second) | 13.0 | 3.3 | 10.7 | 4.2 | 10.8 |

- **Notes.** The leader used to hash, copy and checksum every write as it was made. It now notes the cell, and copies it once.
- **The pipeline** uses the processor's prefetch instruction, where the old code made early reads and waited for them. A journal is extended in place.
- **A struct returned by value cost 3 µs.** Copying it just after its fields were written made the processor wait for all earlier writes, which were misses.
- **Without S2** the write sets put about half as many bytes again on the network. That is a loss where a byte costs both ends more than 4 ns,
  as it does on a network that runs in software with packets of 1,500 bytes.
- **Larger write sets** let the rows of jobs, holds and envelopes cancel. The interval of 100 ms is as before, but under load the size used to end one after 35 ms.
  So a new leader may have 65 ms more of entries to run, which by calculation is 18 ms of work at 70% of the goal's rate.

Then came the disk's side.

| | before | after | how measured |
|---|---|---|---|
| summaries of small tables, and keeping rows from the disk for a second | 9.6 | 3.7 | reads that reach the disk, with 200,000 residents a node |
| radix sort of long keys, and a finger in each queue | 3.1 and 4.2 | 2.7 and 3.0 | sorting; scans |
| merging 24 checkpoints at a time (20 was kept) | 18.4 | 11.2 | compaction without its writes, over minutes 2 to 5 at 8,000 a second, and 1 to 7 at 10,000 |
| the same | 1,733 B | 1,374 B | compacted in `BenchmarkShipment/hot`, 3.5 million |
| ranges instead of tombstones in queues | 5.3 | 3.1 | scans, with a deep level 0 |

The second long run also had fewer rows from [the shard](2027-01-08-cost-of-the-shard.md), and compressed its last level, so the 7 µs are not the deeper level's alone.

**The deep level 0 brought three faults,** each found by measuring or reading afterwards. Scans for due timers stepped over the tombstones of all
24 checkpoints, which a new leader would have paid for too. The merges of three stores could take the disk's whole reserve, so
nothing gathers with less than 8 GiB free. And merges shared one pace with checkpoints, so a checkpoint that fell behind hurried them as well. Each has its own now.
These ran at 15,000 a second, with 20,000 residents a node:

| pace of compactions | seconds | busy before and during merges | deepest level 0 | starts refused |
|---|---|---|---|---|
| shared with checkpoints | 190 | not sampled | not sampled | 6,285, most of them in the last 40 s |
| their own, 8% | 235 | 73%, then 77 to 94% | 36 | 0 |
| their own, 15%, which was kept | 260 | 71%, then 75 to 91% | 31 | 16,927, within 10 s |

The refusals of the last run followed a dip in CPU time, as when the shared disk stalls, but their cause was not established. 15% was kept because level 0 stayed
shallower and the load more even, and it needs no second setting. In both runs Pebble's estimate of its debt was still growing at the end, at 8 GB a node.

## Compression

A sample of a store's rows was compressed block by block.

| | journals, in blocks of 4 KiB | of 16 KiB | other large tables, 4 KiB | ns a byte |
|---|---|---|---|---|
| MinLZ | 73% | 66% | 63 to 77% | 1.4 |
| Zstandard | 62% | 54% | 42 to 61% | 8 to 12 |

Only Zstandard would reach 1.0 KB. It would cost about 50 µs on three replicas. Pebble also makes a new decoder for each block, and the journals of waiting instances lie between
the ended ones, so a storm would pay for it. MinLZ was kept, for the last level and for snapshots always, and for other files while the node is under 60% busy.
A shipment kept 1.8 to 2.0 KB before. With this change alone it kept 1.36 KB at 2,000 a second, and 1.64 KB at 11,000.

Rewriting old files of ended instances with Zstandard while a node is idle would close the gap. It was not built.

## What lost

- **Followers that take their leader's checkpoint files** (`e86ca17e`, which survives no fault). They only held the write sets, until the files replaced them.
  At 10,000 a second that saved 12.8 µs of applying and 6.3 of checkpoints, and cost 0.6 in TCP. With the followers' views that is 20 µs, or 10%. The total fell by less,
  because the prototype made those views read journals. But just before a checkpoint arrived a follower held 50 to 100 MB, and **applying that took 0.35 to 0.65 s in most
  cases and 1.0 s at worst,** at 60% of the goal's rate. A failover may take 0.3 s in all. Checkpoints every second would mend that, and write each live instance five times.
  Every audit and comparison would also make a follower apply all that it holds. Keeping one follower ready would halve the gain, and slow the failover in which that one is lost.
- **Direct I/O for checkpoints and compactions** (`9cb48cca`). `BenchmarkShipment` took 19.7 µs of CPU instead of 18.2 when hot, and 50.1 instead of 43.5 when cold, where it also waited 42% longer.
  Unlike the log, these files are read again.
- **Blocks of 16 KiB** saved 0.6 µs a replica when hot and 2.5 when cold, with all files in the page cache. A storm among one instance in thirty would read most of the store.
- **A base level of 256 MiB** compacted 991 B instead of 1,016, and one of 1 GiB 1,475.

Leaving out of a write set the bytes that the follower has in its log was not built. It would save about 750 B of 2,200, or 1 µs of TCP, and finding them would cost more.

## Wrong guesses

- That followers only waited for memory. With every miss hidden, they still ran some hundreds of instructions for each write, so the number of writes mattered as much.
- That journals were most of compaction's cost. They are half of its bytes, but small rows cost Pebble about as much each as large ones.

## Where the rest goes

In that last run a shipment cost 159 µs, of which the profiles found 69 here:

| | before, at 7,000 a second | now, at 15,000 |
|---|---|---|
| the leader's reads, writes and scans | 41 | 21 |
| write sets | 41 | 11 |
| checkpoints, and the file writes of both them and compactions | 18 | 15 |
| compaction | 18, in the long run | 14 |
| views and reads | 18 | 7 |

A higher rate makes each shipment cheaper in some parts and dearer in others, so the table of each change says more about the changes.

**The goals for the disk are missed.** That run wrote 16 KB for a shipment and kept 1.7 KB. At 10,000 a second for seven minutes it was 12 KB and 1.4 KB.
The main cause is that at 15,000 a second a store fills its 80 MB in 4.8 s, and a shipment lives for 5. So nearly every journal is written by two
checkpoints, and then by the compaction that drops the first copy. Twice the memory for rows should save a quarter of the checkpoints' bytes, and half of the merges of random keys.
It was not tried, because it would also double what a restart replays, and nodes already reach 1.6 GB of their 2.

**The merges also cost latency.** The worst p99 of that run was 85 ms until they began, and 122 ms over the whole run 90 s later. No hold of ten minutes was made.

Scans, the view's batches and the insertion of waiting rows into a queue's order still take over 1.5 ms a few times a second on each node, by a clock that also counts waiting for the core.
Scans now let other loops run, but the other two do not.
